package oipbackend

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
)

// The fixed request has made-up values, so it misses new weights that only real ones bring out, such as the embeddings of real IDs.
// Where the operator has named the version, the worker therefore also repeats calls that callers have made, its examples.

// A worker keeps mostExamples, and repeats them in turn. Once it has them all, it takes a new one every exampleEvery.
const mostExamples, exampleEvery = 8, 8 * time.Second

// examples is safe for concurrent use.
type examples struct {
	mu      sync.Mutex
	kept    []example // whose answers have come twice, in the order of their turns
	next    example   // whose answer has come once
	takenAt time.Time

	// An output that has changed by its example's first repeat shows a reload, or else was random that first time. So the name is in
	// doubt until each such output has shown itself to be random.
	suspect, random []string
	suspectedAt     time.Time
	inDoubt         atomic.Bool
}

type example struct {
	*codec.Weights
	took time.Duration
	at   time.Time
}

// offer takes a call that the model has just answered, if an example is needed.
func (e *examples) offer(r *oip.Request, answer *oip.Response, began time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	took := time.Since(began)
	due := e.next.Weights == nil && (len(e.kept) < mostExamples || began.Sub(e.takenAt) > exampleEvery)
	if due || 2*took < e.next.took { // a long call may have to wait long for its check
		if w := codec.Example(r, answer); w != nil {
			e.next, e.takenAt = example{w, took, began}, began
		}
	}
}

// takes is how long a check should take, or 0 if there is nothing to check.
func (e *examples) takes() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.kept) == 0 {
		return e.next.took
	}
	return e.kept[0].took + e.next.took
}

// showReload reports whether the model has a new answer to the example whose turn it is. It confirms a new one first.
func (e *examples) showReload(infer codec.Infer) (reloaded bool) {
	var current example
	var valid []example
	e.mu.Lock()
	next, random := e.next, e.random
	e.next = example{}
	if len(e.kept) > 0 {
		current, e.kept = e.kept[0], e.kept[1:]
	}
	e.mu.Unlock()
	if next.Weights != nil {
		r, _ := next.Repeat(infer, random) // one that fails is dropped
		e.noteFirstRepeat(next.at, r)
		next.Weights = r.Steady
	}
	if current.Weights != nil {
		if r, err := current.Repeat(infer, nil); err == nil { // otherwise its rows may no longer be valid
			reloaded, valid = len(r.Changed) > 0, append(valid, current)
			e.noteRandom(r.Random)
		}
	}
	if next.Weights != nil {
		valid = append(valid, next)
	}
	e.keep(valid)
	return reloaded
}

// noteFirstRepeat takes the first repeat of a call that began then.
func (e *examples) noteFirstRepeat(began time.Time, r codec.Repetition) {
	e.mu.Lock()
	isLater := began.After(e.suspectedAt)
	for _, name := range r.Changed {
		if !slices.Contains(e.suspect, name) {
			e.suspect, e.suspectedAt = append(e.suspect, name), time.Now()
		} else if isLater { // its first answers differ from the rest, as behind a cache. A second reload shows in the earlier example.
			r.Random = append(r.Random, name)
		}
	}
	e.mu.Unlock()
	e.noteRandom(r.Random)
}

func (e *examples) noteRandom(outputs []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.random = slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.random, outputs))))
	e.suspect = slices.DeleteFunc(e.suspect, func(name string) bool { return slices.Contains(e.random, name) })
	e.inDoubt.Store(len(e.suspect) > 0)
}

// keep adds examples, and drops the oldest of too many.
func (e *examples) keep(more []example) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.kept = append(e.kept, more...)
	for len(e.kept) > mostExamples {
		oldest := slices.MinFunc(e.kept, func(a, b example) int { return a.at.Compare(b.at) })
		e.kept = slices.DeleteFunc(e.kept, func(x example) bool { return x == oldest })
	}
}

func (m *Model) keepsExamples() bool {
	return m.hasNameToLose() && m.names.Basis == OperatorsWord && m.names.Version != ""
}

// checkExample takes the name away if an example shows a reload. Queries are still split, since the model may only read live data.
func (m *Model) checkExample(ctx context.Context) {
	n := m.namesake
	if n.examples.showReload(func(r *oip.Request) (*oip.Response, error) { return m.persist(ctx, r) }) {
		n.replaced.Store(true)
	}
}
