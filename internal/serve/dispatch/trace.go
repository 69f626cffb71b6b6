package dispatch

import (
	"encoding/hex"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

const (
	// TracedQueries is how many of its latest queries a dispatcher can explain.
	TracedQueries = 1 << 16
	// tracedBatches is how many of a query's batches a trace describes. It is few, since a trace is written for every
	// query.
	tracedBatches = 3
	// traceBlock is how many traces are allocated at a time.
	traceBlock = 256
)

// micros is a time within a query's life, kept small because one trace is written for every query.
type micros int32

func toMicros(d time.Duration) micros    { return micros(min(d, 30*time.Minute) / time.Microsecond) }
func (m micros) duration() time.Duration { return time.Duration(m) * time.Microsecond }

// trace is what the dispatcher remembers of every query. The spans that it exports for a few are in spans.go.
type trace struct {
	id                           [16]byte // of the caller's distributed trace, if any
	key, version                 uint64
	deadline, received, answered micros
	sender                       uint32
	products, batchCount         uint16
	scored                       uint16 // as in wire.Reply
	cause                        cause
	miss                         wire.Miss
	recorded                     bool        // it has spans
	track                        *track      // of the listed version that it was for
	scorer                       *wire.Model // that its answer names, or nil
	charged                      *config.Machine
	hops                         [wire.Hops]micros
	batches                      [tracedBatches]tracedBatch
}

type tracedBatch struct {
	machine         *config.Machine
	products, size  int32
	sent, predicted micros
}

func (t *trace) begin(key uint64, received time.Duration) {
	t.key, t.received, t.batchCount = key, toMicros(received), 0
	t.miss, t.charged = wire.NoMiss, nil
}

func (t *trace) sent(m *config.Machine, p match.Part, size int, now, predicted time.Duration) {
	if t.batchCount < tracedBatches {
		due := p.Query.Arrived
		t.batches[t.batchCount] = tracedBatch{m, int32(p.Count), int32(size), toMicros(now - due), toMicros(predicted - due)}
	}
	t.batchCount++
}

// lostMachine returns the first of the query's machines that no longer serves, or nil.
func (t *trace) lostMachine() *config.Machine {
	for _, c := range t.batches[:min(t.batchCount, tracedBatches)] {
		if c.machine.State != config.Serving {
			return c.machine
		}
	}
	return nil
}

// traces is a ring of the latest queries. It is filled a block at a time, since copying it to grow would be a stall.
type traces struct {
	blocks [TracedQueries / traceBlock]*[traceBlock]trace
	count  int
}

func (r *traces) at(i int) *trace {
	block := &r.blocks[i%TracedQueries/traceBlock]
	if *block == nil {
		*block = new([traceBlock]trace)
	}
	return &(*block)[i%traceBlock]
}

func (r *traces) add(q *query, now time.Duration) {
	t := &q.trace
	t.version, t.products, t.cause, t.sender = q.d.snapshot.Version, uint16(q.Listed()), q.cause, q.party.Sender()
	t.track, t.scorer = q.track, nil
	if q.cause == scored || q.cause == rejected {
		t.scorer = q.model
	}
	t.scored = uint16(q.scoredIfShort())
	t.deadline, t.answered = toMicros(q.limit), toMicros(now-q.Arrived)
	t.hops, q.timing.traced = q.hops(t.answered-q.timing.ready), r.count
	*r.at(r.count) = *t
	r.count++
	prefetch.Value(r.at(r.count + 2))
}

// charge adds a miss to a query's trace, with the times of any result that has come since the reply.
func (r *traces) charge(q *query, miss wire.Miss, machine *config.Machine) {
	t := &q.trace
	t.miss, t.charged, t.hops = miss, machine, q.hops(t.hops[wire.HopWayBack])
	if i := q.timing.traced; r.count-i <= TracedQueries {
		*r.at(i) = *t
	}
}

// finishTrace is called as the query is freed, since only then is the cause of a miss sure to be known.
func (q *query) finishTrace() {
	q.d.tally.slowest.note(q)
	if q.span != nil {
		q.endSpan()
	}
}

// Explain describes each recent query with that key, oldest first.
func (d *Dispatcher) Explain(key uint64) []config.Explanation {
	var found []config.Explanation
	for i := max(0, d.traces.count-TracedQueries); i < d.traces.count; i++ {
		if t := d.traces.at(i); t.key == key {
			found = append(found, d.explain(t))
		}
	}
	return found
}

func (d *Dispatcher) explain(t *trace) config.Explanation {
	why := causes[t.cause]
	e := config.Explanation{
		Key: config.FormatKey(t.key), Sender: t.sender, Recorded: t.recorded,
		Dispatcher: d.env.Self().Name, Version: t.version, Products: int(t.products), Deadline: t.deadline.duration(),
		Received: t.received.duration(), Answered: t.answered.duration(),
		Outcome: why.outcome.String(), Cause: string(why.text), BatchCount: int(t.batchCount),
		Scored: int(t.scored), Miss: t.miss.String(), Hops: map[string]time.Duration{},
	}
	if t.scorer != nil {
		e.Model, e.ModelVersion = t.scorer.Name, t.scorer.Version
	} else if t.track != nil {
		e.Model, e.ModelVersion = t.track.usage.Model, t.track.usage.Version
	}
	if t.id != [16]byte{} {
		e.TraceID = hex.EncodeToString(t.id[:])
	}
	if t.charged != nil {
		e.Machine = t.charged.Name
	}
	for hop, took := range t.hops {
		if took >= 0 {
			e.Hops[wire.Hop(hop).String()] = took.duration()
		}
	}
	for _, b := range t.batches[:min(t.batchCount, tracedBatches)] {
		e.Batches = append(e.Batches, config.ExplainedBatch{
			Machine: b.machine.Name, Type: b.machine.Type, Products: int(b.products), BatchSize: int(b.size),
			Sent: b.sent.duration(), Predicted: b.predicted.duration(),
		})
	}
	return e
}
