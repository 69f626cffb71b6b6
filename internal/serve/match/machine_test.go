package match_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

func box(share float64, credit time.Duration) *catalog.Type {
	t := &catalog.Type{
		Name: "box", Slots: 1, NoiseCV: 0.01, SpeedSpread: 0.1,
		Curve: catalog.Curve{{Products: 10, Time: 3 * time.Millisecond}, {Products: 1000, Time: 84 * time.Millisecond}},
	}
	if share < 1 {
		t.Burst = &catalog.Burst{SustainedShare: share, Credit: credit, ThrottledSpeed: 0.5}
	}
	return t
}

// driver keeps one machine as busy as its prediction allows, against what the machine really does.
type driver struct {
	*match.Machine
	actual             *catalog.Timeline
	now                time.Duration
	speed              float64
	batches, throttled int
}

func newDriver(profile, actual *catalog.Type, speed float64) *driver {
	return &driver{Machine: match.NewMachine(profile, &match.Link{}, 0), actual: catalog.NewTimeline(actual, 0), speed: speed}
}

// run returns the share of the time that went on work at full speed.
func (d *driver) run(span time.Duration, size int) float64 {
	d.batches, d.throttled = 0, 0
	work := time.Duration(float64(d.Type.Curve.Time(size)) * d.speed)
	for end := d.now + span; d.now < end; d.batches++ {
		d.now = max(d.now, d.CooldownUntil())
		ticket := d.Book(d.now, size, 1)
		start, finish := d.actual.Run(d.now, work)
		d.Finish(ticket, start, finish)
		d.now = finish
		if d.actual.Throttled() {
			d.throttled++
		}
	}
	return float64(d.batches) * float64(work) / float64(span)
}

func TestAMachineThatMatchesItsProfileIsNeverThrottled(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		share := rapid.Float64Range(0.2, 0.95).Draw(t, "share")
		kind := box(share, time.Duration(rapid.IntRange(50, 1000).Draw(t, "credit"))*time.Millisecond)
		d := newDriver(kind, kind, rapid.Float64Range(0.9, 1.1).Draw(t, "speed"))
		duty := d.run(30*time.Second, rapid.IntRange(10, 1000).Draw(t, "size"))
		if d.throttled > 0 || duty < 0.99*share {
			t.Fatalf("%d batches throttled at a duty of %.3f", d.throttled, duty)
		}
	})
}

func TestAKneeThatTheProfileHasWrongIsLearned(t *testing.T) {
	for name, c := range map[string]struct {
		profile, actual *catalog.Type
	}{
		"lower share": {box(0.8, 200*time.Millisecond), box(0.6, 200*time.Millisecond)},
		"less credit": {box(0.8, 200*time.Millisecond), box(0.8, 60*time.Millisecond)},
		"half":        {box(1, 0), box(0.5, 200*time.Millisecond)},
		"not listed":  {box(1, 0), box(0.7, 200*time.Millisecond)},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(c.profile, c.actual, 1)
			d.run(10*time.Second, 400)
			duty := d.run(2*time.Minute, 400)
			t.Logf("duty %.3f, %d of %d batches throttled, strength %.2f", duty, d.throttled, d.batches, d.Strength())
			if duty < 0.95*c.actual.SustainedShare() || d.throttled > d.batches/200 {
				t.Error("it either cools down too much or is throttled too often")
			}
		})
	}
}

func TestAWrongKneeCostsLittleCooldownAndStaysLearned(t *testing.T) {
	const listed, actual = 0.7, 0.55
	d := newDriver(box(listed, 2*time.Second), box(actual, 500*time.Millisecond), 1)
	for i := range 24 {
		if duty := d.run(5*time.Second, 400); duty < 0.7*actual {
			t.Errorf("a duty of %.2f from %v s", duty, 5*i)
		}
		if off := d.Strength()/(actual/listed) - 1; i >= 2 && !d.Throttled(d.now) && math.Abs(off) > 0.08 {
			t.Errorf("its strength is off by %.2f at %v", off, d.now)
		}
	}
}

func TestASlowMachineIsFoundCooledDownAndTriedAgain(t *testing.T) {
	kind := box(0.8, 200*time.Millisecond)
	d := newDriver(kind, kind, 1)
	d.run(5*time.Second, 400)
	d.speed = 1.4
	d.run(90*time.Millisecond, 400)
	if !d.Throttled(d.now) {
		t.Error("it gets no cooldown after two slow batches")
	}
	d.run(3*time.Second, 400)
	if math.Abs(d.Strength()*1.4-1) > 0.02 || d.throttled > 0 {
		t.Errorf("strength %.3f while slow, with %d batches throttled", d.Strength(), d.throttled)
	}
	d.speed = 1
	d.run(time.Second, 400)
	if math.Abs(d.Strength()-1) > 0.02 {
		t.Errorf("strength %.3f a second after it recovered", d.Strength())
	}
}

func TestNotesKeepTheNextDispatcherClearOfTheKnee(t *testing.T) {
	kind := box(0.8, 200*time.Millisecond)
	d := newDriver(kind, kind, 1.08)
	d.run(5*time.Second, 400)
	next := match.NewMachine(kind, &match.Link{}, d.now)
	next.Inherit(d.now, &wire.Attach{Notes: d.Notes(d.now)})
	if got, want := next.Predict(400), d.Predict(400); (got - want).Abs() > want/1000 {
		t.Errorf("it predicts %v, and its last dispatcher %v", got, want)
	}
	d.Machine = next
	d.run(5*time.Second, 400)
	if d.throttled > 0 {
		t.Errorf("%d batches throttled", d.throttled)
	}
}

func TestFreeAtFollowsTheMachinesOwnTimeline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		kind := box(1, 0)
		kind.Slots = rapid.IntRange(1, 5).Draw(t, "slots")
		m, actual, now := match.NewMachine(kind, &match.Link{}, 0), catalog.NewTimeline(kind, 0), time.Duration(0)
		for _, size := range rapid.SliceOf(rapid.IntRange(1, 1000)).Draw(t, "sizes") {
			now += time.Duration(rapid.IntRange(0, 20).Draw(t, "gap")) * time.Millisecond
			predicted := m.FreeAt(now)
			m.Book(now, size, 1)
			if start, _ := actual.Run(now, kind.Curve.Time(size)); start != predicted {
				t.Fatalf("it started at %v, not %v", start, predicted)
			}
		}
	})
}

func TestAPassingSlowdownIsNotTakenForALastingKnee(t *testing.T) {
	kind := box(0.8, 200*time.Millisecond)
	d := newDriver(kind, kind, 1)
	d.run(5*time.Second, 400)
	d.speed = 1.3
	d.run(300*time.Millisecond, 400)
	d.speed = 1
	d.run(5*time.Second, 400)
	if d.Strength() < 0.99 {
		t.Errorf("strength %.3f five seconds later", d.Strength())
	}
}

func TestPassingSlowdownsOfAHalfBusyMachineAreNotTakenForAKnee(t *testing.T) {
	for _, apart := range []time.Duration{11 * time.Second, 30 * time.Second, time.Minute} {
		kind := box(0.8, 200*time.Millisecond)
		d := newDriver(kind, kind, 1)
		halfBusy := func(span time.Duration, speed float64) {
			d.speed = speed
			for end := d.now + span; d.now < end; d.now += 25 * time.Millisecond {
				d.run(time.Millisecond, 400)
			}
		}
		for range 3 {
			halfBusy(apart, 1)
			halfBusy(500*time.Millisecond, 3)
		}
		halfBusy(5*time.Second, 1)
		if d.Strength() < 0.99 {
			t.Errorf("strength %.3f after slowdowns that were %v apart", d.Strength(), apart)
		}
	}
}

func TestANoisyMachineLearnsAKneeThatItsProfileLacks(t *testing.T) {
	for seed := range uint64(60) {
		profile, random := box(1, 0), rand.New(rand.NewPCG(seed, 1))
		profile.NoiseCV = []float64{0.06, 0.1, 0.15}[seed%3]
		share := []float64{0.7, 0.6, 0.85, 0.55}[seed/3%4]
		d, throttled := newDriver(profile, box(share, 200*time.Millisecond), 1), 0
		const learning, judged = 1000, 2000
		for batch := range learning + judged {
			d.speed = 1 + profile.NoiseCV*random.NormFloat64()
			d.run(time.Millisecond, 400)
			if batch >= learning {
				throttled += d.throttled
			}
		}
		if throttled > judged/20 || d.Strength() < 0.8*share {
			t.Errorf("seed %d: %d of %d batches were throttled, and its strength is %.2f for a share of %v", seed, throttled, judged, d.Strength(), share)
		}
	}
}

func TestASpellThatEndsInACooldownAndAShortOneAfterItTeachNoKnee(t *testing.T) {
	for seed := range uint64(90) {
		kind, random := box(1, 0), rand.New(rand.NewPCG(seed, 1))
		kind.NoiseCV = 0.12
		d := newDriver(kind, kind, 1)
		spell := func(span time.Duration, speed float64) {
			for end := d.now + span; max(d.now, d.CooldownUntil()) < end; {
				d.speed = speed * (1 + kind.NoiseCV*random.NormFloat64())
				d.run(time.Millisecond, 400)
			}
		}
		spell(10*time.Second, 1)
		spell(5*time.Second+time.Duration(seed%10)*150*time.Millisecond, 2)
		spell(1500*time.Millisecond, 1)
		spell(time.Duration(1+seed/10)*300*time.Millisecond, 2)
		spell(10*time.Second, 1)
		if d.Strength() < 0.9 {
			t.Errorf("seed %d: strength %.2f ten seconds later", seed, d.Strength())
		}
	}
}

func TestAMachineWithNoisyNeighborsIsNeverPaused(t *testing.T) {
	kind, random := box(1, 0), rand.New(rand.NewPCG(1, 1))
	kind.NoiseCV = 0.1
	d := newDriver(kind, kind, 1)
	for batch := range 2000 {
		d.speed = float64(1+batch/50%2) * (1 + 0.1*random.NormFloat64()) // at half speed in every other spell
		d.run(time.Millisecond, 400)
		if d.CooldownUntil() > d.now {
			t.Fatalf("it is paused for %v after %v", d.CooldownUntil()-d.now, d.now)
		}
	}
}

func TestHiccupsOfAQuietMachineAreSoonForgiven(t *testing.T) {
	kind := box(1, 0)
	d := newDriver(kind, kind, 1)
	quietly := func(batches int, speed float64) {
		for d.speed = speed; batches > 0; batches-- {
			d.run(time.Millisecond, 400)
			d.now += 150 * time.Millisecond
		}
	}
	for range 2 {
		quietly(50, 1)
		quietly(2, 2)
	}
	quietly(250, 1)
	if d.Strength() < 0.99 {
		t.Errorf("strength %.3f at %v", d.Strength(), d.now)
	}
}

func TestOnlyAMachineThatStallsOnNewSizesIsKeptToAFew(t *testing.T) {
	for name, c := range map[string]struct {
		stalls           func(isNew bool, batch int) bool
		maxSizes, maxCut int
	}{
		"on each new size": {func(isNew bool, _ int) bool { return isNew }, 12, 1000},
		"now and then":     {func(_ bool, batch int) bool { return batch%20 == 0 }, 1000, 0},
	} {
		kind, now, seen, cut := box(1, 0), time.Duration(0), map[int]bool{}, 0
		m := match.NewMachine(kind, &match.Link{}, 0)
		for batch := range 1000 {
			want := 1 + batch*389%1000
			size := m.Fit(want)
			took := kind.Curve.Time(size)
			if c.stalls(!seen[size], batch) {
				took += time.Second
			}
			if size != want {
				cut++
			}
			m.Finish(m.Book(now, size, 1), now, now+took)
			now, seen[size] = now+took, true
		}
		if len(seen) > c.maxSizes || cut > c.maxCut || m.Strength() < 0.9 {
			t.Errorf("stalling %s, it ran %d sizes, had %d batches cut, and has a strength of %.2f", name, len(seen), cut, m.Strength())
		}
	}
}
