package node

import (
	"slices"
	"time"
)

const (
	// UnnoticedSleep is about the longest sleep that a Sleep misses, besides what a round trip hides.
	UnnoticedSleep = time.Millisecond
	// MaxSleepBacklog is how long after a sleep Earliest still doubts a time. What peers sent during the sleep arrives for
	// about as long again, and is dated as if the clock had run. So after a longer sleep, the connections from before it
	// must not be trusted.
	MaxSleepBacklog = time.Second
	// sleepsKeptFor is how long a sleep is remembered. Nothing older than this can pass for recent.
	sleepsKeptFor = 10 * time.Second
)

// Sleep notices, from peers' clocks, that this node's own has stood still. That happens while a virtual machine is paused or
// moved, or a host is suspended. Everything from before then is older than the clock says.
//
// It also gives stamps: the clock plus all the time slept. A node puts those in its frames, so that a peer's Skew stays right.
type Sleep struct {
	total  time.Duration
	recent []oneSleep // oldest first
	long   oneSleep   // the last of over MaxSleepBacklog
}

type oneSleep struct{ woke, length time.Duration }

// doubtedUntil is the latest date that something from before the sleep's end can have.
func (s oneSleep) doubtedUntil() time.Duration { return s.woke + min(s.length, MaxSleepBacklog) }

// PeerClock bounds a peer's uptime less this node's stamp.
type PeerClock struct {
	least, most, at time.Duration
	known           bool
	reconnected     bool          // since the last answer
	broke           time.Duration // when it was last found not to have run on with ours, on a new connection
}

// Reconnected says that the next answer comes by a new connection, and so perhaps from another run of the peer. With another,
// it is from another peer.
func (p *PeerClock) Reconnected(another bool, now time.Duration) {
	if p.reconnected = p.known; p.known && another {
		p.known, p.broke = false, now
	}
}

// Vouches reports whether the peer's clock would have shown a sleep since that time. One that has restarted can't, so the age
// of anything from before then is in doubt.
func (p *PeerClock) Vouches(t time.Duration) bool { return p.broke == 0 || t >= p.broke }

// Observe takes the uptime that a peer gave in answer to a frame with the stamp asked. It returns how long this node has
// slept at most, if that is news. A peer that has slept or restarted falls behind, and is measured afresh.
func (s *Sleep) Observe(p *PeerClock, asked, uptime, now time.Duration) (slept time.Duration) {
	least, most := uptime-s.Stamp(now), uptime-asked
	drift := (now - p.at) >> driftShift
	p.least, p.most, p.at = p.least-drift, p.most+drift, now
	if p.reconnected && (!p.known || most < p.least || least > p.most+UnnoticedSleep) {
		p.broke = now
	}
	switch p.reconnected = false; {
	case !p.known || most < p.least:
		p.least, p.most, p.known = least, most, true
	case least > p.most+UnnoticedSleep:
		slept = most - p.least
		s.note(oneSleep{now, slept})
		p.least, p.most = least-slept, most-slept
	default:
		p.most = min(p.most, most)
		p.least = min(max(p.least, least), p.most)
	}
	return slept
}

// Stamp returns the stamp for a time on the node's clock.
func (s *Sleep) Stamp(t time.Duration) time.Duration { return t + s.total }

// Local is the inverse of Stamp. A stamp from before a sleep gives a time that is as much earlier.
func (s *Sleep) Local(stamp time.Duration) time.Duration { return stamp - s.total }

// Earliest returns the earliest that something may have happened, if the node's clock dates it t.
func (s *Sleep) Earliest(t time.Duration) time.Duration {
	// The backlog of several sleeps in a row is misdated by all of them, so each is judged by the date that later ones leave.
	for i := len(s.recent) - 1; i >= 0 && t <= s.recent[i].woke+MaxSleepBacklog; i-- {
		if t <= s.recent[i].doubtedUntil() {
			t -= s.recent[i].length
		}
	}
	return t
}

// Last returns when the last sleep was noticed, and its length. A longer one just before it takes its place, so that a caller
// who looks now and then misses none that matters. Both are 0 at first.
func (s *Sleep) Last() (woke, length time.Duration) {
	for i := len(s.recent) - 1; i >= 0 && s.recent[len(s.recent)-1].woke-s.recent[i].woke <= MaxSleepBacklog; i-- {
		if s.recent[i].length > length {
			woke, length = s.recent[i].woke, s.recent[i].length
		}
	}
	return woke, length
}

// LongSince reports whether a sleep of over MaxSleepBacklog has been noticed since that time.
func (s *Sleep) LongSince(t time.Duration) bool { return s.long.length > 0 && t <= s.long.woke }

// note takes a sleep.
func (s *Sleep) note(next oneSleep) {
	s.total += next.length
	// The list is made anew, since a copy of s may be in another goroutine's hands.
	kept := slices.DeleteFunc(slices.Clone(s.recent), func(old oneSleep) bool { return next.woke-old.woke > sleepsKeptFor })
	if s.recent = append(kept, next); next.length > MaxSleepBacklog {
		s.long = next
	}
}
