package node

import "time"

const (
	// UnnoticedSleep is about the longest sleep that a Sleep misses, besides what a round trip hides.
	UnnoticedSleep = time.Millisecond
	// MaxSleepBacklog is how long after a sleep Earliest still doubts a time. What peers sent during the sleep arrives for
	// about as long again, and is dated as if the clock had run. So after a longer sleep, the connections from before it
	// must not be trusted.
	MaxSleepBacklog = time.Second
	// sleepsAddFor is how long sleeps add up. Nothing older than this can pass for recent.
	sleepsAddFor = 10 * time.Second
)

// Sleep notices, from peers' clocks, that this node's own has stood still. That happens while a virtual machine is paused or
// moved, or a host is suspended. Everything from before then is older than the clock says.
//
// It also gives stamps: the clock plus all the time slept. A node puts those in its frames, so that a peer's Skew stays right.
type Sleep struct {
	total  time.Duration
	length time.Duration // of the latest sleeps
	woke   time.Duration // when the last was noticed
}

// PeerClock bounds a peer's uptime less this node's stamp.
type PeerClock struct {
	least, most, at time.Duration
	known           bool
}

// Observe takes the uptime that a peer gave in answer to a frame with the stamp asked. It returns how long this node has
// slept at most, if that is news. A peer that has slept or restarted falls behind, and is measured afresh.
func (s *Sleep) Observe(p *PeerClock, asked, uptime, now time.Duration) (slept time.Duration) {
	least, most := uptime-s.Stamp(now), uptime-asked
	drift := (now - p.at) >> driftShift
	p.least, p.most, p.at = p.least-drift, p.most+drift, now
	switch {
	case !p.known || most < p.least:
		p.least, p.most, p.known = least, most, true
	case least > p.most+UnnoticedSleep:
		slept = most - p.least
		if now-s.woke > sleepsAddFor {
			s.length = 0
		}
		s.total, s.length, s.woke = s.total+slept, s.length+slept, now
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
	if t <= s.woke+min(s.length, MaxSleepBacklog) {
		return t - s.length
	}
	return t
}

// Last returns when the last sleep was noticed, and its length together with those just before it. Both are 0 at first.
func (s *Sleep) Last() (woke, length time.Duration) { return s.woke, s.length }
