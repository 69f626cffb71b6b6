package controller

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/rebuild"
	"larkspur/internal/control/store"
)

// finishRestore is consensus.Options.FinishRestore. The registrars will move to this controller's, since the old ones' hosts may be
// what was lost.
func (c *Controller) finishRestore(snapshot []byte, others []consensus.Identity) ([]byte, error) {
	s, err := store.Open(snapshot)
	if err != nil {
		return nil, err
	}
	s.Restoration.GivenRegistrars = c.opts.Initial.Registrars
	s.Settings.SetMemberLists(s.Settings.MemberLists().Restored(s.Version.Number))
	d := s.HearOtherFolders(others)
	r := cmp.Or(d.Change.Restoration, &s.Restoration)
	for _, name := range r.Replaces {
		folders := len(r.Replaces) - len(slices.DeleteFunc(slices.Clone(r.Replaces), func(x string) bool { return x == name }))
		if 2*folders > len(others)+1 && !slices.Contains(r.Inherits, name) { // with fewer, that cluster may live on elsewhere
			r.Inherits = append(r.Inherits, name)
		}
	}
	err = s.SaveDraft(d)
	return s.Snapshot(), err
}

// afterRestore makes operators' requests wait until a roll call has ended and a restore has its final budget, or until that is overdue.
func (c *Controller) afterRestore(serve func(json.RawMessage, func(json.RawMessage))) func(json.RawMessage, func(json.RawMessage)) {
	return func(request json.RawMessage, reply func(json.RawMessage)) {
		overdue := c.env.Now() + rollCallFor + rebuild.AdoptWithin
		var try func()
		try = func() {
			unsettled := c.rollCall != nil || (c.leader != nil && c.state.OwesCut())
			if unsettled && c.env.Now() < overdue {
				c.env.NewTimer(try).Set(c.env.Now() + roundEvery/5)
				return
			}
			serve(request, reply)
		}
		try()
	}
}

// awaitsPool reports whether a restored leader has yet to hear what runs and serves. A plan would then rate an empty pool.
func (l *leader) awaitsPool(now time.Duration) bool {
	heard := l.presence.Informed(now) && (l.opts.Provider == nil || l.ledger.Listed())
	return l.state.Rebuilding && !heard && now < l.presence.Began()+rebuild.AdoptWithin
}

// rebuildPool brings a restored version in line with what the workers and the cloud run.
func (l *leader) rebuildPool(d *store.Draft) {
	if d.Base.Gathering {
		rebuild.Gather(d, &l.state, l.presence, l.holdings)
		neverRented := l.opts.Provider == nil && d.Base.CountedEpoch == 0
		d.Change.Rebuilt = d.Change.Gathered && neverRented
	}
	if d.Base.Rebuilding && rebuild.Step(d, l.ledger, l.presence, l.fleet, l.env.Now()) {
		l.adopted = true
	}
}

// recordCommit has the folders show that the latest version was saved, which store.Witness needs of one that loosens the limits.
// A disk learns of a commit only with the next entry.
func (l *leader) recordCommit() {
	if !l.resigned {
		l.propose(&store.Change{Waits: new(l.waits())}, func(any, error) {})
	}
}
