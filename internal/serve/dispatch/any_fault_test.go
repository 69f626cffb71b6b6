package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// kill ends a dispatcher or a registrar, and returns what starts it again.
func (r *rig) kill(name string) (restart func()) {
	if r.nodes[name].Self().Role == node.Dispatcher {
		return r.lose(name, "kill")
	}
	r.nodes[name].Kill()
	return func() {
		_, err := registrar.New(r.start(node.Registrar, name), registrar.Options{Listen: "127.0.0.1:720" + name[1:], MayBeFresh: true, MaxKeys: fewKeys})
		must(r.t, err)
	}
}

// harm plays one fault on a node for a while. Faults of different nodes overlap.
func (r *rig) harm(p *rapid.T, name string, length time.Duration) {
	n, how := r.nodes[name], rapid.SampledFrom([]string{"pause", "suspend", "cut", "restart"}).Draw(p, "fault")
	undo := n.Resume
	switch role := n.Self().Role; {
	case how == "cut":
		roles := rapid.SliceOfN(rapid.SampledFrom([]node.Role{node.Client, node.Dispatcher, node.Registrar}), 1, 2).Draw(p, "from")
		n.Cut(cut.Rule{ID: 1, Roles: roles})
		undo = func() { n.Heal(1) }
	case how == "restart" && role != node.Client:
		undo = r.kill(name)
	case how == "suspend":
		n.Pause()
		undo = func() { n.Wake(length) }
	default:
		n.Pause()
	}
	r.world.At(r.world.Now()+length, undo)
}

func TestNoIDGetsTwoResponsesWhateverFailsUnderLongDeadlines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rapid.Check(t, func(p *rapid.T) {
		r := newCells(t, 1, "a", "b")
		slow := &r.snapshot.Catalog.Types[0]
		slow.Slots, slow.Curve = 8, catalog.Curve{{Products: 1, Time: 7 * time.Second}, {Products: 1000, Time: 8 * time.Second}}
		r.snapshot.Workload.Classes[0].Deadline = time.Minute
		r.publish()
		r.addMachine(*slow, 0)
		r.addMachine(*slow, 1)
		r.connect()

		type attempt struct {
			id          int
			sent, ended time.Duration
			outcome     wire.Outcome
		}
		var attempts []*attempt
		var routers []*route.Router
		clients := []string{"x", "y"}
		for _, name := range clients {
			routers = append(routers, route.New(r.start(node.Client, name), route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
				attempts[res.Handle].ended, attempts[res.Handle].outcome = r.world.Now(), res.Outcome
			}}))
		}
		r.world.RunFor(time.Second)

		const step = 100 * ms
		random, wellAt, stopped := r.client.Rand(), map[string]time.Duration{}, map[string][][2]time.Duration{}
		owner := map[*attempt]string{}
		for i := range 300 {
			who := random.IntN(2)
			if n := r.nodes[clients[who]]; r.world.Now() >= wellAt[clients[who]] {
				a := &attempt{id: i/10 + random.IntN(10), sent: r.world.Now()}
				q, _ := route.Pack(fmt.Sprint(a.id, "/", i%3), 1, []uint64{1}, nil, []time.Duration{deadline, 30 * time.Second}[random.IntN(2)])
				a.id = 3*a.id + i%3
				q.Handle, q.Due, attempts, owner[a] = uint64(len(attempts)), n.Now(), append(attempts, a), clients[who]
				n.Post(func() { routers[who].Send(&q) })
			}
			if i%30 == 5 {
				name := rapid.SampledFrom([]string{"a", "b", "x", "y", "r0", "r1", "r2"}).Draw(p, "victim")
				length := rapid.SampledFrom([]time.Duration{200 * ms, 900 * ms, 2 * time.Second, 4600 * ms, 9 * time.Second}).Draw(p, "for")
				if now := r.world.Now(); now > wellAt[name] {
					r.harm(p, name, length)
					wellAt[name], stopped[name] = now+length+ms, append(stopped[name], [2]time.Duration{now, now + length + step})
				}
			}
			r.world.RunFor(step)
		}
		r.world.RunFor(90 * time.Second)

		// A reply that waits for a client which is stopped or cut off has been given, though the attempt seems open.
		openUntil := func(a *attempt) time.Duration {
			for _, name := range []string{owner[a], "a", "b"} {
				for _, span := range stopped[name] {
					if span[0] <= a.ended && a.ended <= span[1] {
						return span[0]
					}
				}
			}
			return a.ended
		}
		for i, a := range attempts {
			if a.ended == 0 {
				p.Fatalf("%+v never ended", a)
			}
			for _, b := range attempts[i+1:] {
				if a.id == b.id && max(a.outcome, b.outcome) <= wire.DeadlineExceeded && b.sent <= max(a.sent+registrar.Window, openUntil(a)) {
					p.Fatalf("two responses: %+v and %+v", a, b)
				}
			}
		}
	})
}
