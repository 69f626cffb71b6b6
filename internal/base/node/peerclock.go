package node

import (
	"maps"
	"time"
)

const (
	// MaxHiddenSleep is the most of a node's sleep that a peer's clock may hide, by its drift, its own sleeps or a slow answer,
	// and still be believed.
	MaxHiddenSleep = 250 * time.Millisecond
	// ClockBreak is how far a peer sets its uptime back, to say that it can vouch for nothing earlier.
	ClockBreak = time.Hour
)

// PeerClock bounds a peer's uptime less this node's stamp. It shows a sleep only between two of its readings, so it vouches for
// nothing from before the first, or from before the peer last restarted.
type PeerClock struct {
	least, most, at time.Duration
	known           bool
	reconnected     bool          // since the last answer
	since           time.Duration // it has run on with ours from then
}

// Connected returns the clock of a peer to which a connection has just opened. All connections to one peer share it.
func (s *Sleep) Connected(peer string, now time.Duration) *PeerClock {
	p := s.peers[peer]
	if p == nil {
		if s.peers == nil {
			s.peers = map[string]*PeerClock{}
		}
		maps.DeleteFunc(s.peers, func(_ string, old *PeerClock) bool { return old.drift(now) > MaxHiddenSleep })
		p = &PeerClock{at: now}
		s.peers[peer] = p
	}
	p.reconnected = true // and so perhaps to another run of it
	return p
}

func (p *PeerClock) drift(now time.Duration) time.Duration { return (now - p.at) >> driftShift }

// Vouches reports whether this peer's clock would have shown a sleep since that time. One that gives no readings, as a peer of
// revision 0, is believed.
func (p *PeerClock) Vouches(t time.Duration) bool { return p == nil || !p.known || t >= p.since }

// Vouches is PeerClock.Vouches, but other peers' clocks may cover the time before this one's first reading.
func (s *Sleep) Vouches(p *PeerClock, t time.Duration) bool {
	return p.Vouches(t) || (s.watched.from <= t && p.since <= s.watched.to)
}

// Observe takes the uptime that a peer gave in answer to a frame with the stamp asked. It returns how long this node has
// slept at most, if that is news. A peer that has slept or restarted falls behind, and is measured afresh.
func (s *Sleep) Observe(p *PeerClock, asked, uptime, now time.Duration) (slept time.Duration) {
	least, most, drift := uptime-s.Stamp(now), uptime-asked, p.drift(now)
	p.least, p.most, p.at = p.least-drift, p.most+drift, now
	behind, ahead, overtaken := most < p.least, least > p.most+UnnoticedSleep, s.Local(asked) < p.since
	if !p.known || drift > MaxHiddenSleep || most < p.least-ClockBreak/2 || (p.reconnected && (behind || ahead)) {
		p.since = now
	}
	switch p.reconnected = false; {
	case !p.known || behind:
		p.least, p.most, p.known = least, most, true
	case ahead && overtaken: // it came by a slower connection, and may be from before the break
	case ahead:
		slept = most - p.least
		s.note(now, slept)
		p.least, p.most = least-slept, most-slept
	default:
		p.most = min(p.most, most)
		p.least = min(max(p.least, least), p.most)
	}
	if most-least <= MaxHiddenSleep {
		s.watch(p.since, s.Local(asked))
	}
	return slept
}

// AtLeast takes an uptime that a peer gave unasked, and returns how long this node must have slept without noticing.
func (s *Sleep) AtLeast(p *PeerClock, uptime, now time.Duration) time.Duration {
	if !p.known {
		return 0
	}
	return max(uptime-s.Stamp(now)-p.most-p.drift(now), 0)
}

// watch notes that one peer's clock would have shown a sleep between those times.
func (s *Sleep) watch(from, to time.Duration) {
	switch w := &s.watched; {
	case to < from || to < w.from:
	case from > w.to:
		w.from, w.to = from, to
	default:
		w.from, w.to = min(w.from, from), max(w.to, to)
	}
}
