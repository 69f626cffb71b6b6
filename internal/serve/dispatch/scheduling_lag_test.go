package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/long"
)

var largePool = map[string]int{"accel": 16, "mid": 14, "small": 120}

const largeLoad = 11_000

// working is the number of machines that a dispatcher is using.
func (r *rig) working(name string) (machines int) {
	for _, u := range r.summaries[name].Types {
		machines += u.Machines
	}
	return machines
}

// weaken puts a dispatcher on a host that falls further behind for each machine past those that it can carry.
func (r *rig) weaken(name string, carries int) (cure func()) {
	n := r.nodes[name]
	timer := node.Every(n, 50*time.Millisecond, func() {
		n.SetPace(time.Duration(max(0, r.working(name)-carries)) * time.Millisecond)
	})
	return func() {
		timer.Set(node.Never)
		n.SetPace(0)
	}
}

func TestADispatcherOnAWeakHostGivesMachinesAway(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, largePool)
	var cure func()
	if share := r.play(largeLoad, func() { cure = r.weaken("a", 45) }, 2*time.Second); share < 0.99 {
		t.Errorf("%.2f%% in time", 100*share)
	}
	cure()
	r.world.RunFor(10 * time.Second)
	if a, b := r.working("a"), r.working("b"); a != 75 || b != 75 {
		t.Errorf("after the cure the cells have %d and %d machines", a, b)
	}
}

// parkedOnWeakHosts returns what cell a reports as parked, by type, in each summary of its second second on a weak host.
// The limit rises until it meets harm again, so one of them may catch it lifted.
func parkedOnWeakHosts(t *testing.T) (summaries [4]map[string]int) {
	t.Helper()
	r := newRig(t, largePool)
	r.play(largeLoad, func() {
		r.weaken("a", 45)
		r.weaken("b", 45)
		r.world.RunFor(time.Second)
		for i := range summaries {
			r.world.RunFor(time.Second / 4)
			all := r.working("a")
			summaries[i] = map[string]int{}
			for _, u := range r.summaries["a"].Types {
				summaries[i][u.Type], all = u.Parked, all+u.Parked
			}
			if all != 75 {
				t.Errorf("of 75 machines, %d are parked or working", all)
			}
		}
	}, 0)
	return summaries
}

func TestParkedMachinesAreReported(t *testing.T) {
	long.Test(t)
	t.Parallel()
	summaries, few := parkedOnWeakHosts(t), 0
	for _, parked := range summaries {
		if parked["accel"]+parked["mid"]+parked["small"] < 10 {
			few++
		}
	}
	if few > 1 {
		t.Errorf("parked: %v", summaries)
	}
}

func TestWeakHostsServeWhatTheyCan(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, largePool)
	// They keep up with 60% of the pool, which is 70% of this load.
	if share := r.play(largeLoad, func() { r.weaken("a", 45); r.weaken("b", 45) }, 1500*time.Millisecond); share < 0.6 {
		t.Errorf("%.2f%% in time", 100*share)
	}
}

func TestAStallOrASlowNetworkParksNothingForLong(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"stall": func(r *rig) {
			r.nodes["a"].Pause()
			r.world.At(r.world.Now()+45*time.Millisecond, r.nodes["a"].Resume)
		},
		"slow network": func(r *rig) {
			r.nodes["a"].SetPace(16 * time.Millisecond)
			r.nodes["b"].SetPace(16 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, largePool)
			r.play(largeLoad/2, func() { fault(r) }, 0)
			if a, b := r.working("a"), r.working("b"); a != 75 || b != 75 {
				t.Errorf("the cells use %d and %d machines", a, b)
			}
		})
	}
}

func TestMachinesOnASlowPathGetTimeForIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, largePool)
	slowPath := func() {
		for seat := range 14 {
			r.nodes[fmt.Sprint("small-", seat)].SetPace(22 * time.Millisecond)
		}
	}
	if share := r.play(largeLoad, slowPath, time.Second); share < 0.995 {
		t.Errorf("%.2f%% in time", 100*share)
	}
}
