package oipbackend

import (
	"context"
	"slices"
	"sync"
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
	next := e.next
	e.next = example{}
	if len(e.kept) > 0 {
		current, e.kept = e.kept[0], e.kept[1:]
	}
	e.mu.Unlock()
	if next.Weights != nil {
		next.Weights = next.Confirm(infer)
	}
	if current.Weights != nil {
		if replaced, err := current.Replaced(infer); err == nil { // otherwise its rows may no longer be valid
			reloaded, valid = replaced, append(valid, current)
		}
	}
	if next.Weights != nil {
		valid = append(valid, next)
	}
	e.keep(valid)
	return reloaded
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
