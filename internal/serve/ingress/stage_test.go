package ingress_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

const deadline = 60 * time.Millisecond

var noRegistrars = cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}}

// cluster is three registrars, and some stages that have no cell and no protocol.
type cluster struct {
	*virtual.World
	hosts []host
}

type host struct {
	*virtual.Node
	stage *ingress.Stage
}

func newCluster(t *testing.T, seed uint64, stages int) *cluster {
	t.Helper()
	c, snapshot := &cluster{World: virtual.NewWorld(seed)}, &config.Snapshot{}
	for i := range 3 {
		n := c.Start(node.Peer{Role: node.Registrar, Name: fmt.Sprint("r", i)})
		s, err := registrar.New(n, registrar.Options{Listen: fmt.Sprint("127.0.0.1:720", i), Fresh: true, MaxKeys: 1 << 26})
		if err != nil {
			t.Fatal(err)
		}
		snapshot.Registrars = append(snapshot.Registrars, s.Addr())
	}
	for i := range stages {
		n := c.Start(node.Peer{Role: node.Dispatcher, Name: fmt.Sprint("d", i)})
		c.hosts = append(c.hosts, host{n, ingress.New(n)})
		c.hosts[i].stage.Use(snapshot)
	}
	c.RunFor(time.Second)
	return c
}

// attempt is both sides of one query. It notes what the stage does to it.
type attempt struct {
	key      uint64 // 0 if it has no ID
	shed     []byte
	doubtful bool
	pins     bool
	takes    time.Duration // to score
	gives    wire.Outcome  // as its call's result

	host    host
	query   ingress.Query
	steps   []string
	outcome wire.Outcome
}

func (h host) send(a *attempt) *attempt {
	a.host = h
	h.Post(func() {
		now := h.Now()
		a.query.Open(ingress.Terms{Due: now, Deadline: deadline, Shed: a.shed}, a, a)
		var id *ingress.ID
		if a.key != 0 {
			request := registrar.Request{Key: registrar.KeyOf(nil, a.key, wire.Digest{}), Attempt: h.Rand().Uint32(), SentAfter: now, By: now + deadline}
			id = &ingress.ID{Request: request, Doubtful: a.doubtful}
		}
		h.stage.Admit(now, &a.query, id)
	})
	return a
}

func (a *attempt) note(step string) { a.steps = append(a.steps, step) }

func (a *attempt) Start(now time.Duration) {
	a.note("start")
	a.host.NewTimer(func() { a.query.End(a.host.Now(), a.gives) }).Set(now + a.takes)
}

func (a *attempt) Refuse(now time.Duration) {
	a.note("refuse")
	a.query.End(now, wire.Overloaded)
}

func (a *attempt) Respond(now time.Duration) {
	a.outcome = a.query.Check(now)
	a.note("respond")
	a.query.Release()
}

func (a *attempt) Pinned(ok bool) bool {
	a.note(fmt.Sprint("pinned ", ok))
	return ok
}

func (a *attempt) Defer(time.Duration)                   { a.note("defer") }
func (a *attempt) Cancel(time.Duration, ingress.Failure) { a.note("cancel") }
func (a *attempt) Won(bool)                              { a.note("won") }
func (a *attempt) PinBy() (time.Duration, bool)          { return a.host.Now() + time.Second, a.pins }

func TestAQueryPassesTheGatesInOrder(t *testing.T) {
	const usedKey, newKey, soon = 1, 2, 10 * time.Millisecond
	busy := []byte("no CPU")
	for _, c := range []struct {
		name     string
		attempt  *attempt
		cutAfter time.Duration // if it isn't 0, the registrars are cut off then
		want     wire.Outcome
		steps    []string
	}{
		{"usual", &attempt{key: newKey, takes: soon}, 0, wire.Predicted, []string{"start", "won", "respond"}},
		{"no ID, and no registrars", &attempt{takes: soon}, 1, wire.Predicted, []string{"start", "respond"}},
		{"scores wait for the ID", &attempt{key: newKey}, 0, wire.Predicted, []string{"start", "won", "respond"}},
		{"a refusal waits for the ID", &attempt{key: newKey, shed: busy}, 0, wire.Overloaded, []string{"refuse", "won", "respond"}},
		{"a refused repeat", &attempt{key: usedKey, shed: busy}, 0, wire.Duplicate, []string{"refuse", "cancel", "respond"}},
		{"a scored repeat", &attempt{key: usedKey}, 0, wire.Duplicate, []string{"start", "cancel", "respond"}},
		{"a doubtful repeat uses no machine", &attempt{key: usedKey, doubtful: true}, 0, wire.Duplicate, []string{"defer", "cancel", "respond"}},
		{"a doubtful first attempt", &attempt{key: newKey, doubtful: true}, 0, wire.Predicted, []string{"defer", "won", "start", "respond"}},
		{"a spent ID invites no retry", &attempt{key: newKey, gives: wire.Unavailable}, 0, wire.Overloaded, []string{"start", "won", "respond"}},
		{"no verdict", &attempt{key: newKey}, 1, wire.Unavailable, []string{"start", "cancel", "respond"}},
		{"a hold is renewed", &attempt{key: newKey, takes: 3 * registrar.Window}, 0, wire.Predicted, []string{"start", "won", "respond"}},
		{"a hold lapses", &attempt{key: newKey, takes: 2 * registrar.Window}, soon, wire.Unavailable, []string{"start", "won", "cancel", "respond"}},
		{"a pin", &attempt{key: newKey, pins: true}, 0, wire.Predicted, []string{"start", "won", "pinned true", "respond"}},
		{"no pin", &attempt{key: newKey, pins: true, takes: 2 * soon}, soon, wire.Unavailable, []string{"start", "won", "pinned false", "cancel", "respond"}},
	} {
		w := newCluster(t, 1, 2)
		w.hosts[1].send(&attempt{key: usedKey})
		w.RunFor(time.Second)
		a := w.hosts[0].send(c.attempt)
		if c.cutAfter > 0 {
			w.RunFor(c.cutAfter)
			w.hosts[0].Cut(noRegistrars)
		}
		w.RunFor(4 * registrar.Window)
		if a.outcome != c.want || !slices.Equal(a.steps, c.steps) {
			t.Errorf("%s: it ended %v, after %q", c.name, a.outcome, a.steps)
		}
	}
}

func TestEveryAttemptEndsOnceAndEveryIDHasOneResponseAtMost(t *testing.T) {
	for seed := range uint64(20) {
		w, random := newCluster(t, seed, 3), rand.New(rand.NewPCG(seed, 0))
		var attempts []*attempt
		for i := range 600 {
			a := &attempt{key: uint64(1 + i/3 + random.IntN(5)), doubtful: random.IntN(4) == 0, pins: random.IntN(4) == 0}
			a.takes = time.Duration(random.ExpFloat64() * float64(deadline))
			if random.IntN(4) == 0 {
				a.shed = []byte("no CPU")
			}
			attempts = append(attempts, w.hosts[random.IntN(3)].send(a))
			w.RunFor(time.Duration(random.IntN(2)) * time.Millisecond)
			if paused := w.hosts[random.IntN(3)]; random.IntN(100) == 0 {
				paused.Pause()
				w.RunFor(time.Duration(random.Int64N(int64(2 * registrar.Window))))
				paused.Resume()
			}
		}
		w.RunFor(2 * registrar.Window)
		responses := map[uint64]int{}
		for _, a := range attempts {
			if slices.Index(a.steps, "respond") != len(a.steps)-1 {
				t.Fatalf("seed %d: an attempt went through %q", seed, a.steps)
			}
			if a.outcome.IsResponse() {
				responses[a.key]++
			}
			if responses[a.key] > 1 {
				t.Fatalf("seed %d: ID %d has a second response", seed, a.key)
			}
		}
		if len(responses) < 150 {
			t.Errorf("seed %d: only %d IDs had a response", seed, len(responses))
		}
	}
}
