package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"larkspur/internal/control/plan"
	"larkspur/lab/scenario"
)

const (
	// A scenario is drawn again if its rate is over maxQPS, which takes too long to simulate, or under minQPS, which is
	// too few queries to judge.
	minQPS, maxQPS = 20, 12_000
	maxDraws       = 100
	// The load takes effect after warmUpSeconds, and lasts for about wantedQueries, within these bounds.
	warmUpSeconds, minSeconds, maxSeconds = 2, 12, 60
	wantedQueries                         = 40_000
)

// dice draws a scenario's parts. Times are in milliseconds.
type dice struct{ *rand.Rand }

// between draws evenly on a log scale.
func (d dice) between(low, high float64) float64 { return low * math.Pow(high/low, d.Float64()) }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

// machineType returns a catalog's entry, whose quickest batch fits in the deadline, and its price.
// An ordinary type scores about that many products in a deadline.
func (d dice) machineType(name string, deadline, products float64) (entry string, price float64) {
	fixed, perProduct := deadline*d.between(0.01, 0.25), deadline/products*d.between(0.3, 3)
	slots, dips, bend := pick(d, 1, 1, 2, 4), d.IntN(4) == 0, pick(d, 1, 1, 0.9, 1.1)
	var points []string
	for size := max(1, products/32); size < products*6 && size <= 10_000; size = math.Ceil(size * d.between(1.5, 2.5)) {
		ms := fixed + perProduct*products*math.Pow(size/products, bend)
		if dips && len(points) > 0 {
			ms *= d.between(0.7, 1.3)
		}
		points = append(points, fmt.Sprintf("[%d, %.3f]", int(size), ms))
	}
	knee := ""
	if d.IntN(3) == 0 {
		knee = fmt.Sprintf(", burst: {sustained_share: %.2f, credit: %.0fms, throttled_speed: %.2f}", d.between(0.5, 0.9), d.between(100, 2000), d.between(0.3, 0.7))
	}
	price = math.Ceil(100*float64(slots)*deadline/products/perProduct*d.between(0.7, 1.4)) / 1000
	return fmt.Sprintf("  - {name: %s, usd_per_hour: %.3f, boot: 30s, slots: %d, noise_cv: %.3f, speed_spread: %.2f, curve: [%s]%s}\n",
		name, price, slots, d.between(0.004, 0.1), pick(d, 0, 0.03, 0.1), strings.Join(points, ", "), knee), price
}

// classes returns one to three classes. The first has the given deadline, and the others have longer ones.
func (d dice) classes(deadline, size float64) (text string) {
	for i, share := range pick(d, []float64{1}, []float64{1}, []float64{0.7, 0.3}, []float64{0.3, 0.7}, []float64{0.5, 0.4, 0.1}) {
		text += fmt.Sprintf("  - {name: c%d, share: %v, deadline: %.0fms, sizes: [[%.0f, 3], [%.0f, 5], [%.0f, 1]]}\n",
			i, share, deadline, math.Ceil(size/3), math.Ceil(size)+1, math.Ceil(size*d.between(1.5, 5))+2)
		deadline, size = min(3000, deadline*d.between(1.2, 8)), min(1500, size*d.between(0.7, 4))
	}
	return text
}

// noise returns an event that delays and stalls every node, in proportion to the deadline.
func (d dice) noise(deadline float64) string {
	return fmt.Sprintf("events:\n  - {at: 0s, noise: {delay: %.1fms, stalls: [{every: %.0fms, for: %.0fms}, {every: 3s, for: %.0fms}]}}\n",
		min(5, deadline*d.between(0.005, 0.04)), d.between(100, 500), min(20, deadline*d.between(0.05, 0.17)), min(50, deadline*d.between(0.2, 0.45)))
}

// cluster returns a catalog, and a scenario without its load.
func (d dice) cluster(name string, noisy bool) (catalog, scenario, about string) {
	deadline, size, machines := math.Round(d.between(20, 400)), d.between(10, 400), d.between(2, 500)
	products, types, budget := size*d.between(0.7, 12), min(int(machines), 1+d.IntN(3)), 0.01
	catalog = "name: random\ntypes:\n"
	var pool []string
	left := int(machines)
	for i := range types {
		count := left
		if after := types - 1 - i; after > 0 {
			count = 1 + d.IntN(left-after)
		}
		entry, price := d.machineType(fmt.Sprint("t", i), deadline, products)
		catalog, pool = catalog+entry, append(pool, fmt.Sprintf("t%d: %d", i, count))
		left, budget = left-count, budget+price*float64(count)
	}
	classes := d.classes(deadline, size)
	scenario = fmt.Sprintf("name: %s\ncatalog: %[1]s-catalog.yaml\nbudget_usd_per_hour: %.3f\npool: {%s}\ndispatchers: 2\nclients: {count: 8, zipf: 1}\ngap_cv: %v\nclasses:\n%s",
		name, budget, strings.Join(pool, ", "), pick(d, 1, 1, 1.5, 2), classes)
	about = fmt.Sprintf("%d machines, %d classes from %v ms", int(machines), strings.Count(classes, "\n"), deadline)
	if noisy {
		scenario += d.noise(deadline)
	}
	return catalog, scenario, about
}

// randomMatch writes the scenario that a seed stands for. Its load is a multiple of the reference's rating.
func (o *options) randomMatch(ctx context.Context, seed int, reference *contender) (match, error) {
	d, name := dice{rand.New(rand.NewPCG(uint64(seed), 0))}, fmt.Sprint("random-", seed)
	load, noisy := pick(d, 0.3, 0.6, 0.9, 1, 1, 1.1, 1.5, 3), d.IntN(2) == 0
	group := "at or below the rating"
	if load > 1 {
		group = "overloaded"
	}
	if noisy {
		group += ", noisy"
	}
	file := filepath.Join(o.Dir, name+".yaml")
	write := func(scenario, unit string, rating, seconds float64) error {
		return os.WriteFile(file, fmt.Appendf(nil, "%sload: [{at: 0s, %s: %.2f}, {at: %ds, %[2]s: %.2[3]f}, {at: %[4]ds, %[2]s: %.2[5]f}, {at: %.0[6]fs, %[2]s: %.2[5]f}]\n",
			scenario, unit, min(load, 0.8)*rating, warmUpSeconds, load*rating, warmUpSeconds+seconds), 0o600)
	}
	var refused error
	for range maxDraws {
		catalog, scenario, about := d.cluster(name, noisy)
		if err := os.WriteFile(filepath.Join(o.Dir, name+"-catalog.yaml"), []byte(catalog), 0o600); err != nil {
			return match{}, err
		}
		if err := write(scenario, "rated", 1, minSeconds); err != nil {
			return match{}, err
		}
		var limit float64
		limit, refused = limitQPS(file)
		if refused != nil || limit*min(load, 1) < minQPS || limit*load > maxQPS {
			continue
		}
		var planned struct {
			RatedQPS float64 `json:"rated_qps"`
		}
		unit, rating := "rated", 1.0
		if !o.OwnRating {
			refused = reference.ask(ctx, &planned, "plan", []string{file})
			if refused != nil || planned.RatedQPS < 1 {
				continue
			}
			unit, rating = "qps", planned.RatedQPS
		}
		m := match{name: fmt.Sprintf("%s: %s, load %v, noisy %v", name, about, load, noisy), group: group, args: []string{file, "--from", fmt.Sprint(warmUpSeconds, "s")}}
		return m, write(scenario, unit, rating, max(minSeconds, min(maxSeconds, wantedQueries/(limit*load))))
	}
	return match{}, fmt.Errorf("seed %d gave no usable scenario in %d draws; the last error was %w", seed, maxDraws, refused)
}

// limitQPS is the most that any policy could serve on a scenario's pool.
func limitQPS(file string) (float64, error) {
	s, err := scenario.Read(file)
	if err != nil {
		return 0, err
	}
	return plan.Limit(&s.Catalog, &s.Workload, s.Pool), nil
}
