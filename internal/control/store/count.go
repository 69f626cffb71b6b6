package store

import (
	"cmp"

	"larkspur/internal/base/catalog"
)

// Counted reports whether the version has the proof that it knows the whole bill, without which nothing is rented. The proof
// names an epoch, so whatever begins another ends it.
func (c *Config) Counted() bool { return c.CountedEpoch != 0 && c.CountedEpoch == c.Epoch }

// HoldsWholeBill reports whether the version itself holds the whole bill, so that a leader may rent before it has read a listing.
func (c *Config) HoldsWholeBill() bool {
	return c.Counted() && c.HoldsItsLaunches()
}

// HoldsItsLaunches reports whether the version holds all that its own history has launched, and that may still be billed.
func (c *Config) HoldsItsLaunches() bool { return !c.Rebuilding && !c.Orphaned && len(c.Debts) == 0 }

// Spendable returns the part of the budget that the predecessors and the stuck machines leave.
func (d *Draft) Spendable() catalog.Money {
	return max(0, d.Settings().Budget-cmp.Or(d.Change.Predecessors, &d.Base.Predecessors).Bill-d.Stuck)
}
