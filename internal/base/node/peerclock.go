package node

import (
	"cmp"
	"maps"
	"slices"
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
	asked           time.Duration // the question that its last answer was to
	known           bool
	reconnected     bool          // since the last answer
	since           time.Duration // it has run on with ours from then
	vouchesFrom     time.Duration // that, or earlier if it has been corroborated
	// After a long gap between readings, drift may have hidden a sleep of up to blur, in the time since blurredFrom. Otherwise blur is 0.
	blur, blurredFrom time.Duration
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

// Vouches reports whether this peer's clock would have shown a sleep since that time. Nothing is asked of a peer before its first
// reading.
func (p *PeerClock) Vouches(t time.Duration) bool { return p == nil || !p.known || t >= p.vouchesFrom }

// Vouches is PeerClock.Vouches for a node that starts to watch with the first reading of any peer.
func (s *Sleep) Vouches(p *PeerClock, t time.Duration) bool { return p.Vouches(max(t, s.firstRead)) }

// Hides returns the longest sleep since that time which the peer's clock may have missed, and whether it bounds that at all.
func (s *Sleep) Hides(p *PeerClock, t time.Duration) (_ time.Duration, bounded bool) {
	if s.Vouches(p, t) {
		return 0, true
	}
	return p.blur, p.blur > 0 && t >= p.blurredFrom
}

// Observe takes the uptime that a peer gave in answer to a frame with the stamp asked. It returns how long this node has
// slept at most, if that is news. A peer that has slept or restarted falls behind, and is measured afresh.
func (s *Sleep) Observe(p *PeerClock, asked, uptime, now time.Duration) (slept time.Duration) {
	s.firstRead = cmp.Or(s.firstRead, now)
	least, most, drift := uptime-s.Stamp(now), uptime-asked, p.drift(now)
	p.least, p.most, p.at = p.least-drift, p.most+drift, now
	behind, ahead, overtaken := most < p.least, least > p.most+UnnoticedSleep, s.Local(asked) < p.since
	lostTrack := !p.known || drift > MaxHiddenSleep || most < p.least-ClockBreak/2
	movedWhileAway := p.reconnected && (behind || ahead)
	if lostTrack || movedWhileAway {
		p.blur, p.blurredFrom = 0, p.vouchesFrom
		if p.known && !behind && !ahead {
			p.blur = most - p.least
		}
		p.since, p.vouchesFrom = now, now
	}
	p.reconnected, p.asked = false, s.Local(asked)
	switch {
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
	return slept
}

// Inherit lets each peer's clock vouch for as long as a majority of others do, once those have been asked since its first reading.
// They have then watched this node across the gap, so a restart of each peer in turn hides no sleep.
func Inherit(clocks []*PeerClock, majority int) {
	clocks = slices.DeleteFunc(clocks, func(p *PeerClock) bool { return p == nil || !p.known })
	for _, p := range clocks {
		from := make([]time.Duration, 0, 16)
		for _, other := range clocks {
			if other.asked >= p.since && other.vouchesFrom < p.vouchesFrom {
				from = append(from, other.vouchesFrom)
			}
		}
		if len(from) >= majority {
			slices.Sort(from)
			p.vouchesFrom = from[majority-1]
		}
	}
}

// AtLeast takes an uptime that a peer gave unasked, and returns how long this node must have slept without noticing.
func (s *Sleep) AtLeast(p *PeerClock, uptime, now time.Duration) time.Duration {
	if !p.known {
		return 0
	}
	return max(uptime-s.Stamp(now)-p.most-p.drift(now), 0)
}

// Uptime estimates the peer's present uptime. It is Never if that isn't known well enough for Corroborate.
func (s *Sleep) Uptime(p *PeerClock, now time.Duration) time.Duration {
	if p == nil || !p.known || p.most-p.least > MaxHiddenSleep/2 {
		return Never
	}
	return s.Stamp(now) + (p.least+p.most)/2
}

// thirdClock is one that this node knows only by what its peers say.
type thirdClock struct {
	offset, at time.Duration // its uptime less this node's stamp, as last told
	since      time.Duration // it has run on with ours from then; 0 until it is told
}

// Corroborate takes the uptimes of a fixed list of other nodes, which the peer gave with the answer that was just observed.
// For as long as most of them have run on with this node, the peer vouches too, though it be new or have restarted.
func (s *Sleep) Corroborate(p *PeerClock, asked time.Duration, uptimes []time.Duration, now time.Duration) {
	if len(uptimes) == 0 || s.Stamp(now)-asked > MaxHiddenSleep {
		return
	}
	if len(uptimes) != len(s.thirds) {
		s.thirds = make([]thirdClock, len(uptimes))
	}
	var since []time.Duration
	for i, uptime := range uptimes {
		if c, offset := &s.thirds[i], uptime-s.Stamp(now); uptime != Never {
			if c.since == 0 || (offset-c.offset).Abs()+(now-c.at)>>driftShift > MaxHiddenSleep {
				c.since = now
			}
			c.offset, c.at, since = offset, now, append(since, c.since)
		}
	}
	slices.Sort(since)
	if len(since) > len(uptimes)/2 {
		p.vouchesFrom = min(p.vouchesFrom, since[len(uptimes)/2])
	}
}
