package retry

import "time"

const (
	// A sender's waste is the mean of about its last wasteMemory queries. It lapses after wasteLasts without a failure.
	wasteMemory, wasteLasts = 16, 10 * time.Second
	// After a long run of sound queries, as many of the next ones share the bill, up to longestMemory. So it lowers the sender's rate
	// a little for longer, and doesn't stop it.
	longestMemory = 64
	// A sender is proven once soundEnough of its queries have been scored in a row, though its waste takes longer to fade.
	// It is failing after failingEnough batches in a row, since finding the bad query can take longer than its deadline.
	soundEnough, failingEnough = 6, 2
)

// Sender is how one tenant's or caller's queries have lately fared. Its waste is the slot time that each has cost by failing.
// A new query pays that in advance, since a bill that came afterwards would come too late for the other senders.
type Sender struct {
	sound   int // queries scored since the last that was at fault
	failing int // failed batches of its queries alone since one was scored
	memory  int // the queries that its waste is the mean of

	waste, until time.Duration
}

// Waste returns the slot time that the sender's next query is expected to lose.
func (s *Sender) Waste(now time.Duration) time.Duration {
	if now >= s.until {
		return 0
	}
	return s.waste
}

// Proven reports whether its latest queries have all been scored.
func (s *Sender) Proven() bool { return s.sound >= soundEnough && s.failing < failingEnough }

// Unproven reports whether nothing speaks for its next query: it is new, or its latest ones have failed.
func (s *Sender) Unproven() bool { return s.sound == 0 || s.failing >= failingEnough }

// Scored notes a query that has been scored. One doesn't clear the sender, since most of its queries may be sound.
func (s *Sender) Scored() {
	s.sound++
	s.failing = 0
	s.waste -= s.waste / time.Duration(max(s.memory, wasteMemory))
}

// BatchFailed notes a failed batch of several queries that were all the sender's.
func (s *Sender) BatchFailed() { s.failing++ }

// Struck notes that one of its queries has failed alone.
func (s *Sender) Struck() { s.failing = failingEnough }

// Charge notes that a query was the cause of failed batches which took so long. The mean would take many failures to rise,
// so it is at least that of the sender's queries since its last one.
func (s *Sender) Charge(now, wasted time.Duration) {
	known := s.Waste(now)
	s.memory = min(max(s.sound+1, wasteMemory), longestMemory)
	s.waste = max(known+(wasted-known)/time.Duration(s.memory), wasted/time.Duration(s.sound+1))
	s.until, s.sound = now+wasteLasts, 0
}
