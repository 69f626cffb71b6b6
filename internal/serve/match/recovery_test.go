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

// patient is a machine that is used as a dispatcher would use it. It gets the largest batches that it is expected to finish
// in time, so a bad estimate gets it small batches or none, and a probe whenever it is idle and suspect.
type patient struct {
	*match.Machine
	actual *catalog.Timeline
	random *rand.Rand
	now    time.Duration
}

// work runs the machine at a multiple of its profile's time, and returns how many products a second it scored.
func (p *patient) work(span time.Duration, multiple float64) float64 {
	const usable, probeSize = 55 * time.Millisecond, 16
	products, from := 0, p.now
	for p.now < from+span {
		size, finish := p.Type.Curve.Largest(match.Scale(usable, 1/p.Caution())), p.Finish
		if size > 0 {
			p.now, products = max(p.now, p.CooldownUntil()), products+size
		} else {
			p.now += wire.HeartbeatEvery
			if p.Suspect() && !p.Throttled(p.now) {
				size, finish = probeSize, p.FinishProbe
			} else {
				continue
			}
		}
		ticket, noise := p.Book(p.now, size, 1), math.Exp(p.Type.NoiseCV*p.random.NormFloat64())
		start, end := p.actual.Run(p.now, match.Scale(p.Type.Curve.Time(size), multiple*noise))
		finish(ticket, start, end)
		p.now = end
	}
	return float64(products) / (p.now - from).Seconds()
}

func (p *patient) move() {
	notes := p.Notes(p.now)
	p.Machine = match.NewMachine(p.Type, p.Link, p.now)
	p.Inherit(p.now, &wire.Attach{Notes: notes})
}

func drawPatient(t *rapid.T) *patient {
	kind := box(rapid.SampledFrom([]float64{0.4, 0.8, 1}).Draw(t, "share"), rapid.SampledFrom([]time.Duration{200 * time.Millisecond, 2 * time.Second}).Draw(t, "credit"))
	kind.NoiseCV = rapid.SampledFrom([]float64{0, 0.01, 0.03, 0.1}).Draw(t, "noise")
	return &patient{
		Machine: match.NewMachine(kind, &match.Link{}, 0), actual: catalog.NewTimeline(kind, 0),
		random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
	}
}

func logUniform(t *rapid.T, name string, least, most float64) float64 {
	return least * math.Pow(most/least, float64(rapid.IntRange(0, 100).Draw(t, name))/100)
}

// Slowdowns that pass during a cooldown look just like a knee if they come twice, so several take longer to forget than one.
func TestACuredMachineIsBackAtFullWorkWithinABoundedTime(t *testing.T) {
	for name, c := range map[string]struct {
		slowdowns int
		within    time.Duration
	}{"one slowdown": {1, 10 * time.Second}, "several": {8, 3 * time.Minute}} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			p := drawPatient(t)
			p.work(10*time.Second, 1)
			healthy := p.work(30*time.Second, 1)
			for range rapid.IntRange(1, c.slowdowns).Draw(t, "slowdowns") {
				p.work(match.Scale(time.Second, logUniform(t, "gap", 0.05, 20)), 1)
				p.work(match.Scale(time.Second, logUniform(t, "length", 0.02, 100)), logUniform(t, "factor", 1.2, 100))
				if rapid.Bool().Draw(t, "it moves") {
					p.move()
				}
			}
			p.work(c.within, 1)
			// The strength is an estimate from noisy batches, so it may be off by as much as one of them.
			if rate, strength := p.work(10*time.Second, 1), p.Strength(); rate < 0.93*healthy || strength < 0.97-p.Type.NoiseCV {
				t.Fatalf("it does %.2f of its work at a strength of %.2f, with a caution of %.2f", rate/healthy, strength, p.Caution())
			}
		}))
	}
}

func TestACallThatHasRunFarTooLongIsHeldAgainstAMachineThatAttaches(t *testing.T) {
	kind := box(0.8, 200*time.Millisecond)
	p := &patient{Machine: match.NewMachine(kind, &match.Link{}, 0), actual: catalog.NewTimeline(kind, 0), random: rand.New(rand.NewPCG(1, 2))}
	p.Inherit(0, &wire.Attach{Running: []wire.Running{{Products: 400, For: 2 * time.Second}}})
	p.move()
	if p.Strength() > 0.1 {
		t.Errorf("its strength is %.2f", p.Strength())
	}
	p.work(time.Second, 1)
	if p.Strength() < 0.99 {
		t.Errorf("its strength is %.2f a second after it was cured", p.Strength())
	}
}

func TestAHundredfoldSlowdownIsBelievedAfterTwoBatches(t *testing.T) {
	box := &catalog.Type{Slots: 1, Curve: catalog.Curve{{Products: 10, Time: 3 * time.Millisecond}}}
	m, now := match.NewMachine(box, &match.Link{}, 0), time.Duration(0)
	for range 2 {
		start := now
		now += 100 * box.Curve.Time(10)
		m.Finish(m.Book(start, 10, 1), start, now)
	}
	if strength := m.Strength(); strength > 0.011 {
		t.Errorf("it is believed to have %.3f of its speed", strength)
	}
}
