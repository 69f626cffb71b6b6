package node

import (
	"slices"
	"time"
)

const (
	// UnnoticedSleep is about the longest sleep that a Sleep misses, besides what a round trip hides.
	UnnoticedSleep = time.Millisecond
	// MaxSleepBacklog is how long after a sleep Earliest still moves a time back. What peers sent during the sleep arrives for
	// about as long again, and is dated as if the clock had run. So after a longer sleep, or several short ones in quick
	// succession, the connections from before must not be trusted.
	MaxSleepBacklog = time.Second
	// sleepsKeptFor is how long a sleep is remembered. No query that is older than this can win its ID.
	sleepsKeptFor = 66 * time.Minute
)

// Sleep notices, from peers' clocks, that this node's own has stood still. That happens while a virtual machine is paused or
// moved, or a host is suspended. Everything from before then is older than the clock says.
//
// It also gives stamps: the clock plus all the time slept. A node puts those in its frames, so that a peer's Skew stays right.
type Sleep struct {
	total  time.Duration
	recent []oneSleep // oldest first
	long   oneSleep   // the last with a backlog of over MaxSleepBacklog

	peers     map[string]*PeerClock
	firstRead time.Duration // of any of their clocks
	thirds    []thirdClock
}

type oneSleep struct {
	woke, length time.Duration
	backlog      time.Duration // its length, and what was left of the backlog of the sleeps before it
}

// backlogUntil is the latest date that something from before the sleep's end can have.
func (s oneSleep) backlogUntil() time.Duration { return s.woke + min(s.backlog, MaxSleepBacklog) }

// Stamp returns the stamp for a time on the node's clock.
func (s *Sleep) Stamp(t time.Duration) time.Duration { return t + s.total }

// Local is the inverse of Stamp. A stamp from before a sleep gives a time that is as much earlier.
func (s *Sleep) Local(stamp time.Duration) time.Duration { return stamp - s.total }

// Earliest returns the earliest that something may have happened, if the node's clock dates it t.
func (s *Sleep) Earliest(t time.Duration) time.Duration {
	// The backlog of several sleeps in a row is misdated by all of them, so each is judged by the date that later ones leave.
	for i := len(s.recent) - 1; i >= 0 && t <= s.recent[i].woke+MaxSleepBacklog; i-- {
		if t <= s.recent[i].backlogUntil() {
			t -= s.recent[i].length
		}
	}
	return t
}

// LongSince reports whether a sleep with a backlog of over MaxSleepBacklog has been noticed since that time.
func (s *Sleep) LongSince(t time.Duration) bool { return s.long.length > 0 && t <= s.long.woke }

// note takes a sleep.
func (s *Sleep) note(woke, length time.Duration) {
	next := oneSleep{woke, length, length}
	s.total += length
	if len(s.recent) > 0 {
		// A long sleep has had the connections closed, and its backlog has gone with them.
		if last := s.recent[len(s.recent)-1]; last != s.long {
			next.backlog += max(last.backlog-(woke-last.woke), 0)
		}
	}
	kept := slices.DeleteFunc(s.recent, func(old oneSleep) bool { return next.woke-old.woke > sleepsKeptFor })
	s.recent = append(kept, next)
	if next.backlog > MaxSleepBacklog {
		s.long = next
	}
}
