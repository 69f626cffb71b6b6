package gateway

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cost"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

// refuser is a dispatcher that refuses every query at once.
type refuser struct{}

func (refuser) Opened(node.Conn)        {}
func (refuser) Closed(node.Conn, error) {}
func (refuser) Frame(c node.Conn, kind byte, b []byte) {
	switch kind {
	case wire.KindPing:
		var p wire.Ping
		_ = p.Parse(b)
		(&wire.Status{Echo: p.Now, Weight: 1e6}).Send(c)
	case wire.KindQuery:
		var q wire.Query
		_ = q.Parse(b)
		(&wire.Reply{Tag: q.Tag, Version: 1, Outcome: wire.Overloaded}).Send(c, 0)
	}
}

// job is a Job with a channel of its own.
type job struct {
	*Job
	answer chan *Job
}

func newJob(q route.Query, c *conn) *job {
	j := &job{answer: make(chan *Job, 1)}
	j.Job = &Job{Query: q, conn: c, collector: j}
	return j
}

func (j *job) collect(ended *Job) { j.answer <- ended }

// refusing is a refuser and three registrars.
type refusing struct {
	*virtual.World
	t          *testing.T
	addr       string
	snapshot   config.Snapshot
	registrars []*virtual.Node
}

func startRefusing(t *testing.T) *refusing {
	c := &refusing{World: virtual.NewWorld(1), t: t}
	c.snapshot.Registrars = c.startRegistrars()
	var err error
	c.addr, err = c.Start(node.Peer{Role: node.Dispatcher, Name: "d"}).Listen("127.0.0.1:7100", func(node.Conn) node.Handler { return refuser{} })
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// startRegistrars kills any that run.
func (c *refusing) startRegistrars() (addrs []string) {
	fresh := c.registrars == nil
	for _, n := range c.registrars {
		n.Kill()
	}
	c.registrars = nil
	for i := range 3 {
		n := c.Start(node.Peer{Role: node.Registrar, Name: fmt.Sprint("r", i)})
		s, err := registrar.New(n, registrar.Options{Listen: fmt.Sprint("127.0.0.1:720", i), Fresh: fresh})
		if err != nil {
			c.t.Fatal(err)
		}
		c.registrars, addrs = append(c.registrars, n), append(addrs, s.Addr())
	}
	return addrs
}

func (c *refusing) startForwarder(name string, ejected func() bool, publish func(State)) (*virtual.Node, *forwarder) {
	n := c.Start(node.Peer{Role: node.Dispatcher, Name: name})
	env := struct{ node.Env }{n} // it can't be hurried, because a test's pace stands for how long a turn takes
	stage := ingress.New(env)
	stage.Use(&c.snapshot)
	f := newForwarder(env, newPool(env, Dispatcher{Addr: c.addr, Ingress: stage, ConfigSnapshot: func() *config.Snapshot { return &c.snapshot }, Ejected: ejected}), publish)
	c.RunFor(time.Second)
	return n, f
}

// beforeARefuser starts a forwarder, with registrars, in front of a refuser.
func beforeARefuser(t *testing.T, ejected func() bool, publish func(State)) (*virtual.World, *virtual.Node, *forwarder) {
	t.Helper()
	c := startRefusing(t)
	n, f := c.startForwarder("g", ejected, publish)
	return c.World, n, f
}

func TestAShunnedDispatchersGatewayIsNotReady(t *testing.T) {
	ejected, ready := false, false
	w, _, _ := beforeARefuser(t, func() bool { return ejected }, func(s State) { ready = s.Ready })
	for _, ejected = range []bool{false, true, false} {
		w.RunFor(time.Second)
		if ready == ejected {
			t.Errorf("ejected %v, and ready %v", ejected, ready)
		}
	}
}

func TestRefusalsDoNotWaitWithACrowdOfReservations(t *testing.T) {
	const deadline = 60 * time.Millisecond
	w, n, f := beforeARefuser(t, nil, func(State) {})
	open, sent := map[*job]time.Duration{}, 0
	node.Every(n, 50*time.Microsecond, func() {
		sent++
		q, _ := route.Pack(fmt.Sprint(sent), 1, []uint64{1}, nil, deadline)
		j := newJob(q, &conn{})
		open[j] = n.Now()
		f.start(j.Job, 0)
	})
	n.EachTurn(func() {
		for j, at := range open {
			if n.Now()-at > deadline/4 {
				t.Fatalf("no answer after %v", n.Now()-at)
			}
			if len(j.answer) > 0 {
				if r := (<-j.answer).result; r.Outcome != wire.Overloaded {
					t.Fatalf("%v: %s", r.Outcome, r.Body)
				}
				delete(open, j)
			}
		}
	})
	w.RunFor(300 * time.Millisecond)
	if sent < 5000 {
		t.Errorf("only %d were sent", sent)
	}
}

func TestABurstOfLongQueriesHoldsUpNoShortOne(t *testing.T) {
	w, n, f := beforeARefuser(t, nil, func(State) {})
	start := func(id string, deadline time.Duration) *job {
		q, _ := route.Pack(id, 1, make([]uint64, 1000), nil, deadline)
		j := newJob(q, &conn{})
		n.Post(func() { f.start(j.Job, 0) })
		return j
	}
	n.SetOwnCores(1)
	n.SetCosts(&virtual.Costs{Main: cost.Prices{cost.Frame: float64(5 * time.Microsecond)}})
	n.SetPace(time.Millisecond)
	var last *job
	for i := range 5000 {
		last = start(fmt.Sprint(i), time.Minute)
	}
	short := start("short", 60*time.Millisecond)
	w.RunFor(15 * time.Millisecond)
	if len(short.answer) == 0 || len(last.answer) != 0 {
		t.Error("the short query should be answered while the burst is still being sent")
	}
	w.RunFor(200 * time.Millisecond)
	if f.backend.(*pool).jobs.count() != 0 {
		t.Errorf("%d queries of the burst have no answer", f.backend.(*pool).jobs.count())
	}
}

func TestAStandingQueueShedsWhatHasWaitedTooLong(t *testing.T) {
	const deadline = 60 * time.Millisecond
	w, n, f := beforeARefuser(t, nil, func(State) {})
	heavy, light := &tenant{id: 1}, &tenant{id: 2}
	for i, c := range []struct {
		owed, waited time.Duration
		tenant       *tenant
		shed         bool
	}{{0, deadline / 3, heavy, false}, {deadline, deadline / 10, heavy, false}, {deadline, deadline / 3, heavy, true}, {deadline, deadline / 3, light, false}} {
		q, _ := route.Pack(fmt.Sprint(i), 1, []uint64{1}, nil, deadline)
		j := newJob(q, &conn{})
		j.tenant, j.lag = c.tenant, c.waited
		n.Post(func() {
			if c.owed > 0 { // and it has for two deadlines
				f.gate = fullGate(heavy)
				for now := deadline; now < 3*deadline; now += deadline / 2 {
					f.gate.Review(now, now)
					f.gate.HasRoom(heavy.party(), 0, deadline)
				}
			}
			f.start(j.Job, c.waited)
		})
		w.RunFor(time.Second)
		if len(j.answer) == 0 || bytes.Equal(j.result.Body, causeNoCPU) != c.shed {
			t.Errorf("%+v: it ended %v: %s", c, j.result.Outcome, j.result.Body)
		}
	}
}

// A client brings the requests that it has queued during a pause on a new connection, which proves nothing of their age.
func TestANewConnectionsRequestIsAsOldAsThePauseJustBeforeIt(t *testing.T) {
	half := registrar.MaxAge/2 + time.Second
	for _, c := range []struct {
		name           string
		pauses         []time.Duration
		between, after time.Duration
		isOverAge      bool
	}{
		{"within the registrars' memory", []time.Duration{half}, 0, afterPause * 9 / 10, false},
		{"past it", []time.Duration{2 * half}, 0, afterPause * 9 / 10, true},
		{"once the queues have drained", []time.Duration{2 * half}, 0, 2 * afterPause, false},
		{"two pauses in a row add up", []time.Duration{half, half}, afterPause / 2, afterPause * 9 / 10, true},
		{"two that are apart don't", []time.Duration{half, half}, 2 * afterPause, afterPause * 9 / 10, false},
	} {
		w, n, f := beforeARefuser(t, nil, func(State) {})
		for _, pause := range c.pauses {
			w.RunFor(c.between)
			n.Pause()
			w.RunFor(pause)
			n.Resume()
		}
		w.RunFor(c.after)
		q, _ := route.Pack("id", 1, []uint64{1}, nil, time.Second)
		j := newJob(q, &conn{})
		n.Post(func() { f.start(j.Job, 0) })
		w.RunFor(time.Second)
		if len(j.answer) == 0 || j.isOverAge() != c.isOverAge || j.result.Outcome != wire.Overloaded {
			t.Errorf("%s: it counts as %v old, and ended %v", c.name, j.started-j.Query.Sent, j.result.Outcome)
		}
	}
}

// A stock request carries no time, so a host that stutters adds one stall before it is read, and one before its answer.
func TestAnUnansweredQueryLeavesTimeForTwoStalls(t *testing.T) {
	const deadline, stall = 250 * time.Millisecond, 90 * time.Millisecond
	for silent, want := range map[node.Role]wire.Outcome{node.Dispatcher: wire.DeadlineExceeded, node.Registrar: wire.Unavailable} {
		w, n, f := beforeARefuser(t, nil, func(State) {})
		n.Cut(cut.Rule{ID: 1, Roles: []node.Role{silent}})
		q, _ := route.Pack("id", 1, []uint64{1}, nil, deadline)
		j := newJob(q, &conn{})
		n.Post(func() { f.start(j.Job, 0) })
		w.RunFor(deadline)
		if len(j.answer) != 0 {
			t.Errorf("with no %s, it ended before its deadline", silent)
		}
		w.RunFor(deadline - 2*stall)
		if len(j.answer) == 0 || (<-j.answer).result.Outcome != want {
			t.Errorf("with no %s, it has not ended %v", silent, want)
		}
	}
}

func TestAQueryThatWasReadLateIsStillRefused(t *testing.T) {
	const deadline = 60 * time.Millisecond
	w, n, f := beforeARefuser(t, nil, func(State) {})
	q, _ := route.Pack("id", 1, []uint64{1}, nil, deadline)
	j := newJob(q, &conn{})
	n.Post(func() { f.start(j.Job, deadline*3/2) })
	w.RunFor(deadline / 4)
	if len(j.answer) == 0 || (<-j.answer).result.Outcome != wire.DeadlineExceeded {
		t.Error("it was not refused at once")
	}
}

func TestAnIDIsJudgedByWhenItCanHaveBeenSentAndByNoMargin(t *testing.T) {
	long.Unraced(t)
	const oldest = registrar.MaxProvedAge + registrar.LongestMemory - registrar.Keep - time.Second
	w, n, f := beforeARefuser(t, nil, func(State) {})
	w.RunFor(registrar.Recent + registrar.LongestMemory)
	for i, c := range []struct {
		age, onItsWay time.Duration
		lag           time.Duration
		want          wire.Outcome
	}{
		{2 * time.Second, oldest - 2*time.Second, 0, wire.Overloaded}, // a slow decode
		{0, oldest, 10 * time.Second, wire.Overloaded},                // a margin of a sixth of the deadline
		{0, oldest + 2*time.Second, 0, wire.Unavailable},
		{2 * time.Second, oldest, 0, wire.Unavailable},
	} {
		q, _ := route.Pack(fmt.Sprint(i), 1, []uint64{1}, nil, time.Minute)
		j := newJob(q, &conn{})
		j.sentAfter = time.Now()
		j.arrived = j.sentAfter.Add(c.onItsWay)
		n.Post(func() {
			f.lag.smooth = c.lag
			f.start(j.Job, c.age)
		})
		w.RunFor(time.Second)
		if len(j.answer) == 0 || j.result.Outcome != c.want {
			t.Errorf("%+v: it ended %v: %s", c, j.result.Outcome, j.result.Body)
		}
	}
}
