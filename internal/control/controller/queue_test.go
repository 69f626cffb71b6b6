package controller

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

// withAds returns a rig with a second model.
func withAds(t *testing.T, budget catalog.Money, demand float64) *rig {
	r := ready(t, quick(budget, demand))
	ads := rolloutOf("ads/1")
	ads.DemandQPS = new(300.0)
	r.change(ads)
	r.RunFor(20 * time.Second)
	r.await("both models", time.Minute, r.steady)
	return r
}

func TestAnEditConflictsByWhatItChangesHoweverItIsSpelt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := withAds(t, 100, 500)
	r.startOwn("own", r.initial.Catalog.Types[1], false)
	r.addDispatcher()
	r.change(edits.Edit{Model: "ads", Auto: true})
	r.RunFor(2 * time.Second)
	price := func(name string) edits.Edit {
		return edits.Edit{Prices: map[string]catalog.Money{name: catalog.Dollar}}
	}
	floor := func(model string) edits.Edit {
		from := r.leader().Time().Add(time.Hour)
		return edits.Edit{Model: model, Floor: &schedule.Floor{Name: "sale", QPS: 10, From: from, Until: from.Add(time.Hour)}}
	}
	delay := func(model string) edits.Edit {
		return edits.Edit{Model: model, Workload: &edits.Declaration{Path: new(time.Millisecond)}}
	}
	for _, c := range []struct {
		late  edits.Edit
		later []edits.Edit
	}{
		{price("cheap"), []edits.Edit{price("ads/1:cheap")}},
		{edits.Edit{Model: "ads", Catalog: &r.initial.Catalog}, []edits.Edit{price("cheap")}},
		{price("dear"), []edits.Edit{{Model: "ads/1", Catalog: &r.initial.Catalog}}},
		{floor("ads/1"), []edits.Edit{floor("ads")}},
		{delay("ranker/1"), []edits.Edit{delay("")}},
		{edits.Edit{Retire: "ads"}, []edits.Edit{{Model: "ads", DemandQPS: new(200.0)}}},
		{edits.Edit{Drain: "own"}, []edits.Edit{{Drain: "own"}, {Undrain: "own"}}},
		{edits.Edit{RemoveDispatcher: "d3"}, []edits.Edit{{RemoveDispatcher: "d3"}}},
	} {
		c.late.Base = new(r.latest().Number)
		for _, e := range c.later {
			r.change(e)
		}
		r.RunFor(time.Second)
		_, err := r.try(c.late, false)
		r.expect(errors.Is(err, edits.ErrConflict), "%s after %s gave %v", store.Encode(c.late), store.Encode(c.later), err)
	}
}

func TestNoEditFromBeforeARestoreIsSavedAfterIt(t *testing.T) {
	r := ready(t, settings(100, 500))
	late := edits.Edit{Base: new(r.latest().Number), Tenant: &edits.TenantEdit{Name: "ads", Add: true, TokenHash: fmt.Sprintf("%064d", 1)}}
	r.restoreFrom(r.leader().Snapshot())
	_, err := r.try(late, false)
	r.expect(errors.Is(err, edits.ErrConflict), "it gave %v", err)
}

func TestAResentEditIsAppliedUnlessThatVeryEditWasSaved(t *testing.T) {
	r := ready(t, quick(100, 500))
	r.change(rolloutOf("ranker/2"))
	longer := rolloutOf("ranker/2")
	longer.Rollout.Bake, longer.Base, longer.ID, longer.Resent = time.Hour, new(r.latest().Number), "longer", true
	saved := r.change(longer).Version
	r.expect(r.model("").Rollout.Bake == time.Hour, "the bake is %v", r.model("").Rollout.Bake)
	r.leader().member.Yield()
	r.RunFor(5 * time.Second)
	r.expect(r.change(longer).Version == saved, "a second copy made another version")
}

func TestDryRunsChangeNothing(t *testing.T) {
	r := withAds(t, 24, 1700)
	before, released := r.latest(), len(r.store.Entries)
	for _, e := range []edits.Edit{{Budget: new(catalog.Money(0))}, {Retire: "ads"}, {Model: "ads", DemandQPS: new(2000.0)}} {
		l := r.leader().leader
		chosen := []*pool.Moves{l.stewards[""].Latest(), l.stewards["ads/1"].Latest()}
		_, err := r.try(e, true)
		r.must(err)
		r.expect(l.stewards[""].Latest() == chosen[0] && l.stewards["ads/1"].Latest() == chosen[1], "%s left its moves behind", store.Encode(e))
		r.RunFor(5 * time.Second)
	}
	r.expect(r.latest() == before && len(r.store.Entries) == released, "the pool changed")
}

func TestAnEditThatIsNotSavedLeavesACanarysBakeAlone(t *testing.T) {
	r := ready(t, quick(100, 500))
	r.change(rolloutOf("ranker/2"))
	r.await("a canary", 10*time.Second, func() bool { return r.model("").Version("2").Weight == config.WholeWeight/20 })
	refused := rolloutOf("ranker/2")
	refused.Prices = map[string]catalog.Money{"no-such-type": 1}
	for range 7 {
		r.RunFor(2 * time.Second)
		_, _ = r.try(edits.Edit{Rollback: &edits.RollbackEdit{}}, true)
		_, err := r.try(refused, false)
		r.expect(errors.Is(err, edits.ErrInvalid), "the edit gave %v", err)
	}
	r.expect(r.model("").Rollout.Phase != rollout.Canary, "it is still baking")
}

func TestTheLeaderDoesItsOwnWorkUnderAStreamOfRequests(t *testing.T) {
	t.Parallel()
	for _, dryRun := range []bool{true, false} {
		r := ready(t, settings(100, 2000))
		r.slowness = 100 * time.Millisecond
		var again func(edits.Outcome, error)
		again = func(edits.Outcome, error) { r.leader().Change(edits.Edit{InTime: new(0.999)}, dryRun, again) }
		again(edits.Outcome{}, nil)
		again(edits.Outcome{}, nil)
		for name := range r.live {
			r.frozen[name] = true
		}
		r.await("a rating of 0", 5*time.Second, func() bool { return r.latest().RatedQPS == 0 })
		clear(r.frozen)
		r.reclaim(0.5, 0, 0)
		r.await("the reclaimed machines' end", 5*time.Second, func() bool { return strings.Contains(r.story(), "reclaimed") })
	}
}

func TestACutIsSavedInTimeWhileThePlannerIsSlow(t *testing.T) {
	r := ready(t, settings(100, 4000))
	r.slowness = 40 * time.Second
	var raised edits.Outcome
	r.leader().Change(edits.Edit{InTime: new(0.9999)}, true, func(edits.Outcome, error) {})
	r.leader().Change(edits.Edit{DemandQPS: new(5000.0)}, false, func(o edits.Outcome, _ error) { raised = o })
	asked := r.Now()
	cut := r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	r.expect(r.Now()-asked < 8*time.Second && cut.Plan.Price == cut.Version.Spend && cut.Version.RatedQPS < 2100, "after %v, the cut is %+v", r.Now()-asked, cut)
	r.await("the releases", 3*time.Second, func() bool { return r.billed <= 20*catalog.Dollar })
	r.await("the other edit's answer", 5*time.Minute, func() bool { return raised.Version.Number != 0 })
	r.expect(raised.Version.Number < cut.Version.Number && raised.Plan.RatedQPS > 0, "it is %+v", raised)
}

func TestAReadCanWaitForTheEditsThatHaveArrived(t *testing.T) {
	r := ready(t, settings(100, 500))
	r.slowness = time.Minute
	c, demand := r.leader(), 0.0
	c.Change(edits.Edit{DemandQPS: new(700.0)}, false, func(edits.Outcome, error) {})
	c.AfterEdits(func(error) { demand = c.Config().Settings.DemandQPS })
	r.await("the read", 5*time.Second, func() bool { return demand != 0 })
	r.expect(demand == 700, "it saw a demand of %v", demand)
}

func TestAHugeBudgetPlansABoundedPool(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 500))
	out, err := r.try(edits.Edit{Budget: new(10_000_000 * catalog.Dollar), DemandQPS: new(0.0)}, true)
	r.must(err)
	r.expect(out.Version.Machines > 30_000 && out.Version.Machines <= 60_000 && out.Plan.Pool.Machines() <= 60_000, "it would save %d machines", out.Version.Machines)
}
