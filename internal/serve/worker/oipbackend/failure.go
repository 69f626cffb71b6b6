package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip/codec"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// A worker calls its server once for each batch, and judges no query: the dispatcher does that, by package retry. If the call
// fails, the worker makes a trial batch, so that it can say whether the server is still well. The status alone can't tell,
// since some servers answer 400 when their device is lost, many answer 500 to a bad input, and a proxy turns either into 502.

// symptom is how a call failed.
type symptom int

const (
	unsent   symptom = iota // or it was not the batch's own call
	blamed                  // 400, 413 or 422, which are the statuses that blame the request
	busy                    // 408, 429 or 503
	declined                // any other status in the 400s, which says that the URL, the token or the server's state is wrong
	broke                   // any other status, an unusable answer, a closed connection, or no answer in time
)

// classify returns the symptom of a failed call, and its status, or 0 if it has none.
func classify(err error) (symptom, int) {
	answer, answered := errors.AsType[*modelclient.AnswerError](err)
	_, notSent := errors.AsType[modelclient.UnsentError](err)
	switch {
	case notSent:
		return unsent, 0
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, io.ErrUnexpectedEOF):
		return broke, 0
	case !answered:
		return unsent, 0
	}
	switch answer.Status {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return blamed, answer.Status
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return busy, answer.Status
	}
	if answer.Status/100 == 4 {
		return declined, answer.Status
	}
	return broke, answer.Status
}

// run scores a job that is of use until due, or says how it failed. unwell is set if the server is unfit for any job.
func (b *backend) run(j *worker.Job, due time.Time, seat *seat) (scores []byte, err, unwell error) {
	scores, err = b.runBatch(j, seat, due)
	if err == nil {
		return scores, nil, nil
	}
	how, status := classify(err)
	merged := len(j.Parts) > 1
	call := err
	if merged && status != 0 { // the server's words may quote one query, and the others' callers may be told
		err = &modelclient.AnswerError{Status: status, Text: "the batch held several queries"}
	}
	switch {
	case errors.Is(err, errChanged):
		return nil, worker.Fail(wire.Unsent, err), err
	case errors.Is(err, worker.ErrRejected): // the server never had it
		return nil, b.onContent(j, wire.Rejected, err), nil
	}
	// The trial is as large as the batch only where the size may be why it failed, and no smaller batches will show that.
	trial := min(j.Products, b.profile.Curve.Max())
	willBeSplit := merged && status == http.StatusInternalServerError
	if how == blamed || how == declined || willBeSplit {
		trial = 1
	}
	ctx, cancel := context.WithDeadline(b.calls, due)
	defer cancel()
	if seat.held == 0 && seat.one(b.calls) != nil {
		return nil, errAbandoned, nil
	}
	unwell = b.try(ctx, seat, trial, 0)
	if unwell == nil && isServerError(call) {
		unwell = b.failsUncached()
	}
	switch {
	case unwell != nil:
		end := b.lossOf(call, unwell)
		if end == wire.Failed {
			return nil, err, nil // the next poll looks into it
		}
		return nil, worker.Fail(end, err), unwell
	case how == unsent:
		return nil, err, nil
	case how == blamed:
		return nil, b.onContent(j, wire.Rejected, err), nil
	}
	return nil, b.onContent(j, wire.Erred, err), nil
}

// lossOf returns the end of a batch whose call has failed, and whose trial batch then has too. That is wire.Failed if the server
// is only too busy.
func (b *backend) lossOf(call, trial error) wire.BatchEnd {
	how, status := classify(call)
	switch {
	case how == blamed && errors.Is(trial, errOtherLimit): // the call was cut to the old limit
		return wire.Unsent
	case status == http.StatusServiceUnavailable || (how == declined && b.saysReady()): // it may be draining, or the query has broken it
		return wire.TurnedAway
	case errors.Is(call, context.DeadlineExceeded) && errors.Is(trial, context.DeadlineExceeded):
		return wire.Stalled
	case how == broke || (how == blamed && b.saysReady()): // some servers say 400 to every call once a query has broken them
		return wire.Crashed
	case how == busy && b.model.weights == nil: // one that names no version may be loading other weights
		return wire.Failed
	}
	return wire.Unsent
}

// saysReady tells a server that fails its calls from one that no longer has the model.
func (b *backend) saysReady() bool {
	ctx, cancel := withPatience(b.calls, pollWait)
	defer cancel()
	err := b.model.Ready(ctx)
	return err == nil || errors.Is(err, context.DeadlineExceeded)
}

// onContent is the error of a job that has failed on a server which is well.
func (b *backend) onContent(j *worker.Job, end wire.BatchEnd, err error) error {
	if end == wire.Rejected && !errors.Is(err, worker.ErrRejected) {
		err = fmt.Errorf("%w: %w", worker.ErrRejected, err)
	}
	_, unfit := errors.AsType[codec.InputError](err)
	f := &worker.Failure{End: end, HungUp: errors.Is(err, io.ErrUnexpectedEOF), Unfit: unfit, Cause: err}
	if len(j.Parts) == 1 {
		reshapes, byRow := b.model.Reshapes(&j.Parts[0])
		_, status := classify(err)
		f.Reshaped = reshapes || (byRow && status == http.StatusOK) // its answer may be unusable only for being cut by row
	}
	return f
}
