package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// History has each version once, in order. A version's At is when it or a later one was first known to be saved.
type History []record.Version

func newHistory(versions []record.Version) History {
	h := History(slices.Clone(versions))
	slices.SortFunc(h, func(a, b record.Version) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.At, b.At))
	})
	h = slices.CompactFunc(h, func(a, b record.Version) bool { return a.Version == b.Version })
	// A leader can die before it says what it saved. Then a later version may be heard of first.
	for i := len(h) - 2; i >= 0; i-- {
		h[i].At = min(h[i].At, h[i+1].At)
	}
	return h
}

// At returns the version in force at t: the first one, if t is before all. It is nil if there are none.
func (h History) At(t time.Duration) *record.Version {
	if len(h) == 0 {
		return nil
	}
	return &h[h.index(t)]
}

// Exceeded reports whether the load was above the rating at t. The scheduled rate decides, not the count that happened
// to arrive: at exactly the rating, chance would put half of all windows above it, and out of the promise.
func (h History) Exceeded(run *record.Run, t time.Duration) bool {
	return len(h) > 0 && exceeds(run, t, h.At(t).RatedQPS)
}

func exceeds(run *record.Run, t time.Duration, qps float64) bool {
	floods, _ := flooding(run, t)
	return run.Scenario.Load.At(t, run.RatedQPS)+floods > qps*(1+1e-9)
}

func (h History) index(t time.Duration) int {
	return max(0, sort.Search(len(h), func(i int) bool { return h[i].At > t })-1)
}

// span returns when the version with an index was in force.
func (h History) span(i int) Span {
	if i+1 == len(h) {
		return Span{h[i].At, node.Never}
	}
	return Span{h[i].At, h[i+1].At}
}

// members returns when each machine was in the saved pool, in a group that counts.
func (h History) members(counts func(*record.Group) bool) map[string]spans {
	out := map[string]spans{}
	for i := range h {
		span := h.span(i)
		for k := range h[i].Pool {
			if g := &h[i].Pool[k]; counts(g) {
				for _, name := range g.Machines {
					out[name] = out[name].extend(span)
				}
			}
		}
	}
	return out
}
