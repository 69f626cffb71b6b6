package explain

import (
	"encoding/hex"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
)

const (
	// Kept is how many of its latest queries a dispatcher can explain.
	Kept = 1 << 16
	// traceBlock is how many traces are allocated at a time.
	traceBlock = 256
)

// Log is a ring of the latest queries. It is filled a block at a time, since copying it to grow would be a stall.
type Log struct {
	dispatcher string
	describe   func(cause uint8) (wire.Outcome, []byte)
	blocks     [Kept / traceBlock]*[traceBlock]trace
	count      int
	// slowest has the queries that took longest since TakeSlowest, the slowest first. An unused place took no time.
	slowest [config.SlowestPerSummary]slowTrace
}

type slowTrace struct {
	trace
	at time.Duration // when it was answered
}

// NewLog returns the log of the dispatcher with that name. describe gives the outcome and the text of an Answer's Cause.
func NewLog(dispatcher string, describe func(cause uint8) (wire.Outcome, []byte)) *Log {
	return &Log{dispatcher: dispatcher, describe: describe}
}

func (l *Log) at(i int) *trace {
	block := &l.blocks[i%Kept/traceBlock]
	if *block == nil {
		*block = new([traceBlock]trace)
	}
	return &(*block)[i%traceBlock]
}

// Answer describes a query as its reply leaves.
type Answer struct {
	Age, Deadline    time.Duration
	Version          uint64 // of the configuration
	Sender           uint32
	Products, Scored int // Scored is as in wire.Reply
	Cause            uint8
	Unmatched        bool             // it expired in the policy's queue
	Listed           *catalog.ModelID // the listed version that it was for, or nil
	Scorer           *wire.Model      // that its answer names, or nil
}

// Add takes a query whose reply is leaving.
func (l *Log) Add(r *Record, a *Answer) {
	r.version, r.sender, r.products, r.scored = a.Version, a.Sender, uint16(a.Products), uint16(a.Scored)
	r.cause, r.unmatched, r.listed, r.scorer = a.Cause, a.Unmatched, a.Listed, a.Scorer
	r.deadline, r.answered = toMicros(a.Deadline), toMicros(a.Age)
	r.hops = r.currentHops()
	l.append(r)
}

// AddAgain takes another query that has been missed, and has fared as the one that the record was last added for.
func (l *Log) AddAgain(r *Record, key uint64, products int, miss wire.Miss) {
	r.key, r.products, r.miss = key, uint16(products), miss
	l.append(r)
}

func (l *Log) append(r *Record) {
	r.logged = l.count
	*l.at(l.count) = r.trace
	l.count++
	prefetch.Value(l.at(l.count + 2))
}

// Charge adds a miss to a query that has been added, with the times of any result that has come since.
func (l *Log) Charge(r *Record, miss wire.Miss, machine *config.Machine) {
	r.miss, r.charged, r.hops = miss, machine, r.currentHops()
	if l.count-r.logged <= Kept {
		*l.at(r.logged) = r.trace
	}
}

// Finish takes a query whose deadline began to run at due. Call it as the query is freed, since only then is the cause of a miss
// sure to be known.
func (l *Log) Finish(r *Record, due time.Duration) {
	if s := l.slowest[:]; r.answered > s[len(s)-1].answered {
		i := slices.IndexFunc(s, func(t slowTrace) bool { return r.answered > t.answered })
		copy(s[i+1:], s[i:])
		s[i] = slowTrace{r.trace, due + r.Answered()}
	}
	if r.span != nil {
		l.endSpan(r)
	}
}

// TakeSlowest describes the slowest queries since its last call.
func (l *Log) TakeSlowest(now time.Duration) (list []config.SlowQuery) {
	for _, t := range l.slowest {
		if t.answered > 0 {
			list = append(list, config.SlowQuery{Explanation: l.explain(&t.trace), Ago: now - t.at})
		}
	}
	clear(l.slowest[:])
	return list
}

// Find describes each recent query with that key, oldest first.
func (l *Log) Find(key uint64) (found []config.Explanation) {
	for i := max(0, l.count-Kept); i < l.count; i++ {
		if t := l.at(i); t.key == key {
			found = append(found, l.explain(t))
		}
	}
	return found
}

func (l *Log) explain(t *trace) config.Explanation {
	outcome, text := l.describe(t.cause)
	e := config.Explanation{
		Key: config.FormatKey(t.key), Sender: t.sender, Recorded: t.recorded,
		Dispatcher: l.dispatcher, Version: t.version, Products: int(t.products), Deadline: t.deadline.duration(),
		Received: t.received.duration(), Answered: t.answered.duration(),
		Outcome: outcome.String(), Cause: string(text), BatchCount: int(t.batchCount),
		Scored: int(t.scored), Miss: t.miss.String(), Hops: map[string]time.Duration{},
	}
	if t.scorer != nil {
		e.Model, e.ModelVersion = t.scorer.Name, t.scorer.Version
	} else if t.listed != nil {
		e.Model, e.ModelVersion = t.listed.Model, t.listed.Version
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
