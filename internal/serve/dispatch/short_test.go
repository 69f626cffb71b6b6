package dispatch_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// shortClient sends queries that may take short answers, and checks every prediction's scores and length.
type shortClient struct {
	*rig
	asked []asked
}

type asked struct {
	size, least, scored int
	outcome             wire.Outcome
	want                []byte
}

func newShortClient(r *rig) *shortClient {
	c := &shortClient{rig: r}
	r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		a := &c.asked[res.Handle]
		a.outcome = res.Outcome
		if res.Outcome != wire.Predicted {
			return
		}
		a.scored = res.Rows(a.size)
		allowed := a.scored == a.size || (a.least > 0 && a.scored >= a.least)
		if !allowed || !bytes.Equal(res.Body, a.want[:4*a.scored]) {
			r.t.Errorf("a query of %d products that takes %d got %d scores in %d bytes, or wrong ones", a.size, a.least, a.scored, len(res.Body))
		}
	}})
	r.world.RunFor(2 * time.Second)
	return c
}

func (c *shortClient) ask(after, within time.Duration, size int, share float64, to string) {
	handle := len(c.asked)
	c.asked = append(c.asked, asked{size: size, least: wire.Least(share, size), outcome: wire.Outcomes})
	c.client.NewTimer(func() {
		products, features := make([]uint64, size), make([]float32, size)
		for i := range products {
			products[i], features[i] = c.client.Rand().Uint64(), c.client.Rand().Float32()
		}
		q, err := route.Pack(fmt.Sprint("short", handle), uint64(handle), products, features, within)
		must(c.t, err)
		q.Handle, q.Due, q.To, q.Least = uint64(handle), c.client.Now(), to, c.asked[handle].least
		c.asked[handle].want = twotower.Append(nil, &q.Rows)
		c.router.Send(&q)
	}).Set(c.client.Now() + after)
}

// overload offers about twice what shortPool can score, for three seconds. The queries take those shares in turn.
func (c *shortClient) overload(to string, shares ...float64) {
	const qps = 2000
	random := c.client.Rand()
	for at := time.Duration(0); at < 3*time.Second; at += time.Duration(random.ExpFloat64() / qps * 1e9) {
		c.ask(at, deadline, 20+random.IntN(460), shares[len(c.asked)%len(shares)], to)
	}
}

// scoredShare returns the share of their products that some of the queries got scored.
func (c *shortClient) scoredShare(among func(i int, a asked) bool) float64 {
	scored, listed := 0, 0
	for i, a := range c.asked {
		if among(i, a) {
			scored, listed = scored+a.scored, listed+a.size
		}
	}
	return float64(scored) / float64(listed)
}

var shortPool = map[string]int{"mid": 2, "small": 14}

func TestQueriesGiveUpLikeSharesAndCountAsOfferedInFull(t *testing.T) {
	r := newRig(t, shortPool)
	c := newShortClient(r)
	var offered, missed uint64
	var reported, got config.Short
	r.nodes["controller"].EachTurn(func() {
		for name, s := range r.summaries {
			for _, o := range s.Offered {
				offered += o.Products
			}
			reported = config.Short{Queries: reported.Queries + s.Short.Queries, Unscored: reported.Unscored + s.Short.Unscored}
			missed += s.Misses[wire.MissShort]
			delete(r.summaries, name)
		}
	})
	c.overload("", 0, 0.1, 0.2, 0.1, 0.2, 0.1, 0.2, 0.1, 0.2)
	r.world.RunFor(5 * time.Second)

	asks := func(i int) bool { return i%9 != 0 }
	all := c.scoredShare(func(i int, _ asked) bool { return asks(i) })
	if whole := c.scoredShare(func(i int, _ asked) bool { return !asks(i) }); all > 0.7 || whole < 0.98 {
		t.Errorf("those that ask got %.3f of their products, and the others %.3f", all, whole)
	}
	for name, among := range map[string]func(int, asked) bool{
		"small queries":         func(i int, a asked) bool { return asks(i) && a.size < 120 },
		"large queries":         func(i int, a asked) bool { return asks(i) && a.size > 380 },
		"those that take least": func(i int, _ asked) bool { return i%9%2 == 1 },
	} {
		if share := c.scoredShare(among); math.Abs(share-all) > 0.03 {
			t.Errorf("%s got %.3f of their products, and all %.3f", name, share, all)
		}
	}
	var listed uint64
	for _, a := range c.asked {
		listed += uint64(a.size)
		if a.scored > 0 && a.scored < a.size {
			got = config.Short{Queries: got.Queries + 1, Unscored: got.Unscored + uint64(a.size-a.scored)}
		}
	}
	// A short answer that is late counts as late.
	if offered != listed || missed != reported.Queries || reported.Queries > got.Queries || reported.Unscored < got.Unscored*99/100 {
		t.Errorf("%d products were listed, and %+v cut; the summaries have %d and %+v, with %d misses", listed, got, offered, reported, missed)
	}
}

func TestShortAnswersAreRightThroughARelayAndLostMachines(t *testing.T) {
	r := newRig(t, shortPool)
	r.snapshot.Membership.Cells, r.snapshot.Membership.Version = 1, 2
	r.publish()
	r.world.RunFor(5 * time.Second)
	c := newShortClient(r)
	c.overload(route.Random, 0.2)
	for seat := range 4 {
		r.world.RunFor(500 * ms)
		r.nodes[fmt.Sprint("small-", seat)].Kill()
	}
	r.world.RunFor(4 * time.Second)
	answered := 0
	for _, a := range c.asked {
		answered += min(1, a.scored)
	}
	if answered < len(c.asked)*97/100 {
		t.Errorf("%d of %d queries were answered", answered, len(c.asked))
	}
	for name, s := range r.summaries {
		if s.Waiting+s.InFlight != 0 {
			t.Errorf("at rest, %s has %d queries and %d batches open", name, s.Waiting, s.InFlight)
		}
	}
}

// wholeOnly is a real model that rejects all but a whole list of its size.
type wholeOnly struct {
	cutShy
	size int
}

func (w wholeOnly) Start(j *worker.Job) {
	if p := &j.Parts[0]; p.Format.Features == 0 || p.Count == w.size { // a probe has no features
		w.Backend.Start(j)
		return
	}
	w.env.Post(func() { j.Finish(w.env.Now(), &worker.Failure{End: wire.Rejected, Cause: errUnknown}) })
}

func TestAQueryIsNotInvalidBecauseTheModelRejectsTheStartOfItsList(t *testing.T) {
	const size = 200
	r := newRig(t, nil)
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	r.addBackends(map[string]int{"mid": 3}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return wholeOnly{cutShy{Backend: b, env: env}, size}
	})
	c := newShortClient(r)
	for i := range 300 {
		c.ask(time.Duration(i)*ms, 200*ms, size, 0.1, "")
	}
	r.world.RunFor(3 * time.Second)
	for i, a := range c.asked {
		if !a.outcome.IsResponse() || a.outcome == wire.ModelError {
			t.Fatalf("query %d ended as %v", i, a.outcome)
		}
	}
}

func TestTheStartOfABurstMakesRoomForItsEnd(t *testing.T) {
	refused := func(share float64) (queries int) {
		c := newShortClient(newRig(t, map[string]int{"small": 80}))
		for i := range 100 {
			c.ask(0, deadline, 400, share, "a")
			c.ask(time.Duration(i), deadline, 20, 0, "a")
		}
		c.world.RunFor(time.Second)
		for _, a := range c.asked {
			if a.outcome == wire.Overloaded {
				queries++
			}
		}
		return queries
	}
	if without, with := refused(0), refused(0.05); without < 50 || with > 0 {
		t.Errorf("%d queries were refused without short answers, and %d with them", without, with)
	}
}

func TestHopelessQueriesShortenNoOthers(t *testing.T) {
	c := newShortClient(newRig(t, shortPool))
	for i := range 20 {
		at := time.Duration(i) * 200 * ms
		for range 5 {
			c.ask(at, deadline, 100, 0.1, "a")
		}
		c.ask(at, deadline, wire.MaxProducts, 0, "a")
	}
	c.world.RunFor(5 * time.Second)
	small := c.scoredShare(func(_ int, a asked) bool { return a.least > 0 })
	if huge := c.scoredShare(func(_ int, a asked) bool { return a.least == 0 }); small < 1 || huge > 0 {
		t.Errorf("the small queries got %.3f of their products, and the huge ones %.3f", small, huge)
	}
}

func TestAListIsTrimmedAfterItsFirstScoresHaveCome(t *testing.T) {
	c := newShortClient(newRig(t, map[string]int{"small": 1}))
	c.ask(0, 2*time.Second, wire.MaxProducts, 0.1, "")
	for range 3 {
		c.ask(150*ms, 700*ms, 3000, 0, "")
		c.ask(151*ms, 2*time.Second, wire.MaxProducts, 0, "")
	}
	c.world.RunFor(5 * time.Second)
	if first := c.asked[0]; first.scored <= first.least || first.scored == first.size {
		t.Errorf("the first query ended as %v, with %d scores", first.outcome, first.scored)
	}
}
