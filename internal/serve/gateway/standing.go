package gateway

import (
	"sync/atomic"
	"time"
)

// The backend has room for the burst after a stall. A flood comes in bursts too, and each would fill that room again, so that all
// its queries would wait for many turns. A tenant that is shed during a flood therefore has only enough room to keep the loop fed.
const (
	// That room is 1/floodDivisor of the usual deadline.
	floodDivisor = 12
	// A flood begins once the reviews that shed much outnumber the others by floodReviews. Twice as many calm ones end any flood.
	floodReviews = 4
)

// floods tells a flood from the burst after a stall. But for current, it belongs to the backend's loop.
type floods struct {
	current atomic.Int64 // the number of this flood, or 0
	count   int64
	excess  int // of the reviews that shed much
}

func (f *floods) review(shedsMuch bool) {
	if shedsMuch {
		f.excess = min(f.excess+1, 2*floodReviews)
	} else {
		f.excess = max(f.excess-1, 0)
	}
	switch {
	case f.excess == 0:
		f.current.Store(0)
	case f.excess >= floodReviews && f.current.Load() == 0:
		f.count++
		f.current.Store(f.count)
	}
}

// noteShed follows the refusal of one of the tenant's queries on its arrival.
func (b *backlog) noteShed(t *tenant) {
	t.refused.Add(1)
	t.shedInFlood.Store(b.floods.current.Load())
}

func (b *backlog) isFlooder(t *tenant) bool {
	flood := b.floods.current.Load()
	return flood != 0 && t != nil && t.shedInFlood.Load() == flood
}

// hasRoom reports whether the backend has room for the tenant's next query.
func (b *backlog) hasRoom(t *tenant, usual time.Duration) bool {
	if b.isFlooder(t) {
		return b.debts.HasRoom(t, usual/floodDivisor)
	}
	return b.debts.HasRoom(t, usual/burstDivisor)
}

// isDeepInDebt reports whether the tenant has used all its room, or as a flooder three quarters of it.
func (b *backlog) isDeepInDebt(t *tenant, usual time.Duration) bool {
	if b.isFlooder(t) {
		return !b.debts.HasRoom(t, usual/floodDivisor*3/4)
	}
	return !b.debts.HasRoom(t, usual/burstDivisor)
}
