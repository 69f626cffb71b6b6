package dispatch

import (
	"errors"
	"time"

	"larkspur/internal/wire"
)

const (
	overdueGrace = 3 * time.Millisecond  // before an overdue machine is asked whether it is alive
	probeGrace   = 10 * time.Millisecond // for its answer
	// A machine that answers beats and not calls has a hung model.
	hungAfter = time.Second
	// A silent machine is dropped after dropAfter, which frees what its calls hold. It can attach again.
	dropAfter = 2 * time.Second
	// A machine whose model fails this many calls in a row gets none for a while, or it would attract and fail the rest.
	mostFailures = 3
	failureRest  = time.Second
)

// health tells a frozen or cut-off machine from one that is only slow: the slow one still answers a beat.
type health struct {
	alarm        alarm
	heard, spoke time.Duration
	probed       bool // a beat went out at probedAt, and nothing has come since
	probedAt     time.Duration
	failures     int
	failedUntil  time.Duration
}

func (w *worker) answerDue() time.Duration {
	return w.probedAt + 2*w.d.link.Hop + w.d.link.Out + w.d.link.Back + probeGrace + w.d.link.lenience()
}

func (w *worker) silent(now time.Duration) bool {
	if (w.probed && now >= w.answerDue()) || (w.failures >= mostFailures && now < w.failedUntil) {
		return true
	}
	due, busy := w.machine.DueBack()
	return busy && now > due+hungAfter
}

func (w *worker) failed(now time.Duration, why string) {
	if w.failures++; w.failures >= mostFailures {
		w.failedUntil = now + failureRest
		w.d.env.Log().Warn("a worker's model keeps failing", "worker", w.config.Name, "error", why)
	}
}

// beatDue returns when the machine should next get a beat: to keep it from leaving, or because it is overdue.
func (w *worker) beatDue() time.Duration {
	// A result shows that the machine is alive too. Counting from the call alone woke half of the resting small boxes.
	at := min(max(w.spoke, w.heard)+wire.BeatEvery, w.spoke+wire.WorkerPatience/2)
	if due, busy := w.machine.DueBack(); busy && !w.probed {
		at = min(at, max(due+overdueGrace, w.heard+probeGrace)+w.d.link.lenience())
	}
	return at
}

// watch sets the alarm for the next thing that time alone can change.
func (w *worker) watch() {
	if w.machine == nil {
		w.d.alarms.set(&w.alarm, w.heard+dropAfter)
		return
	}
	at := w.beatDue()
	if w.serving {
		at = min(at, w.retireAt)
		if w.probed {
			at = min(at, w.answerDue())
		}
	}
	w.d.alarms.set(&w.alarm, at)
}

func (w *worker) ring(now time.Duration) {
	if w.machine == nil {
		w.conn.Close()
		w.Closed(w.conn, nil)
		return
	}
	due, busy := w.machine.DueBack()
	if (w.probed && now > w.probedAt+dropAfter) || (busy && now > due+hungAfter+dropAfter) {
		w.drop(errors.New("it has stopped answering"))
		return
	}
	if now >= w.beatDue() {
		wire.SendBeat(w.conn, wire.KindBeat, now)
		// A busy machine may leave a beat unread until its call ends.
		if w.spoke = now; !w.probed && (!busy || now >= due) {
			w.probed, w.probedAt = true, now
		}
	}
	if w.silent(now) {
		w.retryCalls(now, true)
	}
	w.reconsider()
	w.watch()
}
