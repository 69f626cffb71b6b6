package dispatch

import (
	"errors"
	"time"

	"larkspur/internal/node"
	"larkspur/internal/wire"
)

const (
	// A machine is silent once what it owes is silentAfter of the deadline overdue, or as long again as its call should take.
	// It gets no work until it is heard from. By then a stall has outlasted any margin.
	silentAfter = 0.5
	// It is dropped after dropAfter more, which frees what its calls hold. It can attach again.
	dropAfter = 2 * time.Second
)

// health is what a machine owes: the results of its calls, or when it has none, the answer to a beat.
type health struct {
	alarm              alarm
	heard, spoke       time.Duration
	calledAt, probedAt time.Duration // a call counts as a probe too
	unanswered         bool          // a beat went out at beatAt, and nothing has come since
	beatAt             time.Duration
	toldParked         bool // by the latest frame
}

// silentAt returns when the machine counts as silent if nothing comes from it, or node.Never if it owes nothing.
func (w *worker) silentAt() time.Duration {
	if due, busy := w.machine.DueBack(); busy {
		return due + max(w.d.share(silentAfter), min(w.calls[0].takes, dropAfter))
	}
	if w.unanswered {
		return w.beatAt + w.path.link.Transit() + w.d.share(silentAfter)
	}
	return node.Never
}

// beatDue returns when the machine should next get a beat, which also keeps it from leaving.
func (w *worker) beatDue() time.Duration {
	if w.toldParked && w.parked {
		return w.spoke + wire.ParkedBeatEvery
	}
	// A result shows that the machine is alive too, and a beat would wake one that rests between calls.
	return min(max(w.spoke, w.heard)+wire.BeatEvery, w.spoke+wire.WorkerPatience/2)
}

// watch sets the alarm for the next thing that time alone can change.
func (w *worker) watch() {
	if w.machine == nil {
		w.d.alarms.set(&w.alarm, w.heard+dropAfter)
		return
	}
	at := w.beatDue()
	for _, c := range w.calls {
		at = min(at, c.hedgeAt)
	}
	if w.serving {
		at = min(at, w.retireAt, w.silentAt())
	} else if w.ejection.Ejected() && w.ejection.ProbeAt() > w.d.env.Now() {
		at = min(at, w.ejection.ProbeAt())
	}
	w.d.alarms.set(&w.alarm, at)
}

func (w *worker) ring(now time.Duration) {
	if w.machine == nil {
		w.conn.Close()
		w.Closed(w.conn, nil)
		return
	}
	silentAt := w.silentAt()
	if now-dropAfter > silentAt || (w.unanswered && now-dropAfter > w.beatAt) {
		w.drop(errors.New("it has stopped answering"))
		return
	}
	w.reconsider() // first, so that no hedge goes to the same machine
	w.hedgeOverdue(now, now >= silentAt)
	switch {
	case w.probeDue(now):
		w.probe(now)
	case now >= w.beatDue():
		kind := wire.KindBeat
		if w.toldParked = w.parked; w.parked {
			kind = wire.KindPark
		}
		wire.SendBeat(w.conn, kind, now)
		if w.spoke = now; !w.unanswered {
			w.unanswered, w.beatAt = true, now
		}
	}
	w.watch()
}
