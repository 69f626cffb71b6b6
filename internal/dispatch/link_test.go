package dispatch

import (
	"testing"
	"time"
)

func TestLenienceFollowsMostResultsAndNotOne(t *testing.T) {
	l, now := newLink(), time.Hour
	if l.observe(now, time.Second, time.Second); l.lenience() > probeGrace {
		t.Errorf("one result that was held up earned %v", l.lenience())
	}
	for range 2 * lateResults {
		l.observe(now, time.Second, time.Second)
	}
	if l.lenience() != longestLenience {
		t.Errorf("a stall earned %v", l.lenience())
	}
	for range 8 * lateResults {
		l.observe(now, time.Millisecond, 0)
	}
	if l.lenience() > time.Millisecond {
		t.Errorf("results in time left %v", l.lenience())
	}
}
