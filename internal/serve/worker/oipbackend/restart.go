package oipbackend

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// Some faults last for the life of a server's process. After a CUDA assert, Triton fails every call and still says that it is live
// and ready. So a worker restarts a server that it has started if that scores nothing. It can't restart any other, and stays out
// of the pool instead, so that the controllers replace a rented machine. See journal/bugs/server-that-fails-every-call.md.

const (
	// A machine restarts its server once that has failed its trials for firstRestart. With one model, the wait doubles with each
	// restart up to lastRestart, until the machine has stayed in the pool for that long.
	firstRestart, lastRestart = 2 * time.Second, 5 * time.Minute
	// benchedFor is how long a shared machine stays out if a restart hasn't helped, or if it can't restart its server and only one model's
	// calls have failed. That is long enough for a rented machine to be replaced. The fault may be the models', so it then gets other work.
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
		var busy time.Duration
		for _, b := range tested {
			busy = max(busy, b.busyFor())
		}
		var failure error
		background(l.env, func() {
			ctx, cancel := context.WithTimeout(l.stay, firstRestart)
			defer cancel()
			failure = failUntil(ctx, tested, busy)
		}, func() {
			switch {
			case l.over:
			case failure != nil && !l.heldUp(failure):
				l.giveUpServer(tested, fmt.Errorf("it fails every call: %w", cause))
			default:
				next()
			}
		})
	})
}

// loadsNothing reports whether a failed load suggests that a server which the machine has started is broken. The version is known to be
// sound, no other serves or loads, and either one has just broken or the server has just been restarted for that.
func (l *loader) loadsNothing(r *replica) bool {
	mayServe := func(other *replica) bool { return other != r && (other.backend == nil || other.backend.cause == nil) }
	restartable := l.hasOneServer() && len(l.machine.Type.Start) > 0
	suspected := l.doubtedAt != node.Never
	return restartable && suspected && l.isTested(r) && !slices.ContainsFunc(slices.Collect(maps.Values(l.replicas)), mayServe)
}

// retryOrGiveUp follows a failed load of which loadsNothing holds. The server gets firstRestart to come round, as for failed calls.
func (l *loader) retryOrGiveUp(r *replica, cause error, retry func()) {
	r.calling = false // it is the server that has failed
	if l.env.Now()-l.doubtedAt >= firstRestart {
		l.giveUpServer(nil, fmt.Errorf("it no longer loads the versions that it served: %w", cause))
		return
	}
	retryAt := l.doubtedAt + firstRestart
	l.Unload(r.model(), func() {
		l.env.NewTimer(func() {
			if !l.over {
				retry()
			}
		}).Set(retryAt)
	})
}

// giveUpServer ends the stay because its server is broken. The next one waits for as long as those versions still fail.
func (l *loader) giveUpServer(failing []*backend, cause error) {
	l.machine.failing = failing
	l.machine.uncured++
	l.sourceLost(cause)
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

// failUntil tries the versions of one server again and again until ctx ends, and returns the last failure. It returns nil as soon as
// one of them may be well. The server may be busy for so long first.
func failUntil(ctx context.Context, versions []*backend, busy time.Duration) (last error) {
	for {
		for _, b := range versions {
			last = b.failsAfresh(busy)
			if last == nil {
				return nil
			}
		}
		if pause(ctx, pollEvery) != nil {
			return last
		}
	}
}

// failsAfresh returns an error only if the server says that the version is ready, and fails its trial batch and its specimens. It uses new
// connections, and takes no slot, so it works after the backend has ended too.
func (b *backend) failsAfresh(busy time.Duration) error {
	reached, notReady := reach(context.Background(), b.model)
	if notReady != nil {
		return nil //nolint:nilerr // the server may only have dropped the version, and a load will show that
	}
	defer reached.Close()
	fresh := b.through(context.Background(), reached)
	if err := fresh.scoresAnything(1, busy); failsCalls(err) {
		return err
	}
	return fresh.failsUncached()
}

// through returns the model as it was probed, on another's connections.
func (m *Model) through(other *Model) *Model {
	fresh := *m
	fresh.client = other.client
	return &fresh
}

// awaitCure waits while a server still fails every call of those versions. One that has been restarted no longer has them.
func awaitCure(ctx context.Context, failing []*backend) {
	if len(failing) == 0 {
		return
	}
	if !slices.ContainsFunc(failing, func(b *backend) bool { return b.Model().Name != failing[0].Model().Name }) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, benchedFor)
		defer cancel()
	}
	_ = failUntil(ctx, failing, 0) // it goes on in either case
}
