package controller

import (
	"slices"
	"time"

	"larkspur/internal/control/provider"
	"larkspur/internal/serve/uplink"
)

// Where listings lag, only a dispatcher can tell a roll call in time that a launch's version was lost. So a request is sent
// once a dispatcher has its version, or once all that lack it have stopped saying that they are in touch.
//
// A roll call on old disks misses only the dispatchers that those disks know. So a newcomer is no witness until the
// version that it joined in has been witnessed in the same way.

// outOfTouchAfter is how long after a version was saved no dispatcher that lacks it says that it is in touch. It adds the time for
// which a deposed leader may go on answering them.
const outOfTouchAfter = uplink.InTouchFor * 3 / 2

// witnessed reports whether a roll call would be wary of losing a version, which was saved no later than a time.
func (l *leader) witnessed(version uint64, savedBy time.Duration) bool {
	return l.env.Now() >= savedBy+outOfTouchAfter || slices.ContainsFunc(l.links, func(k *link) bool {
		return k.version >= version && (l.introduced || !slices.Contains(l.state.Newcomers, k.join.Name))
	})
}

func (l *leader) maySend(r provider.Request, try *attempt) bool {
	return l.account.terms.Lag == 0 || len(l.state.Membership.Dispatchers) == 0 || l.witnessed(r.Version, try.since)
}

// noteNewcomer writes into a draft that a dispatcher is new to a membership that has others.
func (l *leader) noteNewcomer(d *draft, name string) {
	if len(d.base.Membership.Dispatchers) == 0 || l.opts.Provider == nil {
		return
	}
	if d.change.Newcomers == nil {
		d.change.Newcomers = new(slices.Clone(d.base.Newcomers))
	}
	*d.change.Newcomers = append(*d.change.Newcomers, name)
	l.introduced, l.newcomersSince = false, l.env.Now()
}

// introduce makes witnesses of the newcomers, if it can. That waits for a version that is saved anyway.
func (l *leader) introduce(d *draft) {
	if len(d.base.Newcomers) == 0 {
		return
	}
	l.introduced = l.introduced || l.witnessed(d.base.Membership.Version, l.newcomersSince)
	if l.introduced {
		d.change.Newcomers = &[]string{}
	}
}
