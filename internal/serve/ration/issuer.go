package ration

import (
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// These are the numbers of the law in the package's comment.
const (
	shortestSpan, longestSpan, enoughQueries = 10 * time.Millisecond, 100 * time.Millisecond, 64
	surplus, largestStep, largestFirstStep   = 0.1, 2, 4
	risesIn, fallsIn                         = 20 * time.Millisecond, 200 * time.Millisecond
	leastChange                              = 12 // divides the gap
	floodShare, floodReviews                 = 0.15, 2
	weighedQueries, lightShare               = 64, 0.5
)

// maxTargets bounds the rations that are kept, since peers name the targets.
const maxTargets = 1024

// Scope names one ration.
type Scope struct {
	Of     wire.Shortage
	Tenant uint32 // as config.Tenant.Sender, or 0 where none are declared
	Target uint64 // as in wire.Ration
}

// Issuer sets a dispatcher's rations. Its zero value has given none.
type Issuer struct {
	accounts map[Scope]*account
	looked   time.Duration // for those that are due
}

// account follows the queries of one scope, from a refusal until they are no longer refused or kept back.
type account struct {
	Scope
	gap     time.Duration // as in wire.Ration; 0 until the ration begins, and once it has ended
	edition int           // counts the reviews that connections must hear of
	setAt   time.Duration
	closed  bool

	// These count since the last review. whole has those that came this far with their rows, and so includes refused.
	reviewed             time.Duration
	whole, refused, kept int
	flooded              int     // the reviews in a row that found a flood
	room                 float64 // in queries a second
	refusedWork          weight

	// Until the ration begins, these count since the account was opened. senders has each connection's queries.
	opened   time.Duration
	admitted int
	senders  []float64
}

// weight is the mean work of about the last weighedQueries queries, in any unit that is the same for all of a scope's.
type weight struct{ sum, count float64 }

func (w *weight) add(work float64) {
	const kept = 1 - 1.0/weighedQueries
	w.sum, w.count = w.sum*kept+work, w.count*kept+1
}

func (w *weight) mean() float64 { return w.sum / max(1, w.count) }

// Holder is what one connection has been told. Its zero value has been told nothing.
type Holder struct {
	cpu      told
	machines map[uint64]*told // by target
}

type told struct {
	*account
	heard  int // edition
	untold int // queries since then
	place  int // in the account's senders, from 1
	work   weight
}

// ownGap is the account's gap, shortened for a connection whose queries are far lighter than those that are refused.
func (t *told) ownGap() time.Duration {
	if own, light := t.work.mean(), lightShare*t.refusedWork.mean(); own > 0 && own < light {
		return time.Duration(math.Ceil(float64(t.gap) * own / light))
	}
	return t.gap
}

// Idle reports whether Arrive would do nothing, for any query of that connection.
func (s *Issuer) Idle(h *Holder) bool {
	return len(s.accounts) == 0 && h.cpu.account == nil && len(h.machines) == 0
}

// Arrive counts a query as it reaches the gate that guards against the scope's shortage. It tells the connection of any new ration.
func (s *Issuer) Arrive(scope Scope, work float64, keptBack wire.Shortage, h *Holder, c node.Conn) {
	t := h.find(scope, s.accounts)
	if t == nil {
		return
	}
	if keptBack == scope.Of {
		t.kept++
	} else {
		t.whole++
		t.work.add(work)
	}
	if t.gap == 0 && !t.closed {
		if t.place == 0 {
			t.senders = append(t.senders, 0)
			t.place = len(t.senders)
		}
		t.senders[t.place-1]++
	}
	// Telling costs a write, which is more than a query does. So it waits for as many queries as a client may send in a row anyway.
	t.untold++
	if t.heard != t.edition && (t.untold >= burstQueries || (t.closed && t.heard > 0)) {
		(&wire.Ration{Of: scope.Of, Target: scope.Target, Gap: t.ownGap()}).Send(c)
		if t.heard == 0 { // the turns are long as a flood begins, and each brings the next one's rows
			node.Flush(c)
		}
		t.heard, t.untold = t.edition, 0
	}
	if t.closed || t.Scope != scope {
		h.forget(scope)
	}
}

// find returns nil if the scope has no account, and the connection has none to be told the end of.
func (h *Holder) find(scope Scope, accounts map[Scope]*account) *told {
	if scope.Of == wire.ShortOfCPU {
		if h.cpu.account == nil {
			h.cpu = told{account: accounts[scope]}
		}
		if h.cpu.account == nil {
			return nil
		}
		return &h.cpu
	}
	if t := h.machines[scope.Target]; t != nil {
		return t
	}
	a := accounts[scope]
	if a == nil {
		return nil
	}
	if h.machines == nil || len(h.machines) >= maxTargets {
		h.machines = map[uint64]*told{}
	}
	h.machines[scope.Target] = &told{account: a}
	return h.machines[scope.Target]
}

func (h *Holder) forget(scope Scope) {
	if scope.Of == wire.ShortOfCPU {
		h.cpu = told{}
	} else {
		delete(h.machines, scope.Target)
	}
}

// Refused counts a query that came with its rows, and for which there was no room. mayBegin says that this may begin a ration.
func (s *Issuer) Refused(now time.Duration, scope Scope, work float64, mayBegin bool) {
	if a := s.accounts[scope]; a != nil {
		a.refused++
		a.refusedWork.add(work)
		return
	}
	if s.accounts == nil {
		s.accounts = map[Scope]*account{}
	}
	if mayBegin && (scope.Of == wire.ShortOfCPU || len(s.accounts) < maxTargets) {
		s.accounts[scope] = &account{Scope: scope, opened: now, reviewed: now}
	}
}

// Review applies the law to the rations that are due. Call it between two turns of the loop, since a turn's queries come together.
func (s *Issuer) Review(now time.Duration) {
	if len(s.accounts) == 0 || now-s.looked < shortestSpan {
		return
	}
	s.looked = now
	maps.DeleteFunc(s.accounts, func(_ Scope, a *account) bool {
		if span := now - a.reviewed; span >= longestSpan || (span >= shortestSpan/2 && a.whole >= enoughQueries) {
			a.review(now)
		}
		return a.closed
	})
}

func (a *account) review(now time.Duration) {
	span, gap := now-a.reviewed, float64(a.gap)
	sent, lost := float64(max(a.whole, 1))/span.Seconds(), min(float64(a.refused)/float64(max(a.whole, 1)), 1)
	admitted, memory := sent*(1-lost), fallsIn
	if admitted > a.room {
		memory = risesIn
	}
	a.room += (admitted - a.room) * float64(span) / float64(span+memory)
	a.admitted += max(a.whole-a.refused, 0)
	a.flooded++
	if lost <= floodShare {
		a.flooded = 0
	}
	switch {
	case a.gap == 0 && a.flooded >= floodReviews:
		a.room = max(float64(a.admitted)/(now-a.opened).Seconds(), sent/largestFirstStep/(1+surplus))
		gap = a.firstGap(now - a.opened)
	case a.gap == 0:
		a.closed = a.flooded == 0
	case a.kept == 0 && lost <= surplus:
		gap, a.closed = 0, true
	default:
		gap *= min(max(sent/(a.room*(1+surplus)), 1.0/largestStep), largestStep)
	}
	a.set(now, min(time.Duration(math.Ceil(gap)), longestSpan))
	a.reviewed, a.whole, a.refused, a.kept = now, 0, 0, 0
}

// firstGap returns the gap with which the queries of that span would have filled the room, and no more. The law would take several
// reviews to get there from a rate that suits one connection, and meanwhile a flood's rows fill the loop.
func (a *account) firstGap(span time.Duration) float64 {
	left, senders := a.room*(1+surplus)*span.Seconds(), a.senders
	slices.Sort(senders)
	for len(senders) > 1 && senders[0] < left/float64(len(senders)) {
		left, senders = left-senders[0], senders[1:]
	}
	a.senders = nil
	return float64(span) * float64(max(len(senders), 1)) / left
}

// set leaves out a small change, which would cost a write to each connection, unless the ration is due to be renewed.
func (a *account) set(now, gap time.Duration) {
	slight := (gap-a.gap).Abs() < a.gap/leastChange && now-a.setAt < longestSpan
	if a.gap+gap > 0 && !slight {
		a.gap, a.setAt = gap, now
		a.edition++
	}
}
