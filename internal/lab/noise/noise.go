// Package noise says what a scenario's noise events do to each process: how much longer its frames take, and when it
// is frozen. Both follow from the seed and the process's name alone, so every stage plays the same noise.
package noise

import (
	"hash/fnv"
	"math/rand/v2"
	"time"

	"larkspur/internal/lab/scenario"
	"larkspur/internal/node"
)

// Rule is one noise event whose victims have been drawn.
type Rule struct {
	Seed   uint64           `json:"seed"`
	From   time.Duration    `json:"from"` // when it began
	Delay  time.Duration    `json:"delay,omitempty"`
	Stalls []scenario.Stall `json:"stalls,omitempty"`
	// Victims holds names. If it is nil, every process is a victim but the load generators.
	Victims map[string]bool `json:"victims,omitempty"`
}

func (r *Rule) hits(p node.Peer) bool {
	if r.Victims == nil {
		return p.Role != node.Client && p.Role != node.Operator
	}
	return r.Victims[p.Name]
}

// Rules is the noise in force. It is never changed in place, so threads may share it.
type Rules []*Rule

// Delay is how much longer a frame takes between two processes. Each rule counts once, even if it hits both.
func (rules Rules) Delay(a, b node.Peer) (sum time.Duration) {
	for _, r := range rules {
		if r.hits(a) || r.hits(b) {
			sum += r.Delay
		}
	}
	return sum
}

// Schedule returns a process's freezes, or nil if it has none.
func (rules Rules) Schedule(p node.Peer) *Schedule {
	var s Schedule
	name := fnv.New64a()
	_, _ = name.Write([]byte(p.Name)) // a hash never fails
	for _, r := range rules {
		if !r.hits(p) {
			continue
		}
		for i, stall := range r.Stalls {
			st := stream{stall, rand.New(rand.NewPCG(r.Seed+uint64(i), name.Sum64())), r.From}
			st.advance()
			s.streams = append(s.streams, st)
		}
	}
	if s.streams == nil {
		return nil
	}
	return &s
}

// Schedule yields one process's freezes in order of their start. They may overlap.
type Schedule struct{ streams []stream }

// stream is the Poisson process of one kind of stall.
type stream struct {
	scenario.Stall
	rand *rand.Rand
	next time.Duration
}

func (s *stream) advance() { s.next += time.Duration(s.rand.ExpFloat64() * float64(s.Every)) }

func (s *Schedule) earliest() *stream {
	first := &s.streams[0]
	for i := range s.streams {
		if s.streams[i].next < first.next {
			first = &s.streams[i]
		}
	}
	return first
}

// Next is when the next freeze starts.
func (s *Schedule) Next() time.Duration { return s.earliest().next }

// Take removes the next freeze, and returns its start and end.
func (s *Schedule) Take() (from, until time.Duration) {
	st := s.earliest()
	from = st.next
	st.advance()
	return from, from + st.For
}

// Thaw removes the freezes that have started by now. It returns when the last of them ends, or now if all have ended.
func (s *Schedule) Thaw(now time.Duration) time.Duration {
	thaw := now
	for s.Next() <= now {
		_, until := s.Take()
		thaw = max(thaw, until)
	}
	return thaw
}

// Shift returns the rules for a clock that is ahead by this much.
func (rules Rules) Shift(ahead time.Duration) Rules {
	shifted := make(Rules, len(rules))
	for i, r := range rules {
		shifted[i] = new(*r)
		shifted[i].From += ahead
	}
	return shifted
}
