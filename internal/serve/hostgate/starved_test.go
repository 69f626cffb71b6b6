package hostgate_test

import (
	"testing"
	"time"
)

// The process gets 39% of the CPU that its load needs. It is preempted while it works, so the time that it loses lengthens its turns.
func TestAStarvedProcessShedsWhatItHasNoCPUFor(t *testing.T) {
	const given = 0.39
	l := newLoop(1, 25*us, 0)
	s := newSender(1, 1, l.limit())
	var admitted, refused int
	var longest time.Duration
	for l.now < 2*time.Second {
		began := l.now
		l.run(1, s) // one turn
		lost := time.Duration(float64(l.longestTurn) * (1/given - 1))
		l.now, l.worked = max(l.now, began+l.longestTurn+lost), l.worked+lost
		if began > time.Second {
			admitted, refused, longest = admitted+s.admitted, refused+s.refused, max(longest, l.now-began)
		}
	}
	if shed := float64(refused) / float64(admitted+refused); shed < 0.5 || shed > 0.65 || longest > deadline/4 {
		t.Errorf("%.1f%% was shed, and a query was read after %v", 100*shed, longest)
	}
}
