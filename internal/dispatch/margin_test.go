package dispatch

import (
	"testing"
	"time"

	"larkspur/internal/wire"
)

func TestOnlyDelaysThatRecurWidenAClientsMargin(t *testing.T) {
	const deadline, usual = 60 * time.Millisecond, 8 * time.Millisecond
	c, now := &client{d: &Dispatcher{deadline: deadline}}, time.Hour
	for held := time.Second; held > 0; held -= wire.PingEvery {
		c.noteDelay(now, held)
	}
	if got := c.margin(deadline); got != replyMargin {
		t.Errorf("one stall left a margin of %v", got)
	}
	for range 10 {
		now += wire.PingEvery
		c.noteDelay(now, usual)
	}
	if got := c.margin(deadline); got != usual {
		t.Errorf("delays of %v got a margin of %v", usual, got)
	}
}
