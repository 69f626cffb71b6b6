package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/route"
	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

// narrowEnv sends each worker so many bytes a second.
type narrowEnv struct {
	node.Env
	rate *float64
}

func (e narrowEnv) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	return e.Env.Listen(addr, func(c node.Conn) node.Handler {
		if c.Peer().Role == node.Worker {
			c = &narrowConn{Conn: c, env: e}
		}
		return accept(c)
	})
}

type narrowConn struct {
	node.Conn
	env  narrowEnv
	free time.Duration
}

func (c *narrowConn) Reserve(kind byte, size int, _ time.Duration) []byte {
	body := make([]byte, size)
	c.free = max(c.free, c.env.Now()) + 1 + time.Duration(float64(size) / *c.env.rate * 1e9)
	c.env.NewTimer(func() { copy(c.Conn.Reserve(kind, size, 0), body) }).Set(c.free)
	return body
}

func (c *narrowConn) Backlog() int { return int(max(0, c.free-c.env.Now()).Seconds() * *c.env.rate) }

func TestAMachineBehindANarrowLinkAnswersWhatTheLinkCarries(t *testing.T) {
	long.Test(t)
	const products, features, queryBytes, offered = 1000, 7, 32_000, 7000 // the machine scores 9,100 a second
	for _, carried := range []float64{1500, 3500, 6000} {
		t.Run(fmt.Sprint(carried), func(t *testing.T) {
			fast, err := scenario.Read("fast")
			must(t, err)
			r, rate := newCells(t, 1, "a", "b"), carried*queryBytes
			r.snapshot.Catalog, r.snapshot.Membership.Dispatchers = fast.Catalog, r.snapshot.Membership.Dispatchers[:1]
			r.snapshot.Catalog.Features = features
			r.nodes["a"].Kill()
			r.nodes["b"].Kill()
			options := dispatch.Options{Listen: r.dispatchers["a"].Addr(), Controllers: []string{"127.0.0.1:7000"}}
			_, err = dispatch.New(narrowEnv{r.start(node.Dispatcher, "a"), &rate}, options)
			must(t, err)
			r.addMachine(fast.Catalog.Types[0], 0)
			client, counts := r.start(node.Client, "client"), map[wire.Outcome]float64{}
			router := route.New(client, route.Options{Seeds: []string{options.Listen}, Done: func(res *route.Result) { counts[res.Outcome]++ }})
			r.world.RunFor(2 * time.Second)

			rows := wire.Rows{Count: products, Format: wire.Format{IDBytes: 4, Features: features}}
			rows.IDs, rows.Features = make([]byte, 4*products), make([]byte, 4*products*features)
			random, sent := rand.New(rand.NewPCG(1, 1)), uint64(0)
			var next node.Timer
			next = client.NewTimer(func() {
				sent++
				q, _ := route.Pack(fmt.Sprint("q", sent), 1, []uint64{1}, nil, 60*ms)
				q.Handle, q.Due, q.Rows = sent, client.Now(), rows
				router.Send(&q)
				next.Set(client.Now() + time.Duration(random.ExpFloat64()*1e9/offered))
			})
			next.Set(client.Now())
			measure := func() {
				r.world.RunFor(500 * ms)
				clear(counts)
				r.world.RunFor(time.Second)
			}

			measure()
			if counts[wire.Predicted] < 0.85*carried || counts[wire.DeadlineExceeded] > 0.02*offered {
				t.Errorf("a link for %v queries a second gave %v; want that many answered, and the rest refused", carried, counts)
			}
			rate = 1e10
			measure()
			if missed := counts[wire.Overloaded] + counts[wire.DeadlineExceeded]; missed > 0 {
				t.Errorf("half a second after the link widened, the outcomes were still %v", counts)
			}
		})
	}
}
