package dispatch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/long"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// addBackends starts the seats from first on of a pool, each with a simulated backend that wrap has changed.
func (r *rig) addBackends(pool map[string]int, first int, wrap func(env node.Env, b *machine.Backend) worker.Backend) (names []string) {
	for _, kind := range r.snapshot.Catalog.Types {
		for seat := first; seat < first+pool[kind.Name]; seat++ {
			names = append(names, fmt.Sprint(kind.Name, "-", seat))
			env := r.start(node.Worker, names[len(names)-1])
			worker.New(env, worker.Options{Type: kind.Name, Seat: seat, Membership: r.snapshot.Membership, Backend: wrap(env, machine.NewBackend(env, kind, 1))})
		}
	}
	return names
}

// picky is a model that rejects any batch that holds a bad shopper: on arrival, or after it has held a slot for a while.
type picky struct {
	*machine.Backend
	env   node.Env
	after time.Duration
	bad   func(shopper uint64) bool
}

var errUnknown = errors.New("unknown shopper")

func (p picky) spoiled(j *worker.Job) bool {
	return slices.ContainsFunc(j.Parts, func(r wire.Rows) bool { return p.bad(r.Shopper) })
}

func (p picky) Check(j *worker.Job) error {
	if p.after == 0 && p.spoiled(j) {
		return errUnknown
	}
	return p.Backend.Check(j)
}

func (p picky) Start(j *worker.Job) {
	if !p.spoiled(j) {
		p.Backend.Start(j)
		return
	}
	p.env.NewTimer(func() { j.Finish(p.env.Now(), errors.Join(worker.ErrRejected, errUnknown)) }).Set(p.env.Now() + p.after)
}

func TestOnlyTheQueriesThatTheModelRejectsFail(t *testing.T) {
	long.Test(t)
	for _, after := range []time.Duration{0, time.Millisecond} {
		for _, every := range []int{1000, 100, 20} {
			t.Run(fmt.Sprintf("1 in %d, after %v", every, after), func(t *testing.T) {
				r := newRig(t, nil)
				bad := func(shopper uint64) bool { return int(shopper)%every == every-1 }
				r.addBackends(map[string]int{"accel": 8, "mid": 6, "small": 60}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
					return picky{b, env, after, bad}
				})
				r.world.RunFor(2 * time.Second)
				r.play(5000, func() {}, 0)
				var good, lost, poison, unnamed float64
				for i, s := range r.sent {
					switch res := s.result; {
					case res.Outcome == wire.Invalid && (!bad(uint64(i)) || !strings.Contains(string(res.Body), errUnknown.Error()) || res.Model != twotower.Model):
						t.Fatalf("query %d is invalid by %v: %s", i, res.Model, res.Body)
					case bad(uint64(i)):
						poison++
						if res.Outcome != wire.Invalid {
							unnamed++
						}
					default:
						good++
						if res.Outcome != wire.Predicted || s.took > deadline {
							lost++
						}
					}
				}
				t.Logf("%v of %v good queries missed; %v of %v bad ones had no reason", lost, good, unnamed, poison)
				if lost > good/100 || unnamed > poison/100 {
					t.Error("that is over 1%")
				}
			})
		}
	}
}

// upgraded is a second version of the model. Its scores are FP64, and a third of the first version's.
type upgraded struct{ *machine.Backend }

var secondVersion = wire.Model{Name: twotower.Model.Name, Version: "2", Scores: wire.FP64}

func (upgraded) Model() wire.Model { return secondVersion }

func (u upgraded) Start(j *worker.Job) {
	u.Backend.Start(j)
	j.Scores = upgrade(j.Scores)
}

func upgrade(scores []byte) (out []byte) {
	for s := range slices.Chunk(scores, 4) {
		out = binary.LittleEndian.AppendUint64(out, math.Float64bits(wire.FP32.Value(s)/3))
	}
	return out
}

// byVersion checks each answer against the version that it names, and counts the products that each version scored.
func (r *rig) byVersion() map[string]int {
	products := map[string]int{}
	r.client = r.start(node.Client, "client-of-versions")
	r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		if s := &r.sent[res.Handle]; res.Outcome == wire.Predicted {
			products[res.Model.Version] += len(s.want) / 4
			if res.Model == secondVersion {
				s.want = upgrade(s.want)
			} else if res.Model != twotower.Model || !bytes.Equal(res.Body, s.want) {
				r.t.Errorf("query %d names %v, and has other scores", res.Handle, res.Model)
			}
		}
		r.done(res)
	}})
	r.world.RunFor(2 * time.Second)
	return products
}

func TestTwoVersionsShareTheLoadAndNeverAQuery(t *testing.T) {
	half := map[string]int{"accel": 4, "mid": 4, "small": 30}
	for name, c := range map[string]struct {
		pool     map[string]int
		min, max float64 // of the second version's share
	}{"half": {half, 0.45, 0.55}, "one small box": {map[string]int{"small": 1}, 0.001, 0.02}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, half)
			r.addBackends(c.pool, 100, func(_ node.Env, b *machine.Backend) worker.Backend { return upgraded{b} })
			products := r.byVersion()
			for i := range 20 {
				r.send(time.Duration(i)*200*time.Millisecond, fmt.Sprint("large", i), 5000, deadline, "")
			}
			inTime := r.play(5000*c.max+2000, func() {}, 0)
			share := float64(products["2"]) / float64(products["1"]+products["2"])
			if inTime < 0.99 || share < c.min || share > c.max {
				t.Errorf("%.4f in time, and the second version scored %.4f of the products", inTime, share)
			}
			for i, s := range r.sent[:20] {
				if s.result.Outcome != wire.Predicted {
					t.Errorf("large query %d: %v", i, s.result.Outcome)
				}
			}
		})
	}
}

func TestQueriesOfAVersionThatDiesStartAgainOnAnother(t *testing.T) {
	const long = time.Second
	r := newRig(t, nil)
	pool := map[string]int{"mid": 6}
	old := r.addBackends(pool, 0, func(_ node.Env, b *machine.Backend) worker.Backend { return b })
	r.addBackends(pool, 100, func(_ node.Env, b *machine.Backend) worker.Backend { return upgraded{b} })
	products := r.byVersion()
	for i := range 100 {
		r.send(0, fmt.Sprint("q", i), 900, long, "")
	}
	r.world.RunFor(100 * time.Millisecond)
	for _, name := range old {
		r.nodes[name].Kill()
	}
	r.world.RunFor(3 * long)
	if products["1"]+products["2"] != 100*900 || products["2"] < 55*900 {
		t.Errorf("the versions scored %v products", products)
	}
	for name, s := range r.summaries {
		if s.Waiting+s.InFlight != 0 {
			t.Errorf("at rest, %s has %d queries and %d batches open", name, s.Waiting, s.InFlight)
		}
	}
}

func TestHedgesAndRestartsNeverMixVersions(t *testing.T) {
	for seed := range uint64(4) {
		r, pool := newRig(t, nil), map[string]int{"accel": 2, "mid": 2, "small": 8}
		names := r.addBackends(pool, 0, func(_ node.Env, b *machine.Backend) worker.Backend { return b })
		names = append(names, r.addBackends(pool, 100, func(_ node.Env, b *machine.Backend) worker.Backend { return upgraded{b} })...)
		products, random := r.byVersion(), rand.New(rand.NewPCG(seed, 1))
		r.play(1000, func() {
			// Runs of machines freeze together, often all that a cell has of one version.
			for range 30 {
				first := random.IntN(len(names))
				frozen := names[first:min(len(names), first+1+random.IntN(12))]
				for _, name := range frozen {
					r.nodes[name].Pause()
				}
				r.world.RunFor(time.Duration(5+random.IntN(150)) * time.Millisecond)
				for _, name := range frozen {
					r.nodes[name].Resume()
				}
			}
		}, 0)
		if products["1"] == 0 || products["2"] == 0 {
			t.Errorf("seed %d: the versions scored %v products", seed, products)
		}
	}
}

// genuine passes for a model server.
type genuine struct{ upgraded }

func (genuine) Model() wire.Model {
	return wire.Model{Name: "m", Version: "7", Real: true, Scores: wire.FP64}
}

func TestSimulatedMachinesNeverServeInAPoolOfRealOnes(t *testing.T) {
	r, pool := newRig(t, nil), map[string]int{"mid": 4}
	simulated := func(_ node.Env, b *machine.Backend) worker.Backend { return b }
	answers := func() (fromServers, madeUp int) {
		client := r.start(node.Client, fmt.Sprint("client-", r.world.Now()))
		router := route.New(client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
			if res.Model.Real {
				fromServers++
			} else if res.Outcome == wire.Predicted {
				madeUp++
			}
		}})
		r.world.RunFor(2 * time.Second)
		for i := range 20 {
			q, err := route.Pack(fmt.Sprint(r.world.Now(), i), 1, []uint64{1}, nil, deadline)
			must(t, err)
			client.Post(func() { q.Handle, q.Due = uint64(i), client.Now(); router.Send(&q) })
		}
		r.world.RunFor(time.Second)
		return fromServers, madeUp
	}
	expect := func(when string, wantReal, wantMadeUp int) {
		t.Helper()
		if fromServers, madeUp := answers(); fromServers != wantReal || madeUp != wantMadeUp {
			t.Errorf("%s: %d answers are real and %d made up, want %d and %d", when, fromServers, madeUp, wantReal, wantMadeUp)
		}
	}
	r.addBackends(pool, 0, simulated)
	servers := r.addBackends(pool, 10, func(_ node.Env, b *machine.Backend) worker.Backend { return genuine{upgraded{b}} })
	expect("before the controllers know of the real ones", 0, 20)
	r.snapshot.RealModel, r.snapshot.Catalog.Model = true, "m"
	r.publish()
	expect("once they do", 20, 0)
	r.addBackends(pool, 20, simulated)
	expect("after more simulated ones have come", 20, 0)
	for _, name := range servers {
		r.nodes[name].Kill()
	}
	expect("after the real ones have died", 0, 0)
}
