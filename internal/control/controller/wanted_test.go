package controller

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/lab/long"
)

// autoscale starts and stops the operator's own machines as the leader wants, once a second for some time.
func (r *rig) autoscale(running plan.Pool, span time.Duration) {
	for end := r.Now() + span; r.Now() < end; r.RunFor(time.Second) {
		if r.leading() < 0 {
			continue
		}
		for _, t := range r.initial.Catalog.Types {
			wanted, known := r.leader().Wanted().Machines[t.Name]
			for ; known && running[t.Name] < wanted; running[t.Name]++ {
				r.startOwn(fmt.Sprint(t.Name, "-own-", running[t.Name]), t, false)
			}
			for ; known && running[t.Name] > wanted; running[t.Name]-- {
				r.Kill(fmt.Sprint(t.Name, "-own-", running[t.Name]-1))
			}
		}
	}
}

func TestAnAutoscalerThatFollowsTheWantedMachinesMeetsTheDemandWithNoBudget(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rented := ready(t, settings(100, 3000))
	r, running := newRig(t, 1, settings(0, 3000)), plan.Pool{}
	r.autoscale(running, 15*time.Second)
	price := running.Price(&r.initial.Catalog)
	r.expect(r.latest().RatedQPS >= 3000, "%v are rated for %.0f", running, r.latest().RatedQPS)
	r.expect(price <= rented.latest().Spend*105/100, "%v cost %v, and a rented pool %v", running, price, rented.latest().Spend)
	r.expect(r.leader().OwnMachines().Price(&r.initial.Catalog) == price, "the leader counts %v", r.leader().OwnMachines())

	r.change(edits.Edit{DemandQPS: new(6000.0)})
	r.autoscale(running, 10*time.Second)
	r.expect(r.latest().RatedQPS >= 6000, "%v are rated for %.0f", running, r.latest().RatedQPS)
	r.change(edits.Edit{DemandQPS: new(3000.0)})
	r.autoscale(running, 10*time.Second)
	r.expect(r.latest().RatedQPS >= 3000 && running.Price(&r.initial.Catalog) <= price*110/100, "%v are left", running)

	settled := maps.Clone(running)
	r.nodes[r.leading()].Kill()
	for range 20 {
		r.autoscale(running, time.Second)
		r.expect(maps.Equal(running, settled), "a new leader changed %v to %v", settled, running)
	}
	r.expect(len(r.leader().Wanted().Machines) > 0 && r.billed == 0, "it wants %v, and is billed %v", r.leader().Wanted(), r.billed)
}

func TestWithNoDemandAndNoBudgetNoNumberOfMachinesIsWanted(t *testing.T) {
	r := newRig(t, 1, settings(0, 0))
	r.startOwn("mine", r.initial.Catalog.Types[0], false)
	r.RunFor(10 * time.Second)
	w := r.leader().Wanted()
	r.expect(len(w.Machines) == 0 && w.Dispatchers == 0, "it wants %+v", w)
}

func TestTheWantedDispatchersAreThePlannersAndFollowTheDemand(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 3000))
	few := r.leader().Wanted()
	r.expect(plan.Pool(few.Machines).Machines() == r.latest().Machines && few.Dispatchers >= 2, "it wants %+v", few)
	r.change(edits.Edit{Budget: new(catalog.Money(0)), DemandQPS: new(600_000.0)})
	r.RunFor(5 * time.Second)
	many := r.leader().Wanted()
	r.expect(many.Dispatchers > few.Dispatchers, "it wants %+v, and wanted %+v", many, few)
}

func TestTheWantedMachinesFollowTheLoadUnderAnAutomaticDemand(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := settings(0, 1000)
	s.Auto = true
	r, running := newRig(t, 1, s), plan.Pool{}
	r.qps = func(time.Duration) float64 { return 4000 }
	r.autoscale(running, time.Minute)
	r.expect(r.latest().RatedQPS >= 4000 && r.latest().RatedQPS < 8000, "%v are rated for %.0f", running, r.latest().RatedQPS)
}
