package gateway

import (
	"crypto/tls"
	"testing"
	"time"
)

// doorway plays a gateway with one core, in steps of a millisecond. Clients give a connection up after two deadlines.
type doorway struct {
	door
	now, spare time.Duration
	backlog    []arrival
	inTime     [2]int // by group of hosts
	refused    int
}

type arrival struct {
	at    time.Duration
	hosts uint64
}

const doorDeadline, serveCost, turnAwayCost = 60 * time.Millisecond, 150 * time.Microsecond, 15 * time.Microsecond

// run has the first group open so many connections a millisecond, and the second one in every 100 ms.
func (w *doorway) run(span time.Duration, opened int, patience time.Duration) {
	w.inTime, w.refused = [2]int{}, 0
	for end := w.now + span; w.now < end; w.now += time.Millisecond {
		for range opened {
			w.backlog = append(w.backlog, arrival{w.now, 0})
		}
		if w.now%(100*time.Millisecond) == 0 {
			w.backlog = append(w.backlog, arrival{w.now, 1})
		}
		for w.spare = min(w.spare, 0) + time.Millisecond; w.spare > 0 && len(w.backlog) > 0; w.backlog = w.backlog[1:] {
			a := w.backlog[0]
			waited := w.now - a.at
			if !w.admits(a.hosts, waited, waited > patience) {
				w.spare, w.refused = w.spare-turnAwayCost, w.refused+1
				continue
			}
			w.spare -= serveCost
			w.served(waited)
			if waited > patience {
				w.unanswered(waited)
			} else if waited < doorDeadline/2 {
				w.inTime[a.hosts]++
			}
		}
		w.review(w.now, doorDeadline, 0)
	}
}

func TestAStormOfConnectionsLeavesGoodputAndProbesAndThenEnds(t *testing.T) {
	w := new(doorway)
	w.run(2*time.Second, 20, 2*doorDeadline) // three times what it can serve
	w.run(10*time.Second, 20, 2*doorDeadline)
	if w.inTime[0] < 10_000 || w.inTime[1] < 40 {
		t.Errorf("in 10 s, %v were served in time", w.inTime)
	}
	w.run(2*time.Second, 5, 2*doorDeadline)
	w.run(time.Second, 5, 2*doorDeadline)
	if w.refused > 0 || w.rate != 0 {
		t.Errorf("after the storm, %d were turned away", w.refused)
	}
}

func TestABurstOfPatientClientsIsNoStorm(t *testing.T) {
	w := new(doorway)
	w.run(500*time.Millisecond, 40, time.Minute)
	if w.refused > 0 {
		t.Errorf("%d were turned away", w.refused)
	}
	w.run(5*time.Second, 0, time.Minute)
	if w.refused > 0 || len(w.backlog) > 0 {
		t.Errorf("%d were turned away, and %d still wait", w.refused, len(w.backlog))
	}
}

func TestSlowHandshakesAreNoSignOfAStorm(t *testing.T) {
	born := time.Now().Add(-time.Second)
	if c := (&conn{listener: &listener{tls: new(tls.Config)}, born: born, accepted: born}); c.waitedHere() > 0 {
		t.Errorf("a peer without a token can make the gateway seem %v behind", c.waitedHere())
	}
}
