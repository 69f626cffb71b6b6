package mixed

import (
	"bytes"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/route"
	"larkspur/lab/sample"
	"larkspur/lab/twotower"
)

const queryEvery, deadline = 100 * time.Millisecond, 100 * time.Millisecond

// models are those that queries name. The first stands for the default one.
var models = []string{"", "ads", "feed"}

// load is one client. It sends each ID twice, within a few seconds.
type load struct {
	router    *route.Router
	sent      []query // by handle
	responded map[uint64]bool
	failedAt  map[string]time.Duration // when each model's query last got no prediction
}

type query struct {
	number uint64
	due    time.Duration
}

func (q query) key() uint64   { return sample.Scramble(q.number) }
func (q query) model() string { return models[q.number%uint64(len(models))] }

func (c *cluster) inputs(q query) *sample.Query {
	drawn := new(sample.Query)
	drawn.Draw(q.key(), sample.Shape{Products: 100, Features: c.sold.Features})
	return drawn
}

func (c *cluster) startLoad() {
	n := c.start(node.Client, "client")
	c.load = load{sent: []query{{}}, responded: map[uint64]bool{}, failedAt: map[string]time.Duration{}}
	c.router = route.New(n, route.Options{
		Seeds: dispatchers, Done: c.onResult, Stray: func(r *route.Result) { c.expect(false, "a query that had ended got %v", r.Outcome) },
	})
	var latest uint64
	node.Every(n, queryEvery, func() {
		latest++
		for _, number := range []uint64{latest, latest - n.Rand().Uint64N(min(latest, 40))} {
			q := query{number, c.Now()}
			c.sent = append(c.sent, q)
			c.router.Send(&route.Query{
				Handle: uint64(len(c.sent) - 1), Key: q.key(), Due: n.Now(), Deadline: deadline, Rows: c.inputs(q).Rows(number), ModelVersion: wire.Target(q.model(), ""),
			})
		}
	})
}

func (c *cluster) onResult(r *route.Result) {
	q := c.sent[r.Handle]
	c.expect(c.Now() <= q.due+2*deadline, "a query ended late, with %v", r.Outcome)
	if slices.Contains([]wire.Outcome{wire.Predicted, wire.Overloaded, wire.DeadlineExceeded}, r.Outcome) {
		c.expect(!c.responded[q.number], "query %d got a second response: %v", q.number, r.Outcome)
		c.responded[q.number] = true
	}
	if r.Outcome != wire.Predicted {
		if r.Outcome != wire.Duplicate {
			c.failedAt[q.model()] = c.Now()
		}
		return
	}
	asked := []string{q.model()}
	if q.model() == "" {
		asked = []string{"search", "ranker", twotower.Model.Name}
	}
	c.expect(slices.Contains(asked, r.Model.Name), "a query for %q was answered by %v", q.model(), r.Model)
	c.expect(bytes.Equal(r.Body, c.inputs(q).AppendScores(r.Model, nil, q.number)), "the scores aren't those of %v", r.Model)
}

func (c *cluster) expectToEndServing() {
	c.await("the first budget", time.Minute, func() bool { return c.send(edits.Edit{Budget: &c.first.Budget}) })
	c.await("every model's goals, and 5 s of predictions", 5*time.Minute, func() bool {
		saved := c.leader().Config()
		unwell := func(m store.Model) bool {
			return m.Rollout.Active() || c.Now() < max(c.failedAt[""], c.failedAt[m.Name])+5*time.Second
		}
		return saved.HoldsWholeBill() && c.bill() == saved.Version.Spend && !slices.ContainsFunc(saved.Settings.Models, unwell)
	})
}
