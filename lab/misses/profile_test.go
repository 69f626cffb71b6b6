package misses

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/record"
)

func TestTheSlowestQueriesShowWhichHopHeldThemUp(t *testing.T) {
	const ms = time.Millisecond
	var run Seconds
	for generator := range 2 {
		c := NewCounter(false)
		for i := range uint64(500) {
			timing := wire.Timing{Key: 16 * i, Hops: [wire.Hops]time.Duration{wire.HopTrip: ms, wire.HopModel: 40 * ms, wire.HopID: wire.NotTaken}}
			took := 42 * ms
			if generator == 1 && i < 5 {
				timing.Hops[wire.HopTrip], took = 17*ms, 58*ms
			}
			c.Timing(&timing)
			c.Ended(&record.Query{ID: timing.Key, Outcome: wire.Predicted, Deadline: 60 * ms, Took: took})
		}
		run.Add(c.Finish())
	}
	for share, trip := range map[float64]time.Duration{0.005: 17 * ms, 0.01: 9 * ms, 1: 1080 * time.Microsecond} {
		want := [wire.Hops]time.Duration{wire.HopTrip: trip, wire.HopModel: 40 * ms, wire.HopWayBack: ms}
		for hop, got := range run.From(0).Profile.Slowest(share) {
			if (got - want[hop]).Abs() > time.Microsecond {
				t.Errorf("the slowest %v spent %v in %v, want %v", share, got, wire.Hop(hop), want[hop])
			}
		}
	}
}
