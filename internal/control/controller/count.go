package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/control/provider"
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

// checkTag returns why this controller can't lead under its tag, or nil. It may take up any that the listings cover, unless a request
// is open: under another tag, a repeat of that would launch its machines again.
func (c *Controller) checkTag() error {
	s := &c.state
	isCovered := slices.Contains(s.OtherTags, c.tag()) && len(s.Requests) == 0
	switch saved := cmp.Or(s.Tag, "without {id}"); {
	case !c.changesTag(), isCovered, s.Settings.Budget+s.Liability() == 0 && len(s.Debts) == 0:
		return nil
	case s.Rebuilding:
		return fmt.Errorf("the backup's machines are tagged %s, and nothing that the restore could ask knows of %s. If the tag was changed "+
			"after the backup, restore a later one, or end the instances that are tagged %[2]s before you start the controllers with the backup's tag", saved, c.tag())
	default:
		return fmt.Errorf("the cluster's machines are tagged %s, and not %s. To change that, first set its budget to 0", saved, c.tag())
	}
}

// sign tells the provider and the registrars of the latest version.
func (c *Controller) sign() {
	s := &c.state
	if c.leader != nil {
		c.leader.leaveKeepsake()
	}
	if p := c.opts.Provider; p != nil {
		p.Sign(s.Mark(s.Version.Number), s.Restoration.Inherits...)
	}
	if p, ok := c.opts.Provider.(provider.Scoped); ok {
		p.SetScope(provider.Scope{Tags: s.Tags(), Predecessors: s.Predecessors.Clusters, Founding: s.Founding, Restored: s.Rebuilding && !s.Counted()})
	}
}

// CutPending reports whether the cloud may still bill more than the budget: for the pool and its requests, or for instances outside it.
// A restore that nothing has told what ran can't rule that out until it has counted the cloud.
func (c *Controller) CutPending() bool {
	s, live := &c.state, c.Status()
	billUnknown := s.Rebuilding && !s.KnowsWhatRan() && live.CountsIn != nil
	return s.CutPending() || billUnknown || ((s.Rebuilding || s.Orphaned) && live.LedgerRate > s.Version.Budget)
}

// saveCount writes into a draft the proof, once the ledger has it, and the predecessors' bill. It reports whether that bill
// has risen, which is as urgent as a cut.
func (l *leader) saveCount(d *store.Draft) bool {
	// Nothing is rented without the proof, so withholding it is how an unconfirmed restore waits.
	waits := l.state.HearCloud(d, l.lostOnCloud) || l.state.Unconfirmed()
	if !d.Base.Counted() && l.ledger.Counted() && !waits {
		l.state.StopAskingCloud(d)
		d.Change.CountedEpoch = d.Base.Epoch
		d.Note("the cloud has been counted, so machines may be rented")
	}
	if d.Base.Founding && l.ledger.Waited() {
		d.Change.Founding = new(false)
		if d.Change.CountedEpoch == 0 {
			d.Note("any machines that an earlier cluster left have been counted")
		}
	}
	if tag := l.tag(); tag != d.Base.Tag {
		others := []string{}
		if slices.Contains(d.Base.OtherTags, tag) { // or else nothing is rented under any
			others = slices.DeleteFunc(d.Base.Tags(), func(other string) bool { return other == tag })
		}
		d.Change.Tag, d.Change.OtherTags = tag, &others
		d.Note("machines are tagged %s", tag)
	}
	if orphaned := l.ledger.OrphansPrice() > 0; orphaned != d.Base.Orphaned && l.ledger.Listed() {
		d.Change.Orphaned = &orphaned
		d.Note("instances outside the pool cost $%.2f an hour", l.ledger.OrphansPrice().USD())
	}
	if debts := l.ledger.Debts(); len(debts) < len(d.Base.Debts) {
		d.Change.Debts = &debts
		d.Note("%d launches from before the restore have been listed, or can no longer land", len(d.Base.Debts)-len(debts))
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
