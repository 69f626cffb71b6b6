package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
)

// protect fails every release that has one of some machines, without saying which.
func (e *ec2Rig) protect(names ...string) {
	e.release = func(ids []string) error {
		if slices.ContainsFunc(names, func(name string) bool { return slices.Contains(ids, idPrefix+name) }) {
			return errServer
		}
		return nil
	}
}

func TestInstancesThatWillNotEndHoldUpNoOther(t *testing.T) {
	r := onEC2(t, settings(60, 0))
	all := r.rented("cheap")
	r.protect(all[0], all[31])
	refuse, throttles := r.release, 1
	r.release = func(ids []string) error {
		throttles--
		if throttles == 0 {
			return provider.ErrThrottled
		}
		return refuse(ids)
	}
	r.change(edits.Edit{Drain: all[0]})
	r.RunFor(20 * time.Second)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("every other release", 10*time.Second, func() bool { return len(r.live) == 2 })
	r.expect(r.cutPending, "the cut counts as met")
	r.heal()
	r.await("the cut", 5*time.Second, func() bool { return !r.cutPending })
}

func TestADearMachineThatWaitsForMoneyHoldsUpNoCheapOne(t *testing.T) {
	t.Parallel()
	s := settings(13, 0)
	s.Pool = plan.Pool{"dear": 1, "cheap": 5}
	r := onEC2(t, s)
	r.protect(r.rented("dear")...)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("the cheap machines to go", 10*time.Second, func() bool { return len(r.live) == 1 })
	r.change(edits.Edit{Budget: new(13 * catalog.Dollar)})
	r.await("the cheap machines", 5*time.Second, func() bool { return len(r.rented("cheap")) == 5 })
}

func TestALargeCutKeepsUpWithLimitsOnBothCallsAndInstances(t *testing.T) {
	t.Parallel()
	const machines = 1500
	s := settings(machines, 0)
	s.Catalog.Type("cheap").MaxCount, s.Pool = 0, plan.Pool{"cheap": machines}
	r := onEC2(t, s)
	calls, instances := provider.Bucket{Limit: provider.Limit{Burst: 10, PerSecond: 5}}, provider.Bucket{Limit: provider.Limit{Burst: 300, PerSecond: 20}}
	r.release = func(ids []string) error {
		if calls.Tokens(r.Now()) < 1 || instances.Tokens(r.Now()) < float64(len(ids)) {
			return provider.ErrThrottled
		}
		calls.Spend(r.Now())
		for range ids {
			instances.Spend(r.Now())
		}
		return nil
	}
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("the cut", 10*time.Second+(machines-300)/20*time.Second, func() bool { return r.billed == 0 })
}

func TestMachinesThatAnOldLedgerBringsBackAreCountedAndReleased(t *testing.T) {
	r := ready(t, settings(40, 0))
	old, live := slices.Clone(r.store.Entries), r.rented("cheap")
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.await("the cut", 10*time.Second, r.steady)
	r.cloudNode.Kill()
	r.RunFor(time.Second)
	r.store.Entries, r.billed = old, 40*catalog.Dollar
	for _, name := range live {
		r.live[name] = "cheap"
	}
	r.startCloud()
	r.await("the releases", 10*time.Second, func() bool { return r.billed == 10*catalog.Dollar })
}

func TestACutIsCarriedOutByLeadersThatEachLastAMoment(t *testing.T) {
	r := ready(t, settings(40, 0))
	for _, d := range r.dispatchers {
		d.node.Cut(cut.Rule{Roles: []node.Role{node.Controller}})
	}
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	for range 4 {
		r.RunFor(2 * time.Second)
		r.leader().member.Yield()
	}
	r.expect(r.billed <= 10*catalog.Dollar, "the ledger bills %d", r.billed)
}

func TestACutIsCarriedOutWhileThePlannerHoldsARoundUp(t *testing.T) {
	r := ready(t, settings(40, 0))
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.slowness = time.Minute
	r.leader().Change(edits.Edit{DemandQPS: new(123.0)}, true, func(edits.Outcome, error) {})
	r.await("the releases", 10*time.Second, func() bool { return r.count(cloud.Released) == 30 })
}

func TestWarnedMachinesServeOnIfTheirMoneyBuysNothing(t *testing.T) {
	// Under the smaller budgets, the best pool that is left falls well short of the demand.
	for budget, demand := range map[catalog.Money]float64{12: 800, 10: 900, 9: 800, 8: 500} {
		r := ready(t, settings(budget, demand))
		before, began := r.latest().RatedQPS, r.Now()
		warned := r.reclaim(0.3, 2*time.Minute, 200*time.Second)
		r.RunFor(110 * time.Second)
		r.expect(len(warned) > 1 && r.count(cloud.Released) == 0 && r.lowestRating(began) == before, "on $%d, the rating fell to %.0f", int(budget), r.lowestRating(began))
	}
}
