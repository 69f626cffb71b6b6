package observe

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/catalog"
	"larkspur/internal/config"
)

const (
	// A window closes once it has this many samples and queries.
	windowSamples, windowQueries = 2, 100
	// longWindows is how many windows the search for slow drift adds up before it starts afresh.
	longWindows = 150
	// Two mixes differ if their mean sizes are this far apart, or this share of products has another size or deadline,
	// beyond what sampling explains.
	meanTolerance, shapeTolerance = 0.02, 0.05
	sigmas                        = 5
	// rare is the share of queries and of products under which a deadline makes no class. It is well inside the 1%.
	rare = 0.002
	// ignoreSamples is how long Ignore lasts, since another budget or other sizes may make those queries servable.
	ignoreSamples = 60
)

// Mix notices when the queries stop looking like the workload that the rating assumes. Its zero value is ready.
type Mix struct {
	window, long     histogram
	samples, windows int
	differed         bool // the previous window
	// For ignoring more samples, deadlines whose key is at most ignored aren't counted.
	ignored, ignoring int
}

// Observe takes one sample, and returns the measured workload if it should replace the assumed one. Deadlines that
// aren't feasible are left out, because no pool would help those queries.
func (m *Mix) Observe(offered []config.Offered, assumed *catalog.Workload, feasible func(time.Duration) bool) (catalog.Workload, bool) {
	m.ignoring = max(0, m.ignoring-1)
	for _, o := range offered {
		b := bin{o.Deadline, float64(o.Queries), float64(o.Products)}
		if o.Queries > 0 && o.Products >= o.Queries && feasible(o.Deadline) && m.counts(b) {
			m.window.add(b)
		}
	}
	if m.samples++; m.samples < windowSamples || m.window.total.queries < windowQueries {
		return catalog.Workload{}, false
	}
	window := m.window
	m.window, m.samples = histogram{}, 0

	// The first window that differs may straddle the change, or be a blip. The second is all new traffic.
	differed := m.differed
	if m.differed = window.differs(expect(assumed)); m.differed || m.windows == longWindows {
		m.Forget()
	}
	if m.differed && !differed {
		return catalog.Workload{}, false
	}
	for _, b := range window.sorted() {
		m.long.add(b)
	}
	m.windows++
	return m.measured(assumed)
}

// Ignore leaves out the deadlines up to one, from what was counted and for a minute more. It returns what Observe would
// have without them.
func (m *Mix) Ignore(upTo time.Duration, assumed *catalog.Workload) (catalog.Workload, bool) {
	m.ignored, m.ignoring = deadlineKey(upTo), ignoreSamples
	m.window, m.long = m.window.only(m.counts), m.long.only(m.counts)
	return m.measured(assumed)
}

// Forget drops the windows that have closed.
func (m *Mix) Forget() { m.long, m.windows = histogram{}, 0 }

func (m *Mix) counts(b bin) bool { return m.ignoring == 0 || deadlineKey(b.deadline) > m.ignored }

func (m *Mix) measured(assumed *catalog.Workload) (catalog.Workload, bool) {
	if m.long.total.queries < windowQueries || !m.long.differs(expect(assumed)) {
		return catalog.Workload{}, false
	}
	m.differed = false
	return m.long.workload(assumed), true
}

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
	variance, excess := 0.0, 0.0
	for _, b := range h.sorted() {
		e := expected.bins[b.key()]
		// The sizes within a bin aren't known. They span a factor of two, so they spread by about a fifth.
		variance += b.queries / n * (math.Pow(b.size()-mean, 2) + math.Pow(b.size()/5, 2))
		beyondChance := b.queries - n*e.queries - sigmas*math.Sqrt(max(1, n*e.queries))
		excess += max(0, beyondChance) * max(b.size()/h.total.products, 1/n)
	}
	// Rare large queries make up much of the spread. A sample that is short of them also understates its own error.
	assumed := 0.0
	for _, e := range expected.sorted() {
		assumed += e.queries * (math.Pow(e.size()-mean, 2) + math.Pow(e.size()/5, 2))
	}
	variance = max(variance, assumed)
	return excess > shapeTolerance || math.Abs(h.total.size()-mean) > meanTolerance*mean+sigmas*math.Sqrt(variance/n)
}

// workload turns the counts into classes, by rising deadline. Those that the old workload had keep their names.
func (h *histogram) workload(old *catalog.Workload) catalog.Workload {
	w := catalog.Workload{GapCV: old.GapCV}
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
