package dispatch_test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// undatedCover is for how long a copy without a date may be held up, while a majority of registrars keeps its memory.
const undatedCover = 50 * time.Second

// episodeSeeds is how many seeds a test plays: the usual number, unless LARKSPUR_EPISODES names another.
func episodeSeeds(usual int) uint64 {
	seeds, _ := strconv.Atoi(os.Getenv("LARKSPUR_EPISODES"))
	return uint64(cmp.Or(seeds, usual))
}

// Each repeat is sent within the ID window of its first attempt, and then held up where the cluster can't see it. A dated one is
// held for up to four minutes, and an undated one for as long as it is covered.
func TestNoCopyThatIsHeldUpGetsASecondResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	// One outlasts the age at which a query is too old, and the other the time in which a registrar becomes whole.
	for _, fault := range []time.Duration{70 * time.Second, registrar.Recent + 5*time.Second} {
		for seed := range episodeSeeds(40) {
			t.Run(fmt.Sprint("rolling ", seed, " ", fault), func(t *testing.T) {
				t.Parallel()
				e := newEpisode(t, seed)
				e.missOneRegistrarAtATime()
				e.world.At(e.world.Now()+e.span(3*time.Second, 20*time.Second), func() { e.roll(e.random.Perm(3), oneOf(e.random, 1, 2)) })
				e.holdUpCopies(undatedCover, fault, episodeNodes[:4])
			})
			t.Run(fmt.Sprint("any fault ", seed, " ", fault), func(t *testing.T) {
				t.Parallel()
				newEpisode(t, seed).holdUpCopies(registrar.LeastCover, fault, episodeNodes)
			})
		}
	}
}

// missOneRegistrarAtATime keeps cutting each dispatcher from some registrar, so that many keys are won at only two.
func (e *episode) missOneRegistrarAtATime() {
	start := e.world.Now()
	for i := range 100 {
		e.world.At(start+time.Duration(i)*time.Second+e.span(0, time.Second), func() {
			n := e.nodes[oneOf(e.random, "a", "b")]
			n.Cut(cut.Rule{ID: 100 + i, Peers: []node.Peer{e.nodes[oneOf(e.random, episodeRegistrars...)].Self()}})
			e.world.At(e.world.Now()+oneOf(e.random, 50*ms, 400*ms, 3*time.Second), func() { n.Heal(100 + i) })
		})
	}
}

// roll restarts the registrars in that order, each once the last says that it votes, and so many times over.
func (e *episode) roll(order []int, times int) {
	var next func()
	order = slices.Repeat(order, times)
	next = func() {
		if len(order) == 0 {
			return
		}
		name := episodeRegistrars[order[0]]
		order, e.story = order[1:], append(e.story, fmt.Sprint(e.world.Now(), " roll ", name))
		e.nodes[name].Kill()
		e.world.At(e.world.Now()+e.span(ms, time.Second), func() {
			o := registrar.Options{Listen: "127.0.0.1:720" + name[1:], MaxKeys: fewKeys, OnVoting: func() { e.world.At(e.world.Now()+ms, next) }}
			_, err := registrar.New(e.start(node.Registrar, name), o)
			must(e.t, err)
		})
	}
	next()
}

// arrive gives a client a query that its caller sent at that true time, as a gateway would date it.
func (e *episode) arrive(id int, sent time.Duration, dated bool) {
	client := oneOf(e.random, episodeClients...)
	if e.stopped[client] {
		return
	}
	n, age := e.nodes[client], registrar.LeastCover
	if dated {
		age = e.world.Now() - sent
	}
	q, _ := route.Pack(fmt.Sprint(id), 1, []uint64{1}, nil, oneOf(e.random, deadline, deadline, 30*time.Second))
	q.Handle, q.Due, q.Sent = uint64(len(e.attempts)), n.Now(), n.Now()-age
	e.attempts = append(e.attempts, &try{id: id, client: client, sent: sent})
	n.Post(func() { e.routers[client].Send(&q) })
}

// upset pauses, suspends, cuts off or restarts a node, or with the registrars among them a majority of those.
func (e *episode) upset(id int, victims []string, longest time.Duration) {
	names := []string{oneOf(e.random, victims...)}
	if slices.Contains(episodeRegistrars, names[0]) {
		names = oneOf(e.random, names, episodeRegistrars, episodeRegistrars[1:])
	}
	how, length := oneOf(e.random, "pause", "suspend", "cut", "restart", "restart"), oneOf(e.random, 200*ms, 2*time.Second, 9*time.Second, longest)
	e.story = append(e.story, fmt.Sprint(e.world.Now(), " ", how, names, " for ", length))
	for _, name := range names {
		switch n := e.nodes[name]; {
		case e.stopped[name]:
		case how == "cut":
			n.Cut(cut.Rule{ID: id})
			e.world.At(e.world.Now()+length, func() { n.Heal(id) })
		case how == "restart" && n.Self().Role != node.Client:
			e.stop(name, min(length, 2*time.Second), e.kill(name))
		case how == "suspend":
			e.sleep(name, length, length)
		default:
			n.Pause()
			e.stop(name, length, n.Resume)
		}
	}
}

func (e *episode) holdUpCopies(undatedFor, longestFault time.Duration, victims []string) {
	const ids, longest = 400, 4 * time.Minute
	start := e.world.Now()
	for id := range ids {
		first := start + e.span(0, 30*time.Second)
		e.world.At(first, func() { e.arrive(id, first, true) })
		for range 3 {
			sent, dated, held := first+e.span(0, registrar.Window), e.random.IntN(2) == 0, oneOf(e.random, undatedFor, e.span(0, undatedFor))
			if dated {
				held = oneOf(e.random, e.span(0, registrar.Recent), e.span(0, longest))
			}
			e.world.At(sent+held, func() { e.arrive(id, sent, dated) })
		}
	}
	for i := range 1 + e.random.IntN(4) {
		e.world.At(start+e.span(0, time.Minute), func() { e.upset(i, victims, longestFault) })
	}
	e.world.RunFor(longest + 100*time.Second)
	responses := map[int]*try{}
	for _, b := range e.attempts {
		if b.ended == 0 {
			e.t.Fatalf("%+v never ended, after %q", b, e.story)
		}
		if a := responses[b.id]; a != nil && b.outcome.IsResponse() {
			e.t.Fatalf("two responses: %+v and %+v, after %q", a, b, e.story)
		}
		if b.outcome.IsResponse() {
			responses[b.id] = b
		}
	}
	if len(responses) == 0 {
		e.t.Errorf("no attempt had a response, after %q", e.story)
	}
}
