package oipbackend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"larkspur/internal/base/node"
)

// begin makes a backend that has qualified ready for jobs.
func (b *backend) begin(env node.Env, known *lineage) {
	log := env.Log().With("model", b.Model().Name, "version", b.Model().Version)
	log.Info("the model is ready")
	if whyWhole := b.model.WhyWhole(); whyWhole != nil && b.model.Divides() {
		log.Warn("some queries go whole: only those whose tensors are all declared are merged and split", "cause", whyWhole)
	} else if whyWhole != nil {
		log.Warn("queries go whole: they are neither merged nor split", "cause", whyWhole)
	}
	b.env, b.log, b.known, b.scoredAt = env, log, known, env.Now()
	b.calls, b.abandon = context.WithCancel(context.Background())
	known.last = b
	known.latest = cmp.Or(b.model.weights, known.latest)
}

// watch asks the server whether it is ready and unchanged. If a batch has failed, or none has been scored lately, it also
// runs a trial batch. It then calls done, and ends the backend if anything was wrong.
func (b *backend) watch(done func()) {
	known := b.known
	trial, failed, began, busy := b.suspect, b.suspect > 0, b.env.Now(), b.busyFor()
	routine := b.disturbs == nil || !b.disturbs()
	if routine && began-b.scoredAt >= idleAfter && busy == 0 {
		trial = max(trial, 1)
	}
	// Only a batch with part of a query checks the weights, and a drift would be taken for new ones at the next join.
	weighingDue := routine && began-known.weighedAt >= idleAfter
	weigh := weighingDue && (known.changedAt == 0 || b.model.Divides())
	row := known.glances
	var err, reweighed error
	b.env.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), pollWait)
		defer cancel()
		if b.model.mayBeContested {
			b.model.checkContest()
		}
		err = b.model.Ready(ctx)
		if err == nil {
			err = b.model.unchanged(ctx)
		}
		if err == nil {
			err = cmp.Or(b.model.checkConfig(ctx), b.model.checkGreeting(ctx))
		}
		if err == nil && weigh && b.model.weights != nil {
			reweighed = b.inSlot(ctx, func(*seat) error { return b.model.glance(ctx, row) })
		} else if err == nil && routine && b.model.hasNameToLose() && b.checks.overdue(time.Now(), b.profile) {
			_ = b.inSlot(ctx, func(*seat) error { b.checkName(); return nil }) // with no slot free, the next check will do
		}
		// A busy server may be slow to say how it is, and still score.
		if errors.Is(err, context.DeadlineExceeded) {
			err, trial = nil, max(trial, 1)
		}
		if err == nil && trial > 0 {
			err = b.inSlot(b.calls, func(s *seat) error { return b.try(b.calls, s, trial, busy) })
		}
		if !failed {
			err = b.unlessRejected(err)
		}
	}, func() {
		done()
		timedOut := !failed && errors.Is(err, context.DeadlineExceeded)
		if timedOut && (b.scoredAt > began || b.busyFor() > 0) { // a batch has overtaken it
			err, trial = nil, 0
		}
		if weigh {
			known.weighedAt, known.glances = b.env.Now(), row+1
		}
		if changed := errors.Is(reweighed, errReweighed); changed && b.model.Divides() {
			err = cmp.Or(err, reweighed)
		} else if changed {
			known.noteChange(b.env.Now())
		}
		b.noteDoubt(errors.Is(reweighed, errReweighed))
		if err != nil {
			b.end(err)
		} else if trial > 0 {
			b.scored(trial)
		}
	})
}
