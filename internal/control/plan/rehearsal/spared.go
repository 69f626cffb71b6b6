package rehearsal

import (
	"slices"

	"larkspur/internal/serve/match"
)

// spared does what a dispatcher does so that one query can't crash every model server: the part that would go to the last
// machine follows the query's others, or is held until a machine is free of them.
type spared struct {
	machines int // in the cell, or 0 if nothing is held back
	held     []match.Part
	// These are scratch.
	passed []match.Part
	on     []*match.Machine
}

// screen returns the parts that may go to a machine, and holds the others.
func (s *spared) screen(m *match.Machine, parts []match.Part, running batches) []match.Part {
	if s.machines < 2 {
		return parts
	}
	s.passed = s.passed[:0]
	for _, p := range parts {
		if s.sparesOnlyOne(p, running) && !slices.Contains(s.on, m) {
			s.held = append(s.held, p)
		} else {
			s.passed = append(s.passed, p)
		}
	}
	return s.passed
}

// sparesOnlyOne reports whether the part's query runs on every machine but one. It leaves those machines in s.on.
func (s *spared) sparesOnlyOne(p match.Part, running batches) bool {
	s.on = s.on[:0]
	if p.Count == p.Query.Size {
		return false
	}
	for _, b := range running {
		if slices.ContainsFunc(b.parts, func(other match.Part) bool { return other.Query == p.Query }) && !slices.Contains(s.on, b.machine) {
			s.on = append(s.on, b.machine)
		}
	}
	return len(s.on) >= s.machines-1
}

// releaseSpared gives the policy the parts that need wait no longer.
func (t *trial) releaseSpared() {
	s := &t.spared
	s.held = slices.DeleteFunc(s.held, func(p match.Part) bool {
		if !p.Query.Ended && s.sparesOnlyOne(p, t.running) {
			return false
		}
		t.cells[0].Retry(t.now, p)
		return true
	})
}

// sendFollowers queues the held parts, from an index on, behind the rest of their queries where they may be.
func (t *trial) sendFollowers(from int) {
	s := &t.spared
	unsent := slices.DeleteFunc(s.held[from:], func(p match.Part) bool {
		if s.machines != 2 || !s.sparesOnlyOne(p, t.running) {
			return false
		}
		m := s.on[0]
		if !m.MayQueue(t.now, p, m.Predict(p.Count), t.cell.Workload.ShortestDeadline()) {
			return false
		}
		t.start(m, []match.Part{p})
		t.cells[0].Freed(t.now, m)
		return true
	})
	s.held = s.held[:from+len(unsent)]
}
