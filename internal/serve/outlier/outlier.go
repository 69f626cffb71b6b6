// Package outlier is outlier detection: the rules by which a peer that does worse than the others is ejected, which means
// taken out of service, and later let back.
//
// A History suits a peer that can still be observed while it is ejected. A State suits one that must be probed, or whose
// return is costly. The caller ejects a State's peer when Note finds that half of its latest outcomes were bad, or on
// stronger evidence of its own. An ejection lasts
//
//	min(Base × 2^level, Max), times a random 1 to 1.5
//
// and raises the backoff level by one. When the time is up a probe is due. A good probe lets the peer back, and a bad one
// ejects it again, so no ejection is final. The level falls by one for each stretch in service that is twice as long as
// the last ejection, and at least 4 × Base.
package outlier

import (
	"math/bits"
	"math/rand/v2"
	"time"
)

// MaxShare is the largest share of the dispatchers that may be ejected. When more than that do badly, the cause is seldom
// theirs, and the others couldn't carry the load.
const MaxShare = 0.3

// minBadOfEight is how many of a peer's last eight outcomes make it an outlier. One stall spoils two at most.
const minBadOfEight = 4

// Rule says how long ejections last.
type Rule struct{ Base, Max time.Duration }

func (r Rule) length(level int) time.Duration { return min(r.Base<<min(level, 16), r.Max) }

// State says whether one peer is ejected, and how far its ejections have backed off. The zero value is in service.
type State struct {
	history uint8 // a bit for each of the last eight outcomes, set if it was bad
	ejected bool
	level   int
	length  time.Duration // of the latest ejection
	at      time.Duration // when the next probe is due, or when it came back
}

// Note adds an outcome, and reports whether the peer is now an outlier.
func (s *State) Note(bad bool) bool {
	s.history <<= 1
	if bad {
		s.history |= 1
	}
	return bad && bits.OnesCount8(s.history) >= minBadOfEight
}

// Eject takes the peer out of service, or keeps it out after a bad probe.
// The random part keeps the peers on one host from all coming back together.
func (s *State) Eject(now time.Duration, r Rule, random *rand.Rand) {
	if !s.ejected && s.level > 0 {
		s.level = max(0, s.level-int((now-s.at)/max(2*r.length(s.level-1), r.length(2))))
	}
	length := r.length(s.level)
	if length < r.Max {
		s.level++
	}
	s.ejected, s.length = true, length+time.Duration(random.Float64()*float64(length/2))
	s.Restart(now)
}

// Restart begins the present ejection again, no longer than it was. It is for a peer that is watched all the time and
// needs no probe, so that it comes back only once it has been well throughout.
func (s *State) Restart(now time.Duration) { s.at = now + s.length }

// Readmit puts an ejected peer back in service, after a good probe.
func (s *State) Readmit(now time.Duration) {
	if s.ejected {
		*s = State{level: s.level, at: now}
	}
}

// Ejected reports whether the peer is out of service.
func (s *State) Ejected() bool { return s.ejected }

// ProbeAt is when an ejected peer's next probe is due.
func (s *State) ProbeAt() time.Duration { return s.at }
