package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/long"
)

// starve gives every worker host's tunnel so little time that its usual batches and results would need that share of it.
func (h *hosts) starve(need float64) (cure func()) {
	each := func(f func(*host)) {
		for i := range workerHosts {
			f(h.all[fmt.Sprint("w", i)])
		}
	}
	each(func(w *host) { w.batches = 0 })
	h.world.RunFor(time.Second)
	each(func(w *host) { w.perFrame = time.Duration(need * float64(time.Second) / float64(2*w.batches)) })
	return func() { each(func(w *host) { w.perFrame = 0 }) }
}

func (h *hosts) inTime(span time.Duration) float64 {
	from := h.world.Now()
	h.world.RunFor(span + 2*deadline)
	got := h.sum(from, from+span)
	return 1 - float64(got.missed)/float64(got.queries)
}

func TestStarvedHostsServeSomeAndRecover(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 2, 3, 0.97)
	cure := h.starve(1.3)
	if share := h.inTime(4 * time.Second); share < 0.15 {
		t.Errorf("%.1f%% in time while starved", 100*share)
	}
	cure()
	h.world.RunFor(4 * time.Second)
	if share := h.inTime(time.Second); share < 0.999 {
		t.Errorf("%.1f%% in time after the cure", 100*share)
	}
}

func TestOneShortSpellParksNothingForLong(t *testing.T) {
	long.Test(t)
	t.Parallel()
	h := newHosts(t, 2, 3, 0.97)
	cure := h.starve(2)
	h.world.RunFor(300 * ms)
	cure()
	h.world.RunFor(time.Second)
	if share := h.inTime(time.Second); share < 0.999 {
		t.Errorf("%.1f%% in time afterwards", 100*share)
	}
}

func TestTheWeakestMachinesAreParkedFirst(t *testing.T) {
	long.Test(t)
	t.Parallel()
	summaries, none, strongest := parkedOnWeakHosts(t), 0, 0
	for _, parked := range summaries {
		strongest += parked["accel"]
		if parked["small"] == 0 {
			none++
		}
	}
	if none > 1 || strongest > 0 {
		t.Errorf("parked: %v", summaries)
	}
}
