package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/pool"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

func TestReclaimWithRoomKeepsTheDemandMet(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		demand             float64
		notice, soldOutFor time.Duration
	}{
		"the same type":                 {3000, 2 * time.Minute, 0},
		"the same type, just in time":   {3000, 39 * time.Second, 0},
		"another, as the quota is full": {6000, 2 * time.Minute, 0},
		"another, as it is sold out":    {3000, 2 * time.Minute, 200 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, settings(150, c.demand))
			before, began := r.latest(), r.Now()
			r.reclaim(0.3, c.notice, c.soldOutFor)
			r.RunFor(c.notice + c.soldOutFor + time.Minute)
			r.expect(r.lowestRating(began) >= c.demand, "the rating fell to %.0f", r.lowestRating(began))
			r.expect(r.steady() && r.billed == before.Spend, "the pool didn't return to its price of %d", before.Spend)
			r.expect(r.count(cloud.Reclaimed) > 0 || len(r.undrained) == 0, "released before they had drained: %v", r.undrained)
		})
	}
}

func TestRatingFallsBeforeWarnedMachinesGo(t *testing.T) {
	r := ready(t, settings(150, 3000))
	before := r.latest().RatedQPS
	warned := r.reclaim(0.3, 20*time.Second, 0)
	r.RunFor(20*time.Second - fleet.ReclaimMargin - roundEvery)
	r.expect(r.latest().RatedQPS == before && r.live[warned[0]] != "", "warned machines didn't serve to the end")
	r.RunFor(2 * time.Second)
	r.expect(r.latest().RatedQPS < 0.75*before, "a second before the reclaim, the rating is %.0f of %.0f", r.latest().RatedQPS, before)
	r.await("the replacements", 15*time.Second, func() bool { return r.latest().RatedQPS >= 3000 })
}

func TestReclaimWithoutNotice(t *testing.T) {
	r := ready(t, settings(150, 3000))
	before := r.latest().RatedQPS
	r.reclaim(0.5, 0, 0)
	r.await("a lower rating", time.Second, func() bool { return r.latest().RatedQPS < 0.6*before })
	r.await("the replacements", 35*time.Second, func() bool { return r.latest().RatedQPS >= 3000 })
}

func TestTightBudgetSwapsInWaves(t *testing.T) {
	r := ready(t, settings(40, 0))
	before, began := r.latest(), r.Now()
	r.reclaim(0.4, 2*time.Minute, 0)
	r.RunFor(3 * time.Minute)
	r.expect(r.lowestRating(began) > 0.85*before.RatedQPS, "the rating fell from %.0f to %.0f", before.RatedQPS, r.lowestRating(began))
	r.expect(r.steady() && r.latest().RatedQPS == before.RatedQPS, "the pool didn't recover")
}

func TestTightBudgetReturnsToCheapMachines(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(60, 0))
	before := r.latest()
	r.reclaim(0.5, 0, time.Minute)
	r.RunFor(55 * time.Second)
	r.expect(len(r.rented("dear")) > 0, "no other type was rented")
	r.await("the first rating", 5*time.Minute, func() bool { return r.latest().RatedQPS >= before.RatedQPS/pool.MinDipGain })
}

func TestNewLeaderKnowsWhenANoticeEnds(t *testing.T) {
	for _, cloudDown := range []bool{false, true} {
		r := ready(t, settings(150, 3000))
		before, began := r.latest().RatedQPS, r.Now()
		r.reclaim(0.3, 25*time.Second, 0)
		r.RunFor(2 * time.Second)
		r.nodes[r.leading()].Kill()
		if cloudDown {
			r.cloudNode.Kill()
		}
		r.Run(began + 25*time.Second - fleet.ReclaimMargin - roundEvery)
		r.expect(r.lowestRating(began) == before, "the rating fell early, to %.0f", r.lowestRating(began))
		r.Run(began + 24*time.Second)
		r.expect(r.latest().RatedQPS < 0.75*before, "the rating didn't fall in time")
	}
}

func TestASlowPlannerDelaysNeitherReplacementsNorALowerRating(t *testing.T) {
	r := ready(t, settings(150, 3000))
	before := r.latest()
	r.slowness = 8 * time.Second
	r.reclaim(0.3, 5*time.Second, time.Hour)
	r.await("replacements", time.Second, func() bool { return len(r.rented("dear")) > 0 })
	r.await("a lower rating", 3*time.Second, func() bool { return r.latest().RatedQPS < 0.75*before.RatedQPS })
	r.await("a final rating", 2*time.Minute, r.steady)
	r.expect(r.latest().RatedQPS >= 3000, "the demand isn't met")
}

func TestANoticeThatNoTypeIsSureToMeetRentsTheQuickest(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, notice := range []time.Duration{45 * time.Second, 25 * time.Second, 5 * time.Second} {
		s := settings(150, 3000)
		tardy := s.Catalog.Types[0]
		tardy.Name, tardy.Price, tardy.Boot = "tardy", tardy.Price*3/4, 90*time.Second
		s.Catalog.Types = append(s.Catalog.Types, tardy)
		r := ready(t, s)
		r.reclaim(0.4, notice, time.Hour)
		r.RunFor(42 * time.Second)
		r.expect(r.latest().RatedQPS >= 3000, "with %v of notice, the demand isn't met once the quick type has booted", notice)
		r.await("the cheaper type", 3*time.Minute, func() bool { return r.steady() && len(r.rented("dear")) == 0 })
	}
}

func TestAFixedDemandThatIsShortLosesNoMachineBeforeItsReplacement(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.1, 0.6, 1} {
		r := ready(t, settings(40, 5000))
		before := r.latest()
		r.reclaim(share, 0, time.Minute)
		r.RunFor(time.Second)
		since := len(r.versions)
		r.await("the first pool again", 6*time.Minute, func() bool { return r.latest().RatedQPS >= before.RatedQPS/pool.MinDipGain })
		lowest := 0.0 // since the previous release
		for i, v := range r.versions[since:] {
			if was := r.versions[since+i-1].RatedQPS; lowest == 0 && v.RatedQPS > was {
				lowest = was
			} else if v.RatedQPS < was {
				r.expect(lowest > 0 && v.RatedQPS >= 0.97*lowest, "version %d gave up machines that weren't replaced", v.Number)
				lowest = 0
			}
		}
	}
}

func TestStandInsThatCannotMeetTheDemandAreGivenUpWhileTheyBoot(t *testing.T) {
	r := ready(t, settings(35, 3000))
	r.reclaim(1, 0, 10*time.Second)
	r.RunFor(5 * time.Second)
	r.expect(len(r.rented("dear")) > 0, "no stand-in was rented")
	r.await("the demand, one boot after the cheap type is back", 39*time.Second, func() bool { return r.latest().RatedQPS >= 3000 })
}

func TestATypeThatIsAlwaysRefusedKeepsNoOtherFromBooting(t *testing.T) {
	r := ready(t, settings(35, 3000))
	r.must(r.cloud.SetPrice("cheap", 2*catalog.Dollar))
	r.reclaim(1, 0, 0)
	r.await("a stand-in", 45*time.Second, func() bool { return r.leader().Config().Rating.Healthy["dear"] > 0 })
}
