package load

import (
	"time"

	"larkspur/internal/lab/record"
	"larkspur/internal/lab/scenario"
)

const (
	// TrialTime is how long a rate must hold to count as a pool's capacity.
	TrialTime = 30 * time.Second

	firstStep = 0.03 // ratings are meant to be close
	precision = 0.01
	maxTrials = 16
)

// Search finds the highest steady rate that holds. It starts at the rating, takes doubling steps until it has one
// rate that held and one that didn't, and then halves the gap between them.
type Search struct {
	run          record.Run
	next, step   float64
	held, failed float64 // 0 until there is one
	trials       int
}

// NewSearch starts a search on a run's pool and first classes.
func NewSearch(run *record.Run) *Search {
	return &Search{run: *run, next: max(run.RatedQPS, 1), step: firstStep}
}

// Next returns the trial to play: a steady load, and no events. It returns false once the search is over.
func (s *Search) Next() (*record.Run, bool) {
	if s.trials == maxTrials || s.failed > 0 && s.failed <= s.held*(1+precision) {
		return nil, false
	}
	trial, steady := s.run, *s.run.Scenario
	steady.Load, steady.Events = scenario.Load{{QPS: s.next}, {At: TrialTime, QPS: s.next}}, nil
	trial.Scenario = &steady
	return &trial, true
}

// Report says whether the latest trial held.
func (s *Search) Report(held bool) {
	if s.trials++; held {
		s.held = s.next
	} else {
		s.failed = s.next
	}
	switch {
	case s.failed == 0:
		s.next *= 1 + s.step
	case s.held == 0:
		s.next /= 1 + s.step
	default:
		s.next = (s.held + s.failed) / 2
	}
	s.step = min(2*s.step, 1)
}

// Capacity is the highest rate that has held, or 0.
func (s *Search) Capacity() float64 { return s.held }
