// Package noise says what a scenario's noise events do to each process: how much longer its frames take, and when it
// is frozen. Both follow from the seed and the process's name alone, so every stage plays the same noise.
package noise

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/scenario"
)

// Rule is one noise event whose victims have been drawn.
type Rule struct {
	Seed   uint64           `json:"seed"`
	From   time.Duration    `json:"from"` // when it began
	Delay  time.Duration    `json:"delay,omitempty"`
	Stalls []scenario.Stall `json:"stalls,omitempty"`
	// Everywhere makes a victim of every process that Serves. Otherwise Workers and Others name the victims.
	Everywhere bool            `json:"everywhere,omitempty"`
	Workers    map[string]bool `json:"workers,omitempty"`
	Others     []node.Peer     `json:"others,omitempty"`
}

// Roles are those that noise can hit: every process of a cluster but the load generators.
var Roles = []node.Role{node.Dispatcher, node.Registrar, node.Controller, node.Cloud, node.Worker}

// Serves reports whether a role is one of Roles.
func Serves(role node.Role) bool { return slices.Contains(Roles, role) }

// Add makes a process a victim.
func (r *Rule) Add(victim node.Peer) {
	switch {
	case victim.Role != node.Worker:
		r.Others = append(r.Others, victim)
	case r.Workers == nil:
		r.Workers = map[string]bool{victim.Name: true}
	default:
		r.Workers[victim.Name] = true
	}
}

func (r *Rule) hits(p node.Peer) bool {
	if r.Everywhere && Serves(p.Role) {
		return true
	}
	namedWorker := p.Role == node.Worker && r.Workers[p.Name]
	return namedWorker || slices.Contains(r.Others, p)
}

// Rules is the noise in force. It is never changed in place, so threads may share it.
type Rules []*Rule

// Delay is how much longer a frame takes between two processes. Each rule counts once, even if it hits both.
func (rules Rules) Delay(a, b node.Peer) (sum time.Duration) {
	for _, r := range rules {
		if a != b && (r.hits(a) || r.hits(b)) {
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

// For returns what one process needs of the rules. A worker talks to no other, so it needn't hear of thousands.
func (rules Rules) For(p node.Peer) Rules {
	own := rules.Shift(0)
	if p.Role == node.Worker {
		for _, r := range own {
			r.Workers = map[string]bool{p.Name: r.Workers[p.Name]}
		}
	}
	return own
}

// Shift returns a copy of the rules for a clock that is ahead by this much.
func (rules Rules) Shift(ahead time.Duration) Rules {
	shifted := make(Rules, len(rules))
	for i, r := range rules {
		shifted[i] = new(*r)
		shifted[i].From += ahead
	}
	return shifted
}
