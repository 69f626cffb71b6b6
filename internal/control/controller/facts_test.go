package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

var informants = []informant{ownFolder, anotherFolder, aDispatcher}

func TestARestoreRentsNoSimulatedMachineForAModelThatWasReal(t *testing.T) {
	withEach(t, informants, func(t *testing.T, who informant) {
		r := ready(t, quick(100, 300))
		backup := r.leader().Snapshot()
		r.startOwnRunning("w0", "ranker/1", true)
		r.RunFor(10 * time.Second)
		delete(r.running, "w0")
		r.RunFor(5 * time.Second)
		r.restoreWith(who, backup)
		r.RunFor(20 * time.Second)
		r.expect(r.saved().RealModel && len(r.live) == 0, "%d simulated machines run", len(r.live))
	})
}

func TestARestoreMakesNoOtherModelTheDefault(t *testing.T) {
	const aLateDispatcher informant = "a late dispatcher"
	withEach(t, append(informants[:3:3], aLateDispatcher, noInformant), func(t *testing.T, who informant) {
		r := ready(t, quick(100, 50))
		backup := r.leader().Snapshot()
		r.startOwnRunning("w0", "search/1", true)
		r.RunFor(10 * time.Second)
		ads := canaryOf("ads/1", 0, 0)
		ads.DemandQPS = new(10.0)
		r.change(ads)
		r.startOwnRunning("w1", "ads/1", true)
		r.startOwnRunning("w2", "ads/1", true)
		r.RunFor(5 * time.Second)
		if who != noInformant {
			delete(r.running, "w0")
		}
		if who == aLateDispatcher {
			r.dispatchers[0].node.Cut(cut.Rule{})
			r.restoreWith(aDispatcher, backup)
			r.RunFor(20 * time.Second)
			r.dispatchers[0].node.Heal(0)
		} else {
			r.restoreWith(who, backup)
		}
		r.RunFor(20 * time.Second)
		if who == noInformant {
			r.expect(r.model("").Name == "" && strings.Contains(r.story(), "stop the others' workers"), "it chose %q", r.model("").Name)
			delete(r.running, "w1")
			delete(r.running, "w2")
			r.RunFor(5 * time.Second)
		}
		r.expect(r.model("").Name == "search", "the default model is %q", r.model("").Name)
	})
}

func TestAnOldFileBringsBackNoRollbackThatARestoreGaveUp(t *testing.T) {
	withEach(t, informants, func(t *testing.T, who informant) {
		r, second := foundedFrom(t, modelsFile), modelsFile.with("v1", "v2")
		backup := r.leader().Snapshot()
		r.apply(second)
		r.RunFor(20 * time.Second)
		r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
		r.RunFor(20 * time.Second)
		if who == ownFolder {
			r.change(edits.Edit{Retire: "search/v2"})
			r.RunFor(time.Second)
		}
		r.restoreWith(who, backup)
		r.RunFor(20 * time.Second)
		r.refuses(second, edits.ErrConflict, "it has been rolled back")
	})
}

func TestAReturnToTheBackupsWeightsBarsNoFile(t *testing.T) {
	r, second := foundedFrom(t, modelsFile), modelsFile.with("v1", "v2")
	backup := r.leader().Snapshot()
	r.apply(second)
	r.RunFor(20 * time.Second)
	r.restoreAll(backup)
	r.RunFor(20 * time.Second)
	r.change(r.applying(modelsFile))
	r.change(r.applying(second))
}

// tagging is a cloud that lists only the instances which were launched under a tag in its scope.
type tagging struct {
	tagged
	scope *provider.Scope
	tags  map[string]string // by token
}

func (p tagging) SetScope(s provider.Scope) { *p.scope = s }

func (p tagging) Launch(r provider.Request, expires time.Duration, done rentDone) {
	p.tags[r.Token] = p.tag
	p.tagged.Launch(r, expires, done)
}

func (p tagging) List(page string, done func(provider.Page, error)) {
	p.tagged.List(page, func(got provider.Page, err error) {
		got.Instances = slices.DeleteFunc(got.Instances, func(i provider.Instance) bool {
			return p.tags[i.Token] != p.tag && !slices.Contains(p.scope.Tags, p.tags[i.Token])
		})
		done(got, err)
	})
}

// The rig fails at a rent over the budget.
func TestARestoreFindsTheMachinesOfALaterTagUnderEither(t *testing.T) {
	withEach(t, informants, func(t *testing.T, who informant) {
		for _, given := range []string{"shop", "shop-eu"} {
			r, tags := onEC2(t, quick(5, 0)), map[string]string{}
			use := func(tag string) {
				r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
					return tagging{tagged{ec2Like{p, env, r}, tag}, new(provider.Scope), tags}
				}
			}
			var backup []byte
			for _, tag := range []string{"shop", "shop-eu"} {
				backup = r.leader().Snapshot()
				r.change(edits.Edit{Budget: new(catalog.Money(0))})
				r.RunFor(10 * time.Second)
				use(tag)
				r.killControllers()
				r.startControllers()
				r.change(edits.Edit{Budget: &r.initial.Budget})
				r.await("the pool", 2*time.Minute, r.steady)
			}
			ran := sets.Sorted(r.live)
			use(given)
			r.restoreWith(who, backup)
			r.RunFor(90 * time.Second)
			r.expect(r.steady() && r.stillRented(ran) == len(ran), "under %s, %d of %d machines are left", given, r.stillRented(ran), len(ran))
		}
	})
}

// holdUpALaunch raises the demand, and returns the request for that, which hasn't reached the cloud.
func (r *ec2Rig) holdUpALaunch() provider.Request {
	r.launch = func(provider.Request) error { return provider.ErrNoReply }
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(time.Second)
	r.change(edits.Edit{Budget: &r.initial.Budget}) // so that every folder knows it to be committed
	r.RunFor(time.Second)
	r.killControllers()
	held := r.sent[len(r.sent)-1]
	r.heal()
	r.sent = nil
	return held
}

func TestARestoreHoldsTheMoneyOfALaunchThatMayStillLand(t *testing.T) {
	withEach(t, informants, func(t *testing.T, who informant) {
		for _, lands := range []bool{true, false} {
			r := onEC2(t, quick(7, 100))
			backup := r.leader().Snapshot()
			held := r.holdUpALaunch()
			r.restoreWith(who, backup)
			r.change(edits.Edit{DemandQPS: new(0.0)})
			r.RunFor(testDoubt / 2)
			r.newLeader()
			r.expect(r.leader().Config().Counted(), "the cloud hasn't been counted")
			if lands { // and the rig fails if that is over the budget
				r.stranger().Launch(held, node.Never, func(provider.Outcome, error) {})
			}
			r.RunFor(time.Second)
			r.await("the whole pool", testDoubt/2+20*time.Second, func() bool { return r.steady() && r.billed == r.initial.Budget })
			r.expect(!slices.ContainsFunc(r.sent, func(x provider.Request) bool { return x.Token == held.Token }), "it was sent again")
		}
	})
}

func TestARestoreFromALogWithAnOpenLaunchGetsItsOutcome(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(7, 100))
	held := r.holdUpALaunch()
	r.restoreWith(ownFolder, r.controllers[0].Snapshot())
	r.RunFor(time.Minute)
	r.await("the whole pool", 20*time.Second, func() bool { return r.steady() && r.billed == r.initial.Budget })
	r.stranger().Launch(held, node.Never, func(provider.Outcome, error) {}) // the rig fails if that is over the budget
	r.RunFor(time.Second)
	r.expect(len(r.sent) == 1 && len(r.leader().Config().Debts) == 0, "%d launches were sent", len(r.sent))
}

func TestARestoreHoldsNothingForALaunchThatAnInformantSawSettled(t *testing.T) {
	withEach(t, informants, func(t *testing.T, who informant) {
		r := onEC2(t, quick(7, 100))
		r.failType("cheap", errRejected)
		backup := r.backUpALaunch(400)
		r.killControllers() // so the informant is of a later epoch
		r.startControllers()
		r.RunFor(70 * time.Second)
		r.restoreWith(who, backup)
		r.expect(len(r.leader().Config().Debts) == 0, "it owes %+v", r.leader().Config().Debts)
	})
}

func TestARestoreKeepsARaisedPriceThatTheCloudDoesNotCap(t *testing.T) {
	t.Parallel()
	restoreAfterAPriceRose(t, false)
	restoreAfterAPriceRose(t, true)
}

func restoreAfterAPriceRose(t *testing.T, thenDropped bool) {
	r := onEC2(t, quick(100, 100))
	backup := r.leader().Snapshot()
	r.change(r.edited(func(c *catalog.Catalog) { c.Types[0].Price, c.Types[1].Price = 16*catalog.Dollar, 2*catalog.Dollar }))
	if thenDropped {
		r.change(r.edited(func(c *catalog.Catalog) { c.Types = c.Types[1:] }))
	}
	r.RunFor(time.Second)
	r.restoreAll(backup)
	c := &r.saved().Catalog
	r.expect(c.Type("dear").Price == 16*catalog.Dollar && c.Type("cheap").Price == catalog.Dollar, "the types are %+v", c.Types)
}

func TestABackupsLowerBudgetIsAPendingCutFromTheFirstVersion(t *testing.T) {
	r := ready(t, quick(5, 0))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.RunFor(10 * time.Second)
	r.restoreAll(backup) // the rig fails at a version that hides the cut
	r.expect(r.billed == r.initial.Budget && !r.cutPending, "the cloud bills %d", r.billed)
}

func TestALateInformantDoesNotHaveTheCloudCountedAgain(t *testing.T) {
	r := onEC2(t, quick(30, 100))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(25 * catalog.Dollar)})
	r.RunFor(time.Second)
	r.dispatchers[0].node.Cut(cut.Rule{})
	r.restoreWith(aDispatcher, backup)
	r.RunFor(80 * time.Second)
	r.dispatchers[0].node.Heal(0)
	r.await("the cut", 10*time.Second, func() bool { return r.latest().Budget == 25*catalog.Dollar })
	r.change(edits.Edit{DemandQPS: new(500.0)})
	r.awaitRating(500, 10*time.Second)
}

// The rig fails at a rent over the budget.
func TestAFoundingUnderANewTagCountsWhatALostClusterLeft(t *testing.T) {
	r := onEC2(t, quick(10, 0))
	r.newTag = true
	r.foundAnew()
	r.RunFor(2 * time.Minute)
	r.expect(r.leader().Config().Predecessors.Bill == r.billed && !r.leader().Config().Founding, "it counts %+v", r.leader().Config().Predecessors)
}

func TestAnOrphanThatWillNotEndHoldsUpOnlyTheMachinesWhoseMoneyItTakes(t *testing.T) {
	r := onEC2(t, quick(7, 100))
	r.pool["left"], r.asked["left"] = store.Machine{}, true
	r.list = func() error { return errServer }
	r.stranger().Launch(provider.Request{Token: "v1", Type: "cheap", MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "left"}}}, node.Never, func(provider.Outcome, error) {})
	r.launch = func(provider.Request) error { return provider.ErrNoReply }
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.protect("left")
	r.list = func() error { return nil }
	r.RunFor(10 * time.Second)
	r.launch = func(provider.Request) error { return nil }
	r.await("the rest of the budget's pool", testDoubt+time.Minute, func() bool { return r.billed == r.initial.Budget })
}

// On EC2 a withdrawal launches. The rig fails at a rent over the budget.
func TestALeaderThatWakesSendsNoRequestThatItsSuccessorHasSettled(t *testing.T) {
	r := onEC2(t, quick(7, 100))
	r.launch = func(provider.Request) error { return provider.ErrNoReply }
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.change(edits.Edit{Budget: new(6 * catalog.Dollar)}) // so the request is withdrawn
	r.RunFor(30 * time.Second)
	stuck, frozen := r.sent[len(r.sent)-1].Token, r.nodes[r.leading()]
	frozen.Cut(fromControllers)
	frozen.Pause()
	r.launch = func(x provider.Request) error {
		if stuck == x.Token {
			return errServer
		}
		return nil
	}
	r.RunFor(10 * time.Second)
	r.await("the whole pool", 3*testDoubt, func() bool { return r.billed == 6*catalog.Dollar })
	r.heal()
	frozen.Resume()
	r.RunFor(10 * time.Second)
}
