package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// BenchmarkQuery is the CPU of a query of 244 IDs in its router, its dispatcher and its worker, with no kernel.
// Set LARKSPUR_POISON=0.
func BenchmarkQuery(b *testing.B) { benchmarkQuery(b, true) }

// BenchmarkReservedQuery is the same for a query whose ID must be won, which adds the ingress stage's part and the registrars'.
func BenchmarkReservedQuery(b *testing.B) { benchmarkQuery(b, false) }

func benchmarkQuery(b *testing.B, generated bool) {
	const perMillisecond, products = 50, 244
	r := newRig(new(testing.T), map[string]int{"mid": 300})
	predicted, sent := 0, uint64(0)
	router := route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		if res.Outcome == wire.Predicted {
			predicted++
		}
	}})
	r.world.RunFor(2 * time.Second)
	q, _ := route.Pack("id", 1, make([]uint64, products), nil, deadline)
	node.Every(r.client, ms, func() {
		for range perMillisecond {
			sent++
			q.Handle, q.Key, q.Due, q.Generated = sent, sent, r.client.Now(), generated
			router.Send(&q)
		}
	})
	r.world.RunFor(time.Second)
	b.ResetTimer()
	r.world.RunFor(time.Duration(b.N) * ms / perMillisecond)
	b.ReportMetric(float64(predicted)/float64(sent), "predicted")
}

// BenchmarkKeptBackQuery is the CPU of refusing a query that has come without its rows, in its dispatcher and the registrars.
func BenchmarkKeptBackQuery(b *testing.B) {
	const perMillisecond, perBundle = 200, 10
	var bundle wire.Bundle
	r := newRig(new(testing.T), map[string]int{"mid": 2})
	conn := r.client.Dial(r.dispatchers["a"].Addr(), node.Dispatcher, deafPeer{})
	r.world.RunFor(2 * time.Second)
	q := wire.Query{Deadline: deadline, Rows: wire.Rows{Count: 244}, KeptBack: wire.ShortOfCPU}
	node.Every(r.client, ms, func() {
		q.Due = r.client.Now()
		(&wire.Ping{Now: q.Due}).Send(conn)
		for range perMillisecond {
			q.Key++
			if !bundle.Add(&q, q.Due, q.Due) || bundle.Len() == perBundle {
				bundle.Send(conn, 0)
			}
		}
	})
	r.world.RunFor(time.Second)
	b.ResetTimer()
	r.world.RunFor(time.Duration(b.N) * ms / perMillisecond)
}

type deafPeer struct{}

func (deafPeer) Opened(node.Conn)              {}
func (deafPeer) Closed(node.Conn, error)       {}
func (deafPeer) Frame(node.Conn, byte, []byte) {}
