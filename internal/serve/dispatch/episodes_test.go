package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
)

// A second response takes several faults at once, and a repeat that meets them. So these runs play faults in bunches, and keep
// many repeats waiting: in their clients before they are sent, and for their callers after they are answered.
func TestNoIDGetsTwoResponsesWhenFaultsComeTogether(t *testing.T) {
	t.Parallel()
	seeds := 150
	if n, err := strconv.Atoi(os.Getenv("LARKSPUR_EPISODES")); err == nil {
		seeds = n
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newEpisode(t, seed).play()
		})
	}
}

// episode is one bunch of faults, and the attempts around it.
type episode struct {
	*rig
	random   *rand.Rand
	routers  map[string]*route.Router
	attempts []*try
	stopped  map[string]bool
	sleeps   [][2]time.Duration
	story    []string
}

// try is one attempt, with true times.
type try struct {
	id          int
	client      string
	sent, ended time.Duration
	unread      time.Duration // for which its caller leaves the answer
	outcome     wire.Outcome
}

var (
	episodeClients    = []string{"x", "y", "z"}
	episodeRegistrars = []string{"r0", "r1", "r2"}
	episodeNodes      = slices.Concat(episodeClients[:2], []string{"a", "b"}, episodeRegistrars)
)

func oneOf[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// addSlowMachines gives each of two cells a machine that takes about that long over any batch, and runs many at once.
func (r *rig) addSlowMachines(takes time.Duration, largestBatch int) {
	kind := &r.snapshot.Catalog.Types[0]
	kind.Slots, kind.Curve = 64, catalog.Curve{{Products: 1, Time: takes}, {Products: largestBatch, Time: takes + takes/8}}
	r.snapshot.Workload.Classes[0].Deadline = time.Minute
	r.publish()
	r.addMachine(*kind, 0)
	r.addMachine(*kind, 1)
}

func newEpisode(t *testing.T, seed uint64) *episode {
	e := &episode{rig: newCells(t, seed, "a", "b"), random: rand.New(rand.NewPCG(seed, 0)), routers: map[string]*route.Router{}, stopped: map[string]bool{}}
	e.addSlowMachines(oneOf(e.random, 5*ms, 5*ms, 7*time.Second, 20*time.Second), 1000)
	for _, name := range episodeClients {
		n := e.start(node.Client, name)
		if name == "x" && e.random.IntN(3) == 0 { // it first hears from b after the faults have begun
			n.Cut(cut.Rule{ID: -1, Peers: []node.Peer{e.nodes["b"].Self()}})
			e.world.At(e.world.Now()+e.span(8*time.Second, 20*time.Second), func() { n.Heal(-1) })
		}
		e.routers[name] = route.New(n, route.Options{Seeds: []string{e.dispatchers["a"].Addr()}, Done: e.ended})
	}
	e.world.RunFor(time.Second)
	return e
}

func (e *episode) span(least, most time.Duration) time.Duration {
	return least + time.Duration(e.random.Int64N(int64(most-least)))
}

// ended gives the outcome to its caller, as a proxy does: later, if the caller is slow, and then only while the ID is held.
func (e *episode) ended(res *route.Result) {
	a := e.attempts[res.Handle]
	a.ended, a.outcome = e.world.Now(), res.Outcome
	if a.unread == 0 {
		return
	}
	if n, hold := e.nodes[a.client], e.routers[a.client].Hold(res); hold != nil {
		n.NewTimer(func() {
			a.ended = e.world.Now()
			if n.Now() > hold.Until() {
				a.outcome = wire.Unavailable
			}
			hold.Release()
		}).Set(n.Now() + a.unread)
	}
}

// call takes a query now, and gives it to the router after a while by the client's own clock.
func (e *episode) call(id int, client string) {
	if e.stopped[client] {
		return
	}
	n, a := e.nodes[client], &try{id: id, client: client, sent: e.world.Now(), unread: oneOf(e.random, 0, 0, e.span(0, 25*time.Second))}
	q, _ := route.Pack(fmt.Sprint(id), 1, []uint64{1}, nil, oneOf(e.random, deadline, 30*time.Second, time.Minute))
	q.Handle, q.Due, e.attempts = uint64(len(e.attempts)), n.Now(), append(e.attempts, a)
	n.NewTimer(func() { e.routers[client].Send(&q) }).Set(n.Now() + oneOf(e.random, 0, e.span(0, 3*time.Second)))
}

// harm plays one kind of fault on some nodes together.
func (e *episode) harm(id int) {
	names := oneOf(e.random, []string{"x"}, []string{"x"}, []string{"a"}, []string{"b"}, episodeRegistrars, episodeRegistrars[1:],
		[]string{oneOf(e.random, episodeNodes...)}, []string{oneOf(e.random, episodeNodes...), oneOf(e.random, episodeNodes...)})
	how := oneOf(e.random, "pause", "suspend", "suspend", "nap", "cut", "restart")
	length := oneOf(e.random, 200*ms, 900*ms, 2*time.Second, 4600*ms, 9*time.Second, 9*time.Second, 18*time.Second)
	e.story = append(e.story, fmt.Sprint(e.world.Now(), " ", how, names, " for ", length))
	for _, name := range names {
		switch n := e.nodes[name]; {
		case how == "cut":
			rule := cut.Rule{ID: id}
			for range e.random.IntN(3) {
				rule.Peers = append(rule.Peers, e.nodes[oneOf(e.random, episodeNodes...)].Self())
			}
			n.Cut(rule)
			e.world.At(e.world.Now()+length, func() { n.Heal(id) })
		case e.stopped[name]:
		case how == "restart" && n.Self().Role != node.Client:
			e.stop(name, min(length, 2*time.Second), e.kill(name))
		case how == "pause" || how == "restart":
			n.Pause()
			e.stop(name, length, n.Resume)
		case how == "nap":
			e.sleep(name, 950*ms, length)
		default:
			e.sleep(name, length, length)
		}
	}
}

func (e *episode) stop(name string, length time.Duration, undo func()) {
	e.stopped[name] = true
	e.world.At(e.world.Now()+length, func() {
		e.stopped[name] = false
		undo()
	})
}

// sleep suspends a node's host for each at a time, with short wakings, until that adds up to total.
func (e *episode) sleep(name string, each, total time.Duration) {
	if n, now := e.nodes[name], e.world.Now(); total > 0 && !e.stopped[name] {
		n.Pause()
		e.sleeps = append(e.sleeps, [2]time.Duration{now, now + each})
		e.stop(name, each, func() { n.Wake(each) })
		e.world.At(now+each+30*ms, func() { e.sleep(name, each, total-each) })
	}
}

// openUntil is how long an attempt counts as open. A host that wakes gives what it has before anyone can tell it that it has slept.
func (e *episode) openUntil(a *try) time.Duration {
	open := a.ended
	for _, s := range slices.Backward(e.sleeps) {
		if s[0] <= open && open <= s[1]+registrar.Window {
			open = s[0]
		}
	}
	return open
}

func (e *episode) play() {
	start := e.world.Now()
	for id := range 300 {
		first := start + e.span(0, 12*time.Second)
		for _, at := range []time.Duration{first, first + oneOf(e.random, e.span(0, registrar.Window), e.span(0, 25*time.Second))} {
			client := oneOf(e.random, episodeClients...)
			e.world.At(at, func() { e.call(id, client) })
		}
	}
	for i := range 2 + e.random.IntN(4) {
		e.world.At(start+7*time.Second+oneOf(e.random, e.span(0, 50*ms), e.span(0, 2*time.Second), e.span(0, 12*time.Second)), func() { e.harm(i) })
	}
	open := func(a *try) bool { return a.ended == 0 }
	e.world.RunFor(65 * time.Second)
	for i := 0; i < 120 && slices.ContainsFunc(e.attempts, open); i++ {
		e.world.RunFor(time.Second)
	}
	firsts, responses := map[int]*try{}, 0
	for _, b := range e.attempts {
		if open(b) {
			e.t.Fatalf("%+v never ended, after %q", b, e.story)
		}
		if b.outcome > wire.DeadlineExceeded {
			continue
		}
		if a := firsts[b.id]; a != nil && b.sent <= max(a.sent+registrar.Window, e.openUntil(a)) {
			e.t.Fatalf("two responses: %+v and %+v, after %q", a, b, e.story)
		}
		firsts[b.id] = b
		responses++
	}
	if responses == 0 {
		e.t.Errorf("no attempt had a response, after %q", e.story)
	}
}
