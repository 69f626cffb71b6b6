package anyorder

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/sample"
	"larkspur/lab/stock"
)

// load is a Go client and a stock caller, which send some IDs twice.
type load struct {
	sent        []query // by handle
	responded   map[uint64]response
	lost        time.Duration // when most registrars last lost their folders
	predictions int
	floodUntil  time.Duration
}

type response struct{ asked, came time.Duration }

type query struct {
	sent            time.Duration // this copy
	number          uint64
	products, least int
	target          uint64
	// ownTensors says that it has a model's own input, and isn't a ranking query. Its outputs aren't checked.
	ownTensors bool
	timedID    string // in place of its plain one. Only the Go client sends it
}

func (q query) inputs() *sample.Query {
	drawn := new(sample.Query)
	drawn.Draw(sample.Scramble(q.number), sample.Shape{Products: q.products})
	return drawn
}

func (c *cluster) startLoad() {
	c.load = load{sent: []query{{}}, responded: map[uint64]response{}}
	c.add(node.Client, "client0", func(_ *process, env node.Env) {
		router := route.New(env, route.Options{Seeds: c.dispatchers, Zone: c.zoneOf(env), Done: c.check})
		c.keepSending(env, func(q *route.Query) {
			id := cmp.Or(c.sent[q.Handle].timedID, fmt.Sprintf("%016x", q.Key)) // the ID that the stock caller makes of a key
			withID, err := route.Pack(id, 1, []uint64{1}, nil, q.Deadline)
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
	c.addStockCaller("client1", protocol, gateways)
	if c.isFull {
		c.add(node.Client, "proxy0", c.bootProxy)
		c.addStockCaller("client2", catalog.REST, map[string]string{"proxy0": addressOf("proxy0").String() + restPort})
	}
}

func (c *cluster) addStockCaller(name string, protocol catalog.Protocol, gateways map[string]string) {
	models := map[uint64]string{}
	for _, model := range []string{"ads", "rank", "strict"} {
		models[wire.Target(model, "")] = model
	}
	c.add(node.Client, name, func(p *process, env node.Env) {
		caller, err := stock.New(p.Node, stock.Options{
			Protocol: protocol, Gateways: gateways, Zone: c.zoneOf(env), Models: models,
			Simulation: &stock.Simulation{Process: c.tcp.Start(p.Node, addressOf(name))}, Stray: c.check,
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
	sendsTimed := env.Self().Name == "client0"
	if c.isFull {
		q.target = pick(c.draw, q.target, q.target, wire.Target("rank", ""), wire.Target("strict", ""))
		if sendsTimed && oneIn(c.draw, 2) {
			q.timedID = timedID(env.WallClock(), handle)
		}
	}
	if handle > 100 && oneIn(c.draw, 10) { // an exact copy, since a stream's caller can tell answers apart only by their IDs
		within := uint64(100)
		if c.isFull && sendsTimed {
			within = pick(c.draw, within, min(handle-1, 5000))
		}
		if earlier := c.sent[handle-1-c.draw.Uint64N(within)]; sendsTimed || earlier.timedID == "" {
			q = earlier
		}
	}
	deadline := 100 * time.Millisecond
	if q.products > 100 {
		deadline = 250 * time.Millisecond
	}
	q.sent = c.Now()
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
	// After a loss, a plain ID that was won before it has only its least cover.
	if first, again := c.responded[q.number]; again && (q.timedID != "" || first.asked > c.lost || q.sent-first.came < registrar.LeastCover) {
		c.t.Errorf("at %v, query %d got a second response: %v", c.Now(), q.number, r.Outcome)
	}
	c.responded[q.number] = response{q.sent, c.Now()}
	if r.Outcome == wire.Predicted && !q.ownTensors && !q.isScoredBy(r) {
		c.t.Errorf("at %v, the scores of query %d aren't those of %v", c.Now(), q.number, r.Model)
	}
}

func (q query) isScoredBy(r *route.Result) bool {
	scores := q.inputs().AppendScores(r.Model, nil, q.number)
	if r.Ranked != nil {
		var best []byte
		size := len(scores) / q.products
		for _, at := range r.Ranked.Positions {
			best = append(best, scores[int(at)*size:][:size]...)
		}
		scores = best
	}
	return len(r.Body) > 0 && bytes.HasPrefix(scores, r.Body)
}

func (c *cluster) flood() { c.floodUntil = c.Now() + pick(c.draw, 100*time.Millisecond, time.Second) }
