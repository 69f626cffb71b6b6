package observe

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/stats"
)

// DispatcherLoad is what the dispatchers did in one period, and how busy that kept them.
type DispatcherLoad struct {
	// InTime and Missed are the queries a second that the mean dispatcher ended.
	InTime, Missed float64
	// MeanBusy and MaxBusy are over the dispatchers' config.Summary.Busy.
	MeanBusy, MaxBusy float64
}

const (
	// A dispatcher's CPU for each query falls as its load rises, because more queries share each wake-up and write. So only
	// a busy one says much about its capacity: from minBusy it shows what it can do, and from saturatedBusy what it can't.
	minBusy, saturatedBusy = 0.5, 0.8
	// maxMissCost is the most that a refusal or a late answer is taken to cost, as a share of an answer in time.
	maxMissCost = 0.5
	// minMissedShare is the share of misses from which busy dispatchers count as too few. It is promise 2's allowance.
	minMissedShare = 0.01
	// dispatcherDrift is the least change of capacity, as a share of it, that is worth a new rating.
	dispatcherDrift = 0.05
	// slowSamples is how long a capacity under the assumed one is believed after the dispatchers were last saturated.
	slowSamples = 60
)

// DispatcherSpeed estimates the dispatchers' capacity, as a multiple of the assumed one. Each sample bounds it:
//
//	at least InTime / MaxBusy                            if MaxBusy ≥ minBusy
//	at most  (InTime + maxMissCost × Missed) / MeanBusy  if MeanBusy ≥ saturatedBusy, and over minMissedShare is missed
//
// The estimate moves only when fallSamples samples in a row all rule it out. Its zero value is ready.
type DispatcherSpeed struct {
	protocol        catalog.Protocol
	speed           float64 // 0 means 1
	atLeast, atMost []float64
	sinceSaturated  int
}

// Speed returns the estimate for a protocol. What was measured under another says nothing of it.
func (s *DispatcherSpeed) Speed(p catalog.Protocol) float64 {
	if p != s.protocol {
		return 1
	}
	return cmp.Or(s.speed, 1)
}

// Observe takes one sample, with the protocol and the plan.DispatcherCapacity that the rating assumes.
func (s *DispatcherSpeed) Observe(l DispatcherLoad, p catalog.Protocol, assumed float64) {
	if p != s.protocol {
		*s = DispatcherSpeed{protocol: p}
	}
	atLeast, atMost := 0.0, math.Inf(1)
	if l.MaxBusy >= minBusy {
		atLeast = l.InTime / l.MaxBusy / assumed
	}
	s.sinceSaturated++
	if l.MeanBusy >= saturatedBusy && l.Missed > minMissedShare*(l.InTime+l.Missed) {
		atMost, s.sinceSaturated = (l.InTime+maxMissCost*l.Missed)/l.MeanBusy/assumed, 0
	}
	s.atLeast, s.atMost = append(stats.Last(s.atLeast, fallSamples-1), atLeast), append(stats.Last(s.atMost, fallSamples-1), atMost)
	switch speed := s.Speed(p); {
	case len(s.atLeast) < fallSamples:
	case slices.Max(s.atMost) < speed*(1-dispatcherDrift):
		s.speed = slices.Max(s.atMost)
	case slices.Min(s.atLeast) > speed*(1+dispatcherDrift):
		s.speed = slices.Min(s.atLeast)
	case s.sinceSaturated > slowSamples:
		s.speed = max(speed, 1)
	}
}
