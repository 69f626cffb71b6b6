package route

import (
	"testing"
	"time"

	"larkspur/internal/node"
	"larkspur/internal/wire"
)

func TestAStalledDispatcherIsPassedOverWhileOtherCellsAreLeft(t *testing.T) {
	for name, c := range map[string]struct {
		weights       []float64
		stalled, kept int // the first dispatchers, and how many of them must still get queries
	}{
		"one of three": {[]float64{1e6, 1e6, 1e6}, 1, 0},
		"a lone cell":  {[]float64{1e6, 0}, 1, 1},
		"most":         {[]float64{1e6, 1e6, 1e6, 1e6}, 3, 2},
	} {
		r := newRig(Options{}, c.weights...)
		for _, s := range r.stubs[:c.stalled] {
			s.Pause()
		}
		r.load(500, ms/16)
		open := map[string]int{}
		for _, l := range r.links {
			open[l.name] = l.open
		}
		r.load(200, ms/16)
		kept := 0
		for _, l := range r.links {
			if l.open > open[l.name] {
				kept++
			}
		}
		if kept != c.kept {
			t.Errorf("%s: %d stalled dispatchers still get queries, and %d should", name, kept, c.kept)
		}
		for _, s := range r.stubs {
			s.Resume()
		}
		r.expect(t, 1, wire.Predicted, false)
		had := r.stubs[0].products
		if r.load(200, ms/16); r.stubs[0].products == had {
			t.Errorf("%s: the first dispatcher gets nothing after its stall", name)
		}
	}
}

func TestAnIdleGatewayPingsSeldomAndStillNoticesSilence(t *testing.T) {
	r := newRig(Options{}, 1, 1)
	r.Close()
	r.client = r.Start(node.Peer{Role: node.Dispatcher, Name: "gateway"})
	r.Router = New(r.client, r.opts)
	pingsInASecond := func() int {
		had := r.stubs[0].pinged
		r.RunFor(time.Second)
		return r.stubs[0].pinged - had
	}
	r.RunFor(time.Second)
	if pings := pingsInASecond(); pings > 3 || r.Live() != 2 {
		t.Errorf("idle: %d pings a second, and %d dispatchers are live", pings, r.Live())
	}
	r.stubs[1].Pause()
	if r.RunFor((idlePings + silentPings) * wire.PingEvery); r.Live() != 1 {
		t.Errorf("%d dispatchers are live after one froze", r.Live())
	}
	r.send(Query{})
	if pings := pingsInASecond(); pings < 19 {
		t.Errorf("%d pings in the second after a query", pings)
	}
}
