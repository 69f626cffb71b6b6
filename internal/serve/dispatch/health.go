package dispatch

import (
	"errors"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/alarm"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/match"
)

const (
	// A machine is silent once a result or a heartbeat's answer is overdue by the share silentAfter of the deadline, or by
	// its batch's predicted length if that is more. By then a stall has outlasted any margin. A silent machine gets no
	// work until it is heard from.
	silentAfter = 0.5
	// dropAfter is how long a machine may stay silent before its connection is closed, which frees the queries that its
	// batches hold. It can attach again.
	dropAfter = 2 * time.Second
	// slowStrength is the share of its profile's speed under which a machine is reported as slow. Healthy ones are within
	// a tenth of the profile.
	slowStrength = 0.75
	// minHealthyBatches is how many batches a machine must get without being slow to count as once healthy. It is more
	// than it takes to learn a machine's speed.
	minHealthyBatches = 16
)

// condition is whether a machine is alive, and has been as fast as its profile.
type condition struct {
	alarm                 alarm.Alarm
	pulse                 health.Pulse
	batchSentAt, probedAt time.Duration // a batch counts as a probe too
	// healthyBatches counts the times that it was sent batches while it wasn't slow, up to minHealthyBatches. The last was at healthyAt.
	healthyBatches int
	healthyAt      time.Duration
	vouching       vouching
	compares       bool // as in wire.Hello
}

// state returns the machine's state as the controllers are told it. One that returns scores is serving, however slowly.
func (w *worker) state(now time.Duration, retired bool) config.MachineState {
	switch {
	case w.left:
		return config.Gone
	case (now >= w.silentAt() && !w.blockedByLoad(now)) || w.ejected() || w.vouching == otherDigest:
		return config.Silent
	case retired && len(w.batches) == 0:
		return config.Drained
	}
	return config.Serving
}

// tooSlow reports whether the machine or its path has become so slow that no batch would be back by any deadline.
// A type whose profile barely fits the assumed deadlines is never too slow, since it may still fit the real ones.
func (w *worker) tooSlow() bool {
	m, longest := w.machine, w.deadlines().longest
	return m.Quickest()+2*w.path.Link.Hop > longest && 2*m.Type.Quickest() < longest && !w.holdsOneWithin(longest)
}

// holdsOneWithin reports whether some version's shortest batch would be back in time. On a shared machine a version may take a
// hundredth of what the type's curve says, so that one slow batch of it would otherwise have the machine ejected.
func (w *worker) holdsOneWithin(deadline time.Duration) bool {
	slowness := float64(w.machine.Quickest()) / float64(w.machine.Type.Quickest())
	for _, h := range w.held {
		if match.Scale(w.profileOf(h).Quickest(), slowness)+2*w.path.Link.Hop < deadline {
			return true
		}
	}
	return false
}

// report notes the machine's state for the controllers, if it has changed.
//
// The controllers replace a degraded machine. One that was slow from the start isn't degraded: its profile is wrong, and
// its replacement's would be too.
func (w *worker) report(state config.MachineState) {
	strength, c := w.strength(), &w.config
	slow := strength < slowStrength
	if !slow && w.healthyBatches < minHealthyBatches && w.healthyAt != w.batchSentAt {
		w.healthyBatches, w.healthyAt = w.healthyBatches+1, w.batchSentAt
	}
	tooSlow, outlier := !w.serving && w.tooSlow(), w.path.Outlier()
	degraded := tooSlow || (strength < config.DegradedSpeed && w.healthyBatches == minHealthyBatches)
	speedChanged := slow != c.Slow || degraded != c.Degraded || tooSlow != c.TooSlow
	healthChanged := speedChanged || outlier != c.Outlier
	if state != c.State || (state == config.Serving && healthChanged) {
		c.Lost = state == config.Gone && c.State != config.Drained && !w.leavesWell
		c.State, c.Slow, c.Degraded, c.TooSlow, c.Outlier = state, slow, degraded, tooSlow, outlier
		w.d.tally.ChangedState(w.d.env.Now(), c)
	}
}

// speed returns the machine's capacity as a multiple of its profile's, with every slot at work. A slow machine loses more than its strength says,
// because fewer products fit in a batch, and share the batch's fixed cost. A batch gets about half of the deadline.
func (w *worker) speed() float64 {
	strength, t, batch := w.strength()/w.learning.estimator.Crowding(&w.learning.trail), w.machine.Type, w.deadlines().longest/2
	if usual := t.Limit(batch, w.querySize()); w.config.Slow && usual > 0 {
		return strength * t.Limit(match.Scale(batch, strength), w.querySize()) / usual
	}
	return strength
}

// silentAt returns when the machine counts as silent if nothing comes from it, or node.Never if it owes nothing.
func (w *worker) silentAt() time.Duration {
	if due, busy := w.machine.DueBack(); busy {
		return due + max(w.share(silentAfter), min(w.batches[0].takes, dropAfter))
	}
	return w.answerDue()
}

// answerDue returns when a heartbeat's answer is overdue, or node.Never if the machine owes none.
func (w *worker) answerDue() time.Duration {
	if since, owed := w.pulse.Unanswered(); owed {
		return since + w.path.Link.Transit() + w.share(silentAfter)
	}
	return node.Never
}

// Receiving implements node.Receiver. A long result that is still arriving shows that the machine is alive.
func (w *worker) Receiving(node.Conn) { w.pulse.Hear(w.d.env.Now()) }

// watch sets the alarm for the next thing that time alone can change.
func (w *worker) watch() {
	if w.machine == nil {
		w.d.alarms.Set(&w.alarm, w.pulse.Heard()+dropAfter)
		return
	}
	at := w.pulse.Due(w.isDormant())
	for _, c := range w.batches {
		at = min(at, c.hedgeAt)
	}
	if w.serving {
		at = min(at, w.retireAt, w.silentAt())
	}
	for _, h := range w.held {
		if h.ejection.Ejected() && h.ejection.ProbeAt() > w.d.env.Now() {
			at = min(at, h.ejection.ProbeAt())
		}
	}
	w.d.alarms.Set(&w.alarm, at)
}

func (w *worker) Ring(now time.Duration) {
	if w.machine == nil {
		w.conn.Close()
		w.Closed(w.conn, nil)
		return
	}
	silentAt := w.silentAt()
	// A batch may take far longer than its profile says. While the worker answers, and a query waits for it, it is left to run.
	// A real model's worker gives a batch up by itself, and only it can tell whether its server has gone down under that.
	awaited := func(q *query) bool { return !q.Ended || (w.config.Model.Real && now-silentAt < 2*wire.MaxDeadline) }
	longSilent := now-dropAfter > silentAt && !w.runs(awaited)
	if since, owed := w.pulse.Unanswered(); longSilent || (owed && now-dropAfter > since) {
		w.drop(errors.New("it has stopped answering"))
		return
	}
	w.reconsider() // first, so that no hedge goes to the same machine
	w.hedgeOverdue(now, now >= silentAt)
	switch h := w.probeDue(now); {
	case h != nil:
		w.probe(now, h)
	case now >= w.pulse.Due(w.isDormant()):
		kind := wire.KindHeartbeat
		if w.isDormant() {
			kind = wire.KindPark
		}
		wire.SendHeartbeat(w.conn, kind, now)
		w.pulse.SentHeartbeat(now, kind == wire.KindPark)
	}
	w.watch()
}
