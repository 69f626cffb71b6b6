package netloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larkspur/internal/node"
	"larkspur/internal/node/alarm"
)

// Noise makes a loop act as if it ran on a slow network and a host that freezes. Only a bench sets it. It acts here,
// and not in a wrapper of the Env, because only the kernel knows when a frame really arrived.
type Noise interface {
	// Delay is how long what a peer sends must wait after it has arrived.
	Delay(from node.Peer) time.Duration
	// Thaw returns when the loop may take a turn that is due now.
	Thaw(now time.Duration) time.Duration
}

// SetNoise replaces the loop's noise. It is safe from any goroutine.
func (l *Loop) SetNoise(n Noise) {
	l.Post(func() {
		l.noise = n
		for c := range l.conns.all {
			c.setDelay()
		}
	})
}

// freeze sleeps for as long as the noise says, and reports whether it did.
func (l *Loop) freeze() bool {
	if l.noise == nil {
		return false
	}
	now := l.Now()
	thaw := l.noise.Thaw(now)
	for left := thaw - now; left > 0; left = thaw - l.Now() {
		// The runtime isn't told, or it would start a thread to carry on in this one's place.
		ts := unix.NsecToTimespec(int64(left))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0) // only a signal ends it early
	}
	return thaw > now
}

// delayLine holds what has arrived on one connection until its delay is over.
type delayLine struct {
	delay   time.Duration
	waiting []delayed
	alarm   alarm.Alarm // in the loop's delays
}

// delayed is some of the stream's bytes, or its end.
type delayed struct {
	due  time.Duration
	data []byte
	end  error
}

func (c *conn) setDelay() {
	delay := c.loop.noise.Delay(c.link.peer)
	if c.line == nil && delay > 0 {
		c.line = &delayLine{alarm: alarm.Alarm{Fire: c.deliverDue}}
		c.askForStamps()
	}
	if c.line != nil {
		c.line.delay = delay
	}
}

// arrive delivers the stream's next bytes, or its end, after the connection's delay.
func (c *conn) arrive(data []byte, end error) {
	switch l := c.loop; {
	case c.line == nil:
		c.deliverOrEnd(data, end)
	case len(data) > 0 || end != nil:
		c.line.waiting = append(c.line.waiting, delayed{l.Now() - c.stampAge + c.line.delay, append(l.orSpare(nil), data...), end})
		c.armDelay()
	}
}

func (c *conn) deliverOrEnd(data []byte, end error) {
	if c.deliver(data); end != nil {
		c.fail(end)
	}
}

// armDelay books a turn for the first delayed bytes, unless they may wait for one that comes anyway.
func (c *conn) armDelay() {
	due := node.Never
	if len(c.line.waiting) > 0 && !c.dozing {
		due = c.line.waiting[0].due
	}
	c.loop.delays.Set(&c.line.alarm, due)
}

func (c *conn) deliverDue() {
	l, line := c.loop, c.line
	for len(line.waiting) > 0 && line.waiting[0].due <= l.Now() {
		next := line.waiting[0]
		line.waiting = line.waiting[1:]
		c.noteWait(l.Now() - next.due)
		c.deliverOrEnd(next.data, next.end)
		l.recycle(&next.data)
	}
	c.armDelay()
}
