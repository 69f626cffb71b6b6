package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	"larkspur/internal/serve/route"
)

func TestALateResultNeverFindsItsSlotsNextJob(t *testing.T) {
	var h handles
	var open []uint64
	random, jobs := rand.New(rand.NewPCG(1, 1)), map[uint64]*pooled{}
	for range 5000 {
		if i := random.IntN(40); i < len(open) {
			h.remove(open[i])
			jobs[open[i]] = nil
			open = slices.Delete(open, i, i+1)
			continue
		}
		j := new(pooled)
		handle := h.add(j)
		if _, used := jobs[handle]; used || handle > route.MaxHandle {
			t.Fatalf("the handle %d is used or too large", handle)
		}
		jobs[handle], open = j, append(open, handle)
	}
	for handle, j := range jobs {
		if h.find(handle) != j {
			t.Fatalf("the handle %d finds another job than its own", handle)
		}
	}
	if h.count() != len(open) || len(h.slots) > 40 {
		t.Errorf("it counts %d jobs of %d, in %d slots", h.count(), len(open), len(h.slots))
	}
}
