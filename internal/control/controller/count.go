package controller

import (
	"cmp"
	"slices"
	"strings"

	"larkspur/internal/control/store"
)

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
func (l *leader) saveCount(d *store.Draft) bool {
	if !d.Base.Counted() && l.ledger.Counted() {
		d.Change.CountedEpoch = d.Base.Epoch
		d.Note("the cloud has been counted, so machines may be rented")
	}
	if tag := l.tag(); tag != d.Base.Tag {
		d.Change.Tag = tag
		d.Note("machines are tagged %s", tag)
	}
	if orphaned := l.ledger.OrphansPrice() > 0; orphaned != d.Base.Orphaned && l.ledger.Listed() {
		d.Change.Orphaned = &orphaned
		d.Note("instances outside the pool cost $%.2f an hour", l.ledger.OrphansPrice().USD())
	}
	was, is := d.Base.Predecessors, l.ledger.Predecessors()
	switch {
	case !slices.Equal(is.Later, was.Later):
		d.Note("cluster %s came later under this one's tag, and isn't counted", strings.Join(is.Later, ", "))
	case is.Bill == was.Bill && slices.Equal(is.Clusters, was.Clusters):
		return false
	case is.Bill > 0 && is.Bill != was.Bill:
		d.Note("machines that cluster %s left under this one's tag take $%.2f an hour of the budget", strings.Join(is.Clusters, ", "), is.Bill.USD())
	case is.Bill != was.Bill:
		d.Note("the machines of cluster %s have ended", strings.Join(is.Clusters, ", "))
	}
	d.Change.Predecessors = &is // without a note, it waits for a version that is saved anyway
	return is.Bill > was.Bill
}
