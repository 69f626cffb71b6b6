package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/lab/virtual"
	"larkspur/internal/node"
	"larkspur/internal/node/cut"
	"larkspur/internal/registrar"
	"larkspur/internal/route"
	"larkspur/internal/wire"
)

// A gateway's copy holds the key at every registrar, never hears so, and gives it back after the mark has met it there.
// A third copy comes just after that.
func TestAMarkOutlastsACopyThatNeverWins(t *testing.T) {
	r := newRig(t, map[string]int{"accel": 2, "small": 10})
	q, err := route.Pack("x", 0, []uint64{1}, nil, deadline)
	must(t, err)
	gateway, verdict := r.start(node.Dispatcher, "gateway"), registrar.Won
	claimer := registrar.NewClaimer(gateway, r.view.Registrars, func(_ uint64, v registrar.Verdict) { verdict = v })
	var later wire.Outcome
	other := r.start(node.Client, "other")
	router := route.New(other, route.Options{Seeds: []string{r.dispatchers["b"].Addr()}, Done: func(res *route.Result) { later = res.Outcome }})
	r.world.RunFor(time.Second + 20*ms)

	r.nodes["b"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
	r.nodes["a"].Kill()
	first := r.send(0, "x", 1, deadline, "a")
	gateway.Post(func() { claimer.Claim(q.Key, 0, 0, gateway.Now()+2*deadline) })
	r.world.RunFor(700 * time.Microsecond)
	gateway.Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
	r.world.RunFor(500 * ms)
	r.nodes["b"].Heal(1)
	r.world.RunFor(515 * ms)
	gateway.Heal(1)
	r.world.RunFor(3 * ms)
	other.Post(func() { q.Due = other.Now(); router.Send(&q) })
	r.world.RunFor(time.Second)
	if got := r.sent[first].result; got.Outcome != wire.DeadlineExceeded || verdict != registrar.Unknown {
		t.Fatalf("setup: the first copy ended %+v, and the gateway's %v", got, verdict)
	}
	if later != wire.Duplicate {
		t.Errorf("a copy sent 0.5 s after the first client had a way again was %v", later)
	}
}

// One registrar missed the first copy and another is down, so the second copy's client can get no majority's verdict.
func TestAClientThatLearnsOfAnotherCopyGivesNoResponse(t *testing.T) {
	for _, down := range []func(*virtual.Node){(*virtual.Node).Kill, (*virtual.Node).Pause} {
		r, table := newRig(t, few), outcomes{}
		x, y := r.sender("x", table), r.sender("y", table)
		r.nodes["a"].Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["r1"].Self()}})
		r.world.RunFor(time.Second)
		x.send(0, "same", deadline, "a")
		r.world.RunFor(time.Second)
		down(r.nodes["r2"])
		r.nodes["a"].Pause()
		y.send(0, "same", deadline, "a")
		r.world.RunFor(time.Second)
		if got := table["same"]; len(got) != 2 || got[0].Outcome != wire.Predicted || got[1].Outcome != wire.Unavailable {
			t.Errorf("ended as %+v", got)
		}
	}
}
