package scale

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/schedule"
)

const lead = time.Minute

// run plays a load to a Scaler, and keeps what a cluster would save.
type run struct {
	*Scaler
	saved   Memory
	demands []float64 // after each second
	partial bool
	floors  schedule.Floors
	noise   float64 // as a share of the load
	random  *rand.Rand
}

func newRun(noise float64, seed uint64) *run {
	return &run{Scaler: New(Memory{}), noise: noise, random: rand.New(rand.NewPCG(seed, 0))}
}

// until plays on up to a second. The first demand is 1100.
func (r *run) until(end int, load func(second int) float64) []float64 {
	for second := len(r.demands); second < end; second++ {
		in := Sample{At: time.Unix(int64(second), 0), Demand: 1100, Lead: lead, Partial: r.partial}
		in.Load, in.Floor = max(0, load(second)*(1+r.noise*r.random.NormFloat64())), r.floors.Within(in.At, lead)
		if second > 0 {
			in.Demand = r.demands[second-1]
		}
		r.demands = append(r.demands, r.Observe(in))
		if u, ok := r.Unsaved(); ok {
			r.saved.Apply(u)
		}
	}
	return r.demands
}

// failOver starts a new Scaler on what was saved.
func (r *run) failOver(t *testing.T) {
	t.Helper()
	var m Memory
	if data, err := json.Marshal(r.saved); err != nil || json.Unmarshal(data, &m) != nil {
		t.Fatalf("the memory doesn't survive JSON: %v", err)
	}
	r.Scaler = New(m)
}

// during returns a load of 1000 that is another from one second until another.
func during(from, to int, load float64) func(int) float64 {
	return func(second int) float64 {
		if second >= from && second < to {
			return load
		}
		return 1000
	}
}

// every repeats a burst of 3000 that starts at second 100.
func every(period, length int) func(int) float64 {
	return func(second int) float64 { return during(100, 100+length, 3000)(second % period) }
}

// ready fails unless the demand was enough for a load from a lead time before one second until another.
func ready(t *testing.T, demands []float64, from, to int, load float64) {
	t.Helper()
	if least := slices.Min(demands[from-int(lead.Seconds()) : to]); least < 0.97*load {
		t.Errorf("for a load of %.0f from second %d, the demand was as low as %.0f", load, from, least)
	}
}

func TestABlipRentsNothing(t *testing.T) {
	if peak := slices.Max(newRun(0, 1).until(300, during(100, 108, 5000))); peak > 1100 {
		t.Fatalf("the demand rose to %.0f", peak)
	}
}

func TestAStepIsMetWithoutOvershooting(t *testing.T) {
	for seed := range uint64(20) {
		d := newRun(0.002*float64(seed), seed).until(600, during(100, 600, 2000))
		if d[112] < 2000*(1-0.002*float64(seed)) || slices.Max(d) > 2200 {
			t.Errorf("seed %d: 12 s after the step the demand is %.0f, and it peaks at %.0f", seed, d[112], slices.Max(d))
		}
	}
}

func TestNoiseDoesNotMakeTheDemandFlap(t *testing.T) {
	d := newRun(0.05, 1).until(3600, during(0, 0, 0))
	if changes := len(slices.Compact(d)) - 1; changes > 12 {
		t.Fatalf("%d changes in an hour of steady load", changes)
	}
}

func TestTheDemandHoldsWhileLoadMayBeUnseen(t *testing.T) {
	r := newRun(0, 1)
	r.partial = true
	if d := r.until(600, during(0, 600, 500)); d[599] != 1100 || len(r.saved.Fine.Loads) > 0 {
		t.Fatalf("the demand is %.0f, and %d bins were learnt", d[599], len(r.saved.Fine.Loads))
	}
}

func TestARampIsLedUpAndFollowedDown(t *testing.T) {
	load := func(second int) float64 { return 4000 - 5*math.Abs(float64(second-600)) }
	d := newRun(0.02, 1).until(1100, load)
	for second := 120; second < 540; second++ {
		if d[second] < load(second+60) || d[second] > 1.15*load(second+60) {
			t.Fatalf("at %d s the demand is %.0f, for a load of %.0f a boot later", second, d[second], load(second+60))
		}
	}
	for second := 700; second < 1100; second++ {
		if d[second] < 0.99*load(second) || d[second] > 1.1*load(second) {
			t.Fatalf("at %d s the demand is %.0f, for a falling load of %.0f", second, d[second], load(second))
		}
	}
}

func TestASuddenDropIsWaitedOut(t *testing.T) {
	d := newRun(0.02, 1).until(1000, during(400, 1000, 100))
	if d[550] < 1000 || d[620] > 120 {
		t.Fatalf("the demand is %.0f after 150 s, and %.0f after 220", d[550], d[620])
	}
}

func TestASurgeIsKeptForTenMinutesAcrossAFailover(t *testing.T) {
	r, load := newRun(0.02, 1), during(100, 140, 3000)
	r.until(300, load)
	r.failOver(t)
	if d := r.until(800, load); slices.Min(d[115:730]) < 2900 || d[799] > 1100 {
		t.Fatalf("the demand was as low as %.0f, and ends at %.0f", slices.Min(d[115:730]), d[799])
	}
}

func TestAFailoverWithinASurgeOrAClimbLosesNeither(t *testing.T) {
	for at := 100; at < 135; at += 3 {
		r, load := newRun(0.02, 1), during(100, 130, 3000)
		r.until(at, load)
		r.failOver(t)
		if d := r.until(450, load); d[449] < 2900 {
			t.Errorf("after a failover at %d s, the surge's demand fell to %.0f", at, d[449])
		}
	}
	r, climb := newRun(0.02, 1), func(second int) float64 { return 1000 + 5*float64(second) }
	r.until(305, climb)
	r.failOver(t)
	for second, demand := range r.until(400, climb)[305:] {
		if later := climb(305 + second + 60); demand < 0.98*later {
			t.Fatalf("%d s after the failover the demand is %.0f, for a load of %.0f a boot later", second, demand, later)
		}
	}
}

func TestTheHeadroomFollowsTheError(t *testing.T) {
	even, uneven, walk := newRun(0.01, 1), newRun(0.01, 1), 0.0
	even.until(1200, during(0, 0, 0))
	uneven.until(1200, func(int) float64 { walk += 0.01*uneven.random.NormFloat64() - walk/100; return 1000 * math.Exp(walk) })
	before := uneven.Forecast().Headroom
	uneven.failOver(t)
	uneven.until(1230, during(0, 0, 0))
	if a, after := even.Forecast().Headroom, uneven.Forecast().Headroom; a > 0.015 || before < 0.05 || after < 0.8*before {
		t.Fatalf("the headroom is %.3f for an even load, and %.3f for one that wanders, or %.3f after a failover", a, before, after)
	}
}

func TestBurstsThatRepeatAreMetAndNotPaidForInBetween(t *testing.T) {
	for seed := range uint64(8) {
		r := newRun(0.04, seed)
		period, length := 300+r.random.IntN(900), 15+r.random.IntN(60)
		r.until(2*period-50-r.random.IntN(40), every(period, length))
		r.failOver(t)
		d := r.until(6*period, every(period, length))
		for start := 100 + 2*period; start < 5*period; start += period {
			ready(t, d, start, start+length, 3000)
			if between := d[start+period-130]; between > 1200 {
				t.Errorf("%d s every %d s: the demand between bursts is %.0f", length, period, between)
			}
		}
		if got := r.Forecast().Period.Seconds(); math.Abs(got-float64(period)) > 5 {
			t.Errorf("the period is %d s, and %v s was found", period, got)
		}
	}
}

func TestBurstsThatOnlyRoughlyRepeatAreMissedOnce(t *testing.T) {
	for _, starts := range [][]int{{100, 500, 860, 1290, 1660}, {100, 500, 945, 1320, 1750}} {
		d := newRun(0.03, 1).until(1800, func(second int) float64 {
			i, _ := slices.BinarySearch(starts, second+1)
			return during(starts[max(0, i-1)], starts[max(0, i-1)]+30, 3000)(second)
		})
		for _, start := range starts[1:] {
			ready(t, d, start, start+30, 3000)
		}
	}
}

func TestBurstsThatStopAreForgotten(t *testing.T) {
	r := newRun(0.03, 1)
	r.until(2000, every(400, 30))
	if peak := slices.Max(r.until(4400, during(0, 0, 0))[2700:]); peak > 1100 {
		t.Fatalf("after two bursts failed to come, the demand reached %.0f", peak)
	}
}

func TestADailyRushIsMet(t *testing.T) {
	const day, rush = 86400, 3000
	load := func(second int) float64 { return during(rush, rush+300, 3000)(second % day) }
	r := newRun(0.03, 1)
	for second := 0; second < 2*day; second += 5 {
		r.saved.Apply(Update{Bins: []Bin{{int64(second), float32(load(second) * (1 + 0.01*r.random.NormFloat64()))}}})
	}
	r.demands = slices.Repeat([]float64{1100}, 2*day)
	r.failOver(t)
	d := r.until(2*day+rush+900, load)[2*day:]
	ready(t, d, rush, rush+300, 3000)
	if d[rush-300] > 1100 || d[rush+899] > 1100 {
		t.Errorf("the demand is %.0f before the rush, and %.0f after", d[rush-300], d[rush+899])
	}
}

func TestAFloorIsReadyWhenItStartsAndGoesWhenItEnds(t *testing.T) {
	r := newRun(0.02, 1)
	r.floors = schedule.Floors{{Name: "sale", QPS: 5000, From: time.Unix(400, 0), Until: time.Unix(500, 0), EverySeconds: 600}}
	d := r.until(1200, during(0, 0, 0))
	for _, from := range []int{400, 1000} {
		ready(t, d, from, from+100, 5000)
		if d[from-62] > 1100 || d[from+101] > 1100 {
			t.Errorf("the demand is %.0f before the floor, and %.0f after", d[from-62], d[from+101])
		}
	}
}

// Whatever the load and the clock do, the demand is a number that the load could explain, and the memory stays bounded.
func TestWildInputGivesASaneDemand(t *testing.T) {
	for seed := range uint64(10) {
		random, s := rand.New(rand.NewPCG(seed, 1)), New(Memory{})
		in := Sample{At: time.Unix(1e9, 0)}
		for range 2000 {
			in.At = in.At.Add(time.Second)
			if random.IntN(300) == 0 {
				in.At = in.At.Add(time.Duration(random.NormFloat64() * math.Pow(10, 9+7*random.Float64())))
			}
			if random.IntN(30) == 0 {
				in.Load, in.Lead = float64(random.IntN(2))*math.Pow(10, 9*random.Float64()), time.Duration(random.IntN(300))*time.Second
			}
			in.Partial = random.IntN(200) == 0
			in.Demand = s.Observe(in)
			if !(in.Demand >= 0 && in.Demand < 1e10) {
				t.Fatalf("seed %d: the demand is %v", seed, in.Demand)
			}
		}
		if _, err := json.Marshal(s.memory); err != nil || len(s.memory.Fine.Loads) > fine.bins || len(s.memory.Coarse.Loads) > coarse.bins {
			t.Fatalf("seed %d: %d and %d bins, %v", seed, len(s.memory.Fine.Loads), len(s.memory.Coarse.Loads), err)
		}
	}
}
