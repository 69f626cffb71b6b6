package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/long"
)

func TestAStarvedHostGetsFewerBatchesAndNotMore(t *testing.T) {
	long.Test(t)
	// The share of its tunnel's time that a host's batches and results would take, and the most that may then be missed.
	// The two hosts have a ninth of the pool.
	for need, most := range map[float64]float64{0.8: 0.005, 1.3: 0.025} {
		t.Run(fmt.Sprint(need), func(t *testing.T) {
			t.Parallel()
			h := newHosts(t, 1, 3, 0.93)
			starved := []*host{h.all["w1"], h.all["w2"]}
			second := func() (batches [2]int) {
				starved[0].batches, starved[1].batches = 0, 0
				h.world.RunFor(time.Second)
				return [2]int{starved[0].batches, starved[1].batches}
			}
			usual := second()
			for i, s := range starved {
				s.perFrame = time.Duration(need * float64(time.Second) / float64(2*usual[i]))
			}
			second()
			from := h.world.Now()
			second()
			batches, got := second(), h.sum(from, h.world.Now())
			if share := float64(got.missed) / float64(got.queries); share > most || batches[0] > usual[0]*11/10 {
				t.Errorf("%.2f%% missed, and %v batches a second against %v", 100*share, batches, usual)
			}
			starved[0].perFrame, starved[1].perFrame = 0, 0
			h.world.RunFor(3 * time.Second)
			batches = second()
			if batches[0] > usual[0]*11/10 || batches[0] < usual[0]*9/10 {
				t.Errorf("after the cure, %v batches a second against %v", batches, usual)
			}
		})
	}
}
