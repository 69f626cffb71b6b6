package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
)

// In all of these tests, the rig fails at a rent over the budget.

// Every answer of the cloud's is the same in both foundings.
func TestAClusterThatIsFoundedAnewCountsUnlistedMachinesThatLeftNoToken(t *testing.T) {
	t.Parallel()
	const lag = time.Minute
	s := settings(40, 0)
	for i := range s.Catalog.Types {
		s.Catalog.Types[i].InstanceTypes = []string{"large"}
	}
	e := new(ec2Rig)
	e.heal()
	newRigOn(t, 1, s, &cloud.Habits{}, func(r *rig) {
		e.rig, r.givenTag = r, true
		r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
			return unlisting{ec2Like{p, env, e}, 2 * lag}
		}
	})
	e.RunFor(lag)
	e.expect(e.billed == 0, "the first start didn't wait")
	e.await("the first pool", 10*time.Second, e.steady)
	lost := e.foundAnew()
	e.RunFor(2 * lag)
	e.expect(e.leader().Config().Predecessors.Bill == s.Budget && e.stillRented(lost) == len(e.live), "the lost cluster's machines aren't counted")
}

func TestADispatcherThatReplacesAllOthersUnderANewNameHoldsUpNoLaunch(t *testing.T) {
	r := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Hour})
	r.await("the first pool", 10*time.Second, r.steady)
	for _, d := range r.dispatchers {
		d.node.Kill()
	}
	r.addDispatcher()
	r.RunFor(time.Second)
	r.launchFor(0, 20*time.Second)
}

func TestAClusterThatIsFoundedAnewCountsMachinesThatNoListingShowsYet(t *testing.T) {
	r := newRigOn(t, 1, settings(40, 0), &cloud.Habits{ListLag: time.Hour})
	r.await("the first pool", 10*time.Second, r.steady)
	r.foundAnew()
	r.RunFor(time.Minute)
}

func TestAClusterThatIsFoundedAnewRentsNothingWhateverBefallsItsLaunches(t *testing.T) {
	for name, fault := range map[string]func(*ec2Rig){
		"nothing":                 func(*ec2Rig) {},
		"a type that is rejected": func(r *ec2Rig) { r.failType("cheap", errRejected) },
		"a type that fails":       func(r *ec2Rig) { r.failType("cheap", errServer) },
		"lost replies, and new leaders": func(r *ec2Rig) {
			r.failType("cheap", provider.ErrNoReply)
			r.RunFor(5 * time.Second)
			r.newLeader()
			r.heal()
			r.RunFor(5 * time.Second)
			r.newLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := onEC2(t, settings(100, 0)) // which takes both types
			lost := r.foundAnew()
			r.wrap = func(env node.Env, p provider.Provider) provider.Provider {
				return unlisting{ec2Like{p, env, r}, r.Now() + 50*time.Second}
			}
			r.killControllers()
			r.startControllers()
			fault(r)
			r.RunFor(2 * time.Minute)
			r.heal()
			r.stranger().Release(lost, func([]string, error) {})
			r.await("its own pool", 10*time.Minute, func() bool { return r.steady() && r.billed > 90*catalog.Dollar })
		})
	}
}

// unlisting is a provider whose listings are empty until a time.
type unlisting struct {
	ec2Like
	until time.Duration
}

func (p unlisting) List(page string, done func(provider.Page, error)) {
	p.ec2Like.List(page, func(got provider.Page, err error) {
		if p.rig.Now() < p.until {
			got.Instances = nil
		}
		done(got, err)
	})
}

// foundingOnEC2 returns a rig that has yet to make its first call.
func foundingOnEC2(t *testing.T, seed uint64, demand float64) *ec2Rig {
	e, s := new(ec2Rig), settings(100, demand)
	for i := range s.Catalog.Types {
		s.Catalog.Types[i].InstanceTypes = []string{"large"}
	}
	e.heal()
	newRigOn(t, seed, s, &cloud.Habits{}, func(r *rig) {
		e.rig, r.wrap = r, func(env node.Env, p provider.Provider) provider.Provider { return ec2Like{p, env, e} }
	})
	return e
}

func TestAFirstRequestWithoutAReplyHoldsUpNoOtherType(t *testing.T) {
	t.Parallel()
	e := foundingOnEC2(t, 1, 7000) // which takes both types
	e.failType("dear", provider.ErrNoReply)
	e.await("the other type", ledger.GiveUpAfter+5*time.Second, func() bool { return len(e.rented("cheap")) > 0 })
	e.heal()
	e.awaitRating(7000, time.Minute)
}

func TestAFirstStartUnderANewTagDoesNotWaitForTheListingsThoughItsFirstRequestFails(t *testing.T) {
	t.Parallel()
	for _, refusal := range []error{errRejected, errServer, nil} {
		e := foundingOnEC2(t, 1, 1000)
		e.failType("cheap", refusal)
		if refusal == nil {
			e.reclaim(0, 0, time.Hour)
		}
		e.await("stand-ins", ledger.GiveUpAfter+5*time.Second, func() bool { return len(e.rented("dear")) > 0 })
	}
}

// outage has the cloud fail the launches of the next 20 s before or after they take effect.
func (r *ec2Rig) outage(takeEffect bool) {
	healed := r.Now() + 20*time.Second
	r.launch = func(provider.Request) error {
		if r.Now() < healed && !takeEffect {
			return errServer
		}
		return nil
	}
	r.outcome = func(_ provider.Request, o provider.Outcome) (provider.Outcome, error) {
		if r.Now() < healed {
			return provider.Outcome{}, errServer
		}
		return o, nil
	}
}

func TestAFirstStartInAnOutageTakesItsOwnRequestsForNoOtherClusters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		e := foundingOnEC2(t, seed, 1000)
		e.outage(seed%2 == 0)
		e.RunFor(25 * time.Second)
		c := e.leader()
		e.expect(e.billed > 0 && len(c.Config().Requests) == 0, "the requests are %+v", c.Config().Requests)
	}
}

func TestAFoundingUnderAUsedTagWaitsOnlyForTheListings(t *testing.T) {
	r := onEC2(t, settings(20, 0))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(2 * time.Minute)
	r.foundAnew()
	r.outage(false)
	r.await("the pool", 20*time.Second+ec2Like{}.Terms().Lag+10*time.Second, func() bool { return r.billed >= 16*catalog.Dollar })
}

func TestAnOpenRequestWhoseMachinesAreListedWaitsForNoOtherListing(t *testing.T) {
	for name, restart := range map[string]func(*ec2Rig){
		"a restart": func(r *ec2Rig) {
			r.killControllers()
			r.restartDispatchers(r.dispatchers[:1])
			r.startControllers()
			r.RunFor(10 * time.Second)
		},
		"a restore": func(r *ec2Rig) { r.restoreAll(r.leader().Snapshot()) },
	} {
		for _, cutFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", cut first: ", cutFirst), func(t *testing.T) {
				t.Parallel()
				r, cut := onEC2(t, quick(100, 500)), edits.Edit{Budget: new(14 * catalog.Dollar)}
				r.outcome = func(provider.Request, provider.Outcome) (provider.Outcome, error) {
					return provider.Outcome{}, provider.ErrNoReply
				}
				r.launchFor(2000, time.Second)
				if cutFirst {
					r.change(cut)
				}
				r.heal()
				rented := r.count(cloud.Rented)
				restart(r)
				if !cutFirst {
					r.awaitRating(2000, 5*time.Second)
					r.change(cut)
				}
				unknown := name == "a restore" // so the cut is said to be met only once the cloud has been counted
				r.await("the cut", 10*time.Second, func() bool { return r.billed == *cut.Budget && (unknown || !r.cutPending) })
				r.await("the word of it", ec2Like{}.Terms().Lag, func() bool { return !r.cutPending })
				r.expect(r.count(cloud.Rented) == rented, "more were rented")
			})
		}
	}
}

func TestARestoreKeepsTheUnlistedMachinesOfItsBackupsOpenRequests(t *testing.T) {
	t.Parallel()
	e := foundingOnEC2(t, 1, 7000) // which takes both types
	e.launch = func(provider.Request) error { return provider.ErrNoReply }
	e.await("both requests", 5*time.Second, func() bool { return len(e.leader().Config().Requests) == 2 })
	backup := e.leader().Snapshot()
	e.heal()
	e.awaitRating(7000, time.Minute)
	ran, listedAt := sets.Sorted(e.live), e.Now()+30*time.Second
	e.wrap = func(env node.Env, p provider.Provider) provider.Provider {
		return unlisting{ec2Like{p, env, e}, listedAt}
	}
	e.restoreAll(backup)
	e.RunFor(25 * time.Second)
	e.expect(e.stillRented(ran) == len(ran) && e.latest().RatedQPS >= 7000, "%d of %d machines are left", e.stillRented(ran), len(ran))
}

func TestNoMachineMakesRoomForAReplacementThatCannotBeRentedYet(t *testing.T) {
	r := onEC2(t, quick(7, 0))
	r.killControllers()
	r.restartDispatchers(r.dispatchers)
	r.startControllers()
	unwell := r.rented("cheap")[:1]
	r.ailments = map[string]func(*config.Machine){unwell[0]: func(m *config.Machine) { m.Degraded = true }}
	r.RunFor(ec2Like{}.Terms().Lag - 5*time.Second)
	r.expect(r.stillRented(unwell) == 1, "it was released")
	r.await("its replacement", 30*time.Second, func() bool { return r.stillRented(unwell) == 0 && r.steady() })
}

// refused is a node's view of a partition that refuses its connections while it lasts.
type refused struct {
	node.Env
	lasts *bool
}

func (e refused) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	if *e.lasts {
		addr = "nobody"
	}
	return e.Env.Dial(addr, role, h)
}

// loseVersionsInAPartition has old disks return after a partition that refused the connections of some of the three dispatchers.
func loseVersionsInAPartition(t *testing.T, cutOff, newcomers int, lasting time.Duration) {
	r, partitioned := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Hour}), false
	for _, d := range r.dispatchers[:cutOff] {
		d.uplink.Close()
		d.uplink = uplink.New(refused{d.node, &partitioned}, uplink.Options{
			Controllers: peers, Self: config.Dispatcher{Name: d.name, Addr: d.name},
			OnSnapshot: func(v *config.Snapshot) { d.snapshot = v }, Summarize: d.summarize,
		})
	}
	r.await("the first pool", 10*time.Second, r.steady)
	var old [3]consensus.MemoryDisk
	for i := range old {
		old[i] = *r.disks[i].Copy()
	}
	partitioned = true
	r.leader().member.Yield()
	for range newcomers {
		r.addDispatcher()
	}
	r.RunFor(5 * time.Second)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(lasting)
	r.expect(r.billed == r.initial.Budget, "nothing was rented")
	r.killControllers()
	r.restartDispatchers(r.dispatchers[cutOff:])
	r.disks, partitioned = old, false
	r.startControllers()
	_, _ = r.try(edits.Edit{DemandQPS: new(0.0)}, false) // the halt may come first
	r.RunFor(time.Minute)
}

func TestOldDisksRentNothingAfterAPartitionThatRefusedConnections(t *testing.T) {
	loseVersionsInAPartition(t, 3, 0, time.Second)
}

func TestOldDisksRentNothingAfterALongPartitionThatRefusedConnections(t *testing.T) {
	t.Parallel()
	loseVersionsInAPartition(t, 3, 0, 2*time.Minute)
}

func TestOldDisksRentNothingIfTheOnlyWitnessHasRestarted(t *testing.T) {
	loseVersionsInAPartition(t, 2, 0, time.Second)
}

func TestOldDisksRentNothingIfTheOnlyWitnessIsOneThatTheyDoNotKnow(t *testing.T) {
	loseVersionsInAPartition(t, 3, 1, time.Second)
}

func TestDispatchersThatHaveReplacedTheOthersHoldUpNoLaunch(t *testing.T) {
	for _, overlap := range []time.Duration{0, 2 * time.Second} {
		r := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Hour})
		r.await("the first pool", 10*time.Second, r.steady)
		r.addDispatcher()
		r.RunFor(overlap)
		for _, d := range r.dispatchers[:3] {
			d.node.Kill()
		}
		r.RunFor(5 * time.Second)
		r.launchFor(0, time.Second)
	}
}

func TestDisksFromBeforeTheUpgradeRentNothingBesideUnlistedMachines(t *testing.T) {
	r := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Hour})
	r.await("the first pool", 10*time.Second, r.steady)
	old := r.leader().Snapshot()
	r.launchFor(0, time.Second)
	r.startOnFormat4(old)
	_, _ = r.try(edits.Edit{DemandQPS: new(0.0)}, false) // a halt may come first
	r.RunFor(time.Minute)
}
