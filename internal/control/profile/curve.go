package profile

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/catalog"
)

const (
	// stallCap limits one batch's weight, in medians, so that a single stall of the host doesn't become the profile.
	stallCap = 3
	// A shared host has slow spells that last many deadlines, which a queue can't absorb as it does noise. Only a variance of
	// over chanceFactor times that of independent batches counts as such drift: 20 rounds seldom show more by luck.
	chanceFactor = 1.5
	// maxSpread keeps one wild round from making a profile that no plan can use.
	maxSpread = 0.5

	// fewestRounds are timed however long they take.
	fewestRounds = 8
	// Past usualBatch, sizes are sparser by the factor longStep. Few batches are so long, and they would take most of a profile's time.
	usualBatch, longStep = 25 * time.Millisecond, 1.5

	// A profile's runs disagree if its earlier and its later rounds differ by over mostApart, or its rounds drift by over mostSpread.
	mostApart, mostSpread = 0.1, 0.15

	// Queries have a cost if they add leastQueryShare to a batch's time, and that is over querySigmas standard errors.
	leastQueryShare, querySigmas = 0.03, 3
	// The curve keeps leastCurveShare of the quickest batch's time, however much of that is the query's.
	leastCurveShare = 0.05
)

// sizes returns 1, 2, 5, 10 and so on, then steps of about a tenth of the largest, where the best batch usually lies.
func sizes(smallest int, rough catalog.Curve) (list []int) {
	largest := rough.Max()
	for i := 0; ; i++ {
		n := [...]int{1, 2, 5}[i%3] * int(math.Pow10(i/3))
		if 10*n >= largest {
			break
		}
		list = append(list, max(n, smallest))
	}
	for tenth := 1; tenth <= 10; tenth++ {
		list = append(list, max((largest*tenth+9)/10, smallest))
	}
	list = slices.Compact(list)
	for i := len(list) - 2; i > 0; i-- {
		if n := list[i]; rough.Time(n) > usualBatch && float64(n)*longStep > float64(list[i+1]) {
			list = slices.Delete(list, i, i+1)
		}
	}
	return list
}

// series is the times of one shape of batch, in nanoseconds.
type series struct {
	Batch
	rounds [][]float64
}

// capStalls applies stallCap.
func (s *series) capStalls() {
	most := stallCap * median(slices.Concat(s.rounds...))
	for _, times := range s.rounds {
		for i := range times {
			times[i] = min(times[i], most)
		}
	}
}

// means returns the mean time in each round.
func (s *series) means() []float64 {
	means := make([]float64, len(s.rounds))
	for i, times := range s.rounds {
		means[i] = stat.Mean(times, nil)
	}
	return means
}

// curve times batches of those sizes, and one that is crowded with queries. It fills in the type's curve, query time, noise and spread.
func (p *profiler) curve(ctx context.Context, t *catalog.Type, sizes []int, crowded Batch) error {
	var all []series
	for _, n := range sizes {
		all = append(all, series{Batch: fewestQueries(n)})
	}
	if few := fewestQueries(crowded.Products); few != crowded {
		all = append(all, series{Batch: crowded}, series{Batch: few})
	}
	p.Progress(fmt.Sprintf("timing %d sizes, up to %d times each", len(sizes), p.Repeats))
	if err := p.timeRounds(ctx, all, t.Slots); err != nil {
		return err
	}
	// Long batches count for more in the noise, because they are the ones that can miss a deadline.
	var variances, means []float64
	for i := range all {
		all[i].capStalls()
		_, variance := stat.MeanVariance(slices.Concat(all[i].rounds...), nil)
		mean := stat.Mean(all[i].means(), nil)
		variances, means = append(variances, variance/(mean*mean)), append(means, mean)
	}
	t.NoiseCV = math.Sqrt(stat.Mean(variances, means))
	if pair := all[len(sizes):]; len(pair) > 0 {
		t.QueryTime = time.Duration(min(queryTime(&pair[0], &pair[1]), (1-leastCurveShare)*slices.Min(means)))
	}
	for i, n := range sizes {
		took := max(means[i]-float64(all[i].Queries)*float64(t.QueryTime), leastCurveShare*means[i])
		t.Curve = append(t.Curve, catalog.Point{Products: n, Time: time.Duration(took)})
	}
	totals, chance := roundTimes(all)
	// At any moment, machines that drift are like machines of unequal speeds. The planner leaves a margin for that in a small
	// pool, and lets it average out in a large one. A uniform spread of ±√3 σ has the standard deviation σ.
	mean, variance := stat.MeanVariance(totals, nil)
	t.SpeedSpread = min(math.Sqrt(3*max(0, variance-chanceFactor*chance))/mean, maxSpread)
	p.checkAgreement(totals, t.SpeedSpread)
	return nil
}

// timeRounds goes round the batches, so that a slow minute spreads over all of them. The first round only warms the server up.
func (p *profiler) timeRounds(ctx context.Context, all []series, slots int) error {
	expected := make([]time.Duration, len(all))
	begin := p.server.Now()
	for round := range p.Repeats + 1 {
		if round > fewestRounds && p.Patience > 0 && p.server.Now()-begin > p.Patience {
			break
		}
		for i := range all {
			if round%2 == 1 {
				i = len(all) - 1 - i // or the smallest would always follow the largest, and pay for its garbage
			}
			times, err := p.steady(ctx, all[i].Batch, slots, 1, expected[i])
			if err != nil {
				return err
			}
			expected[i] = time.Duration(median(times))
			if round > 0 {
				all[i].rounds = append(all[i].rounds, times)
			}
		}
	}
	return nil
}

// queryTime returns what each query adds to a batch, from two that have the same products. It is 0 if chance could explain the difference.
func queryTime(crowded, few *series) float64 {
	added, base := crowded.means(), few.means()
	for i := range added {
		added[i] -= base[i]
	}
	mean, deviation := stat.MeanStdDev(added, nil)
	if mean < leastQueryShare*stat.Mean(base, nil) || mean < querySigmas*stat.StdErr(deviation, float64(len(added))) {
		return 0
	}
	return mean / float64(crowded.Queries-few.Queries)
}

// roundTimes returns each round's time for one batch of every shape, and the variance of that time if the batches' noise were independent.
func roundTimes(all []series) (totals []float64, chance float64) {
	totals = make([]float64, len(all[0].rounds))
	for i := range all {
		means := all[i].means()
		for round, mean := range means {
			totals[round] += mean
		}
		chance += stat.Variance(means, nil)
	}
	return totals, chance
}

// checkAgreement tells the operator if the rounds disagree so much that another profile would give another rating.
func (p *profiler) checkAgreement(totals []float64, spread float64) {
	const advice = "Another profile may give another rating. If something else is using the server or its host, stop that and profile again"
	half := len(totals) / 2
	earlier, later := stat.Mean(totals[:half], nil), stat.Mean(totals[half:], nil)
	switch {
	case max(earlier, later) > (1+mostApart)*min(earlier, later):
		p.Progress(fmt.Sprintf("warning: the runs disagree: the later half took %.0f%% of the earlier half's time. %s", 100*later/earlier, advice))
	case spread > mostSpread:
		p.Progress(fmt.Sprintf("warning: the runs disagree: the slowest round took %.1f times as long as the quickest. %s",
			slices.Max(totals)/slices.Min(totals), advice))
	}
}
