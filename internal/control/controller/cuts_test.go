package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
)

func TestEveryCutIsSavedBesideAnAutomaticDemand(t *testing.T) {
	t.Parallel()
	for budget := catalog.Money(2); budget < 30; budget += 3 {
		r := ready(t, quick(40, 2500))
		r.addModel("ads", 250)
		r.odd = []config.Offered{{Model: "ranker", Deadline: r.deadline, Queries: 180, Products: 180 * uint64(r.size)}}
		r.change(edits.Edit{Auto: true})
		r.RunFor(5 * time.Second)
		v := r.change(edits.Edit{Budget: new(budget * catalog.Dollar)}).Version
		r.expect(v.RatedQPS < 100*float64(budget) && r.modelRating("ads") > 0 && r.modelRating("ranker") > 0, "a cut to $%d gave %+v", budget, v)
		r.await("the cut", 10*time.Second, func() bool { return r.billed <= v.Budget })
	}
}

func TestTheBillIsKnownDuringARollCall(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.killControllers()
	r.dispatchers[0].node.Kill()
	r.startControllers()
	r.RunFor(rollCallFor / 2)
	for _, c := range r.controllers {
		r.expect(c.leader == nil && c.Status().LedgerRate == r.billed, "the cloud is said to bill %d", c.Status().LedgerRate)
	}
}

func TestARolloutEndsOnWorkersThatHoldOnlyTheLighterTraffic(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, quick(0, 3000))
	r.startWorkers("1", 0, 4)
	r.size, r.qps = 10, func(time.Duration) float64 { return 2000 }
	r.RunFor(20 * time.Second)
	r.expect(r.latest().RatedQPS >= 3000, "the lighter mix isn't rated")
	r.change(canaryOf("ranker/2", 0, 0))
	r.startWorkers("2", 0, 4)
	r.awaitPhase(rollout.Done, time.Minute)
}
