package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/cut"
)

// The well machine scores every query, so none is invalid, wherever that machine is for now.
func TestNoQueryIsInvalidWhileItsVersionsOtherMachineIsOutOfReach(t *testing.T) {
	t.Parallel()
	pause := func(c *court) { c.nodes["cpu-1"].Pause() }
	for name, fault := range map[string]struct {
		cells int
		start func(*court)
	}{
		"paused in the same cell": {1, pause},
		"paused in another cell":  {2, pause},
		"in a cell that is cut off": {2, func(c *court) {
			c.nodes["a"].Cut(cut.Rule{Roles: []node.Role{node.Dispatcher}})
			c.nodes["b"].Cut(cut.Rule{Roles: []node.Role{node.Dispatcher}})
		}},
	} {
		c := newCourt(t, 1, fault.cells, 2, func(seat int, _ uint64) wire.BatchEnd { return []wire.BatchEnd{wire.Rejected, wire.Scored}[seat] })
		fault.start(c)
		c.offer(20, 15*time.Second, 20)
		c.checkVerdicts(name)
		for query, words := range c.said {
			if len(words) > 3 { // it starts again if the cell that it was passed to loses its machine
				t.Errorf("%s: query %d cost the calls %v", name, query, words)
			}
		}
		c.checkAtRest(name)
	}
}

func TestAMachineThatHasBeenAloneForAMinuteJudgesByItself(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 1, 1, 2, func(int, uint64) wire.BatchEnd { return wire.Rejected })
	first := c.warm()
	c.nodes["cpu-1"].Kill()
	c.world.RunFor(65 * time.Second)
	c.offer(20, time.Second, 20)
	if slices.ContainsFunc(c.sent[first:], func(s sent) bool { return s.result.Outcome != wire.Invalid }) {
		t.Error("a query that the only machine rejects twice isn't invalid")
	}
}

func TestAMachineThatMayBeAloneStillHasASecondTry(t *testing.T) {
	t.Parallel()
	tried := map[uint64]bool{}
	c := newCourt(t, 1, 1, 2, func(_ int, shopper uint64) wire.BatchEnd {
		if tried[shopper] {
			return wire.Scored
		}
		tried[shopper] = true
		return wire.Erred
	})
	c.nodes["cpu-1"].Kill()
	c.world.RunFor(5 * time.Second)
	if share := c.offer(5, 5*time.Second, 20); share < 1 {
		t.Errorf("%.3f are in time", share)
	}
}
