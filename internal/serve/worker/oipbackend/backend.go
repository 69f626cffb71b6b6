package oipbackend

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/modelclient"
)

var (
	errAbandoned = errors.New("the server answers on new connections, and not on this call's")
	errCrowded   = worker.Fail(wire.Expired, errors.New("the server was never free of other batches"))
)

// backend runs a worker's jobs on one version of a model. It ends at the first sign that the server can't score them,
// or runs another version. The fields from env on belong to the node's goroutine.
type backend struct {
	model       *Model
	version     wire.Model
	profile     *catalog.Type
	trial       *Trial
	slots       *slots
	checks      nameChecks
	specimens   specimens
	comparisons comparisons
	log         *slog.Logger
	calls       context.Context // ends with abandon
	abandon     context.CancelFunc
	// quickestTrial is how long the quickest of its trial batches took.
	quickestTrial time.Duration
	// takesControls says that it scored a trial batch with changed values when it joined. See control.go.
	takesControls bool

	env    node.Env
	known  *lineage
	broken func(cause error)
	// ended, if it is set, hears how each job has ended, before broken hears of it.
	ended func(j *worker.Job, took time.Duration, err error)
	// disturbs, if it is set, reports whether a routine call would now hold up other versions' queries.
	disturbs func() bool
	cause    error         // why it has ended
	scoredAt time.Duration // when the server last gave scores
	suspect  int           // the products of the largest batch that has failed since one as large succeeded
	running  []*worker.Job
	doubted  bool // the log has said that the version's name is in doubt
}

// busyFor is how much longer the open batches may take: until their queries' deadline, or by the profile with a quarter to
// spare. A server with no free instance scores a trial batch only after them. If it has hung, the dispatcher finds it silent.
func (b *backend) busyFor() (left time.Duration) {
	for _, j := range b.running {
		left = max(left, j.Started+b.profile.Time(j.Products, len(j.Parts))*5/4-b.env.Now())
		if j.Due() != node.Never {
			left = max(left, min(j.Due()-b.env.Now(), wire.MaxDeadline))
		}
	}
	return left
}

// Model implements worker.Backend.
func (b *backend) Model() wire.Model { return b.model.names.declare(b.version) }

// Config implements worker.Configured.
func (b *backend) Config(wire.Model) string { return string(b.model.config) }

// Slots implements worker.Backend.
func (b *backend) Slots() int { return b.profile.Slots }

// Check implements worker.Backend.
func (b *backend) Check(j *worker.Job) error {
	if err := j.Fits(b.profile); err != nil && (len(j.Parts) != 1 || j.Products < 1) { // a query that goes whole may be of any size
		return err
	} else if isTrial(j) {
		return nil
	}
	return b.model.Check(j.Parts)
}

// isTrial reports whether a job is the dispatcher's wire.Trial.
func isTrial(j *worker.Job) bool { return len(j.Parts) == 1 && j.Parts[0].Format.IDBytes == 0 }

// Start implements worker.Backend.
func (b *backend) Start(j *worker.Job) {
	j.Started, b.running = b.env.Now(), append(b.running, j)
	var err, unwell error
	if b.cause != nil {
		err = worker.Fail(wire.Unsent, b.cause)
	}
	due := time.Now()
	if j.Due() != node.Never {
		due = due.Add(min(j.Due()-j.Started, wire.MaxDeadline))
	}
	var waited time.Duration
	b.env.Go(func() {
		seat := seat{slots: b.slots}
		defer seat.leave()
		if began := time.Now(); err == nil {
			err = b.await(&seat, j.Alone, due)
			waited = time.Since(began)
		}
		growStack(0)
		switch {
		case err != nil:
		case isTrial(j):
			err = b.unlessRejected(b.try(b.calls, &seat, min(j.Products, b.profile.Curve.Max()), 0))
		case j.Control:
			err = b.runControl(b.calls, j.Parts, j.Products)
		default:
			began := time.Now()
			j.Scores, err, unwell = b.run(j, due, &seat)
			if err == nil {
				scored := time.Now()
				b.specimens.offer(j.Parts)
				b.nameBatch(j, due)
				err = b.vouchFor(j, &seat, scored.Sub(began), due)
				waited += time.Since(scored)
			}
		}
	}, func() {
		b.running = slices.DeleteFunc(b.running, func(other *worker.Job) bool { return other == j })
		if err == nil {
			b.scored(j.Products)
		} else {
			b.suspect = max(b.suspect, b.trialAfter(j, err))
		}
		j.Started += waited // or the dispatcher would take the machine for a slow one
		if b.ended != nil {
			b.ended(j, b.env.Now()-j.Started, err)
		}
		if unwell != nil {
			b.end(unwell)
		}
		j.Finish(b.env.Now(), err)
	})
}

// await takes a slot for a job that is due then, or if it must run alone, every slot.
func (b *backend) await(seat *seat, alone bool, due time.Time) error {
	if !alone {
		if seat.oneBy(b.calls, due) != nil {
			return errAbandoned
		}
		return nil
	}
	ctx, cancel := context.WithDeadline(b.calls, due)
	defer cancel()
	if seat.alone(ctx) != nil && seat.aloneOnceIdle(ctx) != nil {
		return errCrowded
	}
	return nil
}

// trialAfter returns the products of the trial batch that a failed job calls for at the next poll, or 0.
func (b *backend) trialAfter(j *worker.Job, err error) int {
	_, answered := errors.AsType[*modelclient.AnswerError](err)
	switch end := worker.FailureOf(err).End; {
	case end == wire.Expired || (end == wire.Rejected && !answered): // the server never had it
		return 0
	case j.Control || (len(j.Parts) == 1 && (end == wire.Rejected || end == wire.Erred)):
		return 1 // a trial of its size would take a slot for as long, at no cost to its sender
	}
	return min(j.Products, b.profile.Curve.Max())
}

// growStack gives a new goroutine all the stack that a call to the server needs, while there is next to nothing to move.
// Growing by steps, deep in the parsers, was a tenth of a worker's time.
//
//go:noinline
func growStack(i int) byte {
	var frame [12 << 10]byte
	return frame[i]
}

func (b *backend) scored(products int) {
	b.scoredAt = b.env.Now()
	if products >= b.suspect {
		b.suspect = 0
	}
}

func (b *backend) end(cause error) {
	if b.cause == nil {
		b.cause = cause
		b.broken(cause)
	}
}

// runBatch scores rows, and gives up once due has passed and they have taken far longer than the profile says. The scores
// of any other version than the declared one are thrown away. seat is nil for the worker's own rows.
func (b *backend) runBatch(j *worker.Job, seat *seat, due time.Time) ([]byte, error) {
	ctx, cancel := withPatience(b.calls, max(batchDeadline(b.profile, j.Products), time.Until(due)))
	defer cancel()
	var vacate func()
	if seat != nil && (!b.model.unnamed || !b.model.names.byOperator()) { // its checks take the slot again
		vacate = func() {
			seat.leave()
			b.env.Post(j.Vacate)
		}
	}
	scores, by, err := b.model.score(ctx, j.Parts, j.Trace, seat != nil && j.MayBeShared(), vacate)
	if err == nil && by != (wire.Model{}) && by != b.version {
		return nil, errChanged
	} else if err != nil && b.calls.Err() != nil {
		return nil, errAbandoned
	}
	return scores, err
}

// inSlot makes calls of the worker's own once a slot is free.
func (b *backend) inSlot(ctx context.Context, call func(*seat) error) error {
	seat := seat{slots: b.slots}
	defer seat.leave()
	if err := seat.one(ctx); err != nil {
		return err
	}
	return call(&seat)
}

// try runs a trial batch (see Trial) on a server that may be busy for so long first. Another slot's batch may be why it fails,
// so it is then run again, alone if that is possible before ctx ends.
func (b *backend) try(ctx context.Context, seat *seat, products int, busy time.Duration) error {
	err := b.tryOnce(products, busy)
	mayBeCrowdedOut := err != nil && !errors.Is(err, context.DeadlineExceeded) && b.profile.Slots > 1
	if mayBeCrowdedOut && (seat.alone(ctx) == nil || seat.one(b.calls) == nil) {
		return b.tryOnce(products, 0)
	}
	return err
}
