package route

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

func TestAProbeGoesInItsQueriesWrite(t *testing.T) {
	r := newRig(Options{}, slices.Repeat([]float64{1e7}, 16)...)
	r.spread.subset.needed = 16
	for _, s := range r.stubs {
		s.delay = func() time.Duration { return 40 * ms }
	}
	r.RunFor(time.Second)
	for _, s := range r.stubs {
		s.pinged = 0
	}
	const runs = 500
	for range runs * runQueries {
		r.send(Query{Generated: true})
		r.RunFor(maxHold / (runQueries + 1))
	}
	r.RunFor(maxHold)
	writes, pings := 0, 0
	for _, s := range r.stubs {
		writes, pings = writes+s.writes, pings+s.pinged
	}
	// A tick's pings may cut a run in two.
	if ticks := int(runs*maxHold/wire.PingEvery) + 1; writes > runs+ticks || pings < 10*ticks {
		t.Errorf("%d runs took %d writes, with %d pings", runs, writes, pings)
	}
}

func TestManyDispatchersArePingedHalfAsOftenAndStillGivenUpInTime(t *testing.T) {
	for phase := time.Duration(0); phase < 100*ms; phase += 9 * ms {
		r := newRig(Options{}, slices.Repeat([]float64{1}, 8)...)
		r.RunFor(time.Second)
		r.stubs[1].pinged = 0
		r.RunFor(time.Second)
		if r.stubs[1].pinged != 10 {
			t.Fatalf("%d pings in a second", r.stubs[1].pinged)
		}
		r.RunFor(phase)
		r.client.Post(r.links[1].ping) // as a probe does, between two ticks
		r.RunFor(2 * ms)
		for _, s := range r.stubs {
			s.Pause()
		}
		r.RunFor(230 * ms)
		if r.Live() != 0 {
			t.Errorf("%d silent dispatchers are still in use", r.Live())
		}
	}
}
