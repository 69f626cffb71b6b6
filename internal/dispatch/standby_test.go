package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/node"
	"larkspur/internal/node/cut"
)

// keepStalling pauses dispatchers together for 50 ms, three times a second, until the returned function is called.
func (r *rig) keepStalling(names ...string) (cure func()) {
	cured := false
	var stall func()
	stall = func() {
		if cured {
			return
		}
		for _, name := range names {
			r.nodes[name].Pause()
			r.world.At(r.world.Now()+50*ms, r.nodes[name].Resume)
		}
		r.world.At(r.world.Now()+time.Second/3, stall)
	}
	stall()
	return func() { cured = true }
}

func TestALoneCellLeavesAHostThatKeepsStalling(t *testing.T) {
	t.Parallel()
	r := newRig(t, pool)
	r.oneCell()
	var cure func()
	if share := r.play(2500, func() { cure = r.keepStalling("a") }, 2*time.Second); share < 0.99 {
		t.Errorf("%.2f%% in time", 100*share)
	}
	for range 30 {
		if r.world.RunFor(time.Second); r.working("a") > 0 {
			t.Fatalf("at %v, %d machines are back on the host that stalls", r.world.Now(), r.working("a"))
		}
	}
	cure()
	if r.world.RunFor(30 * time.Second); r.working("b") > 0 {
		t.Errorf("after the cure the standby has %d machines", r.working("b"))
	}
}

func TestALoneCellStaysIfTheStandbyStallsToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, pool)
	r.oneCell()
	r.keepStalling("a", "b")
	for range 100 {
		if r.world.RunFor(300 * ms); r.working("b") > 0 {
			t.Fatalf("at %v the standby has %d machines", r.world.Now(), r.working("b"))
		}
	}
}

func TestAShunnedDispatcherTakesMachinesThatHaveNowhereElse(t *testing.T) {
	cutFrom := func(roles ...node.Role) func(*rig) {
		return func(r *rig) { r.nodes["b"].Cut(cut.Rule{ID: 1, Roles: roles}) }
	}
	for name, c := range map[string]struct {
		fault   func(*rig)
		excused time.Duration
	}{
		"stopped": {fault: func(r *rig) {
			r.nodes["b"].Post(func() { r.dispatchers["b"].Stop(func() { r.world.At(r.world.Now(), r.nodes["b"].Kill) }) })
		}},
		"cut from clients":    {cutFrom(node.Client, node.Dispatcher), 1500 * ms},
		"cut from registrars": {cutFrom(node.Registrar), 1500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, pool)
			r.oneCell()
			cure := r.keepStalling("a")
			r.world.RunFor(12 * time.Second)
			if cure(); !r.dispatchers["a"].Shunned() || r.dispatchers["b"].Shunned() {
				t.Fatal("the cell hasn't moved")
			}
			if share := r.play(2500, func() { c.fault(r) }, c.excused); share < 0.99 {
				t.Errorf("%.2f%% in time", 100*share)
			}
			if r.dispatchers["a"].Shunned() {
				t.Error("it has the machines, and is still shunned")
			}
		})
	}
}
