package scale

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/stats"
)

const (
	// cycles is how many past periods are consulted. A load is expected if two of them had it, so that neither a one-off
	// nor a burst that was skipped once changes the forecast.
	cycles = 3
	// The longest periods that are sought, in bins: 65 minutes and 13 hours. The day and the week are always consulted.
	longestFine, longestCoarse = 65 * 12, 13 * 60
	day, week                  = 24 * 60, 7 * 24 * 60
	// The periods are sought again after this many fine bins: 20 s and 10 minutes. A search takes about a millisecond.
	fineReview, coarseReview = 4, 120
	// shiftBins is over how many of the latest bins a past cycle is compared with the present, to move it up or down.
	shiftBins = 24
	// seasonDeviations is how many times a bin's noise a season's peak must be over the present load to count.
	seasonDeviations = 4
	// sameShare is how far two loads may differ, as a share, and be the same.
	sameShare = 0.15
)

// exactFit is the fit from which a season also caps the trend, which would overshoot each crest.
const exactFit = 0.9

// season is a period at which one series may repeat.
type season struct {
	tier   tier
	period int64 // in bins
	fit    float64
	noise  float64 // of one bin
	// shifts has, for each past cycle, how much higher the load is now.
	shifts [cycles]float64
	now    float64 // the latest load in the series
}

// seasons are the periods that are consulted.
type seasons struct {
	all     [4]season // the fine series' period, the coarse one's, the day and the week
	reviews int
}

// outlook is what the seasons expect.
type outlook struct {
	peak float64 // within the lead time; 0 if they expect no rise
	// The most and the least load that are expected about now. Only the fine series' period gives a least.
	high, low float64
	period    time.Duration
	ceiling   float64 // that the trend won't pass within the lead time; infinite unless the load repeats exactly
}

// matches reports whether a level is no lower than was expected.
func (o outlook) matches(level float64) bool { return o.low != unknown && level >= (1-sameShare)*o.low }

func (c *season) series(m *Memory) *Series {
	if c.tier == fine {
		return &m.Fine
	}
	return &m.Coarse
}

// review follows each new fine bin.
func (s *seasons) review(m *Memory) {
	if s.reviews%fineReview == 0 {
		lasting := m.Fine
		lasting.Loads = make([]float32, len(m.Fine.Loads))
		for i := range lasting.Loads {
			lasting.Loads[i] = narrow(fine.lasting(&m.Fine, lasting.First+int64(i)))
		}
		period, fit := findPeriod(&lasting, longestFine)
		s.all[0] = season{tier: fine, period: int64(period), fit: fit}
	}
	if s.reviews%coarseReview == 0 {
		period, _ := findPeriod(&m.Coarse, longestCoarse)
		if int64(period)*coarse.seconds <= longestFine*fine.seconds {
			period = 0
		}
		s.all[1], s.all[2], s.all[3] = season{tier: coarse, period: int64(period)}, season{tier: coarse, period: day}, season{tier: coarse, period: week}
	}
	s.reviews++
	for i := range s.all {
		if c := &s.all[i]; c.period > 0 {
			c.align(c.series(m))
		}
	}
}

// align measures the noise, and how the present differs from each past cycle.
func (c *season) align(s *Series) {
	var latest []float64
	for bin := s.end() - 3*shiftBins; bin < s.end(); bin++ {
		if load := s.at(bin); load != unknown {
			latest = append(latest, load)
		}
	}
	if len(latest) == 0 {
		return
	}
	c.noise, c.now = noise(latest), stats.Median(stats.Last(latest, 3))
	for k := range c.shifts {
		var differences []float64
		for bin := s.end() - shiftBins; bin < s.end(); bin++ {
			if now, then := s.at(bin), s.at(bin-int64(k+1)*c.period); now != unknown && then != unknown {
				differences = append(differences, now-then)
			}
		}
		c.shifts[k] = 0
		if len(differences) > 0 {
			c.shifts[k] = stats.Median(differences)
		}
	}
}

// between returns the highest and lowest loads that two past cycles had from one time to another, or unknown.
func (c *season) between(s *Series, from, to time.Time) (high, low float64) {
	// A period is a whole number of bins and the load's is not, so each cycle is searched a little to either side.
	pad := int64(1)
	if c.tier == fine {
		pad = 2 + c.period/100
	}
	var highs, lows []float64
	for k, shift := range c.shifts {
		back := int64(k+1) * c.period
		high, low := float64(unknown), math.Inf(1)
		for bin := from.Unix()/c.tier.seconds - pad; bin <= to.Unix()/c.tier.seconds+pad; bin++ {
			if load := c.tier.lasting(s, bin-back); load != unknown {
				high, low = max(high, load), min(low, load)
			}
		}
		if high != unknown {
			highs, lows = append(highs, max(0, high+shift)), append(lows, max(0, low+shift))
		}
	}
	switch len(highs) {
	case 0:
		return unknown, unknown
	case 1:
		return unknown, lows[0] // the present cycle is the second to have it
	}
	slices.Sort(highs)
	slices.Sort(lows)
	return highs[len(highs)-2], lows[len(lows)-2]
}

// lasting returns a bin's load, unless that is a burst too short to show in the level. Nothing is rented for such a burst when it
// comes, so nor is anything because it has come before.
func (t tier) lasting(s *Series, bin int64) float64 {
	load, brief := s.at(bin), int64(levelLag.Seconds())/fine.seconds // bins
	if t != fine || load == unknown {
		return load
	}
	least, most, sum, bins := load, load, 0.0, 0.0
	for near := bin - brief - 1; near <= bin+brief+1; near++ {
		if other := s.at(near); other != unknown {
			least, most, sum, bins = min(least, other), max(most, other), sum+other, bins+1
		}
	}
	if width := (sum - bins*least) / (most - least); load > (1+maxHeadroom)*least && width < (1+sameShare)*float64(brief) {
		return least
	}
	return load
}

// expect returns what the seasons expect from now until a lead time has passed.
func (s *seasons) expect(m *Memory, now time.Time, lead time.Duration) outlook {
	o := outlook{low: unknown, ceiling: math.Inf(1)}
	for i := range s.all {
		c := &s.all[i]
		if c.period == 0 {
			continue
		}
		period := time.Duration(c.period*c.tier.seconds) * time.Second
		high, _ := c.between(c.series(m), now, now.Add(lead))
		present, low := c.between(c.series(m), now.Add(-levelLag), now)
		o.high = max(o.high, present)
		if i == 0 {
			o.low = low
			o.period = period
			if c.fit >= exactFit && high != unknown {
				o.ceiling = high
			}
		}
		if high > o.peak && high > (1+minChange)*c.now+seasonDeviations*c.noise {
			o.peak, o.period = high, period
		}
	}
	return o
}

// recurrence returns the period that was found if it expects a surge to return, and otherwise 0.
func (s *seasons) recurrence(m *Memory, u Surge, now time.Time) time.Duration {
	c := &s.all[0]
	if c.period == 0 {
		return 0
	}
	period := c.period * fine.seconds
	ahead := (max(0, now.Unix()-u.Start)/period + 1) * period
	high, _ := c.between(&m.Fine, time.Unix(u.Start+ahead, 0), time.Unix(u.End+ahead, 0))
	if high < (1-sameShare)*u.Peak {
		return 0
	}
	return time.Duration(period) * time.Second
}
