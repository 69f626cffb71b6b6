package controller

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/edits"
	"larkspur/lab/long"
)

// realSharing is sharing for real models, whose machines report a cost for m1, and a signature for all.
func realSharing(t *testing.T, cost *float64, signature *tensor.Signature) *rig {
	r := sharing(t, 2, 3000)
	r.edit = func(s *config.Summary) {
		for name := range r.running {
			r.real[name] = r.leader().Config().Settings.RealModel
		}
		for i := range s.Holdings {
			s.Holdings[i].Costs = map[string]float64{"m1/1": *cost}
			for j := range s.Holdings[i].Held {
				s.Holdings[i].Held[j].Signature = signature.Encode()
			}
		}
	}
	c := r.leader().Config().Settings.Catalog.Only("")
	c.Real = true
	for i := range c.Types {
		c.Types[i].Start = []string{"serve", "{model}", "{version}"}
	}
	r.change(edits.Edit{Catalog: &c})
	r.await("the pool", 3*time.Minute, r.ratedForAll)
	return r
}

func TestASharedPoolIsRentedAndRatedForItsModelsCosts(t *testing.T) {
	t.Parallel()
	cost := 1.0
	r := realSharing(t, &cost, new(tensor.Signature))
	spend, part := r.latest().Spend, r.leader().Config().ConfigSnapshot().RatedPart
	cost = 7 // for a third of the load, so the work triples
	r.await("the larger pool", 5*time.Minute, func() bool { return r.latest().Spend > 2*spend && r.ratedForAll() })
	// Dispatchers would otherwise take each model for one that is over its rating.
	now := r.leader().Config().ConfigSnapshot().RatedPart
	r.expect(math.Abs(now-part) < 0.2, "the rated part of the machines' time went from %.2f to %.2f", part, now)
}

func TestASharedPoolFollowsWhatItsMachinesSayOfTheModels(t *testing.T) {
	t.Parallel()
	signature := new(tensor.Signature)
	r := realSharing(t, new(1.0), signature)
	signature.Whole, signature.Ranking.Width = true, 5
	r.await("the models' width, and whole queries", 10*time.Second, func() bool {
		c := r.leader().Config()
		return c.Settings.Catalog.Whole() && c.ConfigSnapshot().Models[1].Features == 5
	})
	r.expect(r.model("m1").Features == 0, "an export would show the width as if a file had given it")
}

// The machines' time that the models' ratings need must fit in the pool, and fill most of it, whichever kind has most of the work.
func TestAPoolOfWholeAndMergedModelsIsRatedForTheTimeThatEachTakes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, wholeCost := range []float64{0.15, 1} {
		r := realSharing(t, &wholeCost, new(tensor.Signature))
		inner := r.edit
		r.edit = func(s *config.Summary) {
			inner(s)
			for _, h := range s.Holdings {
				h.Costs["m0/1"] = 1
				for j := range h.Held {
					h.Held[j].Signature = (&tensor.Signature{Whole: h.Held[j].Name == "m1"}).Encode()
				}
			}
		}
		c := r.leader().Config().Settings.Catalog.Only("")
		curve := catalog.Curve{{Products: 1, Time: 8 * time.Millisecond}, {Products: 1000, Time: 10 * time.Millisecond}}
		for i := range c.Types {
			c.Types[i].Curve, c.Types[i].Slots, c.Types[i].Burst = curve, 1, nil
		}
		r.change(edits.Edit{Catalog: &c})
		r.world.RunFor(3 * time.Minute)

		saved := r.leader().Config()
		merged, whole := saved.Rating.Versions["m0/1"], saved.Rating.Versions["m1/1"]
		size := saved.Settings.Workload.MeanSize()
		busy := merged.QPS*size/curve.Rate(curve.Max()) + whole.QPS*wholeCost*curve.Time(int(size)).Seconds()
		machines := 0
		for _, n := range saved.Rating.Pools[""].Healthy {
			machines += n
		}
		share := busy / float64(machines)
		t.Logf("whole %v: %d machines are rated for %.0f%% of their time", saved.Settings.Catalog.Whole(), machines, 100*share)
		if !(share > 0.6 && share < 1) {
			t.Error("that is too much, or too little")
		}
	}
}
