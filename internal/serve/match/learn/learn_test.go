package learn_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match/learn"
)

const querySize = 50

func kind(first, last, eachQuery float64) *catalog.Type {
	ms := func(x float64) time.Duration { return time.Duration(x * float64(time.Millisecond)) }
	return &catalog.Type{Slots: 1, QueryTime: ms(eachQuery), Curve: catalog.Curve{{Products: 1, Time: ms(first)}, {Products: 4096, Time: ms(last)}}}
}

// cell plays batches on machines of one type, and takes each correction as the leader would.
type cell struct {
	*learn.Estimator
	listed, profile, actual *catalog.Type
	trails                  []learn.Trail
	random                  *rand.Rand
	now                     time.Duration
	corrections             int

	pace, noise float64
	stallShare  float64
	crowding    float64 // the power of the busy slots by which a batch is slower
}

func newCell(listed, actual *catalog.Type, machines int, seed uint64) *cell {
	return &cell{
		Estimator: learn.NewEstimator(listed), listed: listed, profile: listed, actual: actual, trails: make([]learn.Trail, machines),
		random: rand.New(rand.NewPCG(seed, 1)), pace: 1, noise: 0.05,
	}
}

// play gives each machine 50 batches a second, which hold from fewest to most queries. Up to busy slots are at work.
func (c *cell) play(span time.Duration, fewest, most, busy int) {
	for end := c.now + span; c.now < end; c.now += 20 * time.Millisecond {
		for i := range c.trails {
			b := learn.Batch{Queries: fewest + c.random.IntN(most-fewest+1), Busy: float64(1 + c.random.IntN(busy)), Ended: c.now}
			for range b.Queries {
				b.Products += 1 + c.random.IntN(2*querySize-1)
			}
			factor := c.pace * math.Exp(c.noise*c.random.NormFloat64()-c.noise*c.noise/2) * math.Pow(b.Busy/float64(c.actual.Slots), c.crowding)
			b.Took = time.Duration(factor * float64(c.actual.Time(b.Products, b.Queries)))
			if c.random.Float64() < c.stallShare {
				b.Took += 50 * time.Millisecond
			}
			c.Observe(&c.trails[i], b, c.noise)
		}
		if c.Due(c.now) {
			c.take(c.Correct(c.now))
		}
	}
}

func (c *cell) take(found *catalog.Correction) {
	if found == nil {
		return
	}
	c.profile, c.corrections = new(c.profile.Corrected(new(found.Cautious(c.listed, c.profile)))), c.corrections+1
	c.Adopt(c.profile, c.now)
	clear(c.trails)
}

// errorAt returns the profile's time of a batch of so many mean queries, over the real one.
func (c *cell) errorAt(queries int) float64 {
	return float64(c.profile.Time(queries*querySize, queries)) / float64(c.actual.Time(queries*querySize, queries))
}

func TestAWrongProfileIsCorrectedAndStaysSoUnderALightLoad(t *testing.T) {
	for name, types := range map[string][2]*catalog.Type{
		"no time for each query":   {kind(2, 40, 0), kind(2, 40, 0.5)},
		"too long for each query":  {kind(2, 40, 2), kind(2, 40, 0.2)},
		"small batches overstated": {kind(6, 40, 0), kind(2, 40, 0)},
		"small ones understated":   {kind(2, 40, 0), kind(8, 40, 0)},
		"large ones understated":   {kind(2, 20, 0), kind(2, 40, 0)},
		"all understated":          {kind(1, 20, 0), kind(2, 40, 0)},
		"all overstated":           {kind(4, 80, 0), kind(2, 40, 0)},
	} {
		for seed := range uint64(2) {
			c := newCell(types[0], types[1], 1+2*int(seed), seed)
			c.play(20*time.Second, 1, 3, 1)
			c.play(30*time.Second, 30, 60, 1)
			c.play(11*time.Minute, 1, 3, 1) // which outlasts every pair of the heavy load
			for _, queries := range []int{2, 45} {
				if e := c.errorAt(queries); math.Abs(e-1) > 0.08 {
					t.Errorf("%s, seed %d: %d queries are given %.2f times their real time", name, seed, queries, e)
				}
			}
		}
	}
}

func TestQuickSmallBatchesSayNothingOfLargeOnes(t *testing.T) {
	c := newCell(kind(8, 20, 0), kind(2, 20, 0), 2, 1)
	c.play(time.Minute, 1, 3, 1)
	if small, large := c.errorAt(2), c.errorAt(80); math.Abs(small-1) > 0.08 || large < 0.98 {
		t.Errorf("small batches are given %.2f times their real time, and large ones %.2f", small, large)
	}
	if limit := c.actual.Limit(time.Hour, querySize); c.Shown() > limit/3 {
		t.Errorf("small batches have shown %.0f products a second, of a limit of %.0f", c.Shown(), limit)
	}
}

// The machines idle for most of each 20 ms under the light load.
func TestAMachineThatIsSlowOnlyWhileIdleKeepsItsProfile(t *testing.T) {
	c := newCell(kind(2, 40, 0), kind(2, 40, 0), 1, 1)
	c.pace = 2
	c.play(time.Minute, 1, 3, 1)
	if c.corrections > 0 {
		t.Errorf("it was corrected to %v", c.profile)
	}
}

// A slowdown changes the sizes too, at the same moment.
func TestARightProfileStandsThroughNoiseStallsAndSlowdowns(t *testing.T) {
	for seed := range uint64(24) {
		actual := kind(3, 40, float64(seed%2))
		c := newCell(actual, actual, []int{1, 4, 16}[seed%3], seed)
		c.noise, c.stallShare = []float64{0.01, 0.05, 0.15, 0.3}[seed/6], 0.01
		for range 3 {
			c.pace = 1
			c.play(15*time.Second, 1, 20, 1)
			c.pace = 3 + c.random.Float64()
			c.play(100*time.Millisecond, 1, 20, 1)
			c.play(15*time.Second, 10, 40, 1)
		}
		if c.corrections > 0 {
			t.Errorf("seed %d: with a noise of %v it was corrected to %v", seed, c.noise, c.profile)
		}
	}
}

func TestACorrectionEndsWithItsCause(t *testing.T) {
	for name, slow := range map[string]*catalog.Type{"large batches": kind(2, 80, 0), "queries": kind(2, 40, 1), "all": kind(4, 80, 0)} {
		c := newCell(kind(2, 40, 0), slow, 2, 1)
		c.play(time.Minute, 1, 60, 1)
		if c.corrections == 0 {
			t.Fatalf("slow %s weren't noticed", name)
		}
		c.actual = c.listed
		c.play(time.Minute, 1, 60, 1)
		if small, large := c.errorAt(2), c.errorAt(45); math.Abs(small-1) > 0.08 || math.Abs(large-1) > 0.08 {
			t.Errorf("after slow %s, small batches are given %.2f times their real time, and large ones %.2f", name, small, large)
		}
	}
}

// Four slots share one device, so a batch that runs alone takes a quarter of the time.
func TestSlotsThatCompeteAreJudgedAsIfAllWereBusy(t *testing.T) {
	actual := kind(2, 40, 0)
	actual.Slots = 4
	c := newCell(actual, actual, 1, 1)
	c.crowding = 1
	c.play(time.Minute, 1, 20, 4)
	c.play(time.Minute, 1, 3, 1)
	if crowding := c.Crowding(&c.trails[0]); math.Abs(crowding/4-1) > 0.08 || math.Abs(c.errorAt(10)-1) > 0.08 {
		t.Errorf("with all slots busy it would be %.2f times as slow, and the profile is off %.2f times", crowding, c.errorAt(10))
	}
}

func TestBusySlotsAreCountedByWhenBatchesRan(t *testing.T) {
	const ms = time.Millisecond
	for gap, want := range map[time.Duration]float64{4 * ms: 3, 6 * ms: 2, 20 * ms: 1} { // between batches of 12 ms
		var o learn.Overlaps
		for i := range time.Duration(20) {
			b, ready := o.Add(learn.Batch{Took: 12 * ms, Ended: time.Second + i*gap}, 3)
			if i > 10 && (!ready || math.Abs(b.Busy-want) > 1e-9) {
				t.Fatalf("with a batch every %v, %v slots were busy, want %v", gap, b.Busy, want)
			}
		}
	}
}
