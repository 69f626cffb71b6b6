package dispatch

import (
	"testing"
	"time"
)

func TestTurnsAreSpacedOnlyWhenBusyAndWithinTheShortestDeadline(t *testing.T) {
	const ms = time.Millisecond
	var p pace
	for i, c := range []struct {
		queries        int
		usual, one, is time.Duration
	}{
		{4000, 60 * ms, 60 * ms, 1200 * time.Microsecond},
		{4000, 60 * ms, 20 * ms, 400 * time.Microsecond},
		{4000, time.Second, time.Second, longestTurn},
		{500, 60 * ms, 60 * ms, 0},
		{0, 0, time.Minute, 0},
	} {
		for range c.queries {
			p.note(c.usual)
		}
		p.note(c.one)
		if turn := p.next(time.Duration(i+1) * repaceEvery); turn != c.is {
			t.Errorf("%+v: turns are %v apart", c, turn)
		}
	}
}
