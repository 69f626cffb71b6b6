// Package baseline holds the policies that the default one is measured against: KAIROS (Li et al., HPDC 2023), KAIROS
// with guards, and a least-request balancer in front of servers that batch.
package baseline

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// KAIROS's costs are in milliseconds, and these are its constants.
const (
	costLate      = 1000
	costClose     = 500
	closeShare    = 0.02 // of the deadline
	referenceSize = 1000
	// costTooLarge marks a pair that can't be sent at all. The paper has none, since all its types take every query.
	costTooLarge = 1e7
)

// Kairos is KAIROS as published: one query a batch, one queue, no refusals, and times from the profiles alone.
func Kairos(c *catalog.Catalog, _ *catalog.Workload) match.Policy { return newKairos(c, false) }

// Guarded is KAIROS that also knows each machine's speed, cools it down before its knee, and drops late queries.
func Guarded(c *catalog.Catalog, _ *catalog.Workload) match.Policy { return newKairos(c, true) }

type kairos struct {
	guarded   bool
	reference int           // the size at which types are compared
	fastest   time.Duration // the best type's time for it
	boxes     []*box
	types     []*catalog.Type // of the boxes
	queue     []waiting       // oldest first
	changed   bool            // since the last matching
	wake      time.Duration   // when a machine with a free slot ends its cooldown

	// Scratch for one matching.
	slots   []slot
	cost    []float64
	profile []float64
	matcher matcher
	batch   [1]match.Part
}

// box is what KAIROS keeps about one machine.
type box struct {
	*match.Machine
	kind   int             // index in types
	weight float64         // the paper's C
	due    []time.Duration // when each batch's result should be back, earliest first
}

// slot is what the paper calls a machine: one with several slots counts once for each.
type slot struct {
	*box
	idle          bool
	left          float64 // ms until it can be sent a batch
	speed, safe   float64 // the mean and the cautious multiple of the profile's time
	trip, allowed float64 // ms for the network: at best, and with its usual delays
}

func newKairos(c *catalog.Catalog, guarded bool) *kairos {
	k := &kairos{guarded: guarded, reference: referenceSize, fastest: node.Never, wake: node.Never}
	for i := range c.Types {
		k.reference = min(k.reference, c.Types[i].Curve.Max())
	}
	for i := range c.Types {
		k.fastest = min(k.fastest, c.Types[i].Curve.Time(k.reference))
	}
	return k
}

func (k *kairos) Add(m *match.Machine) {
	kind := slices.Index(k.types, m.Type)
	if kind < 0 {
		kind, k.types = len(k.types), append(k.types, m.Type)
	}
	b := &box{Machine: m, kind: kind, weight: float64(k.fastest) / float64(m.Type.Curve.Time(k.reference))}
	m.State, k.boxes, k.changed = b, append(k.boxes, b), true
}

func (k *kairos) Remove(m *match.Machine) {
	k.boxes, k.changed = slices.DeleteFunc(k.boxes, func(b *box) bool { return b.Machine == m }), true
}

func (k *kairos) Freed(_ time.Duration, m *match.Machine) {
	b := m.State.(*box)
	b.due, k.changed = slices.Delete(b.due, 0, max(0, len(b.due)-m.InFlight())), true
}

func (k *kairos) Admit(_ time.Duration, q *match.Query) bool {
	k.queue, k.changed = append(k.queue, waiting{Part: match.Part{Query: q, Count: q.Size}}), true
	return true
}

func (k *kairos) Retry(_ time.Duration, p match.Part) {
	i := slices.IndexFunc(k.queue, func(w waiting) bool { return w.Query.Arrived > p.Query.Arrived })
	if i < 0 {
		i = len(k.queue)
	}
	k.queue, k.changed = slices.Insert(k.queue, i, waiting{Part: p}), true
}

func (k *kairos) Match(now time.Duration, out match.Sink) time.Duration {
	if len(k.queue) == 0 {
		return node.Never
	}
	anyIdle := (k.changed || now >= k.wake) && k.survey(now)
	k.changed = false
	window := k.oldest(max(2*len(k.slots), 1), out)
	if anyIdle && len(window) > 0 {
		k.price(now, window)
		k.send(now, window, out)
		k.closeGaps(len(window))
	}
	return k.wake
}

// survey lists the slots, and reports whether any is idle.
func (k *kairos) survey(now time.Duration) (anyIdle bool) {
	k.slots, k.wake = k.slots[:0], node.Never
	for _, b := range k.boxes {
		link := b.Link
		s := slot{box: b, speed: 1, safe: 1, trip: ms(2 * link.Hop), allowed: ms(2*link.Hop + link.Out + link.Back)}
		ready := now
		if k.guarded {
			s.speed, s.safe = float64(b.Predict(k.reference))/float64(b.Type.Curve.Time(k.reference)), b.Caution()
			ready = max(ready, b.CooldownUntil()-link.Hop)
		}
		for i := range b.Type.Slots {
			at := ready
			if i < len(b.due) {
				at = max(at, b.due[i])
			} else {
				at = max(at, b.FreeAt(now)-link.Hop) // it may be busy with batches that this policy didn't send
			}
			free := i >= b.InFlight()
			if free && at > now {
				k.wake = min(k.wake, at)
			}
			s.left, s.idle = ms(at-now), free && at == now
			k.slots, anyIdle = append(k.slots, s), anyIdle || s.idle
		}
	}
	return anyIdle
}

// oldest returns the front of the queue, up to n queries, once those that have ended are out of it.
func (k *kairos) oldest(n int, out match.Sink) []waiting {
	seen, live := 0, 0
	for ; seen < len(k.queue) && live < n; seen++ {
		if p := &k.queue[seen]; p.Query.Ended {
			out.Drop(p.Part)
			p.Query = nil
		} else {
			live++
		}
	}
	if live < seen {
		k.closeGaps(seen)
	}
	return k.queue[:live]
}

// closeGaps removes the entries without a query from the first n, in time that doesn't grow with a long backlog.
func (k *kairos) closeGaps(n int) {
	to := n
	for i := n - 1; i >= 0; i-- {
		if k.queue[i].Query != nil {
			to--
			k.queue[to] = k.queue[i]
		}
	}
	clear(k.queue[:to])
	k.queue = k.queue[to:]
}

func (k *kairos) price(now time.Duration, window []waiting) {
	size := len(window) * len(k.slots)
	k.cost = slices.Grow(k.cost[:0], size)[:size]
	for i, p := range window {
		k.profile = k.profile[:0]
		for _, t := range k.types {
			takes := -1.0
			if p.Count <= t.Curve.Max() {
				takes = ms(t.Curve.Time(p.Count))
			}
			k.profile = append(k.profile, takes)
		}
		remaining, margin := ms(p.Query.Deadline-now), closeShare*ms(p.Query.Deadline-p.Query.Arrived)
		penalize := remaining > 0 || k.guarded
		for j := range k.slots {
			s := &k.slots[j]
			takes := k.profile[s.kind]
			latency := s.left + takes*s.speed
			cost := s.weight * latency
			switch {
			case takes < 0:
				cost = costTooLarge
			case penalize && remaining < latency+s.trip:
				cost = costLate
			case penalize && remaining-margin < s.left+takes*s.safe+s.allowed:
				cost = costClose
			}
			k.cost[i*len(k.slots)+j] = cost
		}
	}
}

// send matches the window to the slots, sends the pairs whose slot is idle, and leaves gaps where queries went.
func (k *kairos) send(now time.Duration, window []waiting, out match.Sink) {
	slots := len(k.slots)
	allowed := func(cost float64) bool { return cost != costTooLarge && (!k.guarded || cost != costLate) }
	worthSolving := false
	for i := range window {
		for j := 0; j < slots && !worthSolving; j++ {
			worthSolving = k.slots[j].idle && allowed(k.cost[i*slots+j])
		}
	}
	if worthSolving {
		k.matcher.match(k.cost, window, slots)
	}
	for i := range window {
		w, costs := &window[i], k.cost[i*slots:][:slots]
		matched := worthSolving && w.slot != unmatched
		switch {
		case matched && k.slots[w.slot].idle && allowed(costs[w.slot]):
			k.start(now, &k.slots[w.slot], w, out)
		case !slices.ContainsFunc(costs, allowed):
			out.Drop(w.Part)
			w.Query, k.changed, k.wake = nil, true, now // the window has room for more
		}
	}
}

func (k *kairos) start(now time.Duration, s *slot, w *waiting, out match.Sink) {
	if ready := s.CooldownUntil() - s.Link.Hop; k.guarded && ready > now {
		k.wake = min(k.wake, ready) // a batch to another of its slots has just spent the credit
		return
	}
	due := now + 2*s.Link.Hop + time.Duration(float64(s.Type.Curve.Time(w.Count))*s.speed)
	at, _ := slices.BinarySearch(s.due, due)
	s.due = slices.Insert(s.due, at, due)
	k.batch[0] = w.Part
	out.Send(s.Machine, k.batch[:])
	w.Query = nil
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
