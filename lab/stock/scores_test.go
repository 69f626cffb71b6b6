package stock

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/sample"
	"larkspur/lab/tiny"
	"larkspur/lab/twotower"
)

// scoreBy returns a function that sends rows by a protocol, and returns their scores.
func scoreBy(t *testing.T, protocol catalog.Protocol, d tiny.Dispatcher) func(key uint64, rows wire.Rows) []byte {
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Client, Name: "caller"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	bodies := make(chan []byte, 1)
	done := func(r *route.Result) {
		if r.Outcome != wire.Predicted {
			t.Errorf("a query ended as %v: %s", r.Outcome, r.Body)
		}
		bodies <- bytes.Clone(r.Body)
	}
	var sender interface {
		Send(*route.Query)
		Settled() bool
	}
	if protocol == catalog.Native {
		sender = route.New(loop, route.Options{Seeds: []string{d.Addr}, Done: done})
	} else {
		addr := d.GRPC
		if protocol.IsREST() {
			addr = d.HTTP
		}
		caller, err := New(loop, Options{Protocol: protocol, Gateways: map[string]string{d.Name: addr}, Done: done})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(caller.Close)
		sender = caller
	}
	go func() { _ = loop.Run(context.Background()) }() // a failed loop fails the test
	t.Cleanup(tiny.Node{Loop: loop}.Kill)
	tiny.Eventually(t, "the caller is ready", func() bool {
		settled := make(chan bool)
		loop.Post(func() { settled <- sender.Settled() })
		return <-settled
	})
	return func(key uint64, rows wire.Rows) []byte {
		loop.Post(func() { sender.Send(&route.Query{Key: key, Due: loop.Now(), Deadline: tiny.Deadline, Rows: rows}) })
		return <-bodies
	}
}

func TestEveryProtocolCarriesEveryByteToTheScores(t *testing.T) {
	shape := sample.Shape{Products: 244, Features: 128, RequestBytes: 4096}
	d, key := tiny.Start(t, tiny.Options{Features: shape.Features}).Dispatchers[0], uint64(0)
	for _, protocol := range []catalog.Protocol{catalog.Native, catalog.GRPC, catalog.GRPCStream, catalog.RESTBinary, catalog.REST} {
		score := scoreBy(t, protocol, d)
		for harm, spoil := range map[string]func(*sample.Query){
			"none":                  func(*sample.Query) {},
			"the last feature":      func(q *sample.Query) { q.Features[len(q.Features)-4] ^= 1 },
			"the last request byte": func(q *sample.Query) { q.RequestBytes[len(q.RequestBytes)-1] ^= 1 },
		} {
			key++
			var q sample.Query
			q.Draw(1, shape)
			want := q.AppendScores(twotower.Model, nil, 42)
			spoil(&q)
			got := score(key, q.Rows(42))
			if !bytes.Equal(got, q.AppendScores(twotower.Model, nil, 42)) || bytes.Equal(got, want) != (harm == "none") {
				t.Errorf("by %v, with harm to %s, the scores are not those of what was sent", protocol, harm)
			}
		}
	}
}
