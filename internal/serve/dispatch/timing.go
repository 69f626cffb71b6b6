package dispatch

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// timing is where a query's time has gone. Its times count from when the query's deadline began to run.
type timing struct {
	queued  micros // when the policy got it, or got it back unscored
	ended   micros // when its outcome was first settled; -1 until then
	ready   micros // when its ID was settled too, so that the reply could leave
	idHold  micros // how long it was kept from the policy until its ID was won
	results uint16 // of its batches so far
	// owed says that its miss has yet to be given a cause, because it expired while a machine had it. Only the result can
	// tell a slow model from a slow trip, so the miss is counted when the query is freed.
	owed   bool
	inTime bool // its reply has scores, all or some, and should reach its client by the deadline
	// sent, trip and model describe the batch whose result came last.
	sent, trip, model micros
	worst             overrun
	traced            int // its place among the traces
}

// idWait is how long the query waited for the registrars, and for nothing else.
func (t *timing) idWait() micros { return t.idHold + t.ready - t.ended }

// overrun is by how much a hop took longer than planned.
type overrun struct {
	by      micros
	miss    wire.Miss
	machine *config.Machine // nil unless a machine is to blame
}

func (o *overrun) raise(other overrun) {
	if other.by > o.by {
		*o = other
	}
}

// timeResult notes a batch's times in its queries. Excess is by how much the trip was slower than the path's baseline.
func (w *worker) timeResult(now time.Duration, c *batch, r *wire.Result, excess time.Duration) {
	atWorker, modelExcess := r.Finished+r.FlushWait-r.Arrived, r.Finished-r.Started-c.takes
	// A batch waits too long for its slot because the one before it ran long, or arrived late. This one's own times tell which.
	if slotExcess := max(0, r.Started-r.Arrived-(c.predicted-c.takes-c.sent)); 2*modelExcess > slotExcess || w.config.Slow {
		modelExcess = max(0, modelExcess) + slotExcess
	} else {
		excess += slotExcess
	}
	worst := overrun{toMicros(excess), wire.MissTrip, &w.config}
	worst.raise(overrun{toMicros(modelExcess), wire.MissModel, &w.config})
	if r.End != wire.Scored && r.End != wire.Expired {
		worst = overrun{toMicros(now - c.sent), wire.MissModelFailed, &w.config}
	}
	trip, model := toMicros(max(0, now-c.sent-atWorker)), toMicros(atWorker)
	for _, p := range c.parts {
		q := owner(p)
		t := &q.timing
		t.results++
		if q.cause == scored {
			continue // another attempt was first
		}
		t.sent, t.trip, t.model = toMicros(c.sent-q.Arrived), trip, model
		t.worst.raise(worst)
		t.worst.raise(overrun{by: toMicros(c.predicted - q.Deadline), miss: wire.MissQueue})
		if r.End != wire.Scored {
			t.queued = toMicros(now - q.Arrived)
		}
	}
}

// missCause returns the cause of a miss, and the machine that it is charged to, if any. Held is how long the reply waited
// after it was ready.
func (q *query) missCause(held micros) (wire.Miss, *config.Machine) {
	t := &q.timing
	failedElsewhere := q.passedOn && q.cause != scored
	switch miss := causes[q.cause].miss; {
	case miss == wire.MissNoMachines || miss == wire.MissID || failedElsewhere:
		return miss, nil
	case q.isShort() && t.inTime:
		return wire.MissShort, nil
	case q.impossible():
		return wire.MissImpossible, nil
	case miss != wire.NoMiss:
		return miss, nil
	case q.passedOn:
		return wire.MissOtherCell, nil
	case q.cause != scored && t.results < q.trace.batchCount:
		return wire.MissMachineLost, q.trace.lostMachine()
	}
	worst := t.worst
	worst.raise(overrun{by: q.trace.received - toMicros(q.Way), miss: wire.MissToDispatcher})
	worst.raise(overrun{by: t.idWait(), miss: wire.MissID})
	if q.cause == scored {
		worst.raise(overrun{by: held, miss: wire.MissWayBack})
	} else if q.cause == unmatched || t.results == 0 {
		worst.raise(overrun{by: t.ended - t.queued, miss: wire.MissQueue})
	}
	if worst.miss == wire.NoMiss { // nothing overran, so the plan itself left no room
		return wire.MissQueue, nil
	}
	return worst.miss, worst.machine
}

// impossible reports whether the query would have been missed on an idle cell too. One whose deadline is as long as
// the workload's shortest was planned for, and never is.
func (q *query) impossible() bool {
	d := q.d
	if q.limit >= d.shortest {
		return false
	}
	left := q.limit - 2*(q.Way+d.network.Usual().Hop)
	for _, u := range d.tally.usage {
		if t := d.types[u.Type]; t != nil && t.Curve.Quickest().Time < left {
			return float64(q.Size) > d.readiness.capacity*left.Seconds()
		}
	}
	return true
}

// account counts a query's miss under its cause, if it has one, and records its hops' times, if it is one of the sampled
// queries. Held is how long the reply waited after it was ready, or -1 if the reply is long gone. Missed says whether its
// client must have missed it.
func (q *query) account(held micros, missed bool) {
	d, t, c := q.d, &q.timing, q.client
	// A reply that leaves within its client's margin may still be late, and then the client needs the cause.
	mayBeLate := q.cause == scored && (t.ready+held).duration() > q.Deadline-q.Arrived
	timed := wire.Timed(q.trace.key)
	if !missed && !mayBeLate && !timed {
		return
	}
	out := wire.Timing{Key: q.trace.key, Machine: d.tally.machineName[:0]}
	for hop, took := range q.hops(held) {
		out.Hops[hop] = took.duration()
	}
	var machine *config.Machine
	if missed || mayBeLate {
		out.Miss, machine = q.missCause(held)
	}
	if missed {
		d.traces.charge(q, out.Miss, machine)
		if !q.passedOn {
			d.tally.miss(out.Miss, machine)
		}
	}
	// A refusal with no timing is known to be for the backlog, and a short answer says what it is, so an overload adds no frames.
	evident := out.Miss == wire.MissBacklog || out.Miss == wire.MissShort
	takesTimings := d.opts.SendTimings && !c.gateway && !c.link.IsClosed()
	if takesTimings && (timed || !evident) {
		if machine != nil {
			out.Machine = append(out.Machine, machine.Name...)
		}
		d.tally.machineName = out.Machine
		out.Send(c.conn, wire.PingEvery) // it leaves with the next reply or answer to a ping, and so costs no write
	}
	if timed && !q.passedOn {
		if held >= 0 {
			out.Hops[wire.HopWayBack] += c.link.Hop()
		}
		d.tally.hops.Observe(&out.Hops)
	}
}

// hops returns the time of each hop so far, or -1 for one that the query has not made.
func (q *query) hops(held micros) [wire.Hops]micros {
	t := &q.timing
	hops := [wire.Hops]micros{q.trace.received, -1, t.idWait(), -1, -1, held}
	switch {
	case t.results > 0:
		hops[wire.HopQueue], hops[wire.HopTrip], hops[wire.HopModel] = max(0, t.sent-q.trace.received-t.idHold), t.trip, t.model
	case q.cause == unmatched:
		hops[wire.HopQueue] = t.ended - t.queued
	}
	return hops
}
