package health

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

const usualDeadline = 60 * time.Millisecond

func TestOnlyDelaysThatRecurWidenAClientsMargin(t *testing.T) {
	const recurring = 2 * time.Millisecond
	c, now := new(ClientPath), time.Duration(0)
	ping := func(times int, late time.Duration) time.Duration {
		for range times {
			now += wire.PingEvery
			c.Observe(now, late)
		}
		return c.Allowance(usualDeadline)
	}
	ping(1, 0)
	now += time.Second
	for held := time.Second; held > 0; held -= wire.PingEvery {
		c.Observe(now, held)
	}
	for i := range 20 {
		if got := ping(min(i, 1), 0); got != WakeUp {
			t.Fatalf("%d pings after one stall the margin is %v", i, got)
		}
	}
	if got := ping(10, recurring); got != 2*recurring {
		t.Errorf("delays of %v got a margin of %v", recurring, got)
	}
	if got := ping(10, time.Second); got != usualDeadline/10 {
		t.Errorf("delays of a second got a margin of %v", got)
	}
	if got := c.Allowance(20 * time.Millisecond); got != 5*time.Millisecond {
		t.Errorf("they got a deadline of 20 ms a margin of %v", got)
	}
	if got := ping(16, 0); got != WakeUp {
		t.Errorf("pings in time left a margin of %v", got)
	}
}

func TestAMachinesAllowanceFollowsMostResultsAndNotOne(t *testing.T) {
	var p Path
	p.Join(&Network{Deadline: usualDeadline})
	trips := func(times int, trip time.Duration) time.Duration {
		for range times {
			p.Observe(0, trip, Duty{Deadline: usualDeadline})
		}
		return p.Link.Transit()
	}
	calm := trips(1, time.Millisecond)
	if got := trips(1, time.Second); got != calm {
		t.Errorf("one result that was held up moved the transit from %v to %v", calm, got)
	}
	trips(16, time.Millisecond)
	if got := trips(8, 6*time.Millisecond); got < 6*time.Millisecond {
		t.Errorf("trips of 6 ms got %v", got)
	}
	if got := trips(6, time.Second); got > usualDeadline/6 {
		t.Errorf("a long stall earned %v", got)
	}
	if got := trips(16, time.Millisecond); got != calm {
		t.Errorf("results in time left %v of %v", got, calm)
	}
}
