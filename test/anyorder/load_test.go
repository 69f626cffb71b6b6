package anyorder

import (
	"bytes"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/sample"
	"larkspur/lab/stock"
)

// load is a Go client and a stock caller, which send some IDs twice.
type load struct {
	sent        []query // by handle
	responded   map[uint64]bool
	predictions int
	floodUntil  time.Duration
}

type query struct {
	number          uint64
	products, least int
	target          uint64
	// ownTensors says that it has a model's own input, and isn't a ranking query. Its outputs aren't checked.
	ownTensors bool
}

func (q query) inputs() *sample.Query {
	drawn := new(sample.Query)
	drawn.Draw(sample.Scramble(q.number), sample.Shape{Products: q.products})
	return drawn
}

func (c *cluster) startLoad() {
	c.load = load{sent: []query{{}}, responded: map[uint64]bool{}}
	c.add(node.Client, "client0", func(_ *process, env node.Env) {
		router := route.New(env, route.Options{Seeds: c.dispatchers, Zone: c.zoneOf(env), Done: c.check})
		c.keepSending(env, func(q *route.Query) {
			withID, err := route.Pack(fmt.Sprintf("%016x", q.Key), 1, []uint64{1}, nil, q.Deadline) // the ID that the stock caller makes of a key
			c.must(err)
			q.Key, q.Digest = withID.Key, withID.Digest
			router.Send(q)
		})
	})
	protocol, port := pick(c.draw, catalog.GRPC, catalog.GRPCStream), grpcPort
	if oneIn(c.draw, 3) {
		protocol, port = catalog.REST, restPort
	}
	gateways := map[string]string{}
	for _, name := range c.dispatchers {
		gateways[name] = addressOf(name).String() + port
	}
	c.add(node.Client, "client1", func(p *process, env node.Env) {
		caller, err := stock.New(p.Node, stock.Options{
			Protocol: protocol, Gateways: gateways, Zone: c.zoneOf(env), Models: map[uint64]string{wire.Target("ads", ""): "ads"},
			Simulation: &stock.Simulation{Process: c.tcp.Start(p.Node, addressOf("client1"))}, Stray: c.check,
			Done: func(r *route.Result) {
				if !r.Local { // a stock library's timeout is no response
					c.check(r)
				}
			},
		})
		c.must(err)
		c.keepSending(env, caller.Send)
	})
}

func (c *cluster) keepSending(env node.Env, send func(*route.Query)) {
	node.Every(env, 20*time.Millisecond, func() {
		send(c.nextQuery(env))
		for i := 0; i < 15 && c.Now() < c.floodUntil; i++ {
			send(c.nextQuery(env))
		}
	})
}

func (c *cluster) nextQuery(env node.Env) *route.Query {
	handle := uint64(len(c.sent))
	q := query{
		number: handle, products: pick(c.draw, 5, 100, 100, 100, 600), least: pick(c.draw, 0, 0, 3), ownTensors: oneIn(c.draw, 6),
		target: wire.Target(pick(c.draw, "", "", "", "ads"), pick(c.draw, "", "", "", "", "", "1", "2")),
	}
	if handle > 100 && oneIn(c.draw, 10) { // an exact copy, since a stream's caller can tell answers apart only by their IDs
		q = c.sent[handle-1-c.draw.Uint64N(100)]
	}
	deadline := 100 * time.Millisecond
	if q.products > 100 {
		deadline = 250 * time.Millisecond
	}
	c.sent = append(c.sent, q)
	rows := q.inputs().Rows(q.number)
	if q.ownTensors {
		x := tensor.Tensor{Name: "x", Datatype: tensor.Uint8, Shape: []int64{int64(q.products)}, Raw: make([]byte, q.products)}
		rows = (&tensor.Part{Rows: q.products, ByRow: []bool{oneIn(c.draw, 2)}, Inputs: []tensor.Tensor{x}}).Pack()
	}
	return &route.Query{
		Handle: handle, Key: sample.Scramble(q.number), Due: env.Now(), Deadline: deadline, Rows: rows, Least: q.least, ModelVersion: q.target,
	}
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
	if r.Outcome == wire.Predicted && !q.ownTensors && (len(r.Body) == 0 || !bytes.HasPrefix(q.inputs().AppendScores(r.Model, nil, q.number), r.Body)) {
		c.t.Errorf("at %v, the scores of query %d aren't those of %v", c.Now(), q.number, r.Model)
	}
}

func (c *cluster) flood() { c.floodUntil = c.Now() + pick(c.draw, 100*time.Millisecond, time.Second) }
