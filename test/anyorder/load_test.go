package anyorder

import (
	"bytes"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/sample"
)

// load is two clients, which send some IDs twice.
type load struct {
	sent        []query // by handle
	responded   map[uint64]bool
	predictions int
	floodUntil  time.Duration
}

type query struct {
	number   uint64
	products int
}

func (q query) inputs() *sample.Query {
	drawn := new(sample.Query)
	drawn.Draw(sample.Scramble(q.number), sample.Shape{Products: q.products})
	return drawn
}

func (c *cluster) startLoad() {
	c.load = load{sent: []query{{}}, responded: map[uint64]bool{}}
	for _, name := range numbered("client", 2) {
		c.add(node.Client, name, func(_ *process, env node.Env) {
			router := route.New(env, route.Options{Seeds: c.dispatchers, Zone: c.zoneOf(env), Done: c.check})
			node.Every(env, 20*time.Millisecond, func() {
				c.send(env, router)
				for i := 0; i < 15 && c.Now() < c.floodUntil; i++ {
					c.send(env, router)
				}
			})
		})
	}
}

func (c *cluster) send(env node.Env, router *route.Router) {
	handle := uint64(len(c.sent))
	q, deadline := query{handle, pick(c.draw, 5, 100, 100, 100)}, 100*time.Millisecond
	if oneIn(c.draw, 5) {
		q.products, deadline = 600, 250*time.Millisecond
	}
	if oneIn(c.draw, 10) {
		q.number -= c.draw.Uint64N(min(handle, 100))
	}
	c.sent = append(c.sent, q)
	router.Send(&route.Query{
		Handle: handle, Key: sample.Scramble(q.number), Due: env.Now(), Deadline: deadline, Rows: q.inputs().Rows(q.number), Least: pick(c.draw, 0, 0, 3),
		ModelVersion: wire.Target(pick(c.draw, "", "", "", "ads"), pick(c.draw, "", "", "", "", "", "1", "2")),
	})
}

func (c *cluster) check(r *route.Result) {
	if r.Outcome == wire.Predicted {
		c.predictions++
	}
	if c.net.how == anyOrder || r.Outcome > wire.DeadlineExceeded {
		return // a reply that was meant for another connection proves nothing
	}
	q := c.sent[r.Handle]
	if c.responded[q.number] {
		c.t.Errorf("at %v, query %d got a second response: %v", c.Now(), q.number, r.Outcome)
	}
	c.responded[q.number] = true
	if r.Outcome == wire.Predicted && (len(r.Body) == 0 || !bytes.HasPrefix(q.inputs().AppendScores(r.Model, nil, q.number), r.Body)) {
		c.t.Errorf("at %v, the scores of query %d aren't those of %v", c.Now(), q.number, r.Model)
	}
}

func (c *cluster) flood() { c.floodUntil = c.Now() + pick(c.draw, 100*time.Millisecond, time.Second) }
