package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// forgetting is a cloud that no longer lists the instances that have ended, as EC2 after about an hour.
type forgetting struct{ ec2Like }

func (p forgetting) List(page string, done func(provider.Page, error)) {
	p.ec2Like.List(page, func(got provider.Page, err error) {
		got.Instances = slices.DeleteFunc(got.Instances, func(i provider.Instance) bool { return i.Ended })
		done(got, err)
	})
}

func TestACutThatARestoreKeepsEvictsForgottenMachinesFirst(t *testing.T) {
	r := onEC2(t, quick(100, 1000))
	first := sets.Sorted(r.live)
	backup := r.backUpALaunch(2000)
	r.failType("cheap", errRejected)
	r.stranger().Release(first[1:], func([]string, error) {})
	r.RunFor(time.Second)
	r.change(edits.Edit{Budget: new(r.billed)})
	r.RunFor(10 * time.Second)
	r.heal()
	ran := sets.Sorted(r.live)
	r.wrap = func(env node.Env, p provider.Provider) provider.Provider { return forgetting{ec2Like{p, env, r}} } // the trigger
	r.restoreAll(backup)
	r.RunFor(10 * time.Second)
	r.expect(r.stillRented(ran) == len(ran) && len(ran) > 1, "%d of %d machines are left", r.stillRented(ran), len(ran))
}

// fillingPart is a cloud that launches four machines of the first request, and throttles the rest.
type fillingPart struct {
	provider.Provider
	token *string
}

func (p fillingPart) Launch(r provider.Request, expires time.Duration, done rentDone) {
	*p.token = cmp.Or(*p.token, r.Token)
	if r.Token != *p.token {
		p.Provider.Launch(r, expires, done)
		return
	}
	r.Machines = r.Machines[:4]
	p.Provider.Launch(r, expires, func(o provider.Outcome, err error) {
		o.Refusal = provider.ErrThrottled
		done(o, err)
	})
}

func TestARestoreKeepsTheRestOfAPartlyFilledRequestWhoseRepeatIsThrottled(t *testing.T) {
	r, token := onEC2(t, quick(100, 500)), ""
	r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
		return ec2Like{fillingPart{p, &token}, env, r}
	}
	r.killControllers()
	r.startControllers()
	r.RunFor(10 * time.Second)
	backup, ran := r.backUpALaunch(2000), sets.Sorted(r.live)
	var first time.Duration
	r.launch = func(provider.Request) error {
		if first == 0 {
			first = r.Now()
		}
		if r.Now() < first+3*time.Second { // the trigger
			return fmt.Errorf("%w: %w", provider.ErrRejected, provider.ErrThrottled)
		}
		return nil
	}
	r.restoreAll(backup)
	r.RunFor(10 * time.Second)
	r.expect(r.stillRented(ran) == len(ran), "%d of %d machines are left", r.stillRented(ran), len(ran))
}

// The rig fails at a rent over the budget.
func TestAnUpgradesWaitForListingsOutlastsAChangeOfLeader(t *testing.T) {
	r := onEC2(t, settings(40, 1000))
	old := r.leader().Snapshot()
	r.launchFor(0, time.Second)
	listedAt := r.Now() + 50*time.Second
	r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
		return unlisting{ec2Like{p, env, r}, listedAt}
	}
	r.startOnFormat4(old)
	r.nodes[2].Kill()
	r.leader().member.Yield() // the trigger
	r.RunFor(5 * time.Second)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(time.Minute)
}

func TestATokenThatARestoreGaveUpStaysVoidOnceItsTenantHasAnother(t *testing.T) {
	r := ready(t, settings(10, 500))
	monday := r.leader().Snapshot()
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	tuesday := r.leader().Snapshot()
	r.restoreAll(monday) // the trigger
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: r.saved().Tenants.Index("web") < 0, TokenHash: tokenHash(2)}})
	r.restoreAll(tuesday)
	r.expect(!honours(r.saved().Tenants, tokenHash(1)), "the first token works again")
}

func TestAVoidTokenCannotBeIssuedAgain(t *testing.T) {
	r := ready(t, settings(10, 500))
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	r.expectRefusal(edits.Edit{Tenant: &edits.TenantEdit{Name: "app", Add: true, TokenHash: tokenHash(1)}}, "stays void")
}

// No rule of the leader's is needed for this, so no fault in one can break it.
func TestTheSavedStateRefusesARequestInAnEpochThatHasNotCountedTheCloud(t *testing.T) {
	r := ready(t, settings(100, 500))
	s, err := store.Open(r.leader().Snapshot())
	r.must(err)
	save := func(edit func(*store.Change)) error {
		d := store.NewDraft(&s.Config)
		d.Note("a change")
		edit(&d.Change)
		return s.SaveDraft(d)
	}
	request := func(ch *store.Change) {
		ch.Requests = []provider.Request{{Token: fmt.Sprint(ch.Base), MaxPrice: 1, Machines: []provider.Machine{{Name: "m"}}}}
	}
	r.must(save(request))
	r.must(save(func(ch *store.Change) { ch.Lineage = store.Lineage{Cluster: s.Cluster, Epoch: s.Epoch + 1} }))
	r.expect(save(request) != nil, "the earlier epoch's proof was taken")
	r.must(save(func(ch *store.Change) { ch.CountedEpoch = s.Epoch }))
	r.must(save(request))
}

func TestARestoreKeepsMachinesWhoseModelVersionAndTypeItsBackupBothLacks(t *testing.T) {
	long.Test(t)
	t.Parallel()
	restoreBesideANewVersionAndType(t, "ranker/1")
	restoreBesideANewVersionAndType(t, "ranker/2")
}

// The backup lists no models if it has the first version.
func restoreBesideANewVersionAndType(t *testing.T, backedUp string) {
	r := onEC2(t, quick(100, 1500))
	only := func(i int) {
		r.change(r.edited(func(c *catalog.Catalog) { c.Types = r.initial.Catalog.Types[i:][:1] }))
		r.RunFor(time.Minute)
	}
	rollOut := func(id string) {
		r.change(canaryOf(id, 0, 0))
		r.RunFor(time.Minute)
	}
	only(0)
	if backedUp != "ranker/1" {
		rollOut(backedUp)
	}
	backup := r.leader().Snapshot()
	only(1)
	rollOut("ranker/3") // the trigger
	ran := sets.Sorted(r.live)
	r.restoreAll(backup)
	r.expect(r.stillRented(ran) == len(ran) && r.latest().RatedQPS >= 1500, "%d of %d machines are left", r.stillRented(ran), len(ran))
	r.await("the backup's version and type", 10*time.Minute, func() bool {
		return r.steady() && r.runningAs("ranker/3") == 0 && len(r.rented("cheap"))+len(r.saved().Retiring) == 0
	})
}

// The rig fails at a rent beside the orphans.
func TestALeaderThatCannotListRentsNothingWhileOrphansMayBeBilled(t *testing.T) {
	t.Parallel()
	for name, orphan := range map[string]func(*ec2Rig){
		"after a restore": func(r *ec2Rig) {
			r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
				return nameless{ec2Like{p, env, r}, time.Hour}
			}
			r.protect(sets.Sorted(r.live)...)
			r.restoreAll(r.leader().Snapshot())
		},
		"at any time": func(r *ec2Rig) {
			r.protect("left")
			r.pool["left"], r.asked["left"] = store.Machine{}, true
			left := provider.Request{Token: "v1", Type: "dear", MaxPrice: 8 * catalog.Dollar, Machines: []provider.Machine{{Name: "left"}}}
			r.stranger().Launch(left, node.Never, func(provider.Outcome, error) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := onEC2(t, quick(20, 500))
			orphan(r)
			r.RunFor(2 * time.Minute)
			r.list = func() error { return errServer }
			r.newLeader()
			r.change(edits.Edit{DemandQPS: new(0.0)})
			r.RunFor(20 * time.Second)
			left := r.leader().Status().CountsIn
			r.expect(left != nil && *left == 0, "the operator isn't told that it waits for a listing")
			r.heal()
			r.await("the rest of the budget's pool", time.Minute, func() bool { return r.billed == r.initial.Budget })
		})
	}
}

func TestAWeightThatIsSetAfterARestoreLiftsNoRevocation(t *testing.T) {
	r := ready(t, settings(10, 500))
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}})
	r.RunFor(time.Second)
	r.killControllers()
	r.disks = [3]consensus.MemoryDisk{}
	r.restartDispatchers(r.dispatchers[1:])
	r.dispatchers[0].node.Cut(cut.Rule{})
	r.restoreAll(backup)
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Weight: new(2.0)}})
	r.dispatchers[0].node.Heal(0)
	r.RunFor(15 * time.Second)
	r.expect(defaultRevoked(r.saved().Tenants), "the tenants are %+v", r.saved().Tenants)
}

// The restored version gives them another type, so the dispatchers drop them, and they join again.
func TestARestoreKeepsMachinesOfALaterVersionThatAreRejoining(t *testing.T) {
	r := onEC2(t, quick(100, 1500))
	backup := r.leader().Snapshot()
	r.change(canaryOf("ranker/2", 0, 0))
	r.RunFor(time.Minute)
	ran := sets.Sorted(r.live)
	for _, d := range r.dispatchers {
		d.node.Cut(fromControllers) // so the leader sees none of them attached
	}
	r.restoreAll(backup)
	for _, d := range r.dispatchers {
		d.node.Heal(0)
	}
	r.awaitRating(1500, 10*time.Second)
	r.expect(r.stillRented(ran) == len(ran), "%d of %d machines are left", r.stillRented(ran), len(ran))
}

func TestAnOrphanThatWillNotEndKeepsNoSpareMachine(t *testing.T) {
	r := onEC2(t, quick(40, 1500))
	r.protect("left")
	r.pool["left"], r.asked["left"] = store.Machine{}, true
	left := provider.Request{Token: "v1", Type: "dear", MaxPrice: 8 * catalog.Dollar, Runs: &provider.Runs{ModelID: catalog.ParseModelID("ads/1")}}
	left.Machines = []provider.Machine{{Name: "left"}}
	r.stranger().Launch(left, node.Never, func(provider.Outcome, error) {})
	r.RunFor(time.Second)
	r.restoreAll(r.leader().Snapshot())
	r.change(edits.Edit{DemandQPS: new(100.0)})
	r.await("a smaller pool", 2*time.Minute, func() bool { return len(r.pool) < 5 && r.live["left"] != "" })
}

// tagged is a provider that says which tag it lists.
type tagged struct {
	ec2Like
	tag string
}

func (p tagged) Terms() *provider.Terms {
	terms := p.ec2Like.Terms()
	terms.Tag = p.tag
	return terms
}

func TestATagChangesOnlyWhileNothingIsRented(t *testing.T) {
	r := onEC2(t, quick(40, 1500))
	leadsUnder := func(tag string) bool {
		r.wrap = func(env node.Env, p provider.Provider) provider.Provider { return tagged{ec2Like{p, env, r}, tag} }
		r.newTag = strings.Contains(tag, "{id}")
		r.killControllers()
		r.startControllers()
		r.RunFor(10 * time.Second)
		return r.leading() >= 0
	}
	r.expect(!leadsUnder("shop-{id}"), "a state that has saved no tag, as an earlier release's, took a new one")
	r.expect(leadsUnder("shop") && !leadsUnder("shop-{id}") && leadsUnder("shop"), "the tag isn't kept")
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(10 * time.Second)
	r.expect(leadsUnder("shop-{id}") && r.leader().Config().Tag == "shop-{id}", "the tag can't be changed")
}
