package rehearsal

import (
	"slices"

	"larkspur/internal/serve/match"
)

// spared does what a dispatcher does so that one query can't crash every model server: it holds back the part that would
// go to the last machine, until another is free of that query.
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
		t.policy.Retry(t.now, p)
		return true
	})
}
