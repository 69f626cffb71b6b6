package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A query that is split could crash every server before it is suspected (suspect.go). So it never runs on all of them at
// once: the part that would go to the last follows its others, or is held until one has been scored. And until its first part has been, it
// runs on at most half of its version's machines, or two of three. That second limit is waived whenever it could make the
// query late. Simulated machines never crash like that, and have neither limit. See journal/fatal-queries.md.

// holdCaution is how many times its predicted time a query must have left after its parts are released. They then wait
// for slots like any others, behind batches that may be as long as their own.
const holdCaution = 2

// exposure is how far a query has spread.
type exposure struct {
	machines  int // it has run on no more than that
	latest    *match.Machine
	firstEnd  time.Duration // of its first batch, as predicted
	holdUntil time.Duration
	unlimited bool // by the second limit
}

func (e *exposure) ranOn(m *match.Machine) {
	if e.machines == 0 {
		e.firstEnd = m.LastEnd()
	}
	if e.latest != m {
		e.machines, e.latest = e.machines+1, m
	}
}

// sparesOnlyOne reports whether the query is running on every server in the pool but one, or on all. A server that has fallen
// silent under it may be dying of it, and so is not spared.
func (q *query) sparesOnlyOne(now time.Duration) bool {
	d, v := q.d, q.version
	others := max(1, d.servingLike(v)-1)
	if q.machines < others {
		return false
	}
	for _, w := range v.machines {
		if w.runsQuery(q) {
			others--
		}
	}
	return (others <= 0 || q.silencesAllButOne()) && !d.servedElsewhere(now, v)
}

func (q *query) silencesAllButOne() bool {
	return q.d.servingLike(q.version) == 1 && q.runsOnSilent()
}

func (q *query) runsOnSilent() bool {
	return slices.ContainsFunc(q.d.workers, func(w *worker) bool {
		return !w.serving && w.config.State == config.Silent && w.runsQuery(q)
	})
}

// isSpared reports whether the machine must be kept from the query: it is the only one that would survive it, or the query's
// version has its debut on another, or must be tried apart from a version that runs here.
func (w *worker) isSpared(now time.Duration, q *query) bool {
	if other := q.version.debutsOn(now); other != nil && other != w {
		return true
	}
	if w.runsAnotherRelapse(q.version.debut) {
		return true
	}
	return w.config.Model.Real && q.sparesOnlyOne(now) && !w.runsQuery(q)
}

// exposedEnough reports whether a query that fits in one batch, and may be fatal, is on as many machines as it may bring down.
// It covers what overLimit can't: a hedge, which the policy cuts as it likes; a part that is released for its deadline, though a machine
// has fallen silent under another; and the batches of machines that prefer some sizes, unless the query's deadline needs more of those.
func (q *query) exposedEnough(w *worker) bool {
	const most = 2
	curve := w.machine.Type.Curve
	if q.machines < most || q.unscored < q.Size || q.Size > curve.Max() {
		return false
	}
	limited := q.hedged || (w.machine.PrefersSizes() && holdCaution*curve.Time((q.Size+1)/most) <= q.limit)
	return (limited || (q.unlimited && q.runsOnSilent())) && q.d.machinesRunning(q) >= most
}

// gate is the sink of a policy whose machines run a real model. It takes out of each batch the parts that mustn't go now:
// those over the limits above, and those of a query that has become a suspect while they were queued.
type gate struct {
	match.Sink
	held   []match.Part
	passed []match.Part // scratch
}

func (vs *versions) sinkFor(realModel bool, out match.Sink) match.Sink {
	if !realModel {
		return out
	}
	vs.gate.Sink = out
	return &vs.gate
}

func (s *gate) Send(m *match.Machine, parts []match.Part) {
	s.passed = s.passed[:0]
	mayShrink := len(parts) == 1 || !m.PrefersSizes() // such a machine would stall on the size that is left
	w, _ := m.Owner.(*worker)
	now := w.d.env.Now()
	defer s.sendFollowers(now, len(s.held))
	for _, p := range parts {
		q := owner(p)
		q.apart = q.confined(now)
		overShare := q.apart && (len(parts) > 1 || q.freeSlots() <= 0)
		tooSpread := w.isSpared(now, q) || (q.exposedEnough(w) && !w.runsQuery(q))
		restrained := q.suspected() || overShare || tooSpread
		if restrained || (mayShrink && s.overLimit(m, p)) {
			s.held = append(s.held, p)
		} else {
			s.passed = append(s.passed, p)
		}
	}
	if !mayShrink && len(s.passed) < len(parts) { // the policy will make another batch of the rest
		s.held, s.passed = append(s.held, s.passed...), s.passed[:0]
	}
	if len(s.passed) == 0 {
		return
	}
	s.Sink.Send(m, s.passed)
	for _, p := range s.passed {
		owner(p).ranOn(m)
	}
}

// sendFollowers queues the held parts, from an index on, behind the rest of their queries where they may be. A part that is held
// waits for a result, and then behind a later query's batch, and admission doesn't count it. That is worth it only with over two
// machines, where the policy may then split it among several.
func (s *gate) sendFollowers(now time.Duration, from int) {
	unsent := slices.DeleteFunc(s.held[from:], func(p match.Part) bool {
		q := owner(p)
		ordinary := q.setback == nil && !q.hedged && !q.apart
		if !ordinary || len(q.version.machines) != 2 || !q.sparesOnlyOne(now) {
			return false
		}
		parts := []match.Part{p}
		w := earliest(now, parts, q.version.machines)
		if w == nil || !w.machine.MayQueue(now, p, w.predict(w.servingAs(q.version), p.Count), w.deadlines().shortest) {
			return false
		}
		return q.d.sendToEarliest(now, parts, []*worker{w}, merged)
	})
	s.held = s.held[:from+len(unsent)]
}

// overLimit reports whether a part must wait for one of its query's others to be scored, and if so notes until when.
func (s *gate) overLimit(m *match.Machine, p match.Part) bool {
	q, v := owner(p), owner(p).version
	exempt := q.unlimited || q.unscored < q.Size || q.latest == m
	if exempt || q.machines < q.mostExposed(m.Owner.(*worker), len(v.machines)) {
		return false
	}
	needed := max(m.Predict(p.Count), match.Scale(time.Second, float64(q.Size)/v.capacity)) + m.Link.Transit()
	q.holdUntil = q.Deadline - holdCaution*needed
	return q.firstEnd < q.holdUntil
}

// mostExposed is how many of that many machines like w the query may run on before any of it is scored. Any small query may be
// cut in two where a batch fills, so two are allowed wherever a third is left. One that is larger than a batch may have half.
func (q *query) mostExposed(w *worker, machines int) int {
	if most := max(1, min(2, machines-1)); q.Size <= w.machine.Type.Curve.Max() || most > machines/2 {
		return most
	}
	return machines / 2
}

// waitUntil returns when a query's held parts are due for release, if no result comes first. That may have passed.
func (q *query) waitUntil(now time.Duration) time.Duration {
	switch {
	case q.Ended || q.suspected() || q.passedOn:
	case q.confined(now) && q.freeSlots() <= 0, q.version.debutsOn(now) != nil:
		return q.Deadline
	case q.sparesOnlyOne(now) && (q.d.servingLike(q.version) > 1 || q.silencesAllButOne()):
		return q.Deadline
	case len(q.version.machines) > 0 && q.exposedEnough(q.version.machines[0]):
		return q.Deadline
	case !q.unlimited && q.unscored == q.Size:
		return q.holdUntil
	}
	return now
}

// releaseHeld retries the parts that need wait no longer.
func (vs *versions) releaseHeld(now time.Duration) {
	held := vs.gate.held
	if len(held) == 0 {
		return
	}
	vs.gate.held = held[:0]
	released := map[slotShare]int{} // the rest of a confined tenant's would only come back
	for _, p := range held {
		q := owner(p)
		over := q.Ended || q.passedOn
		outOfSlots := func() bool { return q.confined(now) && released[q.slotShare()] >= max(1, q.freeSlots()) }
		switch {
		case now < q.waitUntil(now) || (!over && outOfSlots()):
			vs.gate.held = append(vs.gate.held, p)
		case over:
			q.release(p.Count)
		default:
			released[q.slotShare()]++
			q.apart = q.confined(now) // once it is no longer confined, they merge again
			vs.Retry(now, p)
		}
	}
}

// next returns when some held part will be due for release, if no result comes first.
func (s *gate) next(now time.Duration) time.Duration {
	next := node.Never
	for _, p := range s.held {
		next = min(next, max(owner(p).waitUntil(now), now+time.Millisecond))
	}
	return next
}
