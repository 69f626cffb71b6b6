package explain

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// overrun is by how much a hop took longer than planned. A miss is put down to the largest.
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

// Plan is what was expected of a batch.
type Plan struct {
	Machine   *config.Machine
	Sent      time.Duration
	Takes     time.Duration // in the model
	Predicted time.Duration // when it was to end
}

// Batch is what became of a batch.
type Batch struct {
	sent, predicted, ended time.Duration
	trip, model            micros
	worst                  overrun
	scored                 bool
}

// TimeBatch compares a result with its plan. excess is by how much the trip was slower than the path's baseline.
func TimeBatch(now time.Duration, p Plan, r *wire.Result, excess time.Duration) Batch {
	atWorker, modelExcess := r.Finished+r.FlushWait-r.Arrived, r.Finished-r.Started-p.Takes
	// A batch waits too long for its slot because the one before it ran long, or arrived late. This one's own times tell which.
	if slotExcess := max(0, r.Started-r.Arrived-(p.Predicted-p.Takes-p.Sent)); 2*modelExcess > slotExcess || p.Machine.Slow {
		modelExcess = max(0, modelExcess) + slotExcess
	} else {
		excess += slotExcess
	}
	worst := overrun{toMicros(excess), wire.MissTrip, p.Machine}
	worst.raise(overrun{toMicros(modelExcess), wire.MissModel, p.Machine})
	if r.End != wire.Scored && r.End != wire.Expired {
		worst = overrun{toMicros(now - p.Sent), wire.MissModelFailed, p.Machine}
	}
	return Batch{p.Sent, p.Predicted, now, toMicros(max(0, now-p.Sent-atWorker)), toMicros(atWorker), worst, r.End == wire.Scored}
}

// Result notes the end of one of the query's batches. Its deadline began to run at due, and its scores were needed by that time.
func (r *Record) Result(b *Batch, due, by time.Duration) {
	r.results++
	r.sent, r.trip, r.model = toMicros(b.sent-due), b.trip, b.model
	r.worst.raise(b.worst)
	r.worst.raise(overrun{by: toMicros(b.predicted - by), miss: wire.MissQueue})
	if !b.scored {
		r.queued = toMicros(b.ended - due)
	}
}

// SpareResult is Result for a query that another batch has already scored.
func (r *Record) SpareResult() { r.results++ }

// Culprit returns the cause of a miss that only the times can explain, and the machine that it is charged to, if any. way is the
// usual network time from the query's client.
func (r *Record) Culprit(scored bool, way time.Duration) (wire.Miss, *config.Machine) {
	if !scored && r.InBatch() {
		return wire.MissMachineLost, r.lostMachine()
	}
	worst := r.worst
	worst.raise(overrun{by: r.received - toMicros(way), miss: wire.MissToDispatcher})
	worst.raise(overrun{by: r.idWait(), miss: wire.MissID})
	if scored {
		worst.raise(overrun{by: r.answered - r.ready, miss: wire.MissWayBack})
	} else if r.unmatched || r.results == 0 {
		worst.raise(overrun{by: r.ended - r.queued, miss: wire.MissQueue})
	}
	if worst.miss == wire.NoMiss { // nothing overran, so the plan itself left no room
		return wire.MissQueue, nil
	}
	return worst.miss, worst.machine
}

// lostMachine returns the first of the query's machines that no longer serves, or nil.
func (t *trace) lostMachine() *config.Machine {
	for _, b := range t.batches[:min(t.batchCount, tracedBatches)] {
		if b.machine.State != config.Serving {
			return b.machine
		}
	}
	return nil
}
