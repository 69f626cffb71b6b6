package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

// A status alone doesn't tell whose fault a failure is: some servers answer 400 when their device is lost, many answer 500
// to a bad input, and a proxy turns either into 502. So a trial batch shows whether the server is well. If it is, a batch of
// several queries is split, whatever the status. A query is rejected only if it fails alone, again and again.
// Alone means that the server runs nothing else: another batch can crash it, take its memory, or be merged with this one there.

// failure is a kind of failed call.
type failure int

const (
	unsent  failure = iota // or not the batch's own call
	busy                   // 408, 429 or 503
	unclear                // any other status over 500, or no answer in time
	refusal                // any other status in the 400s
	crash                  // 500, an unusable answer, or a closed connection
)

// leastTries is how often a query must fail in such a way to be rejected. A crash takes more proof, since a server does
// that for faults of its own as well as for an exception that an input has caused.
var leastTries = map[failure]int{refusal: 2, crash: 3}

const (
	// A server may fail at random, so a query gets up to mostTries. Those past the least take no more than a quarter of the
	// time that it has left, and triesShare of a slot's time, in bursts of triesBurst.
	mostTries, triesShare, triesBurst = 12, 0.05, 200 * time.Millisecond
	// Once a query has failed that often, the same status needs only the least for steadyFor.
	steadyFor = 5 * time.Second
	// A server that has failed a batch and then scored the same batch fails at random. For erraticFor after that, the same
	// status makes no query invalid (journal/rejections.md).
	erraticFor = time.Minute
)

// classify returns the kind of a call's failure, and its status, or 0 if it has none.
func classify(err error) (failure, int) {
	answer, answered := errors.AsType[*modelclient.AnswerError](err)
	_, notSent := errors.AsType[modelclient.UnsentError](err)
	switch {
	case notSent:
		return unsent, 0
	case errors.Is(err, context.DeadlineExceeded):
		return unclear, 0
	case errors.Is(err, io.ErrUnexpectedEOF):
		return crash, 0 // as when an exception escapes a simple server's handler
	case !answered:
		return unsent, 0
	}
	switch s := answer.Status; {
	case s == http.StatusRequestTimeout || s == http.StatusTooManyRequests || s == http.StatusServiceUnavailable:
		return busy, s
	case s/100 == 4:
		return refusal, s
	case s == http.StatusInternalServerError || s == http.StatusOK:
		return crash, s
	}
	return unclear, answer.Status
}

// record is what a machine has seen of its server's failures, in all of its stays in the pool.
type record struct {
	mu      sync.Mutex
	erred   map[int]time.Time // by status: when a batch last failed and then succeeded
	steady  map[int]time.Time // likewise: when one last failed mostTries times
	spentTo time.Time         // when the time for more tries will all have come back
}

func (r *record) note(in *map[int]time.Time, status int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if *in == nil {
		*in = map[int]time.Time{}
	}
	(*in)[status] = time.Now()
}

func (r *record) erratic(status int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.erred[status]) < erraticFor
}

// spend reports whether one more try of that length is needed and can be afforded, and if so counts it.
func (r *record) spend(status int, took time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	owed := max(0, time.Until(r.spentTo)) + time.Duration(float64(took)/triesShare)
	if time.Since(r.steady[status]) < steadyFor || owed > time.Duration(float64(triesBurst)/triesShare) {
		return false
	}
	r.spentTo = time.Now().Add(owed)
	return true
}

// run scores a job that is of use until due, or finds out whose fault it is that it can't. unwell is set if the server is
// unfit for any job.
func (b *backend) run(j *worker.Job, due time.Time, seat *seat) (scores []byte, err, unwell error) {
	scores, err = b.runBatch(j, j.MayBeShared(), due)
	kind, status := classify(err)
	merged, trial := len(j.Parts) > 1, min(j.Products, b.profile.Curve.Max())
	switch {
	case err == nil:
		return scores, nil, nil
	case errors.Is(err, errChanged):
		return nil, lost(err, false), err
	case errors.Is(err, worker.ErrRejected) || (merged && kind == refusal):
		return nil, b.rejection(j, err), nil // the dispatcher splits it, which is quicker than anything that could be tried here
	case j.IsSecondOpinion() && kind == refusal:
		return nil, b.rejection(j, err), nil
	case kind == refusal || (merged && status == http.StatusInternalServerError): // its splits will show whether the size was at fault
		trial = 1
	}
	// A batch that has killed its server isn't split, or it would kill one more in each round.
	ctx, cancel := context.WithDeadline(b.calls, due)
	defer cancel()
	unwell = b.try(ctx, seat, trial, 0)
	switch {
	case unwell != nil && status == http.StatusServiceUnavailable && !b.saysReady(): // as a proxy says of a server that has died
		if inOtherWords(err, unwell) && b.repeatsItsWords(unwell) {
			return nil, lost(err, true), unwell
		}
		return nil, fmt.Errorf("%s: %w", wire.LostRefusing, err), unwell
	case errors.Is(unwell, context.DeadlineExceeded) && errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("%s: %w", wire.LostBusy, err), unwell
	case unwell != nil && (kind != busy || b.model.weights != nil): // one that names no version may be loading other weights
		return nil, lost(err, kind == crash || kind == unclear), unwell
	case unwell != nil || kind == unsent:
		return nil, err, nil // the next poll looks into it
	case merged || (j.IsSecondOpinion() && kind == crash):
		return nil, b.rejection(j, err), nil
	case leastTries[kind] == 0:
		return nil, failedAlone(err), nil
	}
	if seat.alone(ctx) != nil {
		return nil, failedAlone(err), nil
	}
	scores, err = b.repeat(j, due, err)
	return scores, err, nil
}

// inOtherWords reports whether two calls got one status with different texts, numbers aside. A server that drains turns every
// call away alike. A proxy has one text for the call that its server died under, and another for those that find none.
func inOtherWords(first, second error) bool {
	a, _ := errors.AsType[*modelclient.AnswerError](first)
	b, _ := errors.AsType[*modelclient.AnswerError](second)
	words := func(text string) []string { return strings.FieldsFunc(text, unicode.IsDigit) }
	return a != nil && b != nil && a.Status == b.Status && !slices.Equal(words(a.Text), words(b.Text))
}

// repeatsItsWords reports whether another trial is turned away as one was. It isn't if each text has an ID of its own.
func (b *backend) repeatsItsWords(first error) bool { return !inOtherWords(first, b.tryOnce(1, 0)) }

// saysReady tells a server that is only too busy from one that has gone.
func (b *backend) saysReady() bool {
	ctx, cancel := context.WithTimeout(b.calls, pollWait)
	defer cancel()
	err := b.model.Ready(ctx)
	return err == nil || errors.Is(err, context.DeadlineExceeded)
}

// repeat runs a job of one part again, after it has failed on a server that is well.
func (b *backend) repeat(j *worker.Job, due time.Time, err error) ([]byte, error) {
	kind, status := classify(err)
	until, took := time.Now().Add(time.Until(due)/4), time.Duration(0)
	for tries := 1; tries < leastTries[kind] || (tries < mostTries && time.Until(until) > took && b.record.spend(status, took*time.Duration(b.profile.Slots))); tries++ {
		began := time.Now()
		scores, again := b.runBatch(j, j.MayBeShared(), due)
		if again == nil {
			if tries > 1 || b.profile.Slots == 1 { // otherwise another batch may have been why it failed
				b.record.note(&b.record.erred, status)
			}
			return scores, nil
		} else if now, _ := classify(again); now != kind {
			return nil, again
		}
		took, err = time.Since(began), again
		if tries == mostTries-1 {
			b.record.note(&b.record.steady, status)
		}
	}
	if b.record.erratic(status) {
		return nil, failedAlone(err)
	}
	return nil, b.rejection(j, err)
}

// rejection is the error of a job whose content is at fault.
func (b *backend) rejection(j *worker.Job, err error) error {
	answer, answered := errors.AsType[*modelclient.AnswerError](err)
	if !errors.Is(err, worker.ErrRejected) {
		err = fmt.Errorf("%w: %w", worker.ErrRejected, err)
	}
	if len(j.Parts) == 1 {
		if reshapes, byRow := b.model.Reshapes(&j.Parts[0]); reshapes || (byRow && answered && answer.Status == http.StatusOK) {
			return fmt.Errorf("%s: %w", wire.NotAsSent, err)
		}
	}
	return err
}

var errFailedAlone = errors.New(wire.FailedAlone)

func failedAlone(err error) error { return fmt.Errorf("%w: %w", errFailedAlone, err) }

// lost is the error of a job whose server is down. The dispatcher suspects a job that the server was running.
func lost(err error, during bool) error {
	if during {
		return fmt.Errorf("%s: %w", wire.LostDuring, err)
	}
	return fmt.Errorf("%s: %w", wire.LostBefore, err)
}
