package controller

import (
	"slices"

	"larkspur/internal/control/provider"
)

// To a listing that lags, a first start looks just like one beside a cluster that was lost a moment ago. But a cloud's record of
// tokens doesn't lag. So a new cluster claims its tag with a provider.Request that is First, and sends no other until that has
// succeeded. If another cluster came before, it rents nothing until the listings have caught up.

// claim marks the first of a draft's requests, unless the tag is claimed or one that is open may yet claim it.
func (l *leader) claim(d *draft) {
	switch {
	case !d.base.Unclaimed || d.change.Unclaimed != nil || len(d.change.Requests) == 0:
	case l.account.terms.Lag == 0:
		d.change.Unclaimed = new(false)
	case !l.account.claiming(d.base.requestsAfter(&d.change)):
		d.change.Requests[0].First = true
	}
}

func (a *account) claiming(open []provider.Request) bool {
	return slices.ContainsFunc(open, func(r provider.Request) bool { return r.First && !a.attempt(r).givenUp })
}

// heldForClaim reports whether a request can't be sent yet, and so has never been. It is withdrawn if it has nothing to wait for.
func (a *account) heldForClaim(r provider.Request, try *attempt) bool {
	saved := &a.leader.state.Config
	if !saved.Unclaimed || r.First {
		return false
	}
	if try.outcome == nil && (!a.claiming(saved.Requests) || !saved.wants(r) || saved.CutPending()) {
		try.outcome = &provider.Outcome{Refusal: provider.ErrWithdrawn}
		a.leader.wake()
	}
	return true
}

// settleClaim writes into a draft what the cloud's answer to a First request means.
func (d *draft) settleClaim(outcome *provider.Outcome) {
	switch {
	case !d.base.Unclaimed:
	case outcome.Refusal == provider.ErrTokenReused && d.base.Predecessors.Sought:
		d.change.Doubted = new(d.base.Epoch)
		d.note("another cluster has rented under this one's tag, so nothing is rented until the listings must show its machines")
	default:
		d.change.Unclaimed = new(false)
	}
}
