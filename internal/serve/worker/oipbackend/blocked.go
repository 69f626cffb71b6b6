package oipbackend

import (
	"context"
	"errors"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

// KServe and MLServer load a model on the thread that answers calls, and so may Triton. Such a server is silent for as long as the
// load takes. So while a load or an unload is open, silence is no sign of a crash, and counts against no version or query. The
// machine pauses its versions until the server answers again, and stays in the pool. Only the load's own time limit ends the wait.

const (
	// While a load is open, the server is asked every blockedEvery whether it answers, and gets blockedAfter to do so.
	// Their sum is well under the 2 s after which the leader gives a silent machine's copies up.
	blockedEvery, blockedAfter = 100 * time.Millisecond, 750 * time.Millisecond
	// blockedSlack is how long a call that timed out behind a load may take to be reported.
	blockedSlack = time.Second
)

// blockage is what a loader knows of the calls that may block its server.
type blockage struct {
	open    int           // loads and unloads
	until   time.Duration // node.Never while one is open, and then blockedSlack after the last
	asking  bool          // askIfBlocked is under way, or due
	blocked bool          // the server is silent
}

// beginCall notes a load or an unload, and returns what to call at its end.
func (l *loader) beginCall() (end func()) {
	if !l.hasOneServer() {
		return func() {}
	}
	b := &l.blockage
	b.open, b.until = b.open+1, node.Never
	l.askIfBlocked()
	return func() {
		b.open--
		if b.open > 0 {
			return
		}
		b.until = l.env.Now() + blockedSlack
		if b.blocked { // a call that has run out of time may hold the server still
			l.ifAlive(func() { l.setBlocked(false) })
		}
	}
}

func (l *loader) askIfBlocked() {
	b := &l.blockage
	if b.asking || b.open == 0 || l.over {
		return
	}
	b.asking = true
	var err error
	background(l.env, func() {
		_ = pause(l.stay, blockedEvery) // the call fails too if the stay has ended
		ctx, cancel := withPatience(l.stay, blockedAfter)
		defer cancel()
		err = l.source.alive(ctx)
	}, func() {
		b.asking = false
		if b.open > 0 {
			l.setBlocked(errors.Is(err, context.DeadlineExceeded))
		}
		l.askIfBlocked()
	})
}

func (l *loader) setBlocked(blocked bool) {
	if blocked == l.blockage.blocked || l.over {
		return
	}
	l.blockage.blocked = blocked
	if blocked {
		l.env.Log().Info("the models' server answers nothing while it loads, so its versions are paused")
	}
	for _, r := range l.replicas {
		l.reportPaused(r)
	}
}

// isPaused reports whether a version is to get no calls for now.
func (l *loader) isPaused(r *replica) bool { return r.paused || l.blockage.blocked }

func (l *loader) reportPaused(r *replica) { l.worker.SetPaused(r.model(), l.isPaused(r)) }

// heldUp reports whether a call that has just failed may have done so only because a load blocked the server.
func (l *loader) heldUp(err error) bool {
	return l.env.Now() < l.blockage.until && errors.Is(err, context.DeadlineExceeded)
}

// excuse reports whether a job that has failed was held up, and if so has its dispatcher send its queries elsewhere, with no suspicion on them.
func (l *loader) excuse(err error) bool {
	if !l.heldUp(err) {
		return false
	}
	worker.FailureOf(err).End = wire.Unsent
	return true
}
