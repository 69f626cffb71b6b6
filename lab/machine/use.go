package machine

import (
	"sync/atomic"
	"time"

	"larkspur/internal/base/catalog"
)

// Counters add up the batches of many machines. They hold no pointers, so processes can share them in memory.
type Counters struct{ steady, burstable counters }

type counters struct{ batches, products, busy, nanoUSD atomic.Int64 }

// Use is what some machines have computed. Burstable ones are apart, since they must rest.
type Use struct {
	Steady    Batches `json:"steady"`
	Burstable Batches `json:"burstable"`
}

// Batches sums up some batches.
type Batches struct {
	Count    float64 `json:"count"`
	Products float64 `json:"products"`
	Seconds  float64 `json:"seconds"`
	USD      float64 `json:"usd"` // the price of their slots for those seconds
}

// count adds a batch. The receiver may be nil.
func (c *Counters) count(t *catalog.Type, products int, took time.Duration) {
	if c == nil {
		return
	}
	to := &c.steady
	if t.Burst != nil {
		to = &c.burstable
	}
	to.batches.Add(1)
	to.products.Add(int64(products))
	to.busy.Add(int64(took))
	to.nanoUSD.Add(int64(1e9 * t.Price.USD() * took.Hours() / float64(t.Slots)))
}

// Read returns the sums so far.
func (c *Counters) Read() Use { return Use{c.steady.read(), c.burstable.read()} }

func (c *counters) read() Batches {
	return Batches{float64(c.batches.Load()), float64(c.products.Load()), time.Duration(c.busy.Load()).Seconds(), float64(c.nanoUSD.Load()) / 1e9}
}

// Add adds factor × other.
func (u *Use) Add(other Use, factor float64) {
	u.Steady.add(other.Steady, factor)
	u.Burstable.add(other.Burstable, factor)
}

func (b *Batches) add(o Batches, factor float64) {
	*b = Batches{b.Count + factor*o.Count, b.Products + factor*o.Products, b.Seconds + factor*o.Seconds, b.USD + factor*o.USD}
}
