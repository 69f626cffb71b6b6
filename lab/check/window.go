package check

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"larkspur/lab/record"
)

// window sums ten seconds' worth of buckets.
type window struct {
	Counts
	Span
	rated float64 // the products that the rating stands for
}

func (w *window) when() string {
	return fmt.Sprintf("from %.2f s to %.2f s", w.From.Seconds(), w.To.Seconds())
}

// grid divides a run into buckets of one width.
type grid struct {
	step    time.Duration
	buckets int
}

// newGrid starts from a step, and makes it ten times as wide until there are few enough buckets.
func newGrid(run *record.Run, step time.Duration, most int) grid {
	for run.End()/step > time.Duration(max(1, most)) {
		step *= 10
	}
	return grid{step, int((run.End() + step - 1) / step)}
}

func (g grid) start(bucket int) time.Duration { return time.Duration(bucket) * g.step }

func (g grid) everyBucket() []int {
	all := make([]int, g.buckets)
	for i := range all {
		all[i] = i
	}
	return all
}

// outside returns those of the buckets that aren't excused. A bucket is excused if its end is, so no excuse runs past its 10 s.
func (g grid) outside(excused spans, buckets []int) []int {
	return slices.DeleteFunc(slices.Clone(buckets), func(i int) bool { return excused.has(g.start(i+1) - 1) })
}

// series is the counts of some queries, in each bucket of a grid.
type series struct {
	grid
	counts []Counts
}

// all returns the counts of every query.
func (t *Tally) all() series { return series{t.grid, t.Buckets} }

// windows slides a 10 s window over the chosen buckets, joined end to end as if those between them weren't there. So every
// 10 s that lies wholly among them is a window. A stretch too short to hold one is judged with its neighbours, instead of
// escaping, or being held to 99% of a handful of queries. If they total less than 10 s they form one window. rated gives
// each bucket's rated products, and may be nil.
func (s series) windows(chosen []int, rated []float64) iter.Seq[*window] {
	return s.windowsOf(0, chosen, rated)
}

// windowsOf is windows, but a window that has fewer than so many queries reaches further back until it has them.
func (s series) windowsOf(queries uint64, chosen []int, rated []float64) iter.Seq[*window] {
	return func(yield func(*window) bool) {
		var w window
		width, first := max(1, int(Window/s.step)), 0
		for last, entering := range chosen {
			w.Add(&s.counts[entering])
			if rated != nil {
				w.rated += rated[entering]
			}
			for ; last-first >= width && w.Offered-s.counts[chosen[first]].Offered >= queries; first++ {
				w.remove(&s.counts[chosen[first]])
				if rated != nil {
					w.rated -= rated[chosen[first]]
				}
			}
			whole := last+1-first >= width && w.Offered >= queries
			w.Span = Span{s.start(chosen[first]), s.start(entering + 1)}
			if (whole || last+1 == len(chosen)) && !yield(&w) {
				return
			}
		}
	}
}

// rule holds every window to a least share of something.
type rule struct {
	clause Clause
	least  float64 // in percent
	what   string
	count  func(w *window) (good, all uint64)
}

// enforce reports the worst window of each run of overlapping ones that break the rule. It returns the lowest share.
func (j *judge) enforce(windows iter.Seq[*window], r rule) (lowest float64) {
	var (
		worst      window
		worstShare float64
		broken     extent // its until is 0 between runs
	)
	report := func() {
		if good, all := r.count(&worst); broken.until > 0 {
			j.violateOver(r.clause, worst.From, broken, "%s, %d of %d %s: %.3f%%, under %v%%", worst.when(), good, all, r.what, 100*worstShare, r.least)
		}
		broken = extent{}
	}
	lowest = 1
	for w := range windows {
		if w.From >= broken.until && broken.until > 0 {
			report()
		}
		good, all := r.count(w)
		share := Share(good, all)
		lowest = min(lowest, share)
		if 100*float64(good) < r.least*float64(all) {
			if broken.until == 0 {
				broken.from = w.From
			}
			if broken.until == 0 || share < worstShare {
				worst, worstShare = *w, share
			}
			broken.lastStart, broken.until = w.From, w.To
		}
	}
	report()
	return lowest
}
