package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/catalog"
	"larkspur/internal/node"
	"larkspur/internal/wire"
	"larkspur/internal/worker"
)

// The server is asked this often whether it is ready, and gets this long to say so.
const pollEvery, pollWait = 500 * time.Millisecond, 2 * time.Second

// Machine runs a worker for as long as the model is ready. Without that, a dead server would fail each call at once,
// and still be counted as capacity. Its methods must be called on the node's goroutine.
type Machine struct {
	env     node.Env
	model   *Model
	profile *catalog.Type
	options worker.Options
	poll    node.Timer

	worker  *worker.Worker // nil while the model is down
	leaving bool
	stopped func()
}

// Serve starts a machine of one type. It fills in the options' Type and Backend.
func Serve(env node.Env, model *Model, t *catalog.Type, o worker.Options) *Machine {
	m := &Machine{env: env, model: model, profile: t, options: o}
	m.options.Type, m.options.Backend = t.Name, m
	m.poll = env.NewTimer(m.ask)
	m.ask()
	return m
}

// Stop answers the calls already sent, and then calls done.
func (m *Machine) Stop(done func()) {
	if m.stopped = done; m.worker == nil {
		done()
		return
	}
	m.leave()
}

func (m *Machine) ask() {
	var err error
	m.env.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), pollWait)
		defer cancel()
		err = m.model.Ready(ctx)
	}, func() {
		if m.stopped != nil {
			return
		}
		m.poll.Set(m.env.Now() + pollEvery)
		switch {
		case err == nil && m.worker == nil:
			m.env.Log().Info("the model is ready")
			m.worker = worker.New(m.env, m.options)
		// A server that is busy may be slow to answer. The dispatcher judges slowness, by the calls themselves.
		case err != nil && m.worker != nil && !m.leaving && !errors.Is(err, context.DeadlineExceeded):
			m.env.Log().Warn("leaving the pool until the model is ready again", "cause", err)
			m.leave()
		}
	})
}

func (m *Machine) leave() {
	if m.leaving {
		return
	}
	m.leaving = true
	m.worker.Stop(func() {
		m.options.Roster = m.worker.Roster()
		if m.worker, m.leaving = nil, false; m.stopped != nil {
			m.stopped()
		}
	})
}

// Model implements worker.Backend.
func (m *Machine) Model() wire.Model { return wire.Model{Name: "ranker", Version: "1", Real: true} }

// Slots implements worker.Backend.
func (m *Machine) Slots() int { return m.profile.Slots }

// Check implements worker.Backend.
func (m *Machine) Check(j *worker.Job) error {
	if err := j.Fits(m.profile); err != nil {
		return err
	}
	return m.model.Check(j.Parts)
}

// Start implements worker.Backend.
func (m *Machine) Start(j *worker.Job) {
	var err error
	j.Started = m.env.Now()
	m.env.Go(func() { j.Scores, err = m.model.Score(context.Background(), j.Parts, j.Scores) }, func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", m.env.Self().Name, err)
		}
		j.Finish(m.env.Now(), err)
	})
}
