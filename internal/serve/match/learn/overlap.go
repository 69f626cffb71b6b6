package learn

import (
	"slices"
	"time"
)

// mostHeld bounds the batches that an Overlaps holds, and so its work on a machine with very many slots.
const mostHeld = 64

// Overlaps works out each Batch's Busy and Beside for one machine, from when its batches really ran. The batches that a dispatcher has open
// are no measure of that: on a host that is short of CPU, one of them is mostly on its way. The zero value is ready.
type Overlaps struct{ held []Batch }

// Add takes the batch that has just ended, and may return an earlier one with those set. Each is held until those that ran beside
// it have most likely ended too, which is two for each other slot.
func (o *Overlaps) Add(b Batch, slots int) (earlier Batch, ready bool) {
	b.Busy, b.Took = 1, max(b.Took, 1)
	for i := range o.held {
		other := &o.held[i]
		both := float64(max(0, min(b.Ended, other.Ended)-max(b.started(), other.started())))
		b.Busy, other.Busy = b.Busy+both/float64(b.Took), other.Busy+both/float64(other.Took)
		other.Beside = max(other.Beside, other.started()-b.started())
	}
	o.held = append(o.held, b)
	if len(o.held) <= min(2*(slots-1), mostHeld) {
		return Batch{}, false
	}
	earlier = o.held[0]
	o.held = slices.Delete(o.held, 0, 1)
	earlier.Busy = min(earlier.Busy, float64(slots))
	return earlier, true
}

func (b *Batch) started() time.Duration { return b.Ended - b.Took }
