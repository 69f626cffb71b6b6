// Package explain records where each query's time has gone. From that it gives the cause of a miss, the answer to "larkspur explain",
// and the spans of a query whose caller has asked for them.
//
// A [Record] follows one query, and a [Log] keeps the latest. A query's age is the time since its deadline began to run.
package explain

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/tracing"
)

// tracedBatches is how many of a query's batches a trace describes. It is few, since a trace is written for every query.
const tracedBatches = 3

// micros is an age or a span within a query's life, kept small for the same reason.
type micros int32

func toMicros(d time.Duration) micros    { return micros(min(d, 30*time.Minute) / time.Microsecond) }
func (m micros) duration() time.Duration { return time.Duration(m) * time.Microsecond }

// trace is the part of a Record that the Log keeps.
type trace struct {
	id                           [16]byte // of the caller's distributed trace, if any
	key, version                 uint64
	deadline, received, answered micros
	sender                       uint32
	products, batchCount         uint16
	scored                       uint16 // as in wire.Reply
	cause                        uint8
	miss                         wire.Miss
	recorded                     bool // it has spans
	listed                       *catalog.ModelID
	scorer                       *wire.Model
	charged                      *config.Machine
	hops                         [wire.Hops]micros
	batches                      [tracedBatches]tracedBatch
}

type tracedBatch struct {
	machine         *config.Machine
	products, size  int32
	sent, predicted micros
}

// Record follows one query. It may be reused, from Begin on.
type Record struct {
	trace
	timing
	span *tracing.Span // nil unless it is recorded
}

// timing is the rest of what a query's hops are worked out from.
type timing struct {
	queued    micros // when the policy got it, or got it back unscored
	ended     micros // when its outcome was first settled; -1 until then
	ready     micros // when its reply could leave, since its ID was settled too
	deferred  micros // how long it was kept from the policy
	results   uint16 // of its batches so far
	unmatched bool   // see Answer
	// sent, trip and model describe the batch whose result came last.
	sent, trip, model micros
	worst             overrun
	logged            int // its place in the Log
}

// idWait is how long the query waited for the ingress stage, and for nothing else.
func (t *timing) idWait() micros { return t.deferred + t.ready - t.ended }

// Begin starts the record of a query that has arrived at that age. span may be nil. parent is the caller's trace.
func (r *Record) Begin(key uint64, age time.Duration, span *tracing.Span, parent *wire.Trace) {
	r.key, r.received, r.batchCount, r.miss, r.charged = key, toMicros(age), 0, wire.NoMiss, nil
	r.span, r.id, r.recorded = span, parent.ID, span != nil
	r.timing = timing{queued: r.received, ended: -1}
}

// Key is that of the query's ID.
func (r *Record) Key() uint64 { return r.key }

// Queued notes that the query is being offered to the policy.
func (r *Record) Queued(age time.Duration) {
	r.queued = toMicros(age)
	r.deferred = r.queued - r.received
}

// Sent notes a batch of that size, with so many of the query's products, which should end at the age predicted.
func (r *Record) Sent(m *config.Machine, products, size int, age, predicted time.Duration) {
	if r.batchCount < tracedBatches {
		r.batches[r.batchCount] = tracedBatch{m, int32(products), int32(size), toMicros(age), toMicros(predicted)}
	}
	r.batchCount++
}

// InBatch reports whether some batch of the query has had no result.
func (r *Record) InBatch() bool { return r.results < r.batchCount }

// Ended notes that the cell has settled the outcome.
func (r *Record) Ended(age time.Duration) {
	if r.ended < 0 {
		r.ended = toMicros(age)
	}
}

// Ready notes that the reply may leave.
func (r *Record) Ready(age time.Duration) { r.ready = toMicros(age) }

// Answered is the query's age when its reply left.
func (r *Record) Answered() time.Duration { return r.answered.duration() }

// Hops returns the time of each hop so far, which is negative for one that the query has not made.
func (r *Record) Hops() (hops [wire.Hops]time.Duration) {
	for hop, took := range r.currentHops() {
		hops[hop] = took.duration()
	}
	return hops
}

func (r *Record) currentHops() [wire.Hops]micros {
	hops := [wire.Hops]micros{r.received, -1, r.idWait(), -1, -1, r.answered - r.ready}
	switch {
	case r.results > 0:
		hops[wire.HopQueue], hops[wire.HopTrip], hops[wire.HopModel] = max(0, r.sent-r.received-r.deferred), r.trip, r.model
	case r.unmatched:
		hops[wire.HopQueue] = r.ended - r.queued
	}
	return hops
}
