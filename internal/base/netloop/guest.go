package netloop

import (
	"slices"

	"golang.org/x/sys/unix"
)

// A loop with little to do costs more in wake-ups than in work. So it can be the guest of another loop, whose goroutine then takes
// its turns, at the host's pace. The guest keeps its own sockets, timers and order within a turn, and only one goroutine ever takes
// its turns at a time. The host watches the guest's epoll set, which is readable whenever the guest would have woken.

// MoveTo makes the loop a guest of host after its next turn, or with nil gives it back its own goroutine. It is safe from any
// goroutine. Loops must not be each other's guests. If the host ends, its guests go on by themselves.
func (l *Loop) MoveTo(host *Loop) { l.Post(func() { l.host = host }) }

// visitHosts returns once the loop is nobody's guest.
func (l *Loop) visitHosts() {
	for l.host != nil && !l.stopping {
		host, left := l.host, make(chan struct{})
		host.Post(func() { host.welcome(guest{l, left}) })
		select {
		case <-left:
		case <-host.Done():
			l.host = nil
		}
	}
}

// guest is a loop whose own goroutine waits until left is closed.
type guest struct {
	*Loop
	left chan struct{}
}

func (l *Loop) welcome(g guest) {
	if err := l.poller.watch(g.poller.epoll, 0, unix.EPOLLIN); err != nil {
		g.host = nil
		close(g.left)
		return
	}
	l.guests = append(l.guests, g)
	l.poller.guests++
	l.poller.events = append(l.poller.events, unix.EpollEvent{})
	g.poller.interrupt() // its first turn here sets its timer
}

// serveGuests gives a turn to each guest that the events report. That is no part of the host's own time in turns. It comes just
// before the host's posted functions, so what the guests post needs no further wake-up.
func (l *Loop) serveGuests(events []unix.EpollEvent) {
	if len(l.guests) == 0 {
		return
	}
	l.mu.Lock()
	l.awake = true
	l.mu.Unlock()
	began := l.Now()
	l.inTurns.Add(int64(began))
	defer func() {
		ended := l.Now()
		l.inTurns.Add(-int64(ended))
		l.forGuests += ended - began
	}()
	l.guests = slices.DeleteFunc(l.guests, func(g guest) (leaves bool) {
		if slices.ContainsFunc(events, func(e unix.EpollEvent) bool { return int(e.Fd) == g.poller.epoll }) {
			g.turnAsGuest(l)
		}
		if g.host == l && !g.stopping {
			return false
		}
		_ = l.poller.watch(g.poller.epoll, unix.EPOLLIN, 0) // it is watched, and open until the guest has left
		l.poller.guests--
		l.poller.events = l.poller.events[:len(l.poller.events)-1]
		close(g.left)
		return true
	})
}

// turnAsGuest takes one turn without waiting, and adds its load to the host's.
func (l *Loop) turnAsGuest(host *Loop) {
	p, polled := l.poller, l.Now()
	p.poll()
	if p.err != nil { // Run reports it
		l.host = nil
		return
	}
	l.turn(polled, p.events[:p.ready])
	host.load.Take(&l.load)
	host.hurried, l.hurried = host.hurried || l.hurried, false
	if now, next := l.Now(), l.nextTurn(); next <= now || l.choresWait() {
		p.interrupt()
	} else {
		p.arm(now, next)
	}
}
