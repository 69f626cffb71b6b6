// Command leastconn puts HAProxy's least-connections balancing and larkspur, in turn, in front of the same model servers. With one
// server, the callers call it directly in place of HAProxy. It finds the highest rate at which each answers 99% of queries in time,
// and checks every score against a direct call. A machine is some cores of this host. It needs haproxy, taskset and chrt, and no privileges.
//
//	go run ./tools/leastconn --bin bin/larkspur -- python examples/lightgbm/server.py model.txt --port=0 --per-row
package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Server   []string      `arg:"" help:"The command that starts a model server and prints the model's URL. Callers use that URL's protocol."`
	Bin      string        `type:"existingfile" required:"" help:"The larkspur program."`
	Speeds   []float64     `default:"1,1,0.6,0.4" help:"Each machine's share of its core."`
	Cores    int           `default:"1" help:"Each machine's cores, which its server and its worker share. Over 1, every speed must be 1."`
	Apart    bool          `help:"Run the workers on the balancer's cores, so that the servers have as much CPU as behind HAProxy."`
	Products []string      `default:"15,250" help:"The products in a query, or a CSV file of sizes and weights. Each is compared by itself."`
	Within   float64       `help:"How far a score may be from the direct call's, for a model whose rounding depends on its batch."`
	Profile  []string      `placeholder:"FLAG" help:"More flags for larkspur profile."`
	Deadline time.Duration `default:"60ms" help:"When an answer is due."`
	Maxconn  []int         `default:"1,2,4,0" help:"HAProxy's limits on the requests that a server has open, with 0 for none. Each is tried with and without the slower machines, and the best counts."`
	Runs     int           `default:"3" help:"How often to measure each balancer."`
	Trial    time.Duration `default:"10s" help:"How long a rate must hold."`
	Seed     uint64        `default:"1" help:"The seed of the first run's traffic. The others count up from it."`
	Dir      string        `type:"path" help:"Keep the catalog, settings and logs here. Default: a temporary folder."`
}

// A balancer stands in front of the machines.
type balancer interface {
	fmt.Stringer
	// start returns the model's URL at the balancer, and a rate that it is expected to hold.
	start(sizes *mix) (url string, expected float64, err error)
	// view returns what it makes of the machines now, as the end of a line.
	view() string
	stop()
}

func main() {
	if len(os.Args) == 3 && os.Args[1] == stealCommand {
		steal(os.Args[2])
	}
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

// Validate is called by kong.
func (o *options) Validate() error {
	switch {
	case len(o.Speeds) == 0 || slices.ContainsFunc(o.Speeds, func(s float64) bool { return !(s >= 0.1 && s <= 1) }):
		return errors.New("--speeds must be from 0.1 to 1")
	case o.Cores < 1 || o.Runs < 1 || min(o.Trial, o.Deadline) <= 0:
		return errors.New("--cores, --runs, --trial and --deadline must be over 0")
	case o.Cores > 1 && slices.Min(o.Speeds) < 1:
		return errors.New("only a machine of one core can be slowed")
	case slices.ContainsFunc(o.Maxconn, func(n int) bool { return n < 0 }):
		return errors.New("--maxconn needs numbers of 0 or more")
	}
	return nil
}

func (o *options) run() error {
	mixes, err := readMixes(o.Products)
	if err != nil {
		return err
	}
	if o.Dir == "" {
		o.Dir, err = os.MkdirTemp("", "leastconn-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
	}
	r, err := newRig(o)
	if err != nil {
		return err
	}
	for i := range mixes {
		if err := r.compare(&mixes[i]); err != nil {
			return err
		}
	}
	return nil
}

// compare measures the balancers in turn, in the opposite order for each next seed.
func (r *rig) compare(sizes *mix) error {
	queries, err := drawQueries(r.machines[0].url, sizes, r.Seed)
	if err != nil {
		return err
	}
	var ratios []float64
	for seed := r.Seed; seed < r.Seed+uint64(r.Runs); seed++ {
		if err := r.profile(); err != nil { // anew, since a shared host's speed drifts
			return err
		}
		balancers := append([]balancer{&larkspur{rig: r}}, r.peers()...)
		if seed%2 == 0 {
			slices.Reverse(balancers)
		}
		var ours, theirs float64
		best := r.peers()[0]
		for _, b := range balancers {
			fmt.Printf("%s, seed %d, %s\n", sizes, seed, b)
			_, isOurs := b.(*larkspur)
			least := max(1, theirs)
			if isOurs {
				least = 1
			}
			rate, err := r.capacity(b, queries, sizes, seed, least)
			if err != nil {
				return fmt.Errorf("%s: %w", b, err)
			}
			if isOurs {
				ours = rate
			} else if rate > theirs {
				best, theirs = b, rate
			}
		}
		fmt.Printf("%s, seed %d: larkspur %.0f a second, %s %.0f\n", sizes, seed, ours, best, theirs)
		ratios = append(ratios, ours/theirs)
	}
	fmt.Printf("%s: larkspur holds %.2f times its best peer's rate\n", sizes, ratios)
	return nil
}

// peers returns what larkspur is compared with.
func (r *rig) peers() (all []balancer) {
	if len(r.machines) == 1 {
		return []balancer{direct{r}}
	}
	for _, slowest := range slices.Backward(slices.Compact(slices.Sorted(slices.Values(r.Speeds)))) {
		for _, maxconn := range r.Maxconn {
			all = append(all, &haproxy{rig: r, maxconn: maxconn, slowest: slowest})
		}
	}
	return all
}

// capacity finds the highest rate that holds. It tries the expected one first, which for larkspur is its planned rating.
// Then it takes ever longer steps until one rate has held and one has failed, and halves the gap between them.
// It gives up once a rate has failed that is about the least of interest.
func (r *rig) capacity(b balancer, queries []query, sizes *mix, seed uint64, least float64) (held float64, err error) {
	const firstStep, longer, precision = 1.08, 0.1, 1.021 // two halvings of the first step reach the precision
	url, rate, err := b.start(sizes)
	defer b.stop()
	if err != nil {
		return 0, err
	}
	load, err := newLoad(url, queries, r.options, seed)
	if err != nil {
		return 0, err
	}
	defer load.close()
	fmt.Printf("  expected: %.0f a second\n", rate)
	rate = max(least, rate)
	for failed, step := 0.0, firstStep; failed == 0 || failed > max(held, least)*precision; step += longer {
		before := r.cpu()
		t := load.offer(rate, r.Trial)
		if t.wrong > 0 {
			return 0, fmt.Errorf("%d answers differ from the direct call's", t.wrong)
		}
		fmt.Printf("  %6.0f a second: %s; %s%s\n", rate, &t, r.cpu().since(before), b.view())
		if t.held() {
			held = rate
		} else {
			failed = rate
		}
		switch {
		case failed == 0:
			rate *= step
		case held == 0:
			rate = max(least, rate/step)
		default:
			rate = (held + failed) / 2
		}
	}
	return held, nil
}
