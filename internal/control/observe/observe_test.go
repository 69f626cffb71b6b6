package observe

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

func always(time.Duration) bool { return true }

func class(deadline time.Duration, share float64, sizes ...int) catalog.Class {
	c := catalog.Class{Name: "named", Share: share, Deadline: deadline}
	for _, n := range sizes {
		c.Sizes = append(c.Sizes, catalog.Size{Products: n, Weight: 1 / float64(len(sizes))})
	}
	return c
}

func workload(classes ...catalog.Class) catalog.Workload {
	return catalog.Workload{Classes: classes, GapCV: 1}
}

// draw returns one sample of a workload whose sizes are equally likely within each class.
func draw(r *rand.Rand, w catalog.Workload, queries int) (offered []config.Offered) {
	for range queries {
		i := 0
		for u := r.Float64(); u > w.Classes[i].Share && i < len(w.Classes)-1; i++ {
			u -= w.Classes[i].Share
		}
		c := w.Classes[i]
		offered = append(offered, config.Offered{Deadline: c.Deadline, Queries: 1, Products: uint64(c.Sizes[r.IntN(len(c.Sizes))].Products)})
	}
	return offered
}

func TestMixIsNotFooledByChance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sizes := rapid.SliceOfN(rapid.IntRange(1, 3000), 1, 5)
		w := workload(class(30*time.Millisecond, 0.95, sizes.Draw(t, "common")...), class(time.Second, 0.05, sizes.Draw(t, "rare")...))
		qps := rapid.IntRange(10, 300).Draw(t, "qps")
		var m Mix
		for second := range 200 {
			if got, changed := m.Observe(draw(r, w, qps), &w, &w, always); changed {
				t.Fatalf("after %d s it became %+v", second, got)
			}
		}
	})
}

func TestMixFollowsAChangeAndThenHolds(t *testing.T) {
	const ms = time.Millisecond
	for name, to := range map[string]catalog.Workload{
		"sizes":                    workload(class(60*ms, 1, 130, 390)),
		"deadline":                 workload(class(30*ms, 1, 100, 300)),
		"same mean, another shape": workload(class(60*ms, 1, 10, 10, 10, 770)),
		"a new class":              workload(class(60*ms, 0.95, 100, 300), class(250*ms, 0.05, 3000)),
	} {
		t.Run(name, func(t *testing.T) {
			r, assumed := rand.New(rand.NewPCG(1, 0)), workload(class(60*ms, 1, 100, 300))
			declared := assumed
			var m Mix
			for range 11 {
				m.Observe(draw(r, assumed, 3000), &assumed, &declared, always)
			}
			var changes []int
			for second := 1; second <= 60; second++ {
				if w, changed := m.Observe(draw(r, to, 3000), &assumed, &declared, always); changed {
					assumed, changes = w, append(changes, second)
				}
			}
			if len(changes) == 0 || changes[0] > 5 || len(changes) > 2 {
				t.Fatalf("it changed at %v s", changes)
			}
			if len(assumed.Classes) != len(to.Classes) || assumed.Classes[0].Deadline != to.Classes[0].Deadline ||
				math.Abs(assumed.MeanSize()/to.MeanSize()-1) > 0.04 {
				t.Fatalf("it became %+v", assumed)
			}
		})
	}
}

func TestARareUrgentClassIsNoticed(t *testing.T) {
	const ms = time.Millisecond
	r, assumed := rand.New(rand.NewPCG(1, 0)), workload(class(100*ms, 1, 400))
	var m Mix
	for range 8 {
		offered := draw(r, workload(class(100*ms, 0.99, 400), class(8*ms, 0.01, 20)), 1000)
		if w, changed := m.Observe(offered, &assumed, &assumed, always); changed && w.ShortestDeadline() == 8*ms {
			return
		}
	}
	t.Error("after 8 s the mix still lacks it")
}

func TestAMixThatWasFirstMeasuredTooLightIsCorrected(t *testing.T) {
	const deadline = 60 * time.Millisecond
	for seed := range uint64(50) {
		r, declared, to := rand.New(rand.NewPCG(seed, 0)), workload(class(deadline, 1, 100)), workload(class(deadline, 1, 30, 30, 150, 2000))
		assumed, m := declared, Mix{}
		for range 30 {
			if w, changed := m.Observe(draw(r, to, 1000), &assumed, &declared, always); changed {
				assumed = w
			}
		}
		if share := assumed.MeanSize() / to.MeanSize(); share < 0.965 {
			t.Errorf("seed %d: after 30 s the mean size is %.3f of the true one", seed, share)
		}
	}
}

func TestMixIgnoresDeadlinesThatNoPoolMeets(t *testing.T) {
	r, assumed := rand.New(rand.NewPCG(1, 0)), workload(class(time.Second, 1, 100))
	offered := workload(class(time.Second, 0.5, 100), class(time.Millisecond, 0.5, 900))
	var m Mix
	for range 20 {
		if w, changed := m.Observe(draw(r, offered, 500), &assumed, &assumed, func(d time.Duration) bool { return d > time.Millisecond }); changed {
			t.Fatalf("it became %+v", w)
		}
	}
}

func TestSpeedsFollowOnlyLastingDrift(t *testing.T) {
	var s Speeds
	var saved map[string]float64
	for i, c := range []struct {
		speed   float64
		samples int
		want    float64
	}{{0.99, 20, 0}, {0.7, 2, 0}, {1.05, 20, 0}, {0.8, 3, 0.8}, {0.81, 20, 0.8}, {1, 5, 0.8}, {1, 1, 0}, {1.5, 6, 1.5}} {
		for range c.samples {
			if speeds, changed := s.Observe(map[string]float64{"box": c.speed}, saved); changed {
				saved = speeds
			}
		}
		if saved["box"] != c.want {
			t.Fatalf("step %d: the saved speed is %v, not %v", i, saved["box"], c.want)
		}
	}
}

func TestMeterUsesEachDispatchersOwnSpan(t *testing.T) {
	var m Meter
	s := &config.Summary{Span: 250 * time.Millisecond, Offered: []config.Offered{{Queries: 1, Products: 100}}}
	for _, name := range []string{"a", "a", "a", "b", "b", "b", "b", "b"} {
		m.Add(name, s)
	}
	if got := m.Take().Products; got != 800 {
		t.Fatalf("got %v products a second", got)
	}
}

func TestASpeedThatRoundsToTheSavedOneIsNoChange(t *testing.T) {
	var s Speeds
	for range 10 {
		if speeds, changed := s.Observe(map[string]float64{"box": 0.001}, map[string]float64{"box": 0.01}); changed {
			t.Fatalf("it became %v", speeds)
		}
	}
}

func TestATypeThatIsAllParkedIsNotInUse(t *testing.T) {
	var m Meter
	m.Add("a", &config.Summary{Types: []config.Usage{{Type: "box", Parked: 3}}})
	if share, ok := m.Take().InUse["box"]; !ok || share != 0 {
		t.Fatalf("got %v, %v", share, ok)
	}
}
