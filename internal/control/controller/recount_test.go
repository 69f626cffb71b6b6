package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

func TestARestoreEndsNoMachineUntilItCanRentWhateverWasRolledOut(t *testing.T) {
	to := func(id string, weight int) edits.Edit {
		return edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID(id), Weight: weight}}
	}
	canary, second, third := canaryOf("ranker/2", whole/10, time.Hour), to("ranker/2", whole), to("ranker/3", whole)
	for name, c := range map[string]struct {
		budget        catalog.Money
		before, after []edits.Edit
	}{
		"a share that grew":      {40, []edits.Edit{to("ranker/2", whole/10)}, []edits.Edit{second}},
		"a share and a third":    {40, []edits.Edit{to("ranker/2", whole/10)}, []edits.Edit{third}},
		"a canary that passed":   {40, []edits.Edit{canary}, []edits.Edit{second}},
		"a canary and a third":   {40, []edits.Edit{canary}, []edits.Edit{second, third}},
		"two later versions":     {40, []edits.Edit{second}, []edits.Edit{third, to("ranker/4", whole/2)}},
		"a tight budget":         {22, []edits.Edit{second}, []edits.Edit{third, to("ranker/4", whole/2)}},
		"all that a budget buys": {40, []edits.Edit{second, {DemandQPS: new(0.0)}}, []edits.Edit{{DemandQPS: new(1500.0)}, third}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRigOn(t, 1, quick(c.budget, 1500), &cloud.Habits{ListLag: 40 * time.Second})
			r.await("the first pool", 10*time.Second, r.steady)
			apply := func(edits []edits.Edit) {
				for _, e := range edits {
					r.change(e)
					r.RunFor(time.Minute)
				}
			}
			apply(c.before)
			backup, saved := r.leader().Snapshot(), *r.model("")
			apply(c.after)
			ran, rated := sets.Sorted(r.live), min(r.latest().RatedQPS, 1500)
			r.restoreAll(backup)
			began := r.Now()
			r.RunFor(25 * time.Second)
			r.expect(r.stillRented(ran) == len(ran), "%d of %d machines are left", r.stillRented(ran), len(ran))
			r.expect(r.lowestRating(began) >= 0.98*rated, "the rating fell from %.0f to %.0f", rated, r.lowestRating(began))
			r.await("the backup's weights", 5*time.Minute, func() bool {
				return r.steady() && r.runningAs("ranker/3")+r.runningAs("ranker/4") == 0 &&
					!slices.ContainsFunc(saved.Versions, func(v store.ModelVersion) bool { return v.Weight > 0 && r.weight(v.Version) != v.Weight })
			})
			r.expect(r.lowestRating(began) >= 0.85*rated, "on the way back, the rating fell from %.0f to %.0f", rated, r.lowestRating(began))
		})
	}
}

// The rig fails at a version with a machine whose type the catalog lacks.
func TestARestoreDropsNoRetiredModelWhoseMachinesItAdopts(t *testing.T) {
	r := ready(t, settings(100, 1000))
	r.addModel("ads", 500)
	r.change(edits.Edit{Retire: "ads"})
	backup := r.leader().Snapshot()
	r.await("the retirement", time.Minute, func() bool { return r.saved().Model("ads") == nil })
	ads := rolloutOf("ads/1")
	ads.DemandQPS = new(500.0)
	r.change(ads)
	r.RunFor(time.Second)
	r.dispatchers[1].node.Kill()
	r.restoreAll(backup)
	r.await("the backup's retirement", time.Minute, func() bool { return r.saved().Model("ads") == nil && len(r.live) == len(r.pool) })
}

func TestARetiringTypeStaysWhileARestoreMayYetAdoptMachinesOfIt(t *testing.T) {
	l := &leader{Controller: &Controller{state: *store.NewState(), opts: Options{Provider: ec2Like{}}}}
	l.state.Settings, l.presence = settings(100, 0), presence.New(&l.state.Config, 0)
	l.state.Settings.Retiring, l.state.Rebuilding = []string{"dear"}, true
	d := store.NewDraft(&l.state.Config)
	fleet.New(nil, &l.state.Config, l.presence, nil, nil, l.opts.Provider != nil).DropRetired(d)
	if d.Settings().Catalog.Type("dear") == nil {
		t.Error("the type was dropped")
	}
}

// backUpALaunch returns a backup whose request is open, once the machines for that demand serve.
func (r *ec2Rig) backUpALaunch(qps float64) []byte {
	r.change(edits.Edit{DemandQPS: &qps})
	backup := r.leader().Snapshot()
	r.RunFor(time.Second)
	r.heal()
	r.await("the machines", time.Minute, func() bool { return r.steady() && r.latest().RatedQPS >= qps })
	return backup
}

func TestARestoreKeepsTheMachinesThatALaterRequestLaunchedForTheBackups(t *testing.T) {
	r := onEC2(t, quick(24, 500))
	r.failType("cheap", fmt.Errorf("%w: %w", provider.ErrRejected, provider.ErrThrottled))
	backup, ran := r.backUpALaunch(2000), sets.Sorted(r.live)
	r.restoreAll(backup)
	r.expect(r.latest().RatedQPS >= 2000, "the rating is %.0f", r.latest().RatedQPS)
	r.RunFor(testDoubt)
	r.expect(r.stillRented(ran) == len(ran) && len(r.live) == len(ran) && r.steady(), "%d of %d machines are left", r.stillRented(ran), len(ran))
}

func TestARestoreKeepsAThrottledRequestsMachinesWhereListingsDoNotLag(t *testing.T) {
	t.Parallel()
	for _, budget := range []catalog.Money{16, 100} { // with the larger, the request is sent again
		r := newRigOn(t, 1, quick(budget, 500), &cloud.Habits{Rents: cloud.Limit{Burst: 4, PerSecond: 1}})
		r.await("the first pool", 10*time.Second, r.steady)
		r.cloudNode.Pause()
		r.change(edits.Edit{DemandQPS: new(1400.0)})
		backup := r.leader().Snapshot()
		r.cloudNode.Resume()
		r.await("the throttled machines", time.Minute, func() bool { return r.steady() && r.latest().RatedQPS >= 1400 })
		ran := sets.Sorted(r.live)
		r.around = func(i int, rent rentCall, done rentDone) {
			r.nodes[i].NewTimer(func() { rent(done) }).Set(r.nodes[i].Now() + 2*time.Second)
		}
		r.restoreAll(backup)
		r.expect(r.stillRented(ran) == len(ran), "on $%d, %d of %d machines are left", budget, r.stillRented(ran), len(ran))
	}
}

func TestACutThatARestoreKeepsEvictsNoRequestedMachineThatServes(t *testing.T) {
	r := onEC2(t, quick(100, 500))
	first := sets.Sorted(r.live)
	backup := r.backUpALaunch(2000)
	later := slices.DeleteFunc(sets.Sorted(r.live), func(name string) bool { return slices.Contains(first, name) })
	slices.SortFunc(later, func(a, b string) int { return r.pool[a].Seat - r.pool[b].Seat })
	r.stranger().Release(later[:len(later)/2], func([]string, error) {}) // a cut would keep these, by their seats
	r.RunFor(time.Second)
	r.change(edits.Edit{Budget: new(r.billed)})
	r.RunFor(10 * time.Second)
	ran := sets.Sorted(r.live)
	r.restoreAll(backup)
	r.expect(r.stillRented(ran) == len(ran) && len(ran) > len(first), "%d of %d machines are left", r.stillRented(ran), len(ran))
}

// untagging is a cloud that has forgotten an instance of each launch, and so gives an outcome only if it needn't name them first.
type untagging struct{ ec2Like }

func (p untagging) Launch(_ provider.Request, _ time.Duration, done rentDone) {
	p.failed(provider.ErrThrottled, func() { done(provider.Outcome{}, provider.ErrThrottled) })
}

func TestABackupsLaunchIsSettledThoughItsInstancesCannotAllBeNamed(t *testing.T) {
	r := onEC2(t, quick(100, 500))
	backup := r.backUpALaunch(2000)
	r.wrap = func(env node.Env, p provider.Provider) provider.Provider { return untagging{ec2Like{p, env, r}} }
	r.restoreAll(backup)
	r.expect(r.latest().RatedQPS >= 2000, "the rating is %.0f", r.latest().RatedQPS)
}

// nameless is a cloud whose listings show no names until a time.
type nameless struct {
	ec2Like
	until time.Duration
}

func (p nameless) List(page string, done func(provider.Page, error)) {
	p.ec2Like.List(page, func(got provider.Page, err error) {
		for i := range got.Instances {
			if p.rig.Now() < p.until {
				got.Instances[i].Machine = provider.Machine{}
			}
		}
		done(got, err)
	})
}

// A listing may show an instance before its name.
func TestARestoreCountsInstancesWithoutNamesAndEndsOnlyThoseThatNeverGetOne(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{true, false} {
		r := onEC2(t, quick(24, 500))
		backup, ran := r.backUpALaunch(2000), sets.Sorted(r.live)
		r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
			return nameless{ec2Like{p, env, r}, r.Now() + 30*time.Second + time.Duration(sets.OneIf(!named))*time.Hour}
		}
		r.restoreAll(backup)
		r.expect(r.stillRented(ran) == len(ran) && r.leader().Status().LedgerRate == r.billed, "%d of %d machines are left", r.stillRented(ran), len(ran))
		r.change(edits.Edit{DemandQPS: new(2000.0)})
		r.RunFor(2 * time.Minute)
		r.expect(r.steady() && r.stillRented(ran) == len(ran)*sets.OneIf(named), "%d of %d machines are left", r.stillRented(ran), len(ran))
	}
}

func TestALowerDemandDropsMachinesWithoutAnOutcomeBeforeRatedOnes(t *testing.T) {
	r := onEC2(t, quick(100, 2000))
	r.outcome = func(provider.Request, provider.Outcome) (provider.Outcome, error) {
		return provider.Outcome{}, provider.ErrNoReply
	}
	lowest := r.rented("cheap")
	slices.SortFunc(lowest, func(a, b string) int { return r.pool[a].Seat - r.pool[b].Seat })
	r.stranger().Release(lowest[:10], func([]string, error) {})
	r.RunFor(15 * time.Second)
	began := r.Now()
	r.change(edits.Edit{DemandQPS: new(900.0)})
	r.RunFor(20 * time.Second)
	r.expect(r.lowestRating(began) >= 900, "the rating fell to %.0f", r.lowestRating(began))
}

func TestARestoreKeepsTheMachinesOfATypeThatItsBackupLacks(t *testing.T) {
	r := onEC2(t, quick(100, 1500))
	only := func(i int) {
		r.change(r.edited(func(c *catalog.Catalog) { c.Types = r.initial.Catalog.Types[i:][:1] }))
		r.RunFor(time.Minute)
	}
	only(0)
	backup := r.leader().Snapshot()
	only(1)
	ran := sets.Sorted(r.live)
	r.restoreAll(backup)
	r.RunFor(20 * time.Second)
	r.expect(r.stillRented(ran) == len(ran), "%d of %d machines are left", r.stillRented(ran), len(ran))
}

func TestARestoreFreesTheMoneyOfMachinesThatTheCloudHasForgotten(t *testing.T) {
	r := onEC2(t, settings(20, 0))
	backup, old := r.leader().Snapshot(), r.reclaim(1, 0, 0)
	r.RunFor(3 * time.Minute)
	r.protect(old...)
	r.restoreAll(backup)
	r.RunFor(2 * time.Minute)
	r.expect(!r.cutPending && r.leader().Status().LedgerRate == r.billed, "$%.0f runs, and the bill is said to be $%.0f", r.billed.USD(), r.leader().Status().LedgerRate.USD())
}
