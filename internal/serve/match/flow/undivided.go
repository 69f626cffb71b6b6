package flow

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// pair is a version on shared machines that has some queries which may be neither merged nor split. Those wait in a second queue,
// which competes for slots as any other does, and gives one query to a batch.
type pair struct {
	divided, whole guest
	isWhole        func(*match.Query) bool
}

func (p pair) queueOf(q *match.Query) guest {
	if p.isWhole(q) {
		return p.whole
	}
	return p.divided
}

func (p pair) Add(m *match.Machine) { p.AddAs(m.Type, m) }

func (p pair) AddAs(profile *catalog.Type, m *match.Machine) {
	p.divided.AddAs(profile, m)
	p.whole.AddAs(profile, m)
}

func (p pair) Remove(m *match.Machine) {
	p.divided.Remove(m)
	p.whole.Remove(m)
}

func (p pair) Expect(w *catalog.Workload) {
	p.divided.Expect(w)
	p.whole.Expect(w)
}

func (p pair) Match(now time.Duration, out match.Sink) time.Duration {
	return min(p.divided.Match(now, out), p.whole.Match(now, out))
}

func (p pair) Freed(now time.Duration, m *match.Machine)    { p.divided.Freed(now, m) }
func (p pair) Observe(h match.Hosts)                        { p.divided.Observe(h) }
func (p pair) Admit(now time.Duration, q *match.Query) bool { return p.queueOf(q).Admit(now, q) }
func (p pair) Retry(now time.Duration, part match.Part)     { p.queueOf(part.Query).Retry(now, part) }
func (p pair) Pressure() float64                            { return max(p.divided.Pressure(), p.whole.Pressure()) }
func (p pair) Load(now time.Duration) float64               { return max(p.divided.Load(now), p.whole.Load(now)) }
func (p pair) Hedges() bool                                 { return p.divided.Hedges() && p.whole.Hedges() }

func (p pair) Fit(now time.Duration, q *match.Query, most int) int {
	if p.isWhole(q) {
		return q.Size
	}
	return p.divided.Fit(now, q, most)
}

func (p pair) MakeRoom(now time.Duration, q *match.Query) bool {
	return !p.isWhole(q) && p.divided.MakeRoom(now, q)
}

// chooseWhole is choose for a queue of whole queries. It picks the first that the slot is sure to finish in time, or else the first
// that it would finish by its profile.
func (p *Policy) chooseWhole(now time.Duration, s *slot) (index, size int) {
	for i := range min(len(p.queue.entries), scanExactly) {
		e := &p.queue.entries[i]
		takes := s.group.Time(e.Count, 1)
		switch {
		case e.Query.Ended:
		case takes <= s.left(e.deadline):
			return i, e.Count
		case size == 0 && s.FreeAt(now)+takes+s.Link.Hop <= e.deadline:
			index, size = i, e.Count
		}
	}
	return index, size
}

// dropHopelessWhole gives up on the whole queries near the front that have ended, or that no machine would finish in time.
func (p *Policy) dropHopelessWhole(now time.Duration, out match.Sink) {
	for i := 0; i < min(len(p.queue.entries), scanExactly); {
		if e := &p.queue.entries[i]; e.Query.Ended || now+2*p.link.Hop+p.quickestFor(e.Count) > e.deadline {
			p.queue.drop(i, out)
		} else {
			i++
		}
	}
}

// quickestFor returns the least time that any type's profile gives a batch of that many products.
func (p *Policy) quickestFor(products int) time.Duration {
	quickest := node.Never
	for _, g := range p.groups {
		quickest = min(quickest, g.Time(products, 1))
	}
	return quickest
}
