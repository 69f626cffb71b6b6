package stock

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/route"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/sample"
	"larkspur/lab/tiny"
)

// cutCaller is a caller of two gateways. The first is its xDS server, and its path to the second can be cut.
type cutCaller struct {
	*Caller
	cut            atomic.Bool
	lost, answered atomic.Int64 // at the second
	keys           uint64
}

func newCutCaller(t *testing.T, protocol catalog.Protocol) *cutCaller {
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Client, Name: "caller"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	c, d := new(cutCaller), tiny.Start(t, tiny.Options{}).Dispatchers
	c.Caller, err = New(loop, Options{
		Protocol: protocol, Gateways: map[string]string{d[0].Name: d[0].GRPC, d[1].Name: d[1].GRPC},
		Reach: func(ctx context.Context, p node.Peer) error {
			for p.Name == d[1].Name && c.cut.Load() && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return ctx.Err()
		},
		Stray: func(*route.Result) {},
		Done: func(r *route.Result) {
			if r.Dispatcher == d[1].Name && r.Local {
				c.lost.Add(1)
			} else if r.Dispatcher == d[1].Name {
				c.answered.Add(1)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	go func() { _ = loop.Run(context.Background()) }() // a failed loop fails the test
	t.Cleanup(tiny.Node{Loop: loop}.Kill)
	tiny.Eventually(t, "the caller is ready", c.Settled)
	return c
}

// sendFor sends 200 queries a second, and returns how many ended meanwhile at the second gateway.
func (c *cutCaller) sendFor(span time.Duration) (lost, answered int64) {
	const gap = 5 * time.Millisecond
	var q sample.Query
	q.Draw(1, sample.Shape{Products: 1})
	for range span / gap {
		time.Sleep(gap)
		c.env.Post(func() {
			c.keys++
			c.Send(&route.Query{Key: c.keys, Due: c.env.Now(), Deadline: 100 * time.Millisecond, Rows: q.Rows(1)})
		})
	}
	return c.lost.Swap(0), c.answered.Swap(0)
}

// rideOutACut requires that a caller leaves the second gateway while it is cut off, and then comes back.
func rideOutACut(t *testing.T, protocol catalog.Protocol) {
	c, span := newCutCaller(t, protocol), calm.Begin()
	c.sendFor(time.Second / 2)
	c.cut.Store(true)
	first, _ := c.sendFor(1200 * time.Millisecond) // a second, and the last call's timeout
	later, _ := c.sendFor(time.Second / 2)
	// A stall fails the calls to both gateways, and the caller may then leave either.
	isTimed := span.JudgesEach(t, "when the caller leaves", 200*time.Millisecond, 100*time.Millisecond)
	if isTimed && (first == 0 || later > 0) {
		t.Fatalf("%d calls were lost at first, and %d later", first, later)
	}
	if !isTimed {
		calm.Within(t, 20*time.Second, "the caller has left", func() bool {
			lost, _ := c.sendFor(time.Second / 10)
			return lost == 0
		})
	}
	c.cut.Store(false)
	for range 15 {
		if _, answered := c.sendFor(time.Second); answered > 0 {
			return
		}
	}
	t.Error("the caller did not come back")
}

func TestACallerLeavesAGatewayThatItAloneCannotReach(t *testing.T) {
	long.Test(t)
	for _, protocol := range []catalog.Protocol{catalog.GRPC, catalog.GRPCStream} {
		t.Run(protocol.String(), func(t *testing.T) {
			t.Parallel()
			rideOutACut(t, protocol)
		})
	}
}
