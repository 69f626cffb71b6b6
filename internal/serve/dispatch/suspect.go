package dispatch

import (
	"bytes"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/retry"
)

// A suspect is a query that a server was running when it went down (retry.Suspicion). The lane tries it again apart from
// ordinary queries, on a machine that runs no other suspect, and only while some other machine would be left if this one
// went down too. It goes alone, unless too many suspects wait for that. A cell that has lost its last machine passes its
// suspects on, marked as such. A suspect under which a second server goes down is the culprit: it ends, and its fellow
// suspects are cleared. See journal/fatal-queries.md.

// spareRounds is the batches' worth of time that suspects keep in hand: one for the culprit's crash to be noticed, and
// two for the rest, once cleared, to wait for a slot and be scored together.
const spareRounds = 3

var losses = map[wire.BatchEnd]retry.Loss{wire.Crashed: retry.Crashed, wire.Stalled: retry.Stalled, wire.TurnedAway: retry.TurnedAway}

func (q *query) suspected() bool { return q.setback != nil && q.setback.suspicion.Holds() }

// suspectedElsewhere reports whether the query has come as a suspect from a cell that has no machine.
func (q *query) suspectedElsewhere() bool {
	return q.setback != nil && q.setback.suspicion.Of() == retry.Elsewhere
}

// serverLost handles a batch whose model server has gone down.
func (w *worker) serverLost(now time.Duration, b *batch, r *wire.Result) {
	if w.config.Shared {
		w.eject(now, b.holding) // its other versions may have servers of their own
	} else {
		w.left = true // even the cell's last machine, which would otherwise take batches for a moment longer
	}
	if r.End == wire.Crashed || r.End == wire.Stalled {
		w.blameVersion(now, b)
	}
	w.reconsider()
	// Only a query that was alone in its batch is told that the model failed on it. The others may be innocent.
	verdict := lostTwice
	if len(b.parts) == 1 {
		verdict = modelFailed
	}
	for _, p := range b.parts {
		q := owner(p)
		if how, during := losses[r.End]; during {
			q.troubled().reason = bytes.Clone(r.Body)
			q.suspect(now, w, how, verdict)
		}
		if b.copied(q) { // its hedge is its second try
			w.retryUnlessCopied(now, p)
		} else {
			w.d.policy.Retry(now, p)
		}
	}
}

// suspect notes that a real server, or its worker, has gone down with an open batch of the query. If it is the second to,
// the query ends with the verdict.
func (q *query) suspect(now time.Duration, w *worker, how retry.Loss, verdict cause) {
	if !w.config.Model.Real {
		return
	}
	d, lost := q.d, retry.Machine{Name: w.config.Name, Since: w.opened}
	first, counts := q.troubled().suspicion.Add(lost)
	if !counts {
		return
	}
	crashes, content := &d.blame.Crashes, q.content(q.rows())
	crashes.Note(now, retry.Crash{Content: content, Arrived: q.Arrived, On: lost, First: first, How: how, Silent: now - w.pulse.Heard()})
	d.blame.TellSoon(now)
	if first == (retry.Machine{}) {
		return
	}
	q.end(now, verdict)
	crashes.Explain(content, first, lost)
	for _, other := range d.queries.all {
		if s := other.setback; s != nil && (s.suspicion.Of() == first || s.suspicion.Of() == lost) {
			s.suspicion.Clear()
		}
	}
}

// trySuspects sends the suspects that may go now, and returns the rest.
func (d *Dispatcher) trySuspects(now time.Duration, waiting []match.Part) (unsent []match.Part) {
	for queued := len(waiting); len(waiting) > 0; {
		group := waiting[:groupSize(now, waiting, queued)]
		waiting = waiting[len(group):]
		if !d.sendSuspects(now, group) {
			unsent = append(unsent, group...)
		}
	}
	return unsent
}

// groupSize returns how many of the first suspects should share a batch, so that all that are queued get a turn by the
// deadline. Those that share one with the culprit are lost with it, which costs less than running out of time.
func groupSize(now time.Duration, waiting []match.Part, queued int) int {
	q := owner(waiting[0])
	m := q.version.machines[0].machine
	rounds := max(1, int((q.Deadline-now)/(m.Predict(waiting[0].Count)+m.Link.Transit()+1))-spareRounds)
	turns, products := rounds*max(1, len(q.version.machines)-1), 0
	for i, p := range waiting {
		products += p.Count
		mayShare := p.Count == p.Query.Size && owner(p).version == q.version && !q.version.takesWhole(owner(p))
		if i*turns >= queued || !mayShare || products > m.Type.Curve.Max() {
			return max(i, 1)
		}
	}
	return len(waiting)
}

// sendSuspects sends suspects' parts as a batch of their own, and reports whether it could.
func (d *Dispatcher) sendSuspects(now time.Duration, parts []match.Part) bool {
	q, atRisk := owner(parts[0]), 1 // the machine that gets them
	var free []*worker
	// One query's parts go one by one, so that it can't take two servers down at once. One that is dying has stopped serving.
	if slices.ContainsFunc(parts, func(p match.Part) bool { return d.machinesRunning(owner(p)) > 0 }) {
		return false
	}
	for _, w := range q.version.machines {
		if w.runs((*query).suspected) {
			atRisk++
		} else {
			free = append(free, w)
		}
	}
	// The cell that passed a suspect on has no machine, though the relay may not have heard that yet.
	survivor := atRisk < d.servingLike(q.version) || (!q.suspectedElsewhere() && d.servedElsewhere(now, q.version))
	return survivor && d.sendToEarliest(now, parts, free, merged)
}

// servingLike counts the machines that would be left to serve a version's queries.
func (d *Dispatcher) servingLike(v *version) int {
	if d.listing.split && v != nil {
		return len(v.machines)
	}
	return d.readiness.serving
}

// runs reports whether any of the machine's open batches holds such a query.
func (w *worker) runs(is func(*query) bool) bool {
	return slices.ContainsFunc(w.batches, func(b *batch) bool {
		return slices.ContainsFunc(b.parts, func(p match.Part) bool { return is(owner(p)) })
	})
}

func (w *worker) runsQuery(q *query) bool {
	return w.runs(func(other *query) bool { return other == q })
}

// machinesRunning counts those that have an open batch of the query, whether or not they still serve.
func (d *Dispatcher) machinesRunning(q *query) (n int) {
	for _, w := range d.workers {
		if !w.left && w.runsQuery(q) {
			n++
		}
	}
	return n
}
