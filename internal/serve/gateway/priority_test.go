package gateway

import (
	"math/rand/v2"
	"testing"
	"time"
)

// NoteRefusals has the gateway act as if that many queries without a priority had just been refused.
func (g *Gateway) NoteRefusals(n int) {
	g.env.Post(func() {
		for range n {
			g.forwarder.priorities.of("").refused(g.env.Now(), 0)
		}
	})
}

// offer plays 10,000 queries a second, of ranks in those proportions, at a pool with room for 5,000. It returns the share
// of each rank that was answered, and the share of the room that was used.
func offer(p *priorities, now *time.Duration, ranks ...int) (answered [lowestRank + 1]float64, used float64) {
	const queries, gap, room, queue = 100_000, 100 * time.Microsecond, 0.5, 50
	r, backlog := rand.New(rand.NewPCG(1, 2)), 0.0
	var sent [lowestRank + 1]float64
	*now += 2 * yieldFor // each play starts afresh
	for range queries {
		rank := ranks[r.IntN(len(ranks))]
		*now, backlog = *now+gap, max(backlog-room, 0)
		sent[rank]++
		switch {
		case r.Float64() < p.yieldShare(*now, rank):
		case backlog > queue:
			p.refused(*now, rank)
		default:
			p.answered(rank)
			backlog, used = backlog+1, used+1.0/(room*queries)
			answered[rank]++
		}
	}
	for rank := range answered {
		answered[rank] /= max(sent[rank], 1)
	}
	return answered, used
}

func TestLowerPrioritiesGetWhatHigherOnesLeave(t *testing.T) {
	p, now := new(priorities), time.Hour
	if got, used := offer(p, &now, 0, 1, 1, 1); got[0] < 0.99 || used < 0.85 {
		t.Errorf("two ranks got %.3f, and used %.2f of the room", got, used)
	}
	if got, used := offer(p, &now, 0, 1, 3, 3, 3); got[0] < 0.99 || got[1] < 0.99 || used < 0.85 {
		t.Errorf("three ranks got %.3f, and used %.2f of the room", got, used)
	}
	for rank := lowestRank; rank >= 0; rank-- {
		if _, used := offer(p, &now, rank); used < 0.85 {
			t.Errorf("rank %d alone used %.2f of the room", rank, used)
		}
	}
	if share := p.yieldShare(now+2*yieldFor, lowestRank); share > 0 {
		t.Errorf("after the refusals have ended, %.2f is still shed", share)
	}
}
