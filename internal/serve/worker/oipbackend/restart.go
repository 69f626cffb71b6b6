package oipbackend

import (
	"context"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// Some faults last for the life of a server's process. After a CUDA assert, Triton fails every call and still says that it is live
// and ready. So a worker restarts a server that it has started if that scores nothing. It can't restart any other, and stays out
// of the pool instead, so that the controllers replace a rented machine. See journal/bugs/server-that-fails-every-call.md.

const (
	// A machine with one model restarts its server once that has failed its trials for firstRestart. The wait doubles with each
	// restart up to lastRestart, until the machine has stayed in the pool for that long.
	firstRestart, lastRestart = 2 * time.Second, 5 * time.Minute
	// benchedFor is how long a shared machine waits for a server that it can't restart, if only one model's calls have failed.
	// That is long enough for a rented machine to be replaced. The fault may be the model's, so the server then gets other work.
	benchedFor = 30 * time.Second
)

// restarts is when a Machine restarts its server.
type restarts struct {
	wait     time.Duration // 0 until the machine has been in the pool, since a restart can't mend a wrong set-up
	joinedAt time.Duration
	since    time.Duration // when its server began to fail its trials, or 0
}

func (r *restarts) joined(now time.Duration) {
	r.wait, r.joinedAt, r.since = max(r.wait, firstRestart), now, 0
}

func (r *restarts) left(now time.Duration) {
	if now-r.joinedAt >= lastRestart {
		r.wait = firstRestart
	}
}

// due takes the reason why the machine can't join, and reports whether to restart its server now.
func (r *restarts) due(now time.Duration, err error) bool {
	switch {
	case r.wait == 0 || !failsCalls(err):
		r.since = 0
	case r.since == 0:
		r.since = now
	case now-r.since >= r.wait:
		r.wait, r.since = min(2*r.wait, lastRestart), 0
		return true
	}
	return false
}

// restartServer replaces the server's process, and then tries to join again. If the new one exits, the worker ends.
func (m *Machine) restartServer(cause error) {
	m.env.Log().Warn("restarting the model's server, since it fails every call", "cause", cause)
	m.poll.Set(node.Never)
	old := m.model
	var model *Model
	var err error
	background(m.env, func() { model, err = old.restart() }, func() {
		if err != nil {
			m.complain("the model's server didn't restart", err)
		} else {
			model.Close() // as in Serve
			m.model, model.namesake = model, old.namesake
		}
		m.poll.Set(m.env.Now())
	})
}

// ifScoring calls next once a version's failure is known not to be that of a whole shared server. Otherwise the source is lost.
func (l *loader) ifScoring(r *replica, cause error, next func()) {
	l.ifAlive(func() {
		tested, conclusive := l.fellowsOf(r)
		if !l.hasOneServer() || !failsCalls(cause) || !conclusive {
			next()
			return
		}
		var dead bool
		background(l.env, func() { dead = !slices.ContainsFunc(tested, (*backend).mayBeWell) }, func() {
			switch {
			case l.over:
			case dead:
				l.machine.failing = tested
				l.sourceLost(fmt.Errorf("it fails every call: %w", cause))
			default:
				next()
			}
		})
	})
}

// fellowsOf returns the backends that can show whether a failed version's server works, with that version's last. It is conclusive
// unless the server has other versions, and all of those are paused or loading.
func (l *loader) fellowsOf(r *replica) (backends []*backend, conclusive bool) {
	for _, other := range l.replicas {
		if other != r && other.backend != nil && !l.isPaused(other) {
			backends = append(backends, other.backend)
		}
	}
	return append(backends, r.backend), len(backends) > 0 || len(l.replicas) == 1
}

// mayBeWell reports false only if the server says that the version is ready, and fails its trial batch and its specimens. It uses new
// connections, and takes no slot, so it works after the backend has ended too.
func (b *backend) mayBeWell() bool {
	reached, err := reach(context.Background(), b.model)
	if err != nil {
		return true
	}
	defer reached.Close()
	fresh := &backend{model: b.model.through(reached), version: b.version, profile: b.profile, trial: b.trial, log: b.log, calls: context.Background()}
	fresh.specimens.kept = b.specimens.all()
	fresh.takesControls = b.takesControls
	return !failsCalls(fresh.scoresAnything(1, 0)) && fresh.failsUncached() == nil
}

// through returns the model as it was probed, on another's connections.
func (m *Model) through(other *Model) *Model {
	fresh := *m
	fresh.client = other.client
	return &fresh
}

// awaitCure waits while a server that the machine can't restart still fails every call of those versions.
func awaitCure(ctx context.Context, failing []*backend) {
	if len(failing) == 0 {
		return
	}
	if !slices.ContainsFunc(failing, func(b *backend) bool { return b.Model().Name != failing[0].Model().Name }) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, benchedFor)
		defer cancel()
	}
	for pause(ctx, pollEvery) == nil {
		if slices.ContainsFunc(failing, (*backend).mayBeWell) {
			return
		}
	}
}
