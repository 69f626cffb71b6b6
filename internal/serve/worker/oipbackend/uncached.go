package oipbackend

import (
	"math/rand/v2"
	"net/http"
	"slices"

	"larkspur/internal/base/wire"
)

// A broken server with a response cache still answers its trial batch and its specimens, since it has scored them before. So after a
// status of 500 or more, the worker sends it requests that it hasn't had. It changes their floats if the model has any (control.go).
// Otherwise it changes how many rows they have, which a cache of whole requests misses, though a cache of rows doesn't.

// mostResized is the most rows in a request of the second kind.
const mostResized = 128

// failsUncached is for a server that has passed scoresAnything. It returns an error if that was only by its cache.
func (b *backend) failsUncached() error {
	if !b.takesControls {
		return b.failsResized()
	}
	err := b.runTrialAsControl(b.calls)
	scores := func(r wire.Rows) bool { return b.runControl(b.calls, []wire.Rows{r}, r.Count) == nil }
	if !isServerError(err) || slices.ContainsFunc(b.specimens.all(), scores) {
		return nil
	}
	return err
}

// failsResized returns an error if the server fails a trial batch of a random size, and the trial itself isn't the cause.
func (b *backend) failsResized() error {
	largest := b.profile.Curve.Max()
	if largest <= 2 {
		return nil
	}
	products := 2 + rand.IntN(min(largest-1, mostResized)-1)
	err := b.scoreRows(b.trial.rows(products, b.model), products, 0)
	if !isServerError(err) {
		return nil
	}
	divisible := slices.DeleteFunc(b.specimens.all(), func(r wire.Rows) bool {
		return !b.model.Divides() || (r.Format.IsColumnar() && !r.HasRowColumns())
	})
	if slices.ContainsFunc(divisible, func(r wire.Rows) bool { return b.scoreRows(drawRows(r, products), products, 0) == nil }) {
		return nil
	}
	// The largest trial has every row of the one that failed, so only a cache explains that it is scored.
	if len(divisible) == 0 && b.scoreRows(b.trial.rows(largest, b.model), largest, 0) != nil {
		return nil
	}
	return trialError{products, err}
}

// drawRows returns n parts, each of which is one of the rows, at random.
func drawRows(from wire.Rows, n int) []wire.Rows {
	parts := make([]wire.Rows, n)
	for i := range parts {
		parts[i] = from.Slice(rand.IntN(from.Count), 1)
	}
	return parts
}

// isServerError reports whether a call got a status of 500 or more, other than one that says that the server is busy.
func isServerError(err error) bool {
	how, status := classify(err)
	return how == broke && status >= http.StatusInternalServerError
}
