// Package alarm is a timing wheel: coarse timers that cost next to nothing to set and to clear. A cell has one for each query and each
// machine, and nearly all are cleared before they ring.
package alarm

import (
	"time"

	"larkspur/internal/base/node"
)

const (
	tickShift  = 20   // a tick is 2^20 ns, or about a millisecond
	wheelTicks = 1024 // one revolution is about a second; a later alarm stays on its spoke until its tick comes
)

// Alarm is one timer. It must not be copied while it is set.
type Alarm struct {
	prev, next *Alarm
	tick       int64
	Owner      interface{ Ring(now time.Duration) }
	// RatherEarly has it ring before its time if the loop is so short of CPU that it would otherwise ring late.
	RatherEarly bool
}

// Clear keeps the alarm from ringing.
func (a *Alarm) Clear() {
	if a.next != nil {
		a.prev.next, a.next.prev = a.next, a.prev
		a.prev, a.next = nil, nil
	}
}

func (a *Alarm) insertBefore(b *Alarm) {
	a.prev, a.next = b.prev, b
	b.prev.next, b.prev = a, a
}

// Wheel rings any number of alarms on one Env timer.
type Wheel struct {
	env      node.Env
	timer    node.Timer
	usualLag time.Duration
	swept    int64         // the last tick that has rung
	wake     time.Duration // that the timer is set for
	// The last sweep that was late came at the tick lateAt, which was lateBy ticks after its time.
	lateAt, lateBy int64
	spokes         [wheelTicks]Alarm
	due            Alarm
}

// Init readies a wheel, which must not be copied afterwards. The loop may choose to run its timers as late as usualLag.
func (w *Wheel) Init(env node.Env, usualLag time.Duration) {
	w.usualLag = usualLag
	w.env, w.timer, w.swept, w.wake = env, env.NewTimer(w.sweep), int64(env.Now()>>tickShift), node.Never
	w.due.prev, w.due.next = &w.due, &w.due
	for i := range w.spokes {
		s := &w.spokes[i]
		s.prev, s.next = s, s
	}
}

func (w *Wheel) spoke(tick int64) *Alarm { return &w.spokes[tick&(wheelTicks-1)] }

// Set makes the alarm ring within a tick after at.
func (w *Wheel) Set(a *Alarm, at time.Duration) {
	a.Clear()
	a.tick = max(int64(at>>tickShift), w.swept) + 1
	a.insertBefore(w.spoke(a.tick))
	w.wakeBy(a.tick)
}

func (w *Wheel) wakeBy(tick int64) {
	if at := time.Duration(tick) << tickShift; at < w.wake {
		w.wake = at
		w.timer.Set(at)
	}
}

// expectedLag predicts the scheduling lag of the next sweep, in ticks, from one that was due at one tick and came at
// another. One late sweep is only a stall, and predicts none. Two, with less time between them than either lost, mean that
// the loop is short of CPU.
func (w *Wheel) expectedLag(due, came int64) int64 {
	if time.Duration(came-due)<<tickShift <= w.usualLag {
		return 0
	}
	lag, between := min(came-due, w.lateBy, wheelTicks), due-w.lateAt
	w.lateAt, w.lateBy = came, came-due
	if between >= lag {
		return 0
	}
	return lag
}

func (w *Wheel) sweep() {
	now := w.env.Now()
	last := int64(now >> tickShift)
	horizon := last + w.expectedLag(int64(w.wake>>tickShift), last)
	for t := max(w.swept+1, last-wheelTicks+1); t <= horizon; t++ {
		head := w.spoke(t)
		var next *Alarm
		for a := head.next; a != head; a = next {
			next = a.next
			if a.tick <= last || (a.RatherEarly && a.tick <= horizon) {
				a.Clear()
				a.insertBefore(&w.due)
			}
		}
	}
	w.swept, w.wake = last, node.Never
	// One alarm may clear another that is due too, so each is unlinked only as it rings.
	for a := w.due.next; a != &w.due; a = w.due.next {
		a.Clear()
		a.Owner.Ring(now)
	}
	for t := last + 1; t <= last+wheelTicks && t < int64(w.wake>>tickShift); t++ {
		if head := w.spoke(t); head.next != head {
			w.wakeBy(t)
		}
	}
}
