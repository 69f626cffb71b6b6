package dispatch

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/explain"
)

// Explain describes each recent query with that key, oldest first.
func (d *Dispatcher) Explain(key uint64) []config.Explanation { return d.log.Find(key) }

// timeResult notes a batch's times in its queries. Excess is by how much the trip was slower than the path's baseline.
func (w *worker) timeResult(now time.Duration, b *batch, r *wire.Result, excess time.Duration) {
	times := explain.TimeBatch(now, explain.Plan{Machine: &w.config, Sent: b.sent, Takes: b.takes, Predicted: b.predicted}, r, excess)
	for _, p := range b.parts {
		if q := owner(p); q.cause == scored {
			q.record.SpareResult()
		} else {
			q.record.Result(&times, q.Arrived, q.Deadline)
		}
	}
}

// logAnswer notes a query whose reply is leaving.
func (q *query) logAnswer(now time.Duration) {
	a := explain.Answer{
		Age: now - q.Arrived, Deadline: q.limit, Version: q.d.snapshot.Version, Sender: q.party.Sender(),
		Products: q.Listed(), Scored: q.scoredIfShort(), Cause: uint8(q.cause), Unmatched: q.cause == unmatched,
	}
	if q.track != nil {
		a.Listed = &q.track.usage.ModelID
	}
	if q.cause == scored || q.cause == rejected {
		a.Scorer = q.answer.Model()
	}
	q.d.log.Add(&q.record, &a)
}

// missCause returns the cause of a miss, and the machine that it is charged to, if any.
func (q *query) missCause() (wire.Miss, *config.Machine) {
	failedElsewhere := q.passedOn && q.cause != scored
	switch miss := causes[q.cause].miss; {
	case miss == wire.MissNoMachines || miss == wire.MissID || failedElsewhere:
		return miss, nil
	case q.isShort() && q.inTime:
		return wire.MissShort, nil
	case q.impossible():
		return wire.MissImpossible, nil
	case miss != wire.NoMiss:
		return miss, nil
	case q.passedOn:
		return wire.MissOtherCell, nil
	}
	return q.record.Culprit(q.cause == scored, q.Way)
}

// impossible reports whether the query would have been missed on an idle cell too. One whose deadline is as long as
// the workload's shortest was planned for, and never is.
func (q *query) impossible() bool {
	d := q.d
	if q.limit >= d.shortest {
		return false
	}
	left := q.limit - 2*(q.Way+d.network.Usual().Hop)
	quickEnough := d.tally.AnyType(func(name string) bool { return d.types[name] != nil && d.types[name].Curve.Quickest().Time < left })
	return !quickEnough || float64(q.Size) > d.readiness.capacity*left.Seconds()
}

// account counts a query's miss under its cause, if it has one, and records its hops' times, if it is one of the sampled
// queries. Missed says whether its client must have missed it.
func (q *query) account(missed bool) {
	d, c, key := q.d, q.client, q.record.Key()
	// A reply that leaves within its client's margin may still be late, and then the client needs the cause.
	mayBeLate := q.cause == scored && q.record.Answered() > q.Deadline-q.Arrived
	timed := wire.Timed(key)
	if !missed && !mayBeLate && !timed {
		return
	}
	out := wire.Timing{Key: key, Hops: q.record.Hops()}
	if q.owesMiss { // its reply is long gone
		out.Hops[wire.HopWayBack] = wire.NotTaken
	}
	var machine *config.Machine
	if missed || mayBeLate {
		out.Miss, machine = q.missCause()
	}
	if missed {
		d.log.Charge(&q.record, out.Miss, machine)
		if !q.passedOn {
			d.tally.Miss(out.Miss, machine)
		}
	}
	// A refusal with no timing is known to be for the backlog, and a short answer says what it is, so an overload adds no frames.
	// Nor does a full loop's refusal, which one more frame would make half as dear again. The client counts it for the backlog too.
	evident := out.Miss == wire.MissBacklog || out.Miss == wire.MissShort || q.cause == noRoom
	takesTimings := d.opts.SendTimings && !c.gateway && !c.link.IsClosed()
	if takesTimings && (timed || !evident) {
		if machine != nil {
			out.Machine = []byte(machine.Name)
		}
		out.Send(c.conn, wire.PingEvery) // it leaves with the next reply or answer to a ping, and so costs no write
	}
	if timed && !q.passedOn {
		if !q.owesMiss {
			out.Hops[wire.HopWayBack] += c.link.Hop()
		}
		d.tally.Hops.Observe(&out.Hops)
	}
}
