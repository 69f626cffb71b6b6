package dispatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

func TestARepeatThatSleptAndReachesOnlyANewDispatcherGetsNoResponse(t *testing.T) {
	const length = 9 * time.Second
	r, table := newRig(t, few), outcomes{}
	r.nodes["b"].Cut(cut.Rule{ID: 1, Peers: []node.Peer{{Role: node.Client, Name: "x"}}})
	x := r.sender("x", table)
	x.send(0, "same", time.Minute, "a")
	r.world.RunFor(4 * time.Second)
	called := x.Now()
	x.Pause()
	r.world.RunFor(length)
	r.nodes["a"].Pause()
	r.nodes["b"].Heal(1)
	x.Wake(length)
	r.world.RunFor(2 * time.Second)
	x.post("same", time.Minute, "b", func(q *route.Query) { q.Due = called })
	r.world.RunFor(5 * time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Unavailable)
}

// The dispatcher's sleeps are each too short to close a connection, and the client is cut off and sees none of them.
func TestManyShortSleepsOfADispatcherDoNotHideItsClients(t *testing.T) {
	const nap, naps = 900 * ms, 10
	r, table := newRig(t, few), outcomes{}
	x, y, b := r.sender("x", table), r.sender("y", table), r.nodes["b"]
	r.world.RunFor(time.Second)
	x.Cut(cut.Rule{ID: 1})
	for range naps {
		b.Pause()
		r.world.RunFor(nap)
		b.Wake(nap)
		r.world.RunFor(150 * ms)
	}
	r.world.RunFor(3 * time.Second)
	y.send(0, "same", time.Minute, "")
	r.world.RunFor(4 * time.Second)
	called := x.Now()
	x.Pause()
	r.world.RunFor(naps * nap)
	r.nodes["a"].Pause()
	x.Heal(1)
	x.Wake(naps * nap)
	r.world.RunFor(2 * time.Second)
	x.post("same", time.Minute, "b", func(q *route.Query) { q.Due = called })
	r.world.RunFor(5 * time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Unavailable)
}

// The registrars' clocks show that the client has not slept since it took the query.
func TestAQueryFromBeforeARestartGoesThereThoughNoOtherDispatcherIsLeft(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	x := r.sender("x", table)
	r.world.RunFor(time.Second)
	called := x.Now()
	r.lose("a", "kill")
	r.lose("b", "kill")()
	r.world.RunFor(2 * time.Second)
	x.post("old", time.Minute, "b", func(q *route.Query) { q.Due = called })
	r.world.RunFor(5 * time.Second)
	expectKinds(t, table["old"], wire.Predicted)
}

func TestAnAnswerThatWaitedForAPausedClientIsNotASecondResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, c := range []struct {
		within, pause time.Duration
		want          []wire.Outcome
	}{
		{deadline, 3 * time.Second, []wire.Outcome{wire.Duplicate, wire.Predicted}},
		{deadline, 9 * time.Second, []wire.Outcome{wire.Duplicate, wire.Unavailable}},
		{deadline, registrar.LongestMemory + time.Second, []wire.Outcome{wire.Predicted, wire.Unavailable}},
		{time.Minute, 4900 * ms, []wire.Outcome{wire.Duplicate, wire.Predicted}},
		{time.Minute, 50 * time.Second, []wire.Outcome{wire.Duplicate, wire.Unavailable}},
		{5 * time.Second, registrar.LongestMemory + 50*time.Second, []wire.Outcome{wire.Predicted, wire.Unavailable}},
	} {
		r, table := newRig(t, few), outcomes{}
		x, y := r.sender("x", table), r.sender("y", table)
		x.send(0, "same", c.within, "a")
		r.world.RunFor(ms)
		x.Pause()
		y.send(c.pause-300*ms, "same", deadline, "b")
		r.world.RunFor(c.pause)
		x.Resume()
		r.world.RunFor(time.Second)
		expectKinds(t, table["same"], c.want...)
	}
}

// The registrars have forgotten the ID by the time that the client wakes, so they would renew it.
func TestAClientsHoldThatLapsedInASleepIsNotRenewed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const length = registrar.LongestMemory + 12*time.Second
	r := newRig(t, few)
	x := r.start(node.Client, "x")
	var router *route.Router
	var hold *route.Hold
	router = route.New(x, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) { hold = router.Hold(res) }})
	r.world.RunFor(time.Second)
	q, _ := route.Pack("same", 1, []uint64{1}, nil, deadline)
	q.Due = x.Now()
	x.Post(func() { router.Send(&q) })
	r.world.RunFor(length)
	if x.Now() > hold.Until() {
		t.Fatal("the hold has lapsed with no fault")
	}
	for until := hold.Until(); hold.Until() == until; {
		r.world.RunFor(ms)
	}
	r.world.RunFor(hold.Until() - x.Now() - 3350*ms) // so that it asks as it wakes
	x.Pause()
	r.world.RunFor(length)
	x.Wake(length)
	for range 100 {
		r.world.RunFor(200 * ms)
		if x.Now() <= hold.Until() {
			t.Fatal("it stands")
		}
	}
}

func TestALongQuerysIDIsKeptForTwoDeadlinesAndThenAsAnyOther(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r, table := newRig(t, few), outcomes{}
	x := r.sender("x", table)
	x.send(0, "same", time.Minute, "a")
	x.send(2*time.Minute+registrar.Cover+registrar.MaxAge, "same", deadline, "b")
	x.send(untilForgotten, "same", deadline, "b")
	r.world.RunFor(untilForgotten + time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Duplicate, wire.Predicted)
}

// Until the registrars can tell a new query from one that waited out the sleep, load is better left with the other.
func TestADispatcherThatWakesTakesNoLoadWhileItWouldRefuseIt(t *testing.T) {
	const length = registrar.Recent + 4*time.Second
	r := newRig(t, few)
	r.nodes["a"].Cut(cut.Rule{ID: 1})
	r.nodes["a"].Pause()
	r.world.RunFor(length)
	for i := range 400 {
		r.send(time.Duration(i)*10*ms, fmt.Sprint("q", i), 20, deadline, "")
	}
	r.nodes["a"].Heal(1)
	r.nodes["a"].Wake(length)
	r.world.RunFor(5 * time.Second)
	for i, s := range r.sent {
		if s.result.Outcome != wire.Predicted {
			t.Fatalf("query %d ended as %v: %s", i, s.result.Outcome, s.result.Body)
		}
	}
}

func TestADispatcherWithoutRegistrarsKeepsItsMachinesForItsPeers(t *testing.T) {
	r := newCells(t, 1, "a", "b")
	r.addSlowMachines(ms, 1000)
	route.New(r.world.Start(node.Peer{Role: node.Dispatcher, Name: "peer"}), route.Options{Seeds: []string{r.dispatchers["a"].Addr()}})
	r.world.RunFor(3 * time.Second)
	had := r.machinesOf("a")
	r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
	r.world.RunFor(3 * time.Second)
	for range 20 {
		r.world.RunFor(500 * ms)
		if had == 0 || r.machinesOf("a") == 0 {
			t.Fatalf("it has %d machines of %d", r.machinesOf("a"), had)
		}
	}
}

func (r *rig) machinesOf(dispatcher string) (n int) {
	for _, u := range r.summaries[dispatcher].Types {
		n += u.Machines
	}
	return n
}

func TestAPinThatWasLostWhileItsClientWasPausedAllowsNoSecondResponse(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	x, y := r.sender("x", table), r.sender("y", table)
	x.send(0, "same", time.Minute, "a")
	r.world.RunFor(ms)
	x.Pause()
	r.world.RunFor(time.Second)
	for _, name := range []string{"a", "r0", "r1", "r2"} {
		r.kill(name)()
	}
	r.world.RunFor(35 * time.Second)
	y.send(0, "same", deadline, "b")
	r.world.RunFor(time.Second)
	x.Resume()
	r.world.RunFor(time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Unavailable)
}

// Every frame to the client waits for longer than a hold stands, as behind a backlog on a slow link, but they keep coming.
func TestEveryResponseOutlastsASlowDownlink(t *testing.T) {
	for fault, want := range map[string]wire.Outcome{"": wire.Predicted, "registrars stall": wire.Predicted, "no machines": wire.Overloaded} {
		r := newCells(t, 1, "a", "b")
		if fault != "no machines" {
			r.addSlowMachines(100*ms, 1000)
		}
		table, link := outcomes{}, new(backlog)
		x := &sender{Node: r.start(node.Client, "x")}
		link.Node = x.Node
		x.router = route.New(link, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) { table["q"] = append(table["q"], *res) }})
		r.world.RunFor(2 * time.Second)
		link.delay = 9 * time.Second
		x.post("q", time.Minute, "a", nil)
		r.world.RunFor(50 * ms)
		if fault == "registrars stall" {
			for _, name := range episodeRegistrars {
				r.nodes[name].Pause()
				r.world.At(r.world.Now()+1200*ms, r.nodes[name].Resume)
			}
		}
		r.world.RunFor(15 * time.Second)
		t.Run(fault, func(t *testing.T) { expectKinds(t, table["q"], want) })
	}
}

// backlog is a client's Env on which each frame comes late, and bytes of it at once.
type backlog struct {
	*virtual.Node
	delay, last time.Duration
}

func (e *backlog) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return e.Node.Dial(addr, role, delayed{h, e})
}

type delayed struct {
	node.Handler
	env *backlog
}

func (h delayed) Frame(c node.Conn, kind byte, body []byte) {
	e, body := h.env, bytes.Clone(body)
	h.Handler.(node.Receiver).Receiving(c)
	e.last = max(e.last+1, e.Now()+e.delay)
	e.NewTimer(func() { h.Handler.Frame(c, kind, body) }).Set(e.last)
}
