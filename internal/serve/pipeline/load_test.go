package pipeline_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/tiny"
	"larkspur/lab/twotower"
	"larkspur/lab/virtual/bubble"
)

// These tests run in virtual time, on simulated machines, so they may judge time.

const (
	ms       = time.Millisecond
	deadline = 60 * ms
	listed   = 200 // products in a query
	best     = 40
)

// A machine of heavy scores about 19,000 products a second, and one of light ten times as many.
var curves = map[string]catalog.Curve{
	"light": {{Products: 1, Time: ms / 2}, {Products: 4001, Time: 20*ms + ms/2}},
	"heavy": {{Products: 1, Time: ms}, {Products: 401, Time: 21 * ms}},
}

var simulatedPipelines = []config.Pipeline{
	{Name: "strict", Stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: best}}, TopK: 5},
	{Name: "elastic", Stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: best, Least: 10}}, TopK: 5, Fallback: "light"},
	{Name: "rigid", Stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: best}}, TopK: 5, Fallback: "light"},
	{Name: "guarded", Stages: []config.Stage{{Model: "heavy"}}, TopK: 5, Fallback: "light"},
}

// shop is a cluster, and a client of it that checks every answer.
type shop struct {
	*tiny.Cluster
	t        *testing.T
	machines map[string][]tiny.Node
	cellOf   map[string]*tiny.Dispatcher // that of each model's first machine
	client   tiny.Node
	router   *route.Router
	asks     []*ask // by handle
	counted  config.PipelineUsage
}

// ask is one attempt at a query.
type ask struct {
	id, model  string
	products   []uint64
	top        int
	deadline   time.Duration
	sent, took time.Duration
	ends       int
	outcome    wire.Outcome
	ranked     *wire.Ranked
}

// openShop starts machines in those seats of each model. With one machine each, the two models are in different cells.
func openShop(t *testing.T, light, heavy int) *shop { return openShopWith(t, light, heavy, curves) }

func openShopWith(t *testing.T, light, heavy int, curves map[string]catalog.Curve) *shop {
	s := &shop{t: t, machines: map[string][]tiny.Node{}, cellOf: map[string]*tiny.Dispatcher{}}
	s.Cluster = tiny.Start(t, tiny.Options{Deadline: deadline, Pipelines: simulatedPipelines, Curves: curves, Summarized: func(summary *config.Summary) {
		for i := range summary.Pipelines {
			s.counted.Add(&summary.Pipelines[i])
		}
	}})
	for seat := range light {
		s.add("light", seat)
	}
	for seat := 0; len(s.machines["heavy"]) < heavy; seat++ {
		s.add("heavy", seat)
		if light == 1 && heavy == 1 && s.cellOf["light"] == s.cellOf["heavy"] {
			s.machines["heavy"][0].Kill()
			s.machines["heavy"], s.cellOf["heavy"] = nil, nil
		}
	}
	s.client = tiny.StartNode(t, node.Client, func(env node.Env) {
		s.router = route.New(env, route.Options{Seeds: []string{s.Dispatchers[0].Addr}, Done: s.ended, Stray: func(r *route.Result) {
			t.Errorf("query %s got the response %v after it had ended", s.asks[r.Handle].id, r.Outcome)
		}})
	})
	time.Sleep(3 * time.Second)
	return s
}

func (s *shop) add(model string, seat int) {
	n, name := s.AddMachine(model, seat)
	i := slices.IndexFunc(s.Dispatchers, func(d tiny.Dispatcher) bool { return d.Name == name })
	s.machines[model], s.cellOf[model] = append(s.machines[model], n), cmp.Or(s.cellOf[model], &s.Dispatchers[i])
}

const shopper = 77

// send must run on the client's loop.
func (s *shop) send(a *ask) {
	q, err := route.Pack(a.id, shopper, a.products, nil, cmp.Or(a.deadline, deadline))
	if err != nil {
		s.t.Error(err)
	}
	a.sent, s.asks = s.client.Now(), append(s.asks, a)
	q.Handle, q.Due, q.ModelVersion, q.Top = uint64(len(s.asks)-1), a.sent, wire.Target(a.model, ""), a.top
	s.router.Send(&q)
}

func (s *shop) ended(r *route.Result) {
	a := s.asks[r.Handle]
	a.ends, a.took, a.outcome, a.ranked = a.ends+1, s.client.Now()-a.sent, r.Outcome, r.Ranked
	if a.ends > 1 || a.took > 2*cmp.Or(a.deadline, deadline) {
		s.t.Errorf("query %s has ended %d times, after %v", a.id, a.ends, a.took)
	}
	if r.Ranked != nil {
		s.check(a, r)
	}
}

// check scores the products again, as the answer says that they were.
func (s *shop) check(a *ask, r *route.Result) {
	var products []scored
	for i := range a.products {
		products = append(products, scored{position: i})
	}
	for _, stage := range r.Ranked.Stages {
		products = products[:stage.Rows]
		var ids []uint64
		for _, p := range products {
			ids = append(ids, a.products[p.position])
		}
		q, _ := route.Pack("", shopper, ids, nil, deadline) // which took them before
		for i, score := range wire.Float32s(twotower.AppendAs(stage.Model, nil, &q.Rows)) {
			products[i].score = float64(score)
		}
		slices.SortFunc(products, func(a, b scored) int { return cmp.Or(cmp.Compare(b.score, a.score), a.position-b.position) })
	}
	var got []scored
	for i, score := range wire.Float32s(r.Body) {
		got = append(got, scored{int(r.Ranked.Positions[i]), float64(score)})
	}
	last := r.Ranked.Stages[len(r.Ranked.Stages)-1]
	if !slices.Equal(got, products[:cmp.Or(a.top, 5)]) || last.Model != r.Model || r.Ranked.FellBack != (last.Model.Name == "light" && a.model != "light") {
		s.t.Errorf("query %s got %v from %+v, and should have %v", a.id, got, r.Ranked, products[:cmp.Or(a.top, 5)])
	}
}

func drawProducts(r *rand.Rand, n int) (products []uint64) {
	for range n {
		products = append(products, r.Uint64N(1_000_000))
	}
	return products
}

// load sends queries of that size at random times, and returns them once they have ended. each may send more.
func (s *shop) load(model string, size int, qps float64, span time.Duration, each func(*ask)) (asks []*ask) {
	r, until := rand.New(rand.NewPCG(uint64(qps), uint64(len(s.asks)))), time.Now().Add(span)
	for time.Now().Before(until) {
		a := &ask{id: fmt.Sprint(r.Uint64()), model: model, products: drawProducts(r, size)}
		asks = append(asks, a)
		s.client.Post(func() {
			s.send(a)
			if each != nil {
				each(a)
			}
		})
		time.Sleep(time.Duration(r.ExpFloat64() / qps * float64(time.Second)))
	}
	time.Sleep(time.Second)
	bubble.Of(s.t).Do(func() {})
	return asks
}

// shares returns the parts of some queries that were answered in time: in full, with a smaller K, and by the fallback.
func shares(asks []*ask) (full, shrunk, fellBack float64) {
	for _, a := range asks {
		part := 1 / float64(len(asks))
		switch {
		case a.outcome != wire.Predicted || a.took > deadline:
		case a.ranked.FellBack:
			fellBack += part
		case a.ranked.Shrunk:
			shrunk += part
		default:
			full += part
		}
	}
	return full, shrunk, fellBack
}

func TestInAnOverloadKShrinksAndThenTheFallbackAnswers(t *testing.T) {
	t.Parallel()
	const full = 4 * 19_000 / best // queries a second that fill heavy's machines
	for _, c := range []struct {
		model          string
		size           int
		load           float64
		leastFromHeavy float64 // of the queries
		shrinks        bool
	}{
		{"strict", listed, 0.7, 0.99, false},
		{"elastic", listed, 2, 0.98, true},
		{"elastic", best, 6, 0.5, true},
		{"rigid", listed, 2, 0.42, false},
		{"guarded", best, 2, 0.42, false},
	} {
		t.Run(fmt.Sprint(c.model, " at ", c.load), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := openShop(t, 6, 4)
				asks := s.load(c.model, c.size, c.load*full, 2*time.Second, nil)
				whole, shrunk, fellBack := shares(asks)
				t.Logf("in time: %.4f in full, %.4f shrunk, %.4f from the fallback", whole, shrunk, fellBack)
				if whole+shrunk+fellBack < 0.99 || whole+shrunk < c.leastFromHeavy || (shrunk > 0) != c.shrinks {
					t.Fail()
				}
				u, n := s.counted, float64(len(asks))
				near := func(count uint64, share float64) bool {
					return max(float64(count)/n-share, share-float64(count)/n) < 0.005
				}
				if int(u.Queries) != len(asks) || !near(u.InTime, whole) || !near(u.Shrunk, shrunk) || !near(u.FellBack, fellBack) {
					t.Errorf("of %d queries, the summaries count %+v", len(asks), u)
				}
			})
		})
	}
}

func TestWithNoFallbackALaterStagesExcessIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		machines int
		load     float64
	}{{1, 2}, {2, 2}, {4, 1.1}, {4, 3}} {
		t.Run(fmt.Sprint(c.machines, " machines at ", c.load), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				slowLight := catalog.Curve{{Products: 1, Time: 8 * ms}, {Products: 4001, Time: 12 * ms}}
				s := openShopWith(t, 2+c.machines/2, c.machines, map[string]catalog.Curve{"light": slowLight, "heavy": curves["heavy"]})
				full := float64(c.machines) * 19_000 / best
				const span = 8 * time.Second
				asks := s.load("strict", best+10, c.load*full, span, nil)
				asks = slices.DeleteFunc(asks, func(a *ask) bool { return a.outcome == wire.Overloaded && a.took < 5*ms })
				inTime, _, _ := shares(asks)
				goodput := inTime * float64(len(asks)) / span.Seconds() / full
				t.Logf("%.4f of the others are in time, which is %.3f of what the machines can score", inTime, goodput)
				if inTime < 0.99 || goodput < 0.9 {
					t.Fail()
				}
			})
		})
	}
}

func TestAWindowEndsWithItsCause(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := openShop(t, 4, 4)
		for _, m := range s.machines["heavy"][1:] {
			time.AfterFunc(time.Second, m.Freeze(t))
		}
		asks := s.load("strict", best, 0.8*4*19_000/best, 3*time.Second, nil)
		during, _, _ := shares(asks[:len(asks)/3])
		if after, _, _ := shares(asks[len(asks)/2:]); during > 0.5 || after < 0.99 {
			t.Errorf("%.3f are in time during the fault, and %.3f from half a second after it", during, after)
		}
	})
}

// The stage's calls take over half of their time at any load, so their speed shows no room.
func TestAWindowEndsWithAnOutageOfAStageWhoseTimeIsFlat(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		flat := catalog.Curve{{Products: 1, Time: 22 * ms}, {Products: 8000, Time: 23 * ms}}
		s := openShopWith(t, 2, 4, map[string]catalog.Curve{"light": curves["light"], "heavy": flat})
		time.AfterFunc(time.Second, func() {
			for _, m := range s.machines["heavy"] {
				m.Kill()
			}
			time.Sleep(2 * time.Second)
			for seat := range 4 {
				s.add("heavy", 10+seat)
			}
		})
		asks := s.load("strict", best, 400, 16*time.Second, nil)
		during, _, _ := shares(asks[len(asks)/10 : len(asks)/6])
		if after, _, _ := shares(asks[len(asks)/2:]); during > 0.1 || after < 0.99 {
			t.Errorf("%.3f are in time during the outage, and %.3f from 5 s after it", during, after)
		}
	})
}

func TestAWindowEndsWithItsFlood(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := openShop(t, 4, 4)
		floodEnds := time.Now().Add(2 * time.Second)
		asks := s.load("strict", best, 0.85*4*19_000/best, 4*time.Second, func(a *ask) {
			if time.Now().Before(floodEnds) {
				s.send(&ask{id: a.id + " too", model: a.model, products: a.products})
			}
		})
		during, _, _ := shares(asks[:len(asks)/2])
		if after, _, _ := shares(asks[len(asks)*9/16:]); during > 0.8 || after < 0.99 {
			t.Errorf("%.3f are in time during the flood, and %.3f from a quarter of a second after it", during, after)
		}
	})
}

func TestAnIDGetsOneResponseWhateverFailsBetweenTheStages(t *testing.T) {
	t.Parallel()
	pause := func(s *shop, n tiny.Node, span time.Duration) { time.AfterFunc(span, n.Freeze(s.t)) }
	for name, c := range map[string]struct {
		fault     func(*shop)
		fallsBack bool // so every query still gets an answer in time
	}{
		"the first stage's dispatcher dies":    {func(s *shop) { s.cellOf["light"].Kill() }, false},
		"the first stage's dispatcher pauses":  {func(s *shop) { pause(s, s.cellOf["light"].Node, 300*ms) }, false},
		"the first stage's dispatcher stalls":  {func(s *shop) { pause(s, s.cellOf["light"].Node, 45*ms) }, false},
		"the second stage's dispatcher dies":   {func(s *shop) { s.cellOf["heavy"].Kill() }, true},
		"the second stage's dispatcher pauses": {func(s *shop) { pause(s, s.cellOf["heavy"].Node, 300*ms) }, true},
		"the second stage's machine dies":      {func(s *shop) { s.machines["heavy"][0].Kill() }, true},
		"the second stage's machine pauses":    {func(s *shop) { pause(s, s.machines["heavy"][0], 300*ms) }, true},
		"two registrars pause": {func(s *shop) {
			pause(s, s.Registrars[0], 100*ms)
			pause(s, s.Registrars[1], 100*ms)
		}, false},
	} {
		for _, model := range []string{"strict", "elastic"} {
			t.Run(name+" under "+model, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) {
					s := openShop(t, 1, 1)
					time.AfterFunc(200*ms, func() { c.fault(s) })
					asks := s.load(model, listed, 300, time.Second, func(a *ask) { // a copy comes while some stage is under way
						copied := &ask{id: a.id, model: a.model, products: a.products}
						s.client.NewTimer(func() { s.send(copied) }).Set(a.sent + time.Duration(a.products[0]%20)*ms)
					})
					responses, answered := map[string]int{}, map[string]bool{}
					for _, a := range s.asks {
						if a.outcome.IsResponse() {
							responses[a.id]++
						}
						answered[a.id] = answered[a.id] || (a.outcome == wire.Predicted && a.took <= deadline)
						if a.ends != 1 || responses[a.id] > 1 {
							t.Fatalf("query %s has ended %d times, and its ID has had %d responses", a.id, a.ends, responses[a.id])
						}
					}
					missed := slices.DeleteFunc(slices.Clone(asks), func(a *ask) bool { return answered[a.id] })
					if c.fallsBack && model == "elastic" && len(missed) > 0 {
						t.Errorf("%d of %d queries had no answer in time, such as %+v", len(missed), len(asks), missed[0].outcome)
					} else if !answered[asks[0].id] || len(missed) == 0 && !c.fallsBack {
						t.Errorf("%d of %d queries had no answer in time, so the fault has tested nothing", len(missed), len(asks))
					}
				})
			})
		}
	}
}

func TestADispatcherThatStopsFinishesItsPipelines(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := openShopWith(t, 1, 1, map[string]catalog.Curve{"heavy": {{Products: 1, Time: 5 * time.Second}, {Products: 100, Time: 5 * time.Second}}})
		d, a := s.cellOf["light"], &ask{id: "a", model: "strict", products: make([]uint64, listed), deadline: 30 * time.Second}
		s.client.Post(func() { s.send(a) })
		time.Sleep(20 * ms)
		d.Post(func() { d.Role.Stop(d.Stop) })
		<-d.Done()
		time.Sleep(time.Second)
		bubble.Of(t).Do(func() {})
		if a.outcome != wire.Predicted || a.ends != 1 {
			t.Errorf("got %v", a.outcome)
		}
	})
}

func TestTwoStagesAreNoSlowerThanTwoCalls(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := openShop(t, 1, 1)
		median := func(model string, size int) time.Duration {
			asks := s.load(model, size, 30, 3*time.Second, nil)
			slices.SortFunc(asks, func(a, b *ask) int { return cmp.Compare(a.took, b.took) })
			return asks[len(asks)/2].took
		}
		if light, heavy, both := median("light", listed), median("heavy", best), median("strict", listed); both > light+heavy {
			t.Errorf("the stages take %v and %v by themselves, and %v together", light, heavy, both)
		}
	})
}
