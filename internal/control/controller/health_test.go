package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

func TestFirstPoolIsRatedAndThenNothingChanges(t *testing.T) {
	t.Parallel()
	r := ready(t, withoutReserve(settings(100, 3000)))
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
	t.Parallel()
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
	t.Parallel()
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
	victim := sets.Sorted(d.reported)[0]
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

// A zone is a dispatcher and exactly its machines, so none shows up elsewhere to tell of the loss.
func TestALostZoneLeavesTheRatingAndIsReplaced(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*virtual.Node){
		"killed": (*virtual.Node).Kill, "frozen": (*virtual.Node).Pause, "cut off": func(n *virtual.Node) { n.Cut(cut.Rule{}) },
	} {
		for _, withLeader := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", leader too: ", withLeader), func(t *testing.T) {
				r := ready(t, settings(100, 3000))
				before, began, d := r.latest().RatedQPS, r.Now(), r.dispatchers[0]
				lose(d.node)
				if withLeader {
					lose(r.nodes[r.leading()])
				}
				d.unreachable = true
				for name := range d.reported {
					delete(r.running, name)
				}
				r.await("a lower rating", 8*time.Second, func() bool { return r.latest().RatedQPS < 0.8*before })
				r.await("the replacements", began+50*time.Second-r.Now(), func() bool { return r.latest().RatedQPS == before })
			})
		}
	}
}

func TestAnIsolatedDispatcherCostsNoMachine(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before := r.latest().RatedQPS
	r.dispatchers[0].node.Cut(cut.Rule{})
	r.RunFor(5 * time.Second)
	settled := r.Now()
	r.RunFor(4 * time.Minute)
	r.expect(r.count(cloud.Released) == 0 && r.lowestRating(settled) == before, "machines were released, or the rating stayed low")
}

func TestADeathIsSeenAtADispatcherThatIsCutOffFromTheControllers(t *testing.T) {
	r := ready(t, settings(100, 3000))
	d := r.dispatchers[0]
	d.node.Cut(fromControllers)
	r.RunFor(10 * time.Second)
	victim := sets.Sorted(d.reported)[0]
	delete(r.running, victim)
	r.await("its release", 10*time.Second, func() bool { return r.live[victim] == "" })
}

func TestLosingEveryDispatcherForAWhileCostsNoMachine(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before := r.latest().RatedQPS
	for _, d := range r.dispatchers {
		d.node.Kill()
	}
	r.RunFor(5 * time.Minute)
	for _, d := range r.dispatchers {
		d.unreachable = true // machines take a moment to come back
		d.boot()
		r.At(r.Now()+3*time.Second, func() { d.unreachable = false })
	}
	r.await("the first rating", 5*time.Second, func() bool { return r.latest().RatedQPS == before })
	r.expect(r.count(cloud.Released) == 0, "machines were released")
}

func TestAWholePoolThatDiesIsReplaced(t *testing.T) {
	r := ready(t, settings(100, 3000))
	before := r.latest().RatedQPS
	clear(r.running)
	r.await("no rating", 3*time.Second, func() bool { return r.latest().RatedQPS == 0 })
	r.await("a new pool", 47*time.Second, func() bool { return r.latest().RatedQPS == before })
}

func TestANewLeaderDoesNotRateWhatWasMissing(t *testing.T) {
	r := ready(t, settings(100, 3000))
	for _, name := range r.rented("cheap")[:8] {
		delete(r.running, name)
	}
	r.RunFor(3 * time.Second)
	lower, since := r.latest().RatedQPS, len(r.versions)
	r.nodes[r.leading()].Kill()
	r.RunFor(20 * time.Second)
	for _, v := range r.versions[since:] {
		r.expect(v.RatedQPS == lower, "version %d is rated %.0f, and not %.0f", v.Number, v.RatedQPS, lower)
	}
}

func TestAMachineIsReplacedIfItIsSilentMostOfTheTime(t *testing.T) {
	for _, c := range []struct {
		silent, serving time.Duration
		replaced        bool
	}{{1500 * time.Millisecond, 250 * time.Millisecond, true}, {5 * time.Second, time.Second, true}, {time.Second, 2 * time.Second, false}} {
		r := ready(t, settings(100, 3000))
		victim, rented := r.rented("cheap")[0], r.count(cloud.Rented)
		flap := func(span time.Duration) {
			for end := r.Now() + span; r.Now() < end; {
				r.frozen[victim] = true
				r.RunFor(c.silent)
				r.frozen[victim] = false
				r.RunFor(c.serving)
			}
		}
		flap(15 * time.Second)
		r.expect(r.live[victim] != "" && r.count(cloud.Rented) == rented+sets.OneIf(c.replaced), "its replacement wasn't rented first")
		flap(30 * time.Second)
		r.expect((r.live[victim] == "") == c.replaced, "silent for %v in every %v, replaced: %v", c.silent, c.silent+c.serving, !c.replaced)
	}
}

func TestScalingDownKeepsCellsEven(t *testing.T) {
	r := ready(t, settings(100, 5000))
	r.change(edits.Edit{DemandQPS: new(2500.0)})
	r.await("the smaller pool", 3*time.Second, r.steady)
	for _, m := range r.pool {
		r.expect(m.Seat < len(r.pool), "%s has seat %d in a pool of %d", m.Name, m.Seat, len(r.pool))
	}
	r.expect(len(r.undrained) == 0, "released before they had drained: %v", r.undrained)
}

func TestOwnMachinesCountAtNoPrice(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := ready(t, settings(100, 3000))
	before := r.latest()
	r.startOwn("mine", r.initial.Catalog.Types[0], false)
	r.startOwn("mine too", r.initial.Catalog.Types[0], false)
	r.RunFor(5 * time.Second)
	r.expect(r.latest().RatedQPS >= 3000 && r.billed < before.Spend*8/10, "own machines saved nothing")
	r.change(edits.Edit{Drain: "mine"})
	r.expect(r.latest().RatedQPS < 3000, "a drained machine is in the rating")
	r.await("its replacements", 35*time.Second, func() bool { return r.latest().RatedQPS >= 3000 })
}

func TestAutoStaysAheadOfARampAndComesBackDown(t *testing.T) {
	t.Parallel()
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
