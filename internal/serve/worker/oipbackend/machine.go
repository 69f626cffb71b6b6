package oipbackend

import (
	"context"
	"errors"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

const (
	// The server is asked this often whether it is ready and unchanged, and gets this long to say so.
	pollEvery, pollWait = 500 * time.Millisecond, 2 * time.Second
	// A server that has scored nothing for this long gets a trial batch, since a broken one may still say that it is
	// ready. With the batch's own deadline, that is within the 10 s that the rating has to follow a fault.
	idleAfter = 3 * time.Second
	// reachWait is how long a server gets to describe its model, and to say that it is ready, before a join.
	reachWait = 5 * time.Second
)

// Machine runs a worker for as long as the model's server can answer, and so is in the rating only then. Each stay in
// the pool begins with trial batches, and is on one version of the model. Its methods must be called on the node's goroutine.
type Machine struct {
	env      node.Env
	model    *Model
	profile  *catalog.Type
	trial    Trial
	options  worker.Options
	poll     node.Timer
	lineage  lineage
	restarts restarts

	// These are nil while it is out of the pool.
	worker  *worker.Worker
	backend *backend

	reclaimAt time.Duration // 0 until it is warned
	leaving   bool
	leftAt    time.Duration // when it last began to leave
	complaint string        // the latest, which isn't logged again
	stopped   func()
}

// Serve starts a machine of one type. It takes the model over, and fills in the options' Type and Backend.
func Serve(env node.Env, model *Model, t *catalog.Type, trial Trial, o worker.Options) *Machine {
	m := &Machine{env: env, model: model, profile: t, trial: trial, options: o}
	m.options.Type = t.Name
	model.Close() // each stay has connections of its own
	m.poll = env.NewTimer(m.look)
	m.look()
	return m
}

// Warm is as for a worker.Worker.
func (m *Machine) Warm() bool { return m.worker != nil }

// Dispatcher names the dispatcher whose batches the machine takes, or is empty.
func (m *Machine) Dispatcher() string {
	if m.worker == nil {
		return ""
	}
	return m.worker.Dispatcher()
}

// Warn says that the machine will be reclaimed after left.
func (m *Machine) Warn(left time.Duration) {
	m.reclaimAt = m.env.Now() + left
	if m.worker != nil {
		m.worker.Warn(left)
	}
}

// Stop answers the batches already sent, and then calls done.
func (m *Machine) Stop(done func()) {
	m.stopped = done
	if m.worker == nil {
		done()
		return
	}
	m.leave()
}

// look checks the server once, and sets the timer for the next time.
func (m *Machine) look() {
	switch {
	case m.stopped != nil:
	case m.leaving && m.env.Now()-m.leftAt < batchGrace:
		m.poll.Set(m.env.Now() + pollEvery/10)
	case m.leaving:
		m.unstick(m.backend)
	case m.worker == nil:
		m.join()
	case m.backend.model.wholeForDispute && !m.backend.model.isDisputed() && m.backend.cause == nil:
		m.backend.end(errLapsed)
		m.poll.Set(m.env.Now())
	default:
		m.backend.watch(func() { m.poll.Set(m.env.Now() + pollEvery) })
	}
}

func (m *Machine) join() {
	var b *backend
	var err error
	known := m.lineage
	m.env.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*wire.MaxDeadline)
		defer cancel()
		b, err = qualify(ctx, m.model, m.profile, &m.trial, known)
	}, func() {
		m.poll.Set(m.env.Now() + pollEvery)
		switch {
		case m.stopped == nil && m.model.restart != nil && m.restarts.due(m.env.Now(), err):
			m.restartServer(err)
		case err != nil:
			m.complain("staying out of the pool until the model answers", err)
		case m.stopped != nil:
			b.model.Close()
		default:
			b.begin(m.env, &m.lineage)
			m.restarts.joined(m.env.Now())
			b.broken = func(cause error) {
				if m.backend == b {
					if errors.Is(cause, errReweighed) {
						m.lineage.noteChange(m.env.Now())
					}
					m.lineage.stayedUp = errors.Is(cause, errDisputed) || errors.Is(cause, errLapsed)
					m.complain("leaving the pool until the model answers", cause)
					m.worker.SetUnwell()
					m.leave()
				}
			}
			m.backend, m.options.Backend, m.options.Config, m.complaint = b, b, b.soleConfig(), ""
			m.options.Comparer = b.comparer()
			m.options.Described = m.options.Described && !b.model.namedByServer
			m.worker = worker.New(m.env, m.options)
			if m.reclaimAt != 0 {
				m.worker.Warn(max(0, m.reclaimAt-m.env.Now()))
			}
		}
	})
}

// unstick ends the calls that keep the machine from leaving, and so from joining again, once the server scores a trial
// batch on a new connection. Until then it may be busy with them.
func (m *Machine) unstick(b *backend) {
	m.env.Go(func() {
		if model, err := reach(b.calls, m.model); err == nil {
			defer model.Close()
			fresh := b.model.through(model)
			ctx, cancel := withPatience(b.calls, batchDeadline(m.profile, 1))
			defer cancel()
			if _, _, err := fresh.Score(ctx, m.trial.rows(1, fresh)); err == nil || errors.Is(err, errChanged) {
				select { // the answer that it was busy with may be on its way
				case <-b.calls.Done():
				case <-time.After(pollEvery):
					b.abandon()
				}
			}
		}
	}, func() { m.poll.Set(m.env.Now() + pollEvery/10) })
}

func (m *Machine) complain(what string, cause error) {
	if m.complaint != cause.Error() {
		m.complaint = cause.Error()
		m.env.Log().Warn(what, "cause", cause)
	}
}

func (m *Machine) leave() {
	if m.leaving {
		return
	}
	m.leaving, m.leftAt = true, m.env.Now()
	m.restarts.left(m.leftAt)
	m.worker.Stop(func() {
		m.options.Membership, m.options.Seeds = m.worker.Membership(), m.worker.Seeds()
		m.backend.abandon()
		m.backend.model.Close()
		m.worker, m.backend, m.leaving = nil, nil, false
		if m.stopped != nil {
			m.stopped()
		}
	})
}
