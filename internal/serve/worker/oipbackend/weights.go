package oipbackend

import (
	"errors"
	"fmt"
	"time"

	"larkspur/internal/serve/oip/codec"
)

// Nothing can prove that two servers have the same weights, so where nobody names a version each query keeps to one machine.
// Where only the operator does, the model's answer to a fixed request is a veto: only machines with equal answers share a
// query, and each checks its own after every batch that holds part of one. See journal/bugs/w13-unnamed-weights.md.

const nameAdvice = "have the server name its version, or end the model's URL with /versions/VERSION"

var (
	errReweighed = fmt.Errorf("%w: it names none, and its answer to a fixed request has changed", errChanged)
	errUnnamed   = errors.New("nothing names the model's version, so parts of a query might be scored by two sets of weights; " +
		"pass --model-version, put {version} in the start command, or " + nameAdvice)
	errUnweighed = errors.New("the server names no version, and its answers show too little of its weights, so parts of a query might be scored by two sets; " +
		"name a sample_file with IDs that it knows, or " + nameAdvice)
	errDrifts  = errors.New("the server names no version, and its answers keep changing, so parts of a query might be scored by two sets of weights; " + nameAdvice)
	errRenamed = errors.New("the server names no version, and has come back with other weights, which the old version's name would pass for: " +
		"restart the worker with a new --model-version")
)

// A server whose answer changes twice within driftSpan while it runs is reading something that changes, such as the time.
const driftSpan = time.Minute

// lineage is what a machine knows of the weights behind a server that names no version.
type lineage struct {
	latest    *codec.Weights
	changedAt time.Duration // when the answer last changed while the server ran, or 0
	drifts    bool
	weighedAt time.Duration
	// stayedUp says that the machine last left only to join again, as a dispute began or ended. Its server didn't come back.
	stayedUp bool
	glances  int // checks of the weights so far
	// last is the backend of the latest stay, or nil. Only its specimens and what it found out as it joined may be used.
	last *backend
}

// noteChange notes that the answer has changed while the server ran.
func (l *lineage) noteChange(now time.Duration) {
	l.drifts, l.changedAt = l.changedAt != 0 && now-l.changedAt < driftSpan, now
}

// admit says why a model that has just been probed mustn't join under the name that it had, if it mustn't. Once the answer has
// changed while the server ran, a change is no sign of another version. Nor is one in only some rows, which the routine checks may not
// have come to. Its answers then name no version.
func (l *lineage) admit(m *Model) error {
	switch {
	case l.changedAt != 0 || !l.latest.Differ(m.weights):
	case m.unnamed && (l.stayedUp || l.latest.SharesARow(m.weights)):
		m.namesake.replaced.Store(true)
	default:
		return errRenamed
	}
	return nil
}
