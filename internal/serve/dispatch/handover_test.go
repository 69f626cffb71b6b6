package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cut"
	"larkspur/lab/hollow"
)

// newLoneCell starts some dispatchers, of which the first, a, holds the whole pool.
func newLoneCell(t *testing.T, seed uint64, pool map[string]int, dispatchers ...string) *rig {
	t.Helper()
	r := newCells(t, seed, dispatchers...)
	r.snapshot.Membership.Cells, r.snapshot.RatedQPS = 1, 1
	r.snapshot.Membership.Version++
	r.publishToAll()
	for _, kind := range r.snapshot.Catalog.Types {
		for seat := range pool[kind.Name] {
			r.addMachine(kind, seat)
		}
	}
	r.connect()
	return r
}

// restart stops a dispatcher gracefully, and starts it again at its address.
func (r *rig) restart(name string) {
	n, old := r.nodes[name], r.dispatchers[name]
	n.Post(func() {
		old.Stop(func() {
			n.Exit()
			r.world.At(r.world.Now()+200*ms, func() {
				d, err := dispatch.New(r.start(node.Dispatcher, name), dispatch.Options{Listen: old.Addr(), Controllers: []string{"127.0.0.1:7000"}, CheckFormat: hollow.CheckFormat})
				must(r.t, err)
				r.dispatchers[name] = d
			})
		})
	})
}

// missed counts the queries that got no prediction in time, by what they got.
func (r *rig) missed(within time.Duration) (all int, byCause map[string]int) {
	byCause = map[string]int{}
	for _, s := range r.sent {
		if s.result.Outcome != wire.Predicted {
			all++
			byCause[string(s.result.Body)]++
		} else if s.took > within {
			all++
			byCause["late"]++
		}
	}
	return all, byCause
}

func TestAGracefulRestartOfALoneCellsDispatcherMissesNextToNothing(t *testing.T) {
	for name, c := range map[string]struct {
		pool map[string]int
		qps  int
	}{
		"one machine":   {map[string]int{"small": 1}, 100},
		"two machines":  {map[string]int{"small": 2}, 200},
		"five machines": {map[string]int{"small": 5}, 600},
		"unequal":       {map[string]int{"accel": 1, "small": 2}, 1500},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				r := newLoneCell(t, seed, c.pool, "a", "b", "c", "d")
				for i := range 4 * c.qps {
					r.send(time.Duration(i)*time.Second/time.Duration(c.qps), fmt.Sprint("q", i), 50, deadline, "")
				}
				r.world.RunFor(time.Second)
				r.restart("a")
				r.world.RunFor(4 * time.Second)
				if all, causes := r.missed(deadline); all > len(r.sent)/2000 || r.working("a") != len(r.machines) {
					t.Errorf("seed %d: missed %v, and %d machines are back", seed, causes, r.working("a"))
				}
			}
		})
	}
}

func TestAStandbyPassesOnTheFirstQueryAfterALongSilence(t *testing.T) {
	t.Parallel()
	r := newLoneCell(t, 1, map[string]int{"small": 4}, "a", "b")
	route.New(r.start(node.Client, "other"), route.Options{Seeds: []string{r.dispatchers["a"].Addr()}})
	r.client.Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["a"].Self()}})
	for i := range 3 {
		r.send(time.Second+time.Duration(i)*12*time.Second, fmt.Sprint("q", i), 50, deadline, "")
	}
	r.world.RunFor(30 * time.Second)
	if all, causes := r.missed(deadline); all > 0 {
		t.Errorf("missed %v", causes)
	}
}

func TestAQueryWaitsForAMachineOnlyWhileThePoolIsRated(t *testing.T) {
	t.Parallel()
	r := newLoneCell(t, 1, nil, "a", "b")
	const long = 10 * time.Second
	inVain := r.send(0, "in vain", 50, long, "")
	r.world.RunFor(2 * time.Second)
	r.snapshot.RatedQPS = 0
	r.publishToAll()
	unrated := r.send(10*ms, "unrated", 50, long, "")
	r.world.RunFor(time.Second)
	r.snapshot.RatedQPS = 1
	r.publishToAll()
	served := r.send(10*ms, "served", 50, long, "b")
	r.world.RunFor(300 * ms)
	r.addMachine(r.snapshot.Catalog.Types[0], 0)
	r.world.RunFor(time.Second)
	for i, want := range map[int]struct {
		outcome wire.Outcome
		within  time.Duration
	}{inVain: {wire.Overloaded, 1100 * ms}, unrated: {wire.Overloaded, 10 * ms}, served: {wire.Predicted, 400 * ms}} {
		if s := r.sent[i]; s.result.Outcome != want.outcome || s.took > want.within {
			t.Errorf("query %d ended %v after %v", i, s.result.Outcome, s.took)
		}
	}
	if a, b := r.summaries["a"], r.summaries["b"]; a.Waiting+b.Waiting != 0 {
		t.Errorf("at rest, %d and %d queries are open", a.Waiting, b.Waiting)
	}
}

func (r *rig) publishToAll() {
	r.snapshot.Version++
	r.nodes["controller"].Post(func() {
		for _, d := range r.snapshot.Membership.Dispatchers {
			uplink.SendSnapshot(r.links[d.Name], &r.snapshot)
		}
	})
}
