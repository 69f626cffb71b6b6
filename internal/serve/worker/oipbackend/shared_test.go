package oipbackend_test

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// A server may have each version as a model of its own, or numbered within its model.
const apart, numbered = "{model}-{version}", "{model}/versions/{version}"

// sharedBox is a cluster of one shared machine, for the models a, b and c.
type sharedBox struct {
	*testing.T
	*mocktriton.Server
	cluster *tiny.Cluster
	client  *client.Client
	name    string
	leader  standIn
	queries atomic.Int64
	lost    atomic.Bool // the latest news of the machine is that it has left through a fault
	report  atomic.Pointer[wire.Holdings]
}

func offsetOf(model string, version int) float32 { return float32(1000*int(model[0]) + version) }

func newSharedBox(t *testing.T, scheme, layout string, o mocktriton.Options) *sharedBox {
	return startSharedBox(t, scheme, layout, o, 1)
}

func startSharedBox(t *testing.T, scheme, layout string, o mocktriton.Options, slots int, start ...string) *sharedBox {
	return startSharedBoxWithin(t, time.Minute, scheme, layout, o, slots, start...)
}

func startSharedBoxWithin(t *testing.T, loadTimeout time.Duration, scheme, layout string, o mocktriton.Options, slots int, start ...string) *sharedBox {
	b := &sharedBox{T: t}
	b.report.Store(new(wire.Holdings))
	o.Repository = mocktriton.Repository(t.TempDir())
	b.startServer(o)
	models := []string{"a", "b", "c"}
	for _, model := range models {
		b.put(model, 1, mocktriton.Weights{})
	}
	b.cluster = tiny.Start(t, tiny.Options{RealModel: true, Shared: models, Deadline: patience, ServerSlots: slots, Summarized: func(s *config.Summary) {
		for _, m := range s.Machines {
			b.lost.Store(m.Lost)
		}
		for _, h := range s.Holdings {
			b.report.Store(&h.Holdings)
		}
		b.confirm(b.report.Load())
	}})
	address := map[string]string{"http": b.HTTP, "grpc": b.GRPC}[scheme]
	b.name = b.cluster.AddShared(scheme+"://"+address+"/v2/models/"+layout+"?per_row=*", loadTimeout, start...)
	b.client = dial(t, b.cluster.Dispatchers[0].Addr, tiny.Deadline)
	return b
}

func (b *sharedBox) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *sharedBox) startServer(o mocktriton.Options) {
	o.Listen = func(addr string) (net.Listener, error) { return bubble.Listen(b.T, addr) }
	var err error
	b.Server, err = mocktriton.Start(o)
	b.must(err)
	b.Cleanup(b.Close)
}

// put writes a version in both layouts.
func (b *sharedBox) put(model string, version int, w mocktriton.Weights) {
	w.Offset += offsetOf(model, version)
	b.must(b.Repository.Put(model, version, w))
	b.must(b.Repository.Put(fmt.Sprint(model, "-", version), 1, w))
}

func (b *sharedBox) order(ids ...string) {
	first := b.leader.next(ids).Number
	tiny.Eventually(b, "the order is in force", func() bool {
		b.cluster.Order(b.name, b.leader.latest())
		return b.report.Load().Order.Number >= first
	})
}

// confirm answers a report as the leader does, once it has saved the configurations in it. It repeats an order that was lost.
func (b *sharedBox) confirm(h *wire.Holdings) {
	b.leader.save(h.Configs)
	if o := b.leader.latest(); o.Number > h.Order.Number {
		b.cluster.Order(b.name, o)
	}
}

// answers reports whether a version answers a query. Wrong scores fail the test.
func (b *sharedBox) answers(text string) bool {
	first := float32(200 + b.queries.Add(1)) // dispatchers remember the content of a fatal query
	id := catalog.ParseModelID(text)
	r, err := b.client.Score(b.Context(), client.Query{Model: id.Model, ModelVersion: id.Version, Products: []uint64{1}, Features: []float32{first, 0}})
	if version, _ := strconv.Atoi(id.Version); err == nil && r.Scores[0] != first+offsetOf(id.Model, version) {
		b.Errorf("%s gave %v", id, r.Scores)
	}
	return err == nil
}

func (b *sharedBox) awaitAnswers(ids ...string) {
	b.Helper()
	for _, id := range ids {
		tiny.Eventually(b, id+" answers", func() bool { return b.answers(id) })
	}
}

// keepAsking sends a version queries until stop, which returns how many got no answer.
func (b *sharedBox) keepAsking(id string) (stop func() (unanswered int)) {
	var caller sync.WaitGroup
	var stopped atomic.Bool
	unanswered := 0
	caller.Go(func() {
		for ; !stopped.Load(); time.Sleep(2 * time.Millisecond) {
			if !b.answers(id) {
				unanswered++
			}
		}
	})
	stop = func() int {
		stopped.Store(true)
		caller.Wait()
		return unanswered
	}
	b.Cleanup(func() { stop() })
	return stop
}

// awaitFailure waits until some version has failed. It must be that one, for that reason.
func (b *sharedBox) awaitFailure(id, reason string) wire.LoadFailure {
	b.Helper()
	tiny.Eventually(b, id+" fails", func() bool { return len(b.report.Load().Failed) > 0 })
	failed := b.report.Load().Failed
	if len(failed) != 1 || failed[0].String() != id || !strings.Contains(failed[0].Reason, reason) {
		b.Fatalf("only %s should fail, with %q, and the failures are %#v", id, reason, failed)
	}
	return failed[0]
}

func TestAVersionServesWhileTheNextLoadsAndLeavesNoMemoryBehind(t *testing.T) {
	t.Parallel()
	for _, c := range [][2]string{{"http", apart}, {"grpc", apart}, {"http", numbered}} {
		runInVirtualTime(t, c[0]+" "+c[1], func(t *testing.T) {
			b := newSharedBox(t, c[0], c[1], mocktriton.Options{})
			const bias = 7 // the scores are right only if a load keeps the model's configuration
			for _, name := range []string{"a", "a-1", "a-2"} {
				b.must(b.Repository.Configure(name, mocktriton.Config{Bias: bias}))
			}
			b.put("a", 1, mocktriton.Weights{Offset: -bias})
			b.put("a", 2, mocktriton.Weights{Offset: -bias})
			b.order("a/1")
			b.awaitAnswers("a/1")
			if c[1] == numbered { // the machine that reads a new version's configuration pauses the old one, and later ones don't
				b.order("a/1", "a/2")
				b.awaitAnswers("a/2", "a/1")
				b.order("a/1")
				tiny.Eventually(t, "the server has one version", func() bool { return len(b.Index()) == 1 })
			}
			stopFirst := b.keepAsking("a/1")
			b.order("a/1", "a/2")
			b.awaitAnswers("a/2")
			unanswered, stopSecond := stopFirst(), b.keepAsking("a/2")
			b.order("a/2")
			tiny.Eventually(t, "the server has one version", func() bool { return len(b.Index()) == 1 })
			unanswered += stopSecond()
			if unanswered > 0 {
				t.Errorf("%d queries got no answer", unanswered)
			}
			b.order()
			tiny.Eventually(t, "the server is empty", func() bool { return len(b.Index()) == 0 })
		})
	}
}

func TestALoadByGRPCNeverDisplacesAVersionInUse(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", numbered, mocktriton.Options{})
		b.must(b.Repository.Configure("b", mocktriton.Config{Policy: mocktriton.Policy{All: new(struct{})}}))
		b.order("a/1", "b/1")
		b.awaitAnswers("a/1", "b/1")
		stop := b.keepAsking("a/1")
		b.put("a", 2, mocktriton.Weights{})
		b.put("b", 2, mocktriton.Weights{})
		b.order("a/1", "b/1", "a/2", "b/2")
		b.awaitFailure("a/2", "version_policy")
		b.awaitAnswers("b/1", "b/2")
		if unanswered := stop(); unanswered > 0 {
			t.Errorf("%d queries got no answer", unanswered)
		}
	})
}

func TestABadVersionFailsAloneOnASharedServer(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "grpc"} {
		for fault, reason := range map[mocktriton.Fault]string{
			mocktriton.FailsToLoad: "damaged", mocktriton.CrashesInLoad: "went down", mocktriton.CrashesOnQueries: "went down",
		} {
			runInVirtualTime(t, scheme+" "+string(fault), func(t *testing.T) {
				b := newSharedBox(t, scheme, apart, mocktriton.Options{})
				b.put("b", 1, mocktriton.Weights{Fault: fault})
				b.order("a/1", "b/1", "c/1")
				if fault == mocktriton.CrashesOnQueries {
					b.awaitAnswers("c/1")
				}
				b.keepAsking("b/1")
				crashes := fault != mocktriton.FailsToLoad
				if f := b.awaitFailure("b/1", reason); f.Crashed != crashes || f.Absent {
					t.Errorf("the failure is %#v", f)
				}
				if crashes {
					<-b.Closed()
					b.startServer(b.Options)
				}
				b.awaitAnswers("a/1", "c/1") // so it didn't try b/1 again
				b.awaitFailure("b/1", reason)
			})
		}
	}
}

func TestALoadThatHangsHoldsNoOtherUp(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", apart, mocktriton.Options{})
		b.put("a", 1, mocktriton.Weights{Fault: mocktriton.HangsInLoad})
		b.order("a/1", "b/1")
		calm.Within(t, time.Minute/10+excused, "b/1 is loaded", func() bool { return len(b.report.Load().Held) == 1 })
		b.awaitAnswers("b/1")
		tiny.Eventually(t, "the load is overdue", func() bool { return len(b.report.Load().Overdue) == 1 })
	})
}

func TestNoQueryGetsOtherScoresWhateverTheServerDoesBehindItsWorker(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{apart, numbered} {
		runInVirtualTime(t, layout, func(t *testing.T) {
			b := newSharedBox(t, "http", layout, mocktriton.Options{})
			b.order("a/1", "b/1")
			b.awaitAnswers("a/1", "b/1")
			b.Close()
			b.startServer(b.Options)
			b.awaitAnswers("a/1", "b/1")
			b.keepAsking("a/1")

			b.Unload("b")
			b.Unload("b-1")
			b.awaitAnswers("b/1")

			for _, name := range []string{"a", "a-1"} { // someone else renews the model
				b.must(b.Repository.Put(name, 2, mocktriton.Weights{Offset: -1}))
				b.must(b.Load(name, ""))
			}
			if layout == apart {
				b.awaitFailure("a/1", "in the place of")
			} else {
				b.awaitAnswers("a/1")
			}
		})
	}
}

// A machine that is new has no memory of the number that the other machines serve.
func TestAModelWhoseFolderHasGotAHigherNumberIsRefusedByANewMachineToo(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{apart, apart + "/versions/1"} {
		runInVirtualTime(t, layout, func(t *testing.T) {
			b := newSharedBox(t, "http", layout, mocktriton.Options{})
			b.must(b.Repository.Put("a-1", 2, mocktriton.Weights{Offset: -1}))
			b.order("a/1")
			b.keepAsking("a/1")
			if layout == apart {
				b.awaitFailure("a/1", "in the place of")
			} else {
				b.awaitAnswers("a/1")
			}
		})
	}
}

// It passes every trial batch, and each of its queries would keep the other models from the machine for seconds.
func TestANewVersionThatHangsOnRealQueriesIsGivenUp(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.put("a", 1, mocktriton.Weights{Fault: mocktriton.HangsOnQueries})
		b.order("a/1", "b/1")
		b.awaitAnswers("b/1")
		if _, err := b.client.Score(b.Context(), client.Query{Model: "a", Products: []uint64{1}, Features: []float32{200, 0}, Deadline: time.Second}); err == nil {
			t.Fatal("the query was scored")
		}
		b.awaitFailure("a/1", "didn't answer")
		b.awaitAnswers("b/1")
	})
}

func TestAServerWithFixedModelsServesThoseThatItHas(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", numbered, mocktriton.Options{Fixed: true})
		b.must(b.Load("b", ""))
		b.order("a/1", "b/1")
		b.awaitAnswers("b/1")
		if f := b.awaitFailure("a/1", "doesn't have it"); !f.Absent {
			t.Errorf("the failure is %#v", f)
		}
	})
}

func TestAnOrderedNameIsNeverAPath(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.order("a/1/../b-1")
		b.awaitFailure("a/1/../b-1", "is not NAME/VERSION")
	})
}

func TestASharedMachineMeasuresEachVersionsSpeed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", apart, mocktriton.Options{})
		b.put("a", 1, mocktriton.Weights{PerCall: 100 * time.Millisecond, PerProduct: time.Millisecond}) // 300 ms where the curve ends at 6
		b.order("a/1", "b/1")
		tiny.Eventually(t, "both are measured", func() bool { return len(b.report.Load().Costs) == 2 })
		// TestAVersionsCost has the figures.
		h := b.report.Load()
		smallest := func(id string) float64 { return h.Costs[id] * cmp.Or(h.Tilts[id], 1) }
		if h.Costs["a/1"] < 15 || smallest("a/1") <= smallest("b/1") {
			t.Errorf("it reports %+v", h)
		}
	})
}

// Unlike inVirtualTime, bubble.Test fails if a goroutine is left.
func TestASharedMachineThatLeavesKeepsNoChannelToItsServer(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", apart, mocktriton.Options{})
		b.order("a/1")
		b.awaitAnswers("a/1")
	})
}
