package control

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/catalog"
	"larkspur/internal/lab/cloud"
	"larkspur/internal/node"
	"larkspur/internal/node/cut"
	"larkspur/internal/plan"
)

func TestFirstPoolIsRatedAndThenNothingChanges(t *testing.T) {
	r := ready(t, settings(100, 3000))
	first := r.latest()
	r.expect(first.RatedQPS >= 3000 && first.RatedQPS >= 0.8*r.leader().Config().Rating.LimitQPS, "rated at %.0f", first.RatedQPS)
	r.qps = func(time.Duration) float64 { return 3000 }
	r.RunFor(5 * time.Minute)
	r.expect(r.latest() == first, "an idle cluster saved versions")
}

func TestDeadMachinesLeaveTheRatingAndAreReplaced(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before, dead := r.latest().RatedQPS, r.rented("cheap")[:8]
	for _, name := range dead {
		delete(r.running, name)
	}
	r.await("a lower rating", 3*time.Second, func() bool { return r.latest().RatedQPS < 0.8*before })
	r.RunFor(30 * time.Second)
	r.expect(r.live[dead[0]] == "" && r.latest().RatedQPS < 0.8*before, "the dead are still rented, or booting machines count")
	r.await("the replacements", 15*time.Second, func() bool { return r.latest().RatedQPS == before })
	for _, m := range r.pool {
		r.expect(m.Seat < len(r.pool), "%s has seat %d in a pool of %d", m.Name, m.Seat, len(r.pool))
	}
}

func TestParkedMachinesLeaveTheRatingAndAreNotReplaced(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before, rented := r.latest().RatedQPS, r.count(cloud.Rented)
	r.speeds, r.parked = map[string]float64{"cheap": 1}, map[string]int{"cheap": 1}
	r.await("a lower rating", 5*time.Second, func() bool { return r.latest().RatedQPS < 0.8*before })
	r.RunFor(time.Minute)
	r.expect(r.count(cloud.Rented) == rented && r.count(cloud.Released) == 0, "the pool changed")
	clear(r.parked)
	r.await("the first rating", 8*time.Second, func() bool { return r.latest().RatedQPS == before })
}

func TestABriefFreezeCostsNoMachine(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before := r.latest().RatedQPS
	r.frozen[r.rented("cheap")[0]] = true
	r.RunFor(5 * time.Second)
	r.expect(r.latest().RatedQPS < before, "a frozen machine is in the rating")
	clear(r.frozen)
	r.await("the first rating", time.Second, func() bool { return r.latest().RatedQPS == before })
	r.expect(r.count(cloud.Released) == 0, "it was released")
}

var fromControllers = cut.Rule{Roles: []node.Role{node.Controller}}

func TestDispatcherFaultsCostNoMachineAndNoRating(t *testing.T) {
	for name, fault := range map[string]func(r *rig, d *standIn){
		"killed":               func(_ *rig, d *standIn) { d.node.Kill() },
		"restarted":            func(_ *rig, d *standIn) { d.node.Kill(); d.boot() },
		"frozen":               func(_ *rig, d *standIn) { d.node.Pause(); d.unreachable = true },
		"cut from workers":     func(_ *rig, d *standIn) { d.unreachable = true },
		"cut from controllers": func(_ *rig, d *standIn) { d.node.Cut(fromControllers) },
		"cut from controllers as its machines come back": func(r *rig, d *standIn) {
			d.unreachable = true
			r.RunFor(5 * time.Second)
			d.unreachable = false
			d.node.Cut(fromControllers)
		},
		"cut from controllers, whose leader then dies": func(r *rig, d *standIn) {
			d.node.Cut(fromControllers)
			r.nodes[r.leading()].Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, settings(100, 3000))
			before, began := r.latest().RatedQPS, r.Now()
			fault(r, r.dispatchers[0])
			r.RunFor(4 * time.Minute)
			r.expect(r.count(cloud.Released) == 0 && r.lowestRating(began) == before, "machines were released, or the rating fell")
		})
	}
}

func TestAMachineThatDiesWithItsDispatcherIsReplaced(t *testing.T) {
	r := ready(t, settings(100, 3000))
	d := r.dispatchers[0]
	victim := sortedKeys(d.reported)[0]
	d.node.Kill()
	delete(r.running, victim)
	r.await("its release", 15*time.Second, func() bool { return r.live[victim] == "" })
}

func TestACellThatDiesWithItsDispatcherLeavesTheRating(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before, d := r.latest().RatedQPS, r.dispatchers[0]
	d.node.Kill()
	for name := range d.reported {
		delete(r.running, name)
	}
	r.await("a lower rating", 5*time.Second, func() bool { return r.latest().RatedQPS < 0.8*before })
}

func TestALeaderThatIsCutOffStepsAside(t *testing.T) {
	for _, from := range []node.Role{node.Cloud, node.Dispatcher} {
		r := ready(t, settings(100, 3000))
		before := r.latest().RatedQPS
		r.nodes[r.leading()].Cut(cut.Rule{Roles: []node.Role{from}})
		delete(r.running, r.rented("cheap")[0])
		r.await("a lower rating", 10*time.Second, func() bool { return r.latest().RatedQPS < before })
		r.await("the replacement", 45*time.Second, func() bool { return r.latest().RatedQPS == before })
	}
}

func TestATargetStandsWhileThePoolMovesTowardsIt(t *testing.T) {
	before := &situation{Settings: settings(100, 3000), Dispatchers: 2, Stock: make([]stock, 2), Free: 100 * catalog.Dollar}
	previous := newMoves(before, plan.Plan{Pool: plan.Pool{"dear": 9}}) // not what the planner would say now
	after := *before
	after.Stock = []stock{{Coming: 4, HeldPrice: 32 * catalog.Dollar}, {}}
	if got := choose(&after, previous).rent; !slices.Equal(got, []int{5, 0}) {
		t.Fatalf("it rents %v", got)
	}
	after.Stock[0].SoldOut = true
	if got := choose(&after, previous).rent; got[1] == 0 {
		t.Fatalf("with its type sold out, it rents %v", got)
	}
}

func TestScalingDownKeepsCellsEven(t *testing.T) {
	r := ready(t, settings(100, 5000))
	r.change(Edit{DemandQPS: new(2500.0)})
	r.await("the smaller pool", 3*time.Second, r.steady)
	for _, m := range r.pool {
		r.expect(m.Seat < len(r.pool), "%s has seat %d in a pool of %d", m.Name, m.Seat, len(r.pool))
	}
	r.expect(len(r.undrained) == 0, "released before they had drained: %v", r.undrained)
}

func TestOwnMachinesCountAtNoPrice(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before := r.latest()
	for seat, name := range []string{"mine", "mine too"} {
		r.running[name], r.own[name] = cloud.Machine{Name: name, Type: r.initial.Catalog.Types[0], Seat: seat}, true
	}
	r.RunFor(5 * time.Second)
	r.expect(r.latest().RatedQPS >= 3000 && r.billed < before.Spend*8/10, "own machines saved nothing")
	r.change(Edit{Drain: "mine"})
	r.expect(r.latest().RatedQPS < 3000, "a drained machine is in the rating")
	r.await("its replacements", 35*time.Second, func() bool { return r.latest().RatedQPS >= 3000 })
}

func TestAutoStaysAheadOfARampAndComesBackDown(t *testing.T) {
	s := settings(100, 1000)
	s.Auto = true
	r := ready(t, s)
	first := r.billed
	r.qps = func(now time.Duration) float64 { return 1000 + 2*max(0, now.Seconds()-120) }
	for r.Now() < 15*time.Minute {
		r.RunFor(time.Second)
		// The start of a ramp can't be foreseen, so the first minutes of it aren't judged.
		r.expect(r.Now() < 4*time.Minute || r.latest().RatedQPS >= r.qps(r.Now()), "the load is %.0f", r.qps(r.Now()))
	}
	r.qps = func(time.Duration) float64 { return 1000 }
	r.await("a small pool again", 6*time.Minute, func() bool { return r.billed <= first*12/10 })
}
