package gateway

import "larkspur/internal/serve/route"

// slotBits of a handle are its job's slot. They have room for far more than MaxOpen.
const slotBits = 20

// handles finds the pool's open jobs by the numbers that the router knows them by. A map cost two cache misses for each query.
// A result may come after its job has ended, so the rest of a handle tells a slot's jobs apart.
type handles struct {
	slots []slot
	free  []uint64
}

type slot struct {
	handle uint64
	job    *pooled // nil if it is free
}

func (h *handles) count() int { return len(h.slots) - len(h.free) }

func (h *handles) add(j *pooled) (handle uint64) {
	if last := len(h.free) - 1; last >= 0 {
		handle, h.free = h.free[last], h.free[:last]
	} else {
		handle, h.slots = uint64(len(h.slots)), append(h.slots, slot{})
	}
	handle = (handle + 1<<slotBits) & route.MaxHandle
	*h.slotOf(handle) = slot{handle, j}
	return handle
}

func (h *handles) slotOf(handle uint64) *slot { return &h.slots[handle&(1<<slotBits-1)] }

// find returns nil if the job has been removed.
func (h *handles) find(handle uint64) *pooled {
	if s := h.slotOf(handle); s.handle == handle {
		return s.job
	}
	return nil
}

func (h *handles) remove(handle uint64) { h.slotOf(handle).job, h.free = nil, append(h.free, handle) }
