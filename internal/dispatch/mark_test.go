package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/node"
	"larkspur/internal/node/cut"
	"larkspur/internal/registrar"
	"larkspur/internal/route"
	"larkspur/internal/wire"
)

// A gateway's copy holds the key at every registrar, never hears so, and gives it back after the mark has met it there.
func TestAMarkOutlastsACopyThatNeverWins(t *testing.T) {
	const ms = time.Millisecond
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
	r.world.RunFor(500 * ms)
	gateway.Heal(1)
	r.world.RunFor(2 * time.Second)
	other.Post(func() { q.Due = other.Now(); router.Send(&q) })
	r.world.RunFor(time.Second)
	if got := r.sent[first].result; got.Outcome != wire.DeadlineExceeded || verdict != registrar.Unknown {
		t.Fatalf("setup: the first copy ended %+v, and the gateway's %v", got, verdict)
	}
	if later != wire.Duplicate {
		t.Errorf("a copy sent 2.5 s after the first client had a way again was %v", later)
	}
}
