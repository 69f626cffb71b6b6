package node

import "time"

// driftShift lets two clocks run apart by 1 part in 2^11, about 500 parts a million, which is NTP's own limit.
const driftShift = 11

// Skew maps a peer's clock onto ours without the two agreeing, from the quickest frame seen so far.
// It is how a node that wakes from a pause knows that the frames in its socket are old.
type Skew struct {
	offset, at time.Duration
	known      bool
}

// Observe notes a frame that the peer stamped at sent and that was read at now.
func (s *Skew) Observe(sent, now time.Duration) {
	if s.known {
		s.offset = min(s.offset+(now-s.at)>>driftShift, now-sent)
	} else {
		s.offset, s.known = now-sent, true
	}
	s.at = now
}

// ObserveAnswer is Observe for a frame that answers one which we sent at asked. If it seems to be from before then, the peer's
// clock has stood still, and all its frames would look old from now on. So the mapping starts afresh.
func (s *Skew) ObserveAnswer(asked, sent, now time.Duration) {
	s.known = s.known && s.Local(sent) >= asked
	s.Observe(sent, now)
}

// Known reports whether any frame has been observed.
func (s *Skew) Known() bool { return s.known }

// Local returns when a frame stamped t by the peer would have arrived here, had nothing delayed it.
func (s *Skew) Local(t time.Duration) time.Duration { return t + s.offset }
