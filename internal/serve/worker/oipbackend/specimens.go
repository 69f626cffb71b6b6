package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

// A server is judged by real queries. Its trial batch can go stale, as when a product in the sample is delisted. So a worker keeps a few
// callers' rows that its server has scored, the specimens, and a server that fails its trial is still well if it scores one of those.

const (
	// A worker keeps up to mostSpecimens for each version, of mostSpecimenBytes in all unless it has only one. Once it has them all,
	// it takes a new one every specimenEvery.
	mostSpecimens, mostSpecimenBytes = 4, 1 << 20
	specimenEvery                    = 2 * time.Second
)

// specimens is safe for concurrent use.
type specimens struct {
	mu     sync.Mutex
	kept   []wire.Rows // newest first
	nextAt time.Time

	// staleTrial says that the server has failed its latest trial batch, though nothing else spoke against it.
	staleTrial atomic.Bool
}

// offer takes the rows of a batch that has just been scored, if a specimen is due.
func (s *specimens) offer(parts []wire.Rows) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Before(s.nextAt) {
		return
	}
	rows := parts[0]
	bytes := rows.PayloadBytes()
	rows.MoveTo(make([]byte, bytes))
	kept := []wire.Rows{rows}
	for _, older := range s.kept[:min(len(s.kept), mostSpecimens-1)] {
		bytes += older.PayloadBytes()
		if bytes <= mostSpecimenBytes {
			kept = append(kept, older)
		}
	}
	if len(kept) <= len(s.kept) {
		s.nextAt = now.Add(specimenEvery)
	}
	s.kept = kept
}

func (s *specimens) all() []wire.Rows {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.kept)
}

// trialError is the failure of a trial batch.
type trialError struct {
	products int
	cause    error
}

func (e trialError) Error() string {
	return fmt.Sprintf("a trial batch of %d products: %v", e.products, e.cause)
}

func (e trialError) Unwrap() error { return e.cause }

// failsCalls reports whether a trial batch has reached its server and failed there: by any status, a closed connection or silence.
func failsCalls(err error) bool {
	_, isTrial := errors.AsType[trialError](err)
	how, _ := classify(err)
	return isTrial && how != unsent
}

// scoreRows runs a batch of the worker's own, on a server that may be busy for so long first.
func (b *backend) scoreRows(parts []wire.Rows, products int, busy time.Duration) error {
	_, err := b.runBatch(&worker.Job{Parts: parts, Products: products}, nil, time.Now().Add(busy+batchDeadline(b.profile, products)))
	return err
}

// scoresAnything returns nil if the server scores a trial batch, or else one of the specimens. It may be busy for so long first.
func (b *backend) scoresAnything(products int, busy time.Duration) error {
	err := b.scoreRows(b.trial.rows(products, b.model), products, busy)
	if err == nil {
		b.specimens.staleTrial.Store(false)
		return nil
	}
	err = trialError{products, err}
	scores := func(r wire.Rows) bool { return b.scoreRows([]wire.Rows{r}, r.Count, busy) == nil }
	hangs := errors.Is(err, context.DeadlineExceeded) // so the specimens would keep it in the pool for as long again
	if failsCalls(err) && !hangs && slices.ContainsFunc(b.specimens.all(), scores) {
		b.noteStaleTrial(err)
		return nil
	}
	return err
}

// tryOnce is scoresAnything, but a trial that is known to be stale is no evidence against a server that has no specimen.
func (b *backend) tryOnce(products int, busy time.Duration) error {
	err := b.scoresAnything(products, busy)
	if b.specimens.staleTrial.Load() && len(b.specimens.all()) == 0 {
		return b.unlessRejected(err)
	}
	return err
}

// unlessRejected is for the error of a trial batch that no failed query has called for. A status that blames the trial itself then
// takes no server out of the pool. If the server says that to every call, the next real query shows it.
func (b *backend) unlessRejected(err error) error {
	if how, _ := classify(err); !failsCalls(err) || how != blamed {
		return err
	}
	b.noteStaleTrial(err)
	return nil
}

func (b *backend) noteStaleTrial(err error) {
	if !b.specimens.staleTrial.Swap(true) {
		b.log.Warn("the model fails its trial batch, so no new worker can join: give it a sample_file or --trial flags that it accepts", "cause", err)
	}
}
