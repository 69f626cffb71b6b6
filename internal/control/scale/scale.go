// Package scale chooses the load to rent machines for, from the load so far. It does no I/O and reads no clock. A
// Scaler follows one stream of load, in any unit, so each model can have its own.
//
// Machines that are ordered now serve one lead time from now. So, once a second,
//
//	forecast = the highest load expected within the lead time: by the trend (trend.go), or by what repeats (season.go)
//	need     = max(forecast × (1 + headroom), a recent surge that may return, the operator's floor)
//
// where the headroom is the forecast's own measured error (accuracy.go). The demand rises to the need at once. It falls
// within seconds if the fall was foreseen, and otherwise waits, because the load may return sooner than machines can.
//
// journal/scaler.md has the measurements behind the constants.
package scale

import (
	"slices"
	"time"

	"larkspur/internal/base/stats"
)

const (
	// deadband is the share by which each change leaves the demand over the need. The need must fall by as much again
	// before the demand follows. With less, the demand flaps on noise.
	deadband = 0.0075
	// The need must have been lower for this many samples before the demand falls: promptSamples if the fall was
	// foreseen, and otherwise patientSamples, which outlasts a restart of the callers.
	promptSamples, patientSamples = 10, 180
)

// Sample is what a Scaler is told once a second.
type Sample struct {
	At     time.Time
	Load   float64       // offered in the last second
	Demand float64       // in force; 0 if there is none yet
	Floor  float64       // the least demand that the operator allows now
	Lead   time.Duration // from ordering machines until they serve
	// Partial says that some of the load may be unseen. Nothing is learnt from the sample, and the demand doesn't fall.
	Partial bool
}

// Basis names what decides the need.
type Basis string

// The bases.
const (
	Trend     Basis = "trend"
	Season    Basis = "season"
	HeldSurge Basis = "surge"
	Scheduled Basis = "floor"
)

// Forecast is a Scaler's latest reasoning.
type Forecast struct {
	Load     float64 // the highest expected within Lead
	Lead     time.Duration
	Headroom float64       // as a share of Load
	Period   time.Duration // at which the load repeats, or 0
	Basis    Basis         // empty until there are samples enough
}

// Scaler follows one stream of load.
type Scaler struct {
	memory   Memory
	recorder recorder
	seasons  seasons
	accuracy accuracy
	loads    []float64 // the latest samples
	needs    []float64 // since the latest partial sample or fall, up to patientSamples
	forecast Forecast
}

// New returns a Scaler that carries on from a memory, which may be empty. It keeps no reference to it.
func New(saved Memory) *Scaler {
	return &Scaler{memory: saved.clone(), accuracy: newAccuracy(saved.Lessons)}
}

// Forecast returns the reasoning behind the latest demand.
func (s *Scaler) Forecast() Forecast { return s.forecast }

// Unsaved returns what has been learnt since it last returned true, once that is worth saving.
func (s *Scaler) Unsaved() (Update, bool) { return s.recorder.take(s.memory.Lessons) }

// Observe takes one sample, and returns the demand, which is usually the one in force.
func (s *Scaler) Observe(in Sample) float64 {
	if len(s.loads) == 0 {
		s.resume(in)
	}
	if !in.Partial && s.recorder.add(in.At, in.Load, &s.memory) {
		s.seasons.review(&s.memory)
	}
	s.loads = append(stats.Last(s.loads, slices.Max(windows)-1), in.Load)
	if len(s.loads) < windows[0] {
		if in.Demand == 0 {
			return 0
		}
		// There is no trend yet, but what repeats may be known.
		return max(in.Demand, in.Floor, s.seasons.expect(&s.memory, in.At, in.Lead).peak)
	}
	need, foreseen := s.need(in)
	s.needs = append(stats.Last(s.needs, patientSamples-1), need)
	if in.Partial {
		s.needs = nil
	}
	surge := s.memory.Lessons.heldSurge(in.At, in.Lead, func(u Surge) time.Duration { return s.seasons.recurrence(&s.memory, u, in.At) })
	least := max(surge, in.Floor) // which have no noise, and so need no deadband and no wait
	if in.Floor > max(need, surge) {
		s.forecast.Basis = Scheduled
	} else if surge > need {
		s.forecast.Basis = HeldSurge
	}
	if max(need, least) > in.Demand {
		return max(need*(1+deadband), least)
	}
	wait := patientSamples
	if foreseen {
		wait = promptSamples
	}
	if len(s.needs) >= wait {
		if peak := slices.Max(stats.Last(s.needs, wait)); max(peak, least)*(1+2*deadband) < in.Demand {
			return max(peak*(1+deadband), least)
		}
	}
	return in.Demand
}

// need returns the load to be ready for by the forecast, and whether a fall to it was foreseen.
func (s *Scaler) need(in Sample) (need float64, foreseen bool) {
	trend, season, lessons := fitTrend(s.loads), s.seasons.expect(&s.memory, in.At, in.Lead), &s.memory.Lessons
	p, basis := s.predict(trend, season, in.Lead)
	if !in.Partial {
		// A season's rise that comes late is a surge too, though the forecast of a lead time ago had it.
		then := s.accuracy.score(p, in)
		lessons.noteSurge(in.At, trend, min(then.peak(), max(then.level+max(0, then.change), season.high)))
		lessons.Headroom, lessons.Trust = s.accuracy.headroom, s.accuracy.trust()
	}
	s.forecast = Forecast{Load: p.peak(), Lead: in.Lead, Headroom: s.accuracy.headroom, Period: season.period, Basis: basis}
	return max(trend.level*(1+minHeadroom), p.ahead*(1+s.accuracy.headroom)), p.change < 0 || season.matches(trend.level)
}

func (s *Scaler) predict(t trend, o outlook, lead time.Duration) (prediction, Basis) {
	p := prediction{level: t.level, change: t.change(lead)}
	p.ahead = min(t.level+p.change*s.accuracy.trust(), o.ceiling)
	if o.peak > p.peak() {
		p.ahead = o.peak
		return p, Season
	}
	return p, Trend
}

// resume takes up the previous leader's samples, if they are fresh, and works out again what it predicted from them.
// A climb or a surge that is under way is then seen at once.
func (s *Scaler) resume(in Sample) {
	saved := &s.memory.Recent
	s.seasons.review(&s.memory)
	if gap := in.At.Unix() - saved.end(); gap < -maxFilled || gap > maxFilled {
		return
	}
	for second := saved.First; second < saved.end(); second++ {
		if saved.at(second) == unknown {
			s.loads = nil
			continue
		}
		s.loads = append(s.loads, saved.at(second))
		if at := time.Unix(second, 0); in.At.Sub(at) <= in.Lead {
			p, _ := s.predict(fitTrend(s.loads), s.seasons.expect(&s.memory, at, in.Lead), in.Lead)
			s.accuracy.made = append(s.accuracy.made, p)
		}
	}
}

// quantile returns the value that a share of the values are under. It sorts them.
func quantile(values []float64, share float64) float64 {
	slices.Sort(values)
	at := share * float64(len(values)-1)
	i := int(at)
	return values[i] + (at-float64(i))*(values[min(i+1, len(values)-1)]-values[i])
}
