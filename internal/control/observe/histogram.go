package observe

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

// bin counts queries of about one deadline and size. Its deadline is the shortest among them.
type bin struct {
	deadline          time.Duration
	queries, products float64
}

func (b bin) size() float64 { return b.products / b.queries }

func (b bin) plus(o bin) bin {
	return bin{min(cmp.Or(b.deadline, o.deadline), o.deadline), b.queries + o.queries, b.products + o.products}
}

// key groups deadlines within a fifth of each other, because some protocols give every query a slightly different one.
type key struct{ deadline, size int }

func (b bin) key() key { return key{deadlineKey(b.deadline), bits.Len(uint(math.Round(b.size())))} }

func deadlineKey(d time.Duration) int { return int(4 * math.Log2(float64(d))) }

type histogram struct {
	bins  map[key]bin
	total bin
}

func (h *histogram) add(b bin) {
	if h.bins == nil {
		h.bins = map[key]bin{}
	}
	k := b.key()
	h.bins[k], h.total = h.bins[k].plus(b), h.total.plus(b)
}

func (h *histogram) addScaled(other *histogram, by float64) {
	for _, b := range other.sorted() {
		h.add(bin{b.deadline, by * b.queries, by * b.products})
	}
}

// dueBy returns the products in the bins up to a deadline's key, and the highest key of a size among them.
func (h *histogram) dueBy(deadline int) (products float64, size int) {
	for _, b := range h.sorted() {
		if k := b.key(); k.deadline <= deadline {
			products, size = products+b.products, max(size, k.size)
		}
	}
	return products, size
}

// unlike returns the share of one mix's queries that have no counterpart in another. Both must count one query.
func (h *histogram) unlike(other *histogram) (share float64) {
	for _, b := range h.sorted() {
		share += b.queries
		if o, ok := other.bins[b.key()]; ok && math.Abs(b.size()/o.size()-1) <= sameSize {
			share -= min(b.queries, o.queries)
		}
	}
	return share
}

func (h *histogram) only(keep func(bin) bool) (kept histogram) {
	for _, b := range h.sorted() {
		if keep(b) {
			kept.add(b)
		}
	}
	return kept
}

func (h *histogram) sorted() []bin {
	return slices.SortedFunc(maps.Values(h.bins), func(a, b bin) int {
		ka, kb := a.key(), b.key()
		return cmp.Or(ka.deadline-kb.deadline, ka.size-kb.size)
	})
}

// expect returns the histogram of one query of a workload.
func expect(w *catalog.Workload) *histogram {
	h := new(histogram)
	for _, c := range w.Classes {
		for _, s := range c.Sizes {
			if share := c.Share * s.Weight; share > 0 {
				h.add(bin{c.Deadline, share, share * float64(s.Products)})
			}
		}
	}
	return h
}

// differs reports whether the counted queries can't well have come from the expected mix.
func (h *histogram) differs(expected *histogram) bool {
	n, mean := h.total.queries, expected.total.size()
	variance, excess, urgent := 0.0, 0.0, 0.0
	for _, b := range h.sorted() {
		e := expected.bins[b.key()]
		// The sizes within a bin aren't known. They span a factor of two, so they spread by about a fifth.
		variance += b.queries / n * (math.Pow(b.size()-mean, 2) + math.Pow(b.size()/5, 2))
		beyondChance := b.queries - n*e.queries - sigmas*math.Sqrt(max(1, n*e.queries))
		excess += max(0, beyondChance) * max(b.size()/h.total.products, 1/n)
		if b.deadline < expected.total.deadline/2 {
			urgent += b.queries
		}
	}
	// Each class is promised its own 99%, and a far shorter deadline needs machines kept free for it, however few have it.
	if urgent > rare*n+sigmas*math.Sqrt(max(1, rare*n)) {
		return true
	}
	// Rare large queries make up much of the spread. A sample that is short of them also understates its own error.
	// That makes the mean slow to show that they have stopped, so their absence is looked for by itself.
	assumed, missing := 0.0, 0.0
	for _, e := range expected.sorted() {
		assumed += e.queries * (math.Pow(e.size()-mean, 2) + math.Pow(e.size()/5, 2))
		// A count of x is as unlikely as sigmas deviations if its root is sigmas/√2 under the root of what was expected.
		if x := h.bins[e.key()].queries; math.Sqrt(n*e.queries)-math.Sqrt(x) > sigmas/math.Sqrt2 {
			missing += (e.queries - x/n) * e.size() / mean
		}
	}
	variance = max(variance, assumed)
	return max(excess, missing) > shapeTolerance || math.Abs(h.total.size()-mean) > meanTolerance*mean+sigmas*math.Sqrt(variance/n)
}

// workload turns the counts into classes, by rising deadline. Those that the old workload had keep their names.
func (h *histogram) workload(old *catalog.Workload) catalog.Workload {
	w := catalog.Workload{GapCV: old.GapCV, Delay: old.Delay}
	kept := 0.0
	for bins := h.sorted(); len(bins) > 0; {
		var all bin
		n := 0
		for ; n < len(bins) && bins[n].key().deadline == bins[0].key().deadline; n++ {
			all = all.plus(bins[n])
		}
		class := catalog.Class{Name: all.deadline.String(), Share: all.queries, Deadline: all.deadline}
		for _, b := range bins[:n] {
			class.Sizes = append(class.Sizes, catalog.Size{Products: int(math.Round(b.size())), Weight: b.queries / all.queries})
		}
		if i := slices.IndexFunc(old.Classes, func(c catalog.Class) bool { return c.Deadline == all.deadline }); i >= 0 {
			class.Name = old.Classes[i].Name
		}
		if all.queries >= rare*h.total.queries || all.products >= rare*h.total.products {
			w.Classes, kept = append(w.Classes, class), kept+all.queries
		}
		bins = bins[n:]
	}
	for i := range w.Classes {
		w.Classes[i].Share /= kept
	}
	return w
}
