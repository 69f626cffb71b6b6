package controller

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// In all of these the rig fails the test at the instant at which the cloud could bill more than the budget.

func readyOn(t *testing.T, s store.Settings, habits cloud.Habits) *rig {
	t.Helper()
	r := newRigOn(t, 1, s, &habits)
	r.await("the first pool", 10*time.Second, r.steady)
	return r
}

func TestALaggingListingFreesNoMoneyForANewLeader(t *testing.T) {
	for _, lag := range []time.Duration{5 * time.Second, time.Hour} {
		r := readyOn(t, settings(50, 500), cloud.Habits{ListLag: lag})
		r.change(edits.Edit{DemandQPS: new(0.0)})
		r.RunFor(time.Second)
		old := r.leader()
		old.member.Yield()
		r.await("the largest pool", time.Minute, func() bool { return r.steady() && r.leader() != old })
		r.expect(r.billed == 50*catalog.Dollar && r.count(cloud.Rented) == len(r.pool), "%d rents bill %d", r.count(cloud.Rented), r.billed)
	}
}

func TestTheCapIsReservedWhileTheSpotPriceIsLow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := readyOn(t, settings(30, 100), cloud.Habits{})
	setSpotPrice := func(cents catalog.Money) []string {
		warned, err := r.cloud.SetSpotPrice("cheap", cents*catalog.Dollar/100)
		r.must(err)
		return warned
	}
	setSpotPrice(60)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(5 * time.Minute)
	r.expect(len(r.rented("cheap")) == 30, "%d machines with a cap of $1 were rented for $30", len(r.rented("cheap")))
	r.expect(len(setSpotPrice(100)) == 0 && len(setSpotPrice(101)) == 30, "the wrong machines were warned")
	r.RunFor(5 * time.Minute)
	r.expect(len(r.rented("cheap")) == 0 && len(r.rented("dear")) == 3 && r.latest().RatedQPS > 0, "the pool is %v", r.live)
}

func TestASlowLaunchHoldsUpNeitherTheLeaderNorACut(t *testing.T) {
	r := readyOn(t, settings(50, 3000), cloud.Habits{})
	term := r.leader().leader.term
	r.around = func(_ int, rent rentCall, done rentDone) { r.At(r.Now()+20*time.Second, func() { rent(done) }) }
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.await("the releases", 2*time.Second, func() bool { return r.billed <= 10*catalog.Dollar })
	r.RunFor(10 * time.Second)
	r.expect(r.cutPending, "the cut counts as met while a launch is on its way")
	r.await("the cut", 10*time.Second, func() bool { return !r.cutPending })
	r.expect(r.leader().leader.term == term, "the leader changed")
}

func TestADeposedLeadersLaunchMayLandAnHourLate(t *testing.T) {
	t.Parallel()
	r := readyOn(t, settings(100, 2000), cloud.Habits{})
	var held rentCall
	r.around = func(leader int, rent rentCall, _ rentDone) {
		r.around, held = nil, rent
		r.nodes[leader].Cut(cut.Rule{Roles: []node.Role{node.Controller, node.Dispatcher}})
	}
	r.change(edits.Edit{DemandQPS: new(5000.0)})
	r.RunFor(6 * time.Second)
	r.change(edits.Edit{Budget: new(15 * catalog.Dollar)})
	r.await("the smaller pool", time.Minute, r.steady)
	rented, released, answered := r.count(cloud.Rented), r.count(cloud.Released), false
	r.RunFor(time.Hour)
	held(func(_ provider.Outcome, err error) { answered = err == nil })
	r.RunFor(time.Minute)
	r.expect(answered && r.count(cloud.Rented) == rented && r.count(cloud.Released) == released, "the pool changed")
}

func TestTheMinimumBillKeepsItsMoney(t *testing.T) {
	r := readyOn(t, settings(30, 0), cloud.Habits{MinimumBill: time.Minute})
	r.reclaim(0.5, 0, 0)
	r.RunFor(20 * time.Second)
	r.leader().member.Yield()
	r.RunFor(35 * time.Second)
	r.expect(r.count(cloud.Rented) == 30, "replacements were rented beside the minimum bill")
	r.await("the replacements", 8*time.Second, func() bool { return len(r.live) == 30 })
}

func TestCallsKeepUpWithTheRateLimitsWithoutHammeringThem(t *testing.T) {
	limit := cloud.Limit{Burst: 10, PerSecond: 0.5}
	r := readyOn(t, settings(50, 500), cloud.Habits{Rents: limit, Releases: limit})
	wait := time.Duration(float64(50-len(r.live)-limit.Burst)/limit.PerSecond)*time.Second + 3*time.Second
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.await("every launch", wait, func() bool { return len(r.live) == 50 })
	r.expect(r.count(cloud.Answered) < 2*int(wait.Seconds()), "it took %d requests", r.count(cloud.Answered))
	r.await("the largest pool", time.Minute, r.steady)
	r.expect(r.count(cloud.Released) == 0, "the wait was taken for a failed boot")
	r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	r.await("the cut", 44*time.Second, func() bool { return !r.cutPending })
}

func TestAPartialFillIsKeptAndTheRestIsRentedAsAnotherType(t *testing.T) {
	r := readyOn(t, settings(100, 2000), cloud.Habits{})
	neighbor, request := r.stranger(), provider.Request{Token: "theirs", Type: "cheap", MaxPrice: catalog.Dollar}
	for i := range 30 { // half of the quota
		request.Machines = append(request.Machines, provider.Machine{Name: fmt.Sprint("theirs-", i)})
	}
	neighbor.Cluster = "neighbor"
	neighbor.Launch(request, node.Never, func(provider.Outcome, error) {})
	r.RunFor(time.Second)
	r.change(edits.Edit{DemandQPS: new(4000.0)})
	r.await("the demand", time.Minute, func() bool { return r.latest().RatedQPS >= 4000 })
	r.expect(len(r.rented("cheap")) == 30 && len(r.rented("dear")) > 0, "the pool is %v", r.live)
	r.expect(r.cloud.Running("theirs-0"), "another cluster's machine was released")
}

// Earlier releases saved a machine as requested, without a token, and rented it by its name.
func TestMachinesThatAnEarlierReleaseRequestedAreRentedOnce(t *testing.T) {
	r := ready(t, settings(100, 2000))
	c, rented := r.leader(), r.count(cloud.Rented)
	r.cloudNode.Kill()
	r.RunFor(2 * time.Second)
	r.store.Entries = append(r.store.Entries, cloud.Entry{At: r.Now(), Event: cloud.Rented, Name: "old-0", Type: "cheap", Price: catalog.Dollar})
	r.billed, r.live["old-0"] = r.billed+catalog.Dollar, "cheap"
	const machine = `{"name":"old-%d","type":"cheap","seat":%[1]d,"price":1000000,"stage":"requested"}`
	settings := c.state.Settings
	settings.DemandQPS, settings.Pool = 0, map[string]int{"cheap": rented + 2}
	command := fmt.Appendf(nil, `{"format":2,"base":%d,"settings":%s,"put":[%s,%s]}`,
		c.state.Version.Number, store.Encode(settings), fmt.Sprintf(machine, 0), fmt.Sprintf(machine, 1))
	c.member.Propose(command, func(any, error) {})
	r.RunFor(time.Second)
	r.startCloud()
	r.await("both machines", time.Minute, func() bool { return r.pool["old-0"].Stage == store.Serving && r.pool["old-1"].Stage == store.Serving })
	r.expect(r.count(cloud.Rented) == rented+2 && r.count(cloud.Released) == 0, "%d were rented", r.count(cloud.Rented)-rented)
}

func TestTheSavedStateRefusesARequestThatDoesNotFit(t *testing.T) {
	r := ready(t, settings(30, 0))
	r.cloudNode.Pause()
	r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	saved, victim := &r.leader().state.Config, r.leader().Config().Pool()[0]
	victim.Stage = store.Evicted
	_, err := saved.After(&store.Change{
		Base: saved.Version.Number, Put: []store.Machine{victim, {Name: "new", Type: "cheap", Price: catalog.Dollar, Stage: store.Requested}},
		Requests: []provider.Request{{Token: "new", MaxPrice: catalog.Dollar, Machines: []provider.Machine{{Name: "new"}}}},
	})
	r.expect(err != nil && strings.Contains(err.Error(), "could bill $31.00"), "it ended with %v", err)
}

func TestARefusedTypeDoesNotWaitInTheQueue(t *testing.T) {
	t.Parallel()
	r := readyOn(t, settings(100, 500), cloud.Habits{Rents: cloud.Limit{Burst: 1, PerSecond: 0.01}})
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(10 * time.Second)
	queued := func(machineType string) int { return r.leader().Config().Counts()[machineType][store.Requested] }
	r.expect(queued("cheap") > 10 && queued("dear") > 0, "nothing is queued")
	_, err := r.cloud.SetSpotPrice("cheap", 2*catalog.Dollar)
	r.must(err)
	r.await("the cheap machines to leave the queue", 3*time.Second, func() bool { return queued("cheap") == 0 })
}

// Only a refusal tells that a type can't be had, and a full budget must give up a machine to ask.
func TestAFullBudgetSeldomGivesUpAMachineToTryARefusedType(t *testing.T) {
	t.Parallel()
	r := readyOn(t, settings(24, 0), cloud.Habits{})
	_, err := r.cloud.SetSpotPrice("cheap", 2*catalog.Dollar)
	r.must(err)
	r.RunFor(4 * time.Minute)
	released := r.count(cloud.Released)
	r.RunFor(10 * time.Minute)
	r.expect(r.count(cloud.Released)-released <= 2, "%d machines were given up", r.count(cloud.Released)-released)
	_, err = r.cloud.SetSpotPrice("cheap", catalog.Dollar)
	r.must(err)
	r.await("the cheap type", 8*time.Minute, func() bool { return len(r.rented("cheap")) == 24 })
}

func TestARequestSurvivesASnapshot(t *testing.T) {
	r := newRigOn(t, 1, settings(30, 1000), &cloud.Habits{})
	r.around = func(int, rentCall, rentDone) {}
	r.await("a request", 10*time.Second, func() bool { return len(r.leader().Config().Requests) > 0 })
	read, err := store.Open(r.leader().Snapshot())
	r.must(err)
	r.expect(reflect.DeepEqual(read.Requests, r.leader().Config().Requests) && read.Liability() == r.latest().Spend, "it has %+v", read.Requests)
}
