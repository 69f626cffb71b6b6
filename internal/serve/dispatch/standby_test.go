package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

// keepStalling pauses dispatchers together for 50 ms, three times a second, until the returned function is called.
func (r *rig) keepStalling(names ...string) (cure func()) {
	return r.stutter(50*ms, time.Second/3, names...)
}

func (r *rig) stutter(stopped, period time.Duration, names ...string) (cure func()) {
	cured := false
	var stall func()
	stall = func() {
		if cured {
			return
		}
		for _, name := range names {
			r.nodes[name].Pause()
			r.world.At(r.world.Now()+stopped, r.nodes[name].Resume)
		}
		r.world.At(r.world.Now()+period, stall)
	}
	stall()
	return func() { cured = true }
}

func TestALoneCellLeavesAHostThatKeepsStalling(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, pool)
	r.oneCell()
	var cure func()
	if share := r.play(2500, func() { cure = r.keepStalling("a") }, 2*time.Second); share < 0.99 {
		t.Errorf("%.2f%% in time", 100*share)
	}
	for range 30 {
		r.world.RunFor(time.Second)
		if r.working("a") > 0 {
			t.Fatalf("at %v, %d machines are back on the host that stalls", r.world.Now(), r.working("a"))
		}
	}
	cure()
	r.world.RunFor(30 * time.Second)
	if r.working("b") > 0 {
		t.Errorf("after the cure the standby has %d machines", r.working("b"))
	}
}

func TestAStarvedHostLosesItsCellAtOnceAndForAsLongAsItStarves(t *testing.T) {
	for phase := time.Duration(0); phase < wire.PingEvery; phase += 7 * ms {
		t.Run(phase.String(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, pool)
			r.oneCell()
			r.world.RunFor(phase)
			r.stutter(90*ms, 2*wire.PingEvery, "a") // in step with the pings
			for r.world.RunFor(850 * ms); r.world.Now() < 30*time.Second; r.world.RunFor(time.Second) {
				if !r.dispatchers["a"].Ejected() {
					t.Fatalf("at %v it isn't ejected", r.world.Now())
				}
			}
		})
	}
}

func TestAStarvedGatewaysLatePingsAreNotLaidToTheStandby(t *testing.T) {
	t.Parallel()
	r := newRig(t, pool)
	r.oneCell()
	gateway := r.start(node.Dispatcher, "gateway")
	router := route.New(gateway, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(*route.Result) {}})
	node.Every(gateway, 100*ms, func() { // or it would be idle, and ping seldom
		router.Send(&route.Query{Due: gateway.Now(), Deadline: deadline, Reserved: true, Rows: wire.Rows{Count: 1}})
	})
	r.world.RunFor(time.Second)
	r.stutter(90*ms, 100*ms, "a")
	for range 20 {
		gateway.Cut(cut.Rule{ID: 1})
		r.world.RunFor(90 * ms)
		gateway.Heal(1)
		r.world.RunFor(10 * ms)
	}
	if !r.dispatchers["a"].Ejected() {
		t.Error("the starved dispatcher has kept its machines")
	}
}

func TestALoneCellStaysIfTheStandbyStarvesToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, pool)
	r.oneCell()
	r.stutter(90*ms, 103*ms, "a")
	r.world.RunFor(50 * ms)
	r.stutter(90*ms, 103*ms, "b")
	for range 30 {
		r.world.RunFor(300 * ms)
		if r.dispatchers["a"].Ejected() {
			t.Fatalf("at %v it has left its machines to the standby", r.world.Now())
		}
	}
}

func TestALoneCellStaysIfTheStandbyStallsToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, pool)
	r.oneCell()
	r.keepStalling("a", "b")
	for range 100 {
		r.world.RunFor(300 * ms)
		if r.working("b") > 0 {
			t.Fatalf("at %v the standby has %d machines", r.world.Now(), r.working("b"))
		}
	}
}

// dialing is a node that counts its dials.
type dialing struct {
	*virtual.Node
	dials *int
}

func (n dialing) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	*n.dials++
	return n.Node.Dial(addr, role, h)
}

func TestALoneCellBacksOffFromHostsThatStallInTurn(t *testing.T) {
	for _, turn := range []time.Duration{7 * time.Second, 10 * time.Second, 13 * time.Second} {
		t.Run(turn.String(), func(t *testing.T) {
			t.Parallel()
			const lasts = 10 * time.Minute
			r, dials := newRig(t, pool), 0
			r.oneCell()
			spec := machine.Spec{Name: "watched", Type: r.snapshot.Catalog.Types[0], Membership: r.snapshot.Membership}
			watched := machine.New(dialing{r.start(node.Worker, spec.Name), &dials}, spec)
			r.world.RunFor(time.Second)

			var moves []string
			at, began := "a", r.world.Now()
			for i := range int(lasts / turn) {
				cure := r.keepStalling([]string{"a", "b"}[i%2])
				for range turn / time.Second {
					r.world.RunFor(time.Second)
					if watched.Dispatcher() != at {
						at = watched.Dispatcher()
						moves = append(moves, fmt.Sprintf("to %q at %v", at, r.world.Now()-began))
					}
				}
				cure()
			}
			// It may go and come back once for each doubling that falls short of a turn.
			if len(moves) == 0 || len(moves) > 7 {
				t.Errorf("%d moves: %v", len(moves), moves)
			}
			// A machine at the standby asks its first choice about every 3 s. One that was told to go asks several times a second.
			if dials > int(lasts/(2*time.Second)) {
				t.Errorf("one machine dialed %d times", dials)
			}
			r.world.RunFor(3 * time.Minute)
			if r.working("a") != len(r.machines)+1 {
				t.Errorf("after the cure the first choice has %d machines", r.working("a"))
			}
		})
	}
}

func TestAnEjectedDispatcherTakesMachinesThatHaveNowhereElse(t *testing.T) {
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
			cure()
			if !r.dispatchers["a"].Ejected() || r.dispatchers["b"].Ejected() {
				t.Fatal("the cell hasn't moved")
			}
			if share := r.play(2500, func() { c.fault(r) }, c.excused); share < 0.99 {
				t.Errorf("%.2f%% in time", 100*share)
			}
			if r.dispatchers["a"].Ejected() {
				t.Error("it has the machines, and is still ejected")
			}
		})
	}
}
