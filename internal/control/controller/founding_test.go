package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
)

// foundBesideUnlisted loses the cluster, and founds another under a new tag before the cloud lists anything. The rig fails at a rent
// over the budget.
func (e *ec2Rig) foundBesideUnlisted() {
	listedAt, bill := e.Now()+30*time.Second, e.billed
	e.newTag, e.wrap = true, func(env node.Env, p provider.Provider) provider.Provider {
		return unlisting{ec2Like{p, env, e}, listedAt}
	}
	e.foundAnew()
	e.RunFor(2 * time.Minute)
	c := e.leader().Config()
	e.expect(c.Predecessors.Bill == bill && len(c.Requests) == 0, "it counts %+v, and has asked for %+v", c.Predecessors, c.Requests)
}

// launchFromNothing empties the pool for a while, and then fills it.
func (e *ec2Rig) launchFromNothing() {
	e.change(edits.Edit{Budget: new(catalog.Money(0))})
	e.RunFor(2 * time.Minute)
	e.change(edits.Edit{Budget: &e.initial.Budget})
	e.await("the launches", 2*time.Second, func() bool { return e.billed == e.initial.Budget })
}

func TestAFoundingUnderANewTagCountsALostClusterThatIsNotListedYet(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*ec2Rig){
		"after its first launch":     func(*ec2Rig) {},
		"during an outage":           func(e *ec2Rig) { e.outage(false) },
		"after it had an empty pool": (*ec2Rig).launchFromNothing,
	} {
		t.Run(name, func(t *testing.T) {
			e := onEC2(t, quick(10, 0))
			before(e)
			e.foundBesideUnlisted()
		})
	}
}

func TestAServerErrorOnTheFirstLaunchIntoAnEmptyPoolDoesNotStopTheRenting(t *testing.T) {
	t.Parallel()
	e := onEC2(t, quick(10, 0))
	e.launch = func(provider.Request) error {
		e.heal()
		return errServer
	}
	e.launchFromNothing()
}

func TestAFoundingWaitsOneLagUnlessTheOperatorSaysThatItIsTheFirst(t *testing.T) {
	t.Parallel()
	const lag = 30 * time.Second
	for _, saysFirst := range []bool{false, true} {
		for _, newTag := range []bool{false, true} {
			r := newRigOn(t, 1, quick(10, 0), &cloud.Habits{ListLag: lag}, func(r *rig) { r.givenTag, r.newTag, r.saysFirst = true, newTag, saysFirst })
			r.await("the first rent", 2*lag, func() bool { return r.billed > 0 })
			r.expect((r.Now() < lag) == saysFirst, "with a new tag %v and the operator's word %v, it has rented", newTag, saysFirst)
		}
	}
}

// The rig fails at a rent over the budget.
func TestAListingOutweighsTheOperatorsWordThatAClusterIsTheFirst(t *testing.T) {
	t.Parallel()
	e := onEC2(t, quick(10, 0))
	e.saysFirst = true
	e.foundAnew()
	e.RunFor(20 * time.Second)
	c := e.leader()
	e.expect(c.Config().Predecessors.Bill == e.billed && !c.Config().Counted(), "it doesn't wait, and counts %+v", c.Config().Predecessors)
}
