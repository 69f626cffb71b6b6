package controller

import (
	"cmp"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
)

// Counted reports whether the version has the proof that it knows the whole bill, without which nothing is rented. The proof
// names an epoch, so whatever begins another ends it.
func (c *Config) Counted() bool { return c.CountedEpoch != 0 && c.CountedEpoch == c.Epoch }

// whole reports whether the version itself holds the whole bill, so that a leader may rent before it has read a listing.
func (c *Config) whole() bool { return c.Counted() && !c.Rebuilding && !c.Orphaned }

// tag returns this controller's tag, or the saved one if its provider has none.
func (c *Controller) tag() string {
	if p := c.opts.Provider; p != nil && p.Terms() != nil {
		return cmp.Or(p.Terms().Tag, c.state.Tag)
	}
	return c.state.Tag
}

// changesTag reports whether that isn't the cluster's. One that has saved none wasn't founded under a new tag.
func (c *Controller) changesTag() bool {
	return c.tag() != c.state.Tag && (c.state.Tag != "" || c.opts.NewTag)
}

// saveCount writes into a draft the proof, once the ledger has it, and the predecessors' bill. It reports whether that bill
// has risen, which is as urgent as a cut.
func (l *leader) saveCount(d *draft) bool {
	if !d.base.Counted() && l.ledger.Counted() {
		d.change.CountedEpoch = d.base.Epoch
		d.note("the cloud has been counted, so machines may be rented")
	}
	if tag := l.tag(); tag != d.base.Tag {
		d.change.Tag = tag
		d.note("machines are tagged %s", tag)
	}
	if orphaned := l.ledger.OrphansPrice() > 0; orphaned != d.base.Orphaned && l.ledger.Listed() {
		d.change.Orphaned = &orphaned
		d.note("instances outside the pool cost $%.2f an hour", l.ledger.OrphansPrice().USD())
	}
	was, is := d.base.Predecessors, l.ledger.Predecessors()
	switch {
	case !slices.Equal(is.Later, was.Later):
		d.note("cluster %s came later under this one's tag, and isn't counted", strings.Join(is.Later, ", "))
	case is.Bill == was.Bill && slices.Equal(is.Clusters, was.Clusters):
		return false
	case is.Bill > 0 && is.Bill != was.Bill:
		d.note("machines that cluster %s left under this one's tag take $%.2f an hour of the budget", strings.Join(is.Clusters, ", "), is.Bill.USD())
	case is.Bill != was.Bill:
		d.note("the machines of cluster %s have ended", strings.Join(is.Clusters, ", "))
	}
	d.change.Predecessors = &is // without a note, it waits for a version that is saved anyway
	return is.Bill > was.Bill
}

// spendable returns the part of the budget that the predecessors leave.
func (d *draft) spendable() catalog.Money {
	return max(0, d.settings().Budget-cmp.Or(d.change.Predecessors, &d.base.Predecessors).Bill)
}
