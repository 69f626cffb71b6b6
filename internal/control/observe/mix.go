package observe

import (
	"math"
	"reflect"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

const (
	// The mix is measured in windows. One closes once it has windowSamples samples and windowQueries queries.
	windowSamples, windowQueries = 2, 100
	// Queries far larger than declared can fill a pool at a few a second, and a window mustn't take 10 s then. So
	// heavyQueries are enough, if they have the products of heavyWork declared ones.
	heavyQueries, heavyWork = 20, 400
	// longWindows is how many windows the search for slow drift adds up before it starts afresh. The last
	// recentWindows are also tested by themselves, or a change in rare queries would be diluted by all that went before.
	longWindows, recentWindows = 150, 10
	// Two mixes differ if their mean sizes are the share meanTolerance apart, or if the share shapeTolerance of the
	// products has another size or deadline. Either must also exceed sigmas standard deviations of the sampling noise.
	meanTolerance, shapeTolerance = 0.02, 0.05
	sigmas                        = 5
	// A mix is first measured from one window, whose mean size can be a few percent off. So it is measured again each time
	// that there are refineFactor times the queries, and replaced if its mean was too low by refineTolerance, which is
	// what a rating may miss.
	refineFactor, refineTolerance = 3, 0.01
	// rare is the share of queries and of products under which a deadline makes no class. It is well inside the 1% that a
	// rating may miss.
	rare = 0.002
	// ignoreSamples is how long Ignore lasts, since another budget or other sizes may make those queries servable.
	ignoreSamples = 60
)

// Mix notices when the mix of queries, their sizes and deadlines, stops looking like the workload that the rating assumes.
// Its zero value is ready.
type Mix struct {
	window, recent, long histogram
	samples, windows     int
	idle                 int  // samples in a row without a query
	differed             bool // the previous window, unless that has led to a new workload
	declaredSize         float64
	basis                float64 // the queries that the assumed mix was last measured from, or 0 if it is exact
	stale                bool
	// For ignoring more samples, deadlines whose key is at most ignored aren't counted.
	ignored, ignoring int
}

// Observe takes one sample, and returns the measured workload if it should replace the assumed one. Deadlines that
// aren't feasible are left out, because no pool would help those queries. If the traffic looks like the declared
// workload again, or has stopped, it returns that one, which is exact where a measurement is not.
func (m *Mix) Observe(offered []config.Offered, assumed, declared *catalog.Workload, feasible func(time.Duration) bool) (catalog.Workload, bool) {
	m.ignoring, m.declaredSize = max(0, m.ignoring-1), declared.MeanSize()
	for _, o := range offered {
		b := bin{o.Deadline, float64(o.Queries), float64(o.Products)}
		plausible := o.Queries > 0 && o.Products >= o.Queries
		if plausible && feasible(o.Deadline) && m.counts(b) {
			m.window.add(b)
		}
	}
	m.idle++
	if len(offered) > 0 {
		m.idle = 0
	} else if m.idle >= expirySamples {
		m.window, m.differed, m.stale, m.basis = histogram{}, false, false, 0
		m.Forget()
		return *declared, !reflect.DeepEqual(assumed.Classes, declared.Classes)
	}
	m.samples++
	if m.samples < windowSamples || !m.enough(&m.window) {
		return catalog.Workload{}, false
	}
	window := m.window
	m.window, m.samples = histogram{}, 0

	// The first window that differs may straddle the change, or be a blip. The second is all new traffic.
	differed := m.differed
	m.stale = window.differs(expect(assumed))
	m.differed = m.stale
	if m.differed || m.windows == longWindows {
		m.Forget()
	}
	if m.differed && !differed {
		return catalog.Workload{}, false
	}
	m.long.addScaled(&window, 1)
	m.recent.addScaled(&window, 1)
	m.windows++
	if m.windows%recentWindows == 0 {
		if m.recent.differs(expect(assumed)) {
			m.long, m.windows = m.recent, recentWindows
		}
		m.recent = histogram{}
	}
	w, changed := m.measured(assumed)
	if changed && !m.long.differs(expect(declared)) {
		m.basis = 0
		return *declared, true
	}
	return w, changed
}

// Stale reports whether the latest window was unlike the workload that was assumed when it closed.
func (m *Mix) Stale() bool { return m.stale }

// Ignore leaves out the deadlines up to one, from what was counted and for a minute more. It returns what Observe would
// have without them.
func (m *Mix) Ignore(upTo time.Duration, assumed *catalog.Workload) (catalog.Workload, bool) {
	m.ignored, m.ignoring = deadlineKey(upTo), ignoreSamples
	m.window, m.recent, m.long = m.window.only(m.counts), m.recent.only(m.counts), m.long.only(m.counts)
	return m.measured(assumed)
}

// Forget drops the windows that have closed.
func (m *Mix) Forget() { m.recent, m.long, m.windows = histogram{}, histogram{}, 0 }

// enough reports whether a histogram has enough queries to judge a mix by.
func (m *Mix) enough(h *histogram) bool {
	return h.total.queries >= windowQueries || (h.total.queries >= heavyQueries && h.total.products >= heavyWork*m.declaredSize)
}

func (m *Mix) counts(b bin) bool { return m.ignoring == 0 || deadlineKey(b.deadline) > m.ignored }

func (m *Mix) measured(assumed *catalog.Workload) (catalog.Workload, bool) {
	if !m.enough(&m.long) || (!m.long.differs(expect(assumed)) && !m.underestimated(assumed)) {
		return catalog.Workload{}, false
	}
	m.differed, m.basis = false, m.long.total.queries
	return m.long.workload(assumed), true
}

// underestimated reports whether a larger sample shows the mean size of a measured mix to be too low.
func (m *Mix) underestimated(assumed *catalog.Workload) bool {
	return m.basis > 0 && m.long.total.queries >= refineFactor*m.basis && m.long.total.size() > (1+refineTolerance)*assumed.MeanSize()
}

// Holds returns how many queries of one mix there are in each query of another: 1 if they are the same, and 0 if the other
// lacks some kind of query that carries much of the first one's products.
func Holds(mix, part *catalog.Workload) float64 {
	all, sought, share := expect(mix), expect(part), 1.0
	for _, b := range sought.sorted() {
		if b.products*float64(2*len(sought.bins)) < sought.total.products {
			continue // chance decides too much of a minor kind
		}
		found, ok := all.bins[b.key()]
		if !ok || math.Abs(found.size()/b.size()-1) > sameSize {
			return 0
		}
		share = min(share, found.queries/b.queries)
	}
	return share
}
