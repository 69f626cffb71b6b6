package route

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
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
		r.load(200, ms/16)
		if r.stubs[0].products == had {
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
	r.RunFor(idlePingGap + silentPings*wire.PingEvery)
	if r.Live() != 1 {
		t.Errorf("%d dispatchers are live after one froze", r.Live())
	}
	r.send(Query{})
	if pings := pingsInASecond(); pings < 19 {
		t.Errorf("%d pings in the second after a query", pings)
	}
}

func TestAStallIsNoticedSoonOnAnyPath(t *testing.T) {
	for _, hop := range []time.Duration{0, 6 * ms} {
		r := newRig(Options{}, slices.Repeat([]float64{1e6}, 8)...)
		r.SetDelay(func(_, _ node.Peer) time.Duration { return hop })
		r.load(20_000, ms/16)
		r.stubs[0].Pause()
		paused, first := r.Now(), r.linkTo("addr0")
		for !first.stalled {
			r.send(Query{Rows: wire.Rows{Count: 200}})
			r.RunFor(ms / 16)
		}
		if took := r.Now() - paused; took > deadline/3+4*hop {
			t.Errorf("with hops %v longer, it took %v", hop, took)
		}
		r.stubs[0].Resume()
		r.RunFor(ms + hop)
		if first.stalled {
			t.Errorf("with hops %v longer, it is still ejected after waking", hop)
		}
	}
}

func TestJitterEjectsNoOne(t *testing.T) {
	r := newRig(Options{}, 1e6, 1e6, 1e6, 1e6)
	draw := func(_, _ node.Peer) time.Duration { return 3*ms + time.Duration(r.client.Rand().Int64N(int64(4*ms))) }
	node.Every(r.client, ms/4, func() { r.SetDelay(draw) }) // a connection keeps its delay until the next call
	r.RunFor(time.Second)
	for range 20_000 {
		r.send(Query{})
		r.RunFor(ms / 4)
		if slices.ContainsFunc(r.links, func(l *link) bool { return l.stalled }) {
			t.Fatalf("a dispatcher was ejected at %v", r.Now())
		}
	}
}

// The stubs never say that an ID is won, so every open query could be moved at every stall.
func TestMovesStayWithinTheirBudget(t *testing.T) {
	r := newRig(Options{}, 1e6, 1e6, 1e6, 1e6)
	for _, s := range r.stubs {
		s.delay = func() time.Duration { return 20 * ms }
	}
	for i := range 100 {
		s := r.stubs[i%4]
		s.Pause()
		r.At(r.Now()+25*ms, s.Resume)
		for range 480 {
			r.send(Query{})
			r.RunFor(ms / 16)
		}
	}
	r.RunFor(time.Second)
	moved := -int(r.sent)
	for _, s := range r.stubs {
		moved += s.products
	}
	if moved <= 0 || moved > int(r.sent)/moveCost {
		t.Errorf("%d of %d queries were moved", moved, r.sent)
	}
}

func TestALongStallDoesNotHideTheNext(t *testing.T) {
	r := newRig(Options{}, 1e6, 1e6)
	r.RunFor(time.Second)
	r.stubs[0].Pause()
	r.RunFor(time.Second)
	r.stubs[0].Resume()
	r.RunFor(ms)
	if r.linkTo("addr0").slowTrip() > 2*ms {
		t.Errorf("the path now seems to take %v", r.linkTo("addr0").slowTrip())
	}
}
