package oipbackend

import (
	"errors"
	"fmt"

	"larkspur/internal/serve/oip/codec"
)

// Where a server names no version, its answer to a fixed request stands for its weights. Only machines with equal answers
// share a query, and each checks its own after every batch. See journal/w13-unnamed-weights.md.

const nameAdvice = "have the server name its version, or end the model's URL with /versions/VERSION"

var (
	errReweighed = fmt.Errorf("%w: it names none, and its answer to a fixed request has changed", errChanged)
	errUnweighed = errors.New("the server names no version, and its answers show nothing of its weights, so parts of a query might be scored by two sets; " + nameAdvice)
	errDrifts    = errors.New("the server names no version, and its answers change while it runs, so parts of a query might be scored by two sets of weights; " + nameAdvice)
	errRenamed   = errors.New("the server names no version, and has come back with other weights, which the old version's name would pass for: " +
		"restart the worker with a new --model-version")
)

// lineage is what a machine knows of the weights behind a server that names no version.
type lineage struct {
	latest *codec.Weights
	// drifts says that the answer changed while the server ran. It may then depend on other things than weights, such as the
	// time, so a change is no sign of another version.
	drifts bool
}

// admit says why a model that has just been probed mustn't join under the name that it had, if it mustn't.
func (l *lineage) admit(m *Model) error {
	if !l.drifts && l.latest.Differ(m.weights) {
		return errRenamed
	}
	return nil
}
