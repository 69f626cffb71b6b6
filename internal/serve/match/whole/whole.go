// Package whole matches the queries that may be neither merged nor split, and leaves the others to another policy.
//
// Such a query is a batch by itself, so all that is left to decide is where and when it runs. Queries wait in order of
// deadline. Just before a slot frees, it gets the first of them that it can finish in time.
package whole

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

const (
	// retryEvery is how soon Match looks again at queries that no machine could take. Timers are no finer.
	retryEvery = time.Millisecond
	// A free slot looks at the first scanDepth queries, which bounds the work of one Match.
	scanDepth = 16
	// A query may pass one with over passingRatio times its time only if that leaves it spareShare of its time. The first
	// maxChecked of the queue are checked.
	passingRatio, spareShare, maxChecked = 1.5, 0.2, 256
	// Every query may wait for as long as the largest could, or large ones would bear all the refusals. That is at least
	// minWait of its time, and at most maxWait, since the wait is only predicted.
	minWait, maxWait = 0.3, 0.75
	// A query that borrows, or whose like has lately kept a more urgent one out, may wait for borrowedWait of that. That leaves
	// the rest of the queue to the others.
	borrowedWait = 0.5
)

// policy implements match.Policy.
type policy struct {
	match.Policy // for the queries that may be divided
	isWhole      func(*match.Query) bool
	largest      int // query of the workload

	queue queue
	room  float64 // the queries that may wait, as of the latest admission
	// blocked is the time of the latest query that was refused for the sake of a more patient one, and blockedAt is when.
	blocked, blockedAt time.Duration
	seats
	longs    longs
	refusals match.Refusals
	part     [1]match.Part
	other    otherSink
}

// Beside returns a policy that sends each query for which isWhole holds as a batch of its own, and gives the rest to
// divide. The two share the machines. It is match.Adaptive if divide is. added are the machines that divide has already.
func Beside(divide match.Policy, w *catalog.Workload, isWhole func(*match.Query) bool, added ...*match.Machine) match.Policy {
	p := &policy{Policy: divide, isWhole: isWhole, largest: largest(w), room: 1, seats: seats{of: map[*match.Machine]*seat{}}}
	for _, m := range added {
		p.add(m)
	}
	if a, ok := divide.(match.Adaptive); ok {
		return adaptive{p, a}
	}
	return p
}

func largest(w *catalog.Workload) (products int) {
	for _, c := range w.Classes {
		for _, s := range c.Sizes {
			products = max(products, s.Products)
		}
	}
	return products
}

func (p *policy) Add(m *match.Machine) {
	p.add(m)
	p.Policy.Add(m)
}

func (p *policy) Remove(m *match.Machine) {
	p.remove(m)
	p.Policy.Remove(m)
}

func (p *policy) Freed(now time.Duration, m *match.Machine) {
	p.schedule(now, p.of[m])
	p.Policy.Freed(now, m)
}

func (p *policy) Retry(now time.Duration, part match.Part) {
	if p.isWhole(part.Query) {
		p.queue.insert(p.queue.place(part.Query.Deadline-1), part)
	} else {
		p.Policy.Retry(now, part)
	}
}

func (p *policy) Admit(now time.Duration, q *match.Query) bool {
	if !p.isWhole(q) {
		return p.Policy.Admit(now, q)
	}
	ahead := p.queue.place(q.Deadline)
	admitted := p.hasRoom(now, q, ahead)
	p.refusals.Note(q, admitted)
	if admitted {
		if !p.isLong(q) {
			p.longs.noteLoad(now, p.takes(q))
		}
		p.queue.insert(ahead, match.Part{Query: q, Count: q.Size})
	}
	return admitted
}

// hasRoom reports whether a query would start soon enough, and end in time, behind that many others.
func (p *policy) hasRoom(now time.Duration, q *match.Query, ahead int) bool {
	next := p.upcoming(now)
	if len(next) == 0 {
		return ahead == 0 // machines may yet come
	} else if p.hopeless(now, q) {
		return true // the deadline is at fault and not the load, so it will end as past its deadline
	}
	products, queries := q.Size, 1
	if len(p.longs.ends) == 0 {
		products, queries = products+p.queue.products, queries+len(p.queue.parts())
	} else { // those that wait behind are far larger
		for _, part := range p.queue.parts()[:min(ahead, maxChecked)] {
			products, queries = products+part.Count, queries+1
		}
	}
	rate := p.rate(products/queries)*p.unheld(now) + p.rebound(now, q, products/queries)
	queued := match.Scale(time.Second, float64(ahead)/rate)
	opens, ends, longest := node.Never, node.Never, node.Never
	for _, s := range next {
		opens, ends = min(opens, s.opens(now)), min(ends, s.safeEnd(now, q.Size))
		longest = min(longest, s.safeEnd(now, p.largest)-s.opens(now))
	}
	usable := q.Deadline - now
	wait := min(max(usable-longest, match.Scale(usable, minWait)), match.Scale(usable, maxWait))
	p.room = max(1, wait.Seconds()*rate)
	switch {
	case q.Standing == match.Favored:
		wait = match.Scale(usable, maxWait)
	case p.displaces(now, next, q, ahead):
		p.blocked, p.blockedAt = q.Deadline-q.Arrived, now
		return false
	case q.Standing == match.Borrowing || p.blockedShorter(now, usable):
		wait = match.Scale(wait, borrowedWait)
	default: // while there are few refusals to share out, a small query needn't be refused for a large one's sake
		wait += match.Scale(usable-wait, p.refusals.Daring(p.slots()))
	}
	if p.isLong(q) {
		return p.holdsLong(now, q, wait) && ends <= q.Deadline
	} else if ahead == 0 {
		return choose(now, next, q) != nil
	}
	return opens-now+queued <= wait && ends+queued <= q.Deadline
}

// blockedShorter reports whether a query with far less time than usable was lately refused for want of room.
func (p *policy) blockedShorter(now, usable time.Duration) bool {
	return p.blocked > 0 && now < p.blockedAt+usable && usable > match.Scale(p.blocked, passingRatio)
}

// displaces reports whether a query at that place would leave too little time to one that came with far more than it has.
// Each such query has counted only on those that were ahead of it when it came.
func (p *policy) displaces(now time.Duration, next []*seat, q *match.Query, place int) bool {
	parts := p.queue.parts()
	patient := func(part match.Part) bool {
		return !part.Query.Ended && part.Query.Deadline-part.Query.Arrived > match.Scale(q.Deadline-q.Arrived, passingRatio)
	}
	parts = parts[:min(len(parts), maxChecked)]
	if !slices.ContainsFunc(parts[min(place, len(parts)):], patient) {
		return false
	}
	queued := 1 / p.rate(q.Size) // seconds
	for i, part := range parts {
		if i >= place && patient(part) {
			ends := node.Never
			for _, s := range next {
				ends = min(ends, s.safeEnd(now, part.Count))
			}
			spare := match.Scale(part.Query.Deadline-part.Query.Arrived, spareShare)
			if ends+match.Scale(time.Second, queued)+spare > part.Query.Deadline {
				return true
			}
		}
		queued += 1 / p.rate(part.Count)
	}
	return false
}

// hopeless reports whether even an idle machine that matches its profile would be late with a query.
func (p *policy) hopeless(now time.Duration, q *match.Query) bool {
	return q.Deadline <= now || len(p.groups) > 0 && !slices.ContainsFunc(p.groups, func(g *group) bool {
		return g.seats[0].bestEnd(now, q.Size) <= q.Deadline
	})
}

// choose returns the machine that should run a query, which may not be ready for it yet, or nil if none would be in time.
// Only if no machine is sure to be does it take a chance.
func choose(now time.Duration, next []*seat, q *match.Query) *seat {
	var sure, likely *seat
	var sureEnd, likelyEnd time.Duration
	for _, s := range next {
		if end := s.safeEnd(now, q.Size); end <= q.Deadline && (sure == nil || s.precedes(now, end, sure, sureEnd)) {
			sure, sureEnd = s, end
		}
		// A slowdown that was learned on other queries may not hold for this one, and an idle machine loses little by trying.
		end := s.opens(now) + s.Predict(q.Size) + s.Link.Hop
		mayBeInTime := end <= q.Deadline || s.InFlight() == 0 && s.bestEnd(now, q.Size) <= q.Deadline
		if mayBeInTime && (likely == nil || end < likelyEnd) {
			likely, likelyEnd = s, end
		}
	}
	if sure != nil {
		return sure
	}
	return likely
}

func (p *policy) Match(now time.Duration, out match.Sink) time.Duration {
	for p.sendOne(now, out) {
	}
	p.other = otherSink{out, p, now}
	next := p.Policy.Match(now, &p.other)
	p.shared = next != node.Never
	if len(p.queue.parts()) == 0 {
		return next
	}
	again := p.queue.parts()[0].Query.Deadline
	for _, g := range p.groups {
		again = min(again, g.seats[0].ready)
	}
	if again <= now {
		again = now + retryEvery
	}
	return min(next, again)
}

// sendOne sends the first query that a machine is ready for, and reports whether there was one. It drops the hopeless on its way.
func (p *policy) sendOne(now time.Duration, out match.Sink) bool {
	if len(p.queue.parts()) == 0 {
		return false
	}
	next := p.upcoming(now)
	anyReady := slices.ContainsFunc(next, func(s *seat) bool { return s.ready <= now })
	for i := 0; i < min(len(p.queue.parts()), scanDepth); {
		part := p.queue.parts()[i]
		if part.Query.Ended || p.hopeless(now, part.Query) {
			p.queue.remove(i)
			out.Drop(part)
			continue
		} else if !anyReady {
			break
		}
		long := p.isLong(part.Query)
		s := choose(now, next, part.Query)
		ready := s != nil && s.ready <= now
		if ready && (!long || p.mayStartLong(now)) {
			if long {
				p.longs.ends = append(p.longs.ends, s.opens(now)+s.Predict(part.Count))
			}
			p.queue.remove(i)
			p.part[0], s.lent = part, false
			out.Send(s.Machine, p.part[:])
			p.Freed(now, s.Machine) // so that both policies look again at when it is free
			return true
		}
		i++
	}
	return false
}

// otherSink notes the batches that the other policy sends.
type otherSink struct {
	match.Sink
	p   *policy
	now time.Duration
}

func (o *otherSink) Send(m *match.Machine, parts []match.Part) {
	o.Sink.Send(m, parts)
	if s := o.p.of[m]; s != nil {
		s.lent = true
		o.p.schedule(o.now, s)
	}
}

// adaptive is a policy beside a match.Adaptive one.
type adaptive struct {
	*policy
	match.Adaptive
}

func (a adaptive) fullness() float64 { return min(1, float64(len(a.queue.parts()))/a.room) }

func (a adaptive) Pressure() float64 { return max(a.fullness(), a.Adaptive.Pressure()) }

// Load implements match.Gauge.
func (a adaptive) Load(now time.Duration) float64 {
	const fullQueue = 0.4 // of the queries that may wait
	load := a.fullness() / fullQueue
	if divide, ok := a.Adaptive.(match.Gauge); ok {
		load = max(load, divide.Load(now))
	}
	return load
}

// Hedges is false in an overload, where a hedge would only take the place of another query.
func (a adaptive) Hedges() bool { return a.fullness() < 0.5 && a.Adaptive.Hedges() }

// Fit implements match.Shortener.
func (a adaptive) Fit(now time.Duration, q *match.Query, most int) int {
	if divide, ok := a.Adaptive.(match.Shortener); ok && !a.isWhole(q) {
		return divide.Fit(now, q, most)
	}
	return q.Size
}

// MakeRoom implements match.Shortener.
func (a adaptive) MakeRoom(now time.Duration, q *match.Query) bool {
	divide, ok := a.Adaptive.(match.Shortener)
	return ok && !a.isWhole(q) && divide.MakeRoom(now, q)
}

func (a adaptive) Expect(w *catalog.Workload) {
	a.largest = largest(w)
	a.Adaptive.Expect(w)
}
