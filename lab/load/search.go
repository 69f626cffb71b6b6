package load

import (
	"time"

	"larkspur/internal/control/plan"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

const (
	// TrialTime is how long a rate must hold to count as a pool's capacity.
	TrialTime = 30 * time.Second

	// probeTime is one window of promise 2, so a rate that fails a probe would have failed a whole trial.
	probeTime = 10 * time.Second

	firstStep = 0.03 // ratings are meant to be close
	precision = 0.01
	maxTrials = 16 // of each length
)

// Search finds the highest steady rate that holds. It starts at the rating, takes doubling steps until it has one
// rate that held and one that didn't, and then halves the gap between them. It does that with short probes
// first, and then with whole trials, downward from the best probe.
type Search struct {
	run          record.Run
	next, step   float64
	held, failed float64 // 0 until there is one
	trials       int
	length       time.Duration // of a trial
}

// NewSearch starts a search on a run's pool and first classes.
func NewSearch(run *record.Run) *Search {
	s := &Search{run: *run, next: max(run.RatedQPS, 1), step: firstStep, length: probeTime}
	if plan.IsBaseline(run.Policy) {
		// It is judged over a whole trial, so a probe settles nothing, and by queries, so its rating may be far too low.
		s.length = TrialTime
		if p, err := run.Scenario.Plan(run.Policy); err == nil {
			s.next = max(s.next, plan.ByQueries(run.Scenario.Request(run.Policy), p.Pool))
		}
	}
	return s
}

// Next returns the trial to play: a steady load, and no events. It returns false once the search is over.
func (s *Search) Next() (*record.Run, bool) {
	if s.narrowed() {
		return nil, false
	}
	trial, steady := s.run, *s.run.Scenario
	steady.Load, steady.Events = scenario.Load{{QPS: s.next}, {At: s.length, QPS: s.next}}, nil
	trial.Scenario = &steady
	return &trial, true
}

// Report says whether the latest trial held.
func (s *Search) Report(held bool) {
	s.trials++
	if held {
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
	if s.narrowed() && s.length == probeTime && s.held > 0 {
		*s = Search{run: s.run, next: s.held, step: precision, failed: s.failed, length: TrialTime}
	}
}

func (s *Search) narrowed() bool {
	return s.trials == maxTrials || s.failed > 0 && s.failed <= s.held*(1+precision)+1e-9
}

// Capacity is the highest rate that has held for TrialTime, or 0.
func (s *Search) Capacity() float64 {
	if s.length < TrialTime {
		return 0
	}
	return s.held
}
