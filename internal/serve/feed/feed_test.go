package feed

import (
	"math/rand/v2"
	"testing"
	"time"
)

const batchBytes = 1 << 20

// link is a queue of bytes, in which a product is one byte.
type link struct {
	Gauge
	now     time.Duration
	backlog float64
}

// run offers batches for a while, as far as the limit allows, and returns the bytes a second that were sent.
func (l *link) run(lasting time.Duration, offered, carried float64) float64 {
	sent := 0.0
	for end := l.now + lasting; l.now < end; sent += batchBytes {
		l.Note(l.now, int(l.backlog), batchBytes, batchBytes)
		gap := batchBytes / offered
		if l.Limit() > 0 {
			gap = max(gap, batchBytes/l.Limit())
		}
		l.now += time.Duration(gap * 1e9)
		l.backlog = max(0, l.backlog+batchBytes-gap*carried)
	}
	return sent / lasting.Seconds()
}

func TestTheLimitFollowsTheLinkAndThenLifts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		carried := 2e8 + 4e9*random.Float64()
		offered := carried * (1.1 + 4*random.Float64())
		var l link
		l.run(time.Second, offered, carried)
		sent := l.run(time.Second, offered, carried)
		if queued := l.backlog / carried; sent < 0.9*carried || queued > 0.01 {
			t.Fatalf("offered %g on a link of %g: sent %g, and %g s is queued", offered, carried, sent, queued)
		}
		l.run(time.Second, offered, 2*offered)
		if l.Limit() != 0 {
			t.Fatalf("offered %g: the limit is %g, a second after a link of %g widened", offered, l.Limit(), carried)
		}
	}
}

func TestALinkThatStoodStillIsSoonUsedAgain(t *testing.T) {
	for stall := time.Millisecond; stall < time.Second; stall += stall / 2 {
		for _, trickle := range []float64{0, 1e3, 1e6} {
			var l link
			l.run(time.Second, 1e9, 3e9)
			l.run(stall, 1e9, trickle)
			ended := time.Second + stall
			l.run(ended+500*time.Millisecond-l.now, 1e9, 3e9)
			if binds := l.Limit() > 0 && l.Limit() < 1e9; binds || l.now > ended+600*time.Millisecond {
				t.Errorf("a stall of %v at %g: the limit is %g, %v after it", stall, trickle, l.Limit(), l.now-ended)
			}
		}
	}
}
