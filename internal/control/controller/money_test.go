package controller

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

func TestInterruptedRentsRentEachMachineOnce(t *testing.T) {
	for name, fault := range map[string]func(r *rig, leader int, rent rentCall, done rentDone){
		"leader killed between saving and renting": func(r *rig, leader int, _ rentCall, _ rentDone) { r.nodes[leader].Kill() },
		"leader killed between renting and recording": func(r *rig, leader int, rent rentCall, _ rentDone) {
			rent(func(provider.Outcome, error) { r.nodes[leader].Kill() })
		},
		"reply lost": func(_ *rig, _ int, rent rentCall, done rentDone) {
			rent(func(provider.Outcome, error) { done(provider.Outcome{}, provider.ErrNoReply) })
		},
		"request delayed past its retry": func(r *rig, leader int, rent rentCall, done rentDone) {
			r.nodes[leader].Post(func() { done(provider.Outcome{}, provider.ErrNoReply) })
			r.At(r.Now()+5*time.Second, func() { rent(func(provider.Outcome, error) {}) })
		},
		"cloud killed after writing": func(r *rig, _ int, rent rentCall, done rentDone) {
			rent(func(provider.Outcome, error) {
				r.cloudNode.Kill()
				r.At(r.Now()+3*time.Second, r.startCloud)
				done(provider.Outcome{}, provider.ErrNoReply)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, settings(100, 2000))
			before := len(r.pool)
			r.around = func(leader int, rent rentCall, done rentDone) {
				r.around = nil
				fault(r, leader, rent, done)
			}
			r.change(edits.Edit{DemandQPS: new(4000.0)})
			r.await("the larger pool", time.Minute, r.steady)
			r.expect(r.around == nil && len(r.pool) > before && r.latest().RatedQPS >= 4000, "the pool didn't grow")
			r.expect(r.count(cloud.Rented) == len(r.pool), "%d rents for a pool of %d", r.count(cloud.Rented), len(r.pool))
		})
	}
}

func TestDeposedLeaderCannotRent(t *testing.T) {
	r := ready(t, settings(100, 2000))
	var held rentCall
	r.around = func(leader int, rent rentCall, _ rentDone) {
		r.around, held = nil, rent
		r.nodes[leader].Cut(cut.Rule{Roles: []node.Role{node.Controller, node.Dispatcher}})
	}
	r.change(edits.Edit{DemandQPS: new(5000.0)})
	r.RunFor(6 * time.Second)
	r.change(edits.Edit{Budget: new(15 * catalog.Dollar)})
	r.await("the smaller pool", 10*time.Second, r.steady)

	before, answered := r.count(cloud.Rented), false
	held(func(_ provider.Outcome, err error) { answered = err == nil })
	r.RunFor(time.Second)
	r.expect(answered && r.count(cloud.Rented) == before, "the deposed leader rented %d machines", r.count(cloud.Rented)-before)
}

func TestBudgetCutIsSavedWithTheSmallerPool(t *testing.T) {
	r := ready(t, settings(100, 5000))
	before := r.latest()
	cut := r.change(edits.Edit{Budget: new(20 * catalog.Dollar)}).Version
	r.expect(cut.Spend <= cut.Budget && cut.RatedQPS < before.RatedQPS/2 && cut.RatedQPS > 0, "the cut was saved as %+v", cut)
	r.await("the ledger under the budget", 2*time.Second, func() bool { return r.billed <= cut.Budget })
	r.expect(len(r.undrained) == 0, "released before they had drained: %v", r.undrained)
}

func TestBudgetCutDoesNotWaitForACutOffDispatcher(t *testing.T) {
	r := ready(t, settings(100, 5000))
	for _, d := range r.dispatchers {
		d.node.Cut(cut.Rule{})
	}
	v := r.change(edits.Edit{Budget: new(20 * catalog.Dollar)}).Version
	r.await("the ledger under the budget", 9*time.Second, func() bool { return r.billed <= v.Budget })
}

func TestBudgetCutWaitsForARentOnItsWay(t *testing.T) {
	r := ready(t, settings(100, 2000))
	r.around = func(_ int, rent rentCall, done rentDone) { r.At(r.Now()+time.Second, func() { rent(done) }) }
	r.change(edits.Edit{DemandQPS: new(5000.0)})
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)}) // the rig fails the test if that rent lands after this is saved
	r.await("the smaller pool", 10*time.Second, r.steady)
}

// In both tests the rig fails if the rent lands, since it would take the ledger over the new budget.
func TestARentHeldByAFrozenCloudExpiresBeforeACutIsSaved(t *testing.T) {
	r := ready(t, settings(100, 2000))
	r.around = func(_ int, rent rentCall, done rentDone) {
		r.around = nil
		r.cloudNode.Pause()
		rent(done)
	}
	r.change(edits.Edit{DemandQPS: new(5000.0)})
	asked := r.Now()
	r.change(edits.Edit{Budget: new(30 * catalog.Dollar)})
	r.expect(r.around == nil && r.Now()-asked < 3*time.Second, "the cut took %v", r.Now()-asked)
	r.cloudNode.Resume()
	r.await("the smaller pool", time.Minute, r.steady)
}

func TestADeposedLeadersRentExpiresThoughNoSuccessorReachesTheCloud(t *testing.T) {
	r := ready(t, settings(100, 2000))
	var held rentCall
	r.around = func(leader int, rent rentCall, _ rentDone) {
		r.around, held = nil, rent
		for i, n := range r.nodes {
			if i == leader {
				n.Cut(cut.Rule{Roles: []node.Role{node.Controller, node.Dispatcher}})
			} else {
				n.Cut(cut.Rule{Roles: []node.Role{node.Cloud}})
			}
		}
	}
	deposed := r.leader()
	r.change(edits.Edit{DemandQPS: new(5000.0)})
	r.await("a successor", 10*time.Second, func() bool { return r.leader() != deposed })
	r.change(edits.Edit{Budget: new(15 * catalog.Dollar)})

	var got error
	held(func(_ provider.Outcome, err error) { got = err })
	r.RunFor(time.Second)
	r.expect(errors.Is(got, cloud.ErrExpired), "the deposed leader's rent ended with %v", got)
}

func TestNothingIsRentedUntilTheLedgerIsUnderACut(t *testing.T) {
	t.Parallel()
	s := settings(100, 0)
	s.Pool = plan.Pool{"dear": 8}
	r := ready(t, s)
	// The new pool needs cheap machines at once, while the evicted ones are still draining, and billed.
	r.change(edits.Edit{Budget: new(20 * catalog.Dollar), DemandQPS: new(0.0)})
	r.await("the cheap machines", 2*time.Second, func() bool { return len(r.rented("cheap")) > 0 })
}

func TestReplanningReleasesBootingMachinesFirst(t *testing.T) {
	r := ready(t, settings(100, 2000))
	first := r.rented("cheap")
	r.change(edits.Edit{DemandQPS: new(8000.0)})
	r.RunFor(10 * time.Second)
	r.expect(len(r.live) > len(first), "nothing was rented")
	r.change(edits.Edit{DemandQPS: new(2000.0)})
	r.await("the first pool again", 3*time.Second, r.steady)
	for _, name := range first {
		r.expect(r.live[name] != "", "%s was serving, and was released", name)
	}
	r.expect(len(r.live) == len(first), "%d machines are left, not %d", len(r.live), len(first))
}

func TestOrphansAreReleased(t *testing.T) {
	r := ready(t, settings(100, 2000))
	r.pool["orphan"], r.asked["orphan"] = store.Machine{}, true // so that the rig lets it be rented
	request := provider.Request{Token: "stray", Type: "cheap", MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "orphan"}}}
	r.stranger().Launch(request, node.Never, func(provider.Outcome, error) {})
	r.await("the orphan's rent", time.Second, func() bool { return r.live["orphan"] != "" })
	r.await("the orphan's release", 5*time.Second, func() bool { return r.live["orphan"] == "" })
}

func TestAPriceRiseAtTheCloudRentsNothingOverBudget(t *testing.T) {
	r := ready(t, settings(60, 2000))
	r.must(r.cloud.SetPrice("cheap", 3*catalog.Dollar))
	r.change(edits.Edit{DemandQPS: new(3000.0)})
	r.await("another type", time.Minute, func() bool { return r.latest().RatedQPS >= 3000 })
	r.expect(r.billed == r.latest().Spend, "the ledger has %d, and the pool %d", r.billed, r.latest().Spend)
}

// TestRandomSchedules leaves the checking of the budget to the rig, and requires that everything settles afterwards.
func TestRandomSchedules(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		habits := rapid.SampledFrom([]*cloud.Habits{nil, {
			ListLag: time.Minute, LateShare: 0.2, LateBy: 2 * time.Minute, MinimumBill: time.Minute,
			Rents: cloud.Limit{Burst: 4, PerSecond: 0.5}, Releases: cloud.Limit{Burst: 4, PerSecond: 1},
		}}).Draw(t, "habits")
		r := newRigOn(t, rapid.Uint64().Draw(t, "seed"), settings(20, 1000), habits)
		if habits != nil {
			r.RunFor(15 * time.Second) // for the calls that get no reply
		}
		r.await("the first pool", 15*time.Second, r.steady)
		r.slowness = rapid.SampledFrom([]time.Duration{0, 0, time.Second}).Draw(t, "slowness")
		seconds := func(most int) time.Duration {
			return time.Duration(rapid.IntRange(0, most*10).Draw(t, "tenths")) * time.Second / 10
		}
		edit := func(e edits.Edit) { r.leader().Change(e, false, func(edits.Outcome, error) {}) }
		for step := range rapid.IntRange(1, 8).Draw(t, "steps") {
			switch rapid.IntRange(0, 7).Draw(t, "fault") {
			case 0:
				edit(edits.Edit{Budget: new(catalog.Money(rapid.IntRange(5, 30).Draw(t, "budget")) * catalog.Dollar)})
			case 1:
				edit(edits.Edit{DemandQPS: new(float64(500 * rapid.IntRange(0, 4).Draw(t, "demand")))})
			case 2:
				r.reclaim(0.4, seconds(90), seconds(30))
			case 3:
				r.leader()
				i := r.leading()
				r.nodes[i].Kill()
				r.RunFor(seconds(3))
				// Two empty disks of three is a lost majority, at which the controllers rightly stop and ask for a backup.
				recovering := slices.ContainsFunc(r.controllers[:], func(c *Controller) bool { return c.Status().Recovering != "" })
				if rapid.Bool().Draw(t, "empty disk") && !recovering {
					r.disks[i] = consensus.MemoryDisk{}
				}
				r.start(i)
			case 4:
				r.leader()
				n := r.nodes[r.leading()]
				n.Pause()
				r.At(r.Now()+seconds(6), n.Resume)
			case 5:
				r.cloudNode.Kill()
				r.RunFor(seconds(4))
				r.startCloud()
			case 6:
				r.leader()
				n := r.nodes[r.leading()]
				n.Cut(cut.Rule{ID: step, Roles: []node.Role{node.Controller}})
				r.At(r.Now()+seconds(6), func() { n.Heal(step) })
			case 7:
				for _, name := range r.rented("cheap")[:len(r.rented("cheap"))/3] {
					delete(r.running, name)
				}
			}
			r.RunFor(seconds(3))
		}
		r.RunFor(20 * time.Second)
		r.await("a steady pool", 10*time.Minute, r.steady)
		r.expect(len(r.running) == len(r.pool), "%d of the pool's %d machines run", len(r.running), len(r.pool))
	})
}
