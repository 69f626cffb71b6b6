package oipbackend

import (
	"context"
	"sync"
	"time"

	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
)

// The fixed request has made-up values, so it misses new weights that only real ones bring out, such as the embeddings of real IDs.
// Where the operator has named the version, the worker therefore also repeats a call that a caller has made, its example.

// exampleLasts is how long an example is used before another takes its place.
const exampleLasts = time.Minute

// examples is safe for concurrent use.
type examples struct {
	mu      sync.Mutex
	current example // whose answer has come twice
	next    example // whose answer has come once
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
	isBetter := func(than example) bool { return began.Sub(than.at) > exampleLasts || 2*took < than.took }
	if isBetter(e.current) && isBetter(e.next) {
		if w := codec.Example(r, answer); w != nil {
			e.next = example{w, took, began}
		}
	}
}

// takes is how long a check should take, or 0 if there is nothing to check.
func (e *examples) takes() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current.took + e.next.took
}

// showReload reports whether the model has a new answer to its example. The next is confirmed first, so no reload falls between two.
func (e *examples) showReload(infer codec.Infer) (reloaded bool) {
	e.mu.Lock()
	current, next := e.current, e.next
	e.next = example{}
	e.mu.Unlock()
	var err error
	if next.Weights != nil {
		next.Weights = next.Confirm(infer)
	}
	if current.Weights != nil {
		reloaded, err = current.Replaced(infer)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if next.Weights != nil {
		e.current = next
	} else if err != nil { // its rows may no longer be valid
		e.current = example{}
	}
	return reloaded
}

func (m *Model) keepsExamples() bool {
	return m.hasNameToLose() && m.names.Basis == OperatorsWord && m.names.Version != ""
}

// checkExample takes the name away if the example shows a reload.
func (m *Model) checkExample(ctx context.Context) {
	n := m.namesake
	if n.examples.showReload(func(r *oip.Request) (*oip.Response, error) { return m.persist(ctx, r) }) {
		m.checkName(ctx)
		n.unseen.Store(!n.replaced.Swap(true))
	}
}
