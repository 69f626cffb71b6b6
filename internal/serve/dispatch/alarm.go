package dispatch

import (
	"time"

	"larkspur/internal/base/node"
)

const (
	tickShift  = 20   // a tick is 2^20 ns, or about a millisecond
	wheelTicks = 1024 // one revolution is about a second; a later alarm stays on its spoke until its tick comes
)

// alarm is a coarse timer that costs next to nothing to set and to clear. Nearly all are cleared before they ring.
type alarm struct {
	prev, next *alarm
	tick       int64
	owner      interface{ ring(now time.Duration) }
}

func (a *alarm) clear() {
	if a.next != nil {
		a.prev.next, a.next.prev = a.next, a.prev
		a.prev, a.next = nil, nil
	}
}

func (a *alarm) insertBefore(b *alarm) {
	a.prev, a.next = b.prev, b
	b.prev.next, b.prev = a, a
}

// alarms is a timing wheel on one Env timer.
type alarms struct {
	env   node.Env
	timer node.Timer
	swept int64         // the last tick that has rung
	wake  time.Duration // that the timer is set for
	// The last sweep that was late came at the tick lateAt, which was lateBy ticks after its time.
	lateAt, lateBy int64
	spokes         [wheelTicks]alarm
	due            alarm
}

func (w *alarms) init(env node.Env) {
	w.env, w.timer, w.swept, w.wake = env, env.NewTimer(w.sweep), int64(env.Now()>>tickShift), node.Never
	w.due.prev, w.due.next = &w.due, &w.due
	for i := range w.spokes {
		s := &w.spokes[i]
		s.prev, s.next = s, s
	}
}

func (w *alarms) spoke(tick int64) *alarm { return &w.spokes[tick&(wheelTicks-1)] }

// set makes the alarm ring within a tick after at.
func (w *alarms) set(a *alarm, at time.Duration) {
	a.clear()
	a.tick = max(int64(at>>tickShift), w.swept) + 1
	a.insertBefore(w.spoke(a.tick))
	w.wakeBy(a.tick)
}

func (w *alarms) wakeBy(tick int64) {
	if at := time.Duration(tick) << tickShift; at < w.wake {
		w.wake = at
		w.timer.Set(at)
	}
}

// expectedLag predicts the scheduling lag of the next sweep, in ticks, from one that was due at one tick and came at
// another. One late sweep is only a stall, and predicts none. Two, with less time between them than either lost, mean that
// the dispatcher is short of CPU.
func (w *alarms) expectedLag(due, came int64) int64 {
	if time.Duration(came-due)<<tickShift <= 2*maxTurnGap { // a busy dispatcher may choose to be this late
		return 0
	}
	lag, between := min(came-due, w.lateBy, wheelTicks), due-w.lateAt
	w.lateAt, w.lateBy = came, came-due
	if between >= lag {
		return 0
	}
	return lag
}

func (w *alarms) sweep() {
	now := w.env.Now()
	last := int64(now >> tickShift)
	horizon := last + w.expectedLag(int64(w.wake>>tickShift), last)
	for t := max(w.swept+1, last-wheelTicks+1); t <= horizon; t++ {
		head := w.spoke(t)
		var next *alarm
		for a := head.next; a != head; a = next {
			// A query that would expire before the next sweep does so now, or its client would give up first.
			_, expiry := a.owner.(*query)
			next = a.next
			if a.tick <= last || (expiry && a.tick <= horizon) {
				a.clear()
				a.insertBefore(&w.due)
			}
		}
	}
	w.swept, w.wake = last, node.Never
	// One alarm may clear another that is due too, so each is unlinked only as it rings.
	for a := w.due.next; a != &w.due; a = w.due.next {
		a.clear()
		a.owner.ring(now)
	}
	for t := last + 1; t <= last+wheelTicks && t < int64(w.wake>>tickShift); t++ {
		if head := w.spoke(t); head.next != head {
			w.wakeBy(t)
		}
	}
}
