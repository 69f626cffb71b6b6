package controller

import (
	"slices"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// To a listing that lags, a first start looks just like one beside a cluster that was lost a moment ago. But a cloud's record of
// tokens doesn't lag. So a new cluster claims its tag with a provider.Request that is First, and sends no other until that has
// succeeded. If another cluster came before, it rents nothing until the listings have caught up.

// Claim says how far a new cluster has got with that. It is empty once it needs no claim.
type Claim string

const (
	unclaimed Claim = "open"
	// contested says that a request found the token taken. One of this cluster's that was given up may yet turn out to have it.
	contested Claim = "contested"
)

// claim marks the first of a draft's requests, unless the tag is claimed or one that is open may yet claim it.
func (l *leader) claim(d *draft) {
	switch {
	case len(d.change.Requests) == 0 || d.base.Claim == "" || (d.change.Claim != nil && *d.change.Claim == ""):
	case l.account.terms.Lag == 0:
		d.change.Claim = new(Claim)
	case !l.account.claiming(d.base.requestsAfter(&d.change)):
		d.change.Requests[0].First = true
	}
}

// claiming reports whether a First request is worth waiting for. One that takes long holds up no other type.
func (a *account) claiming(open []provider.Request) bool {
	return slices.ContainsFunc(open, func(r provider.Request) bool {
		try := a.attempt(r)
		return r.First && !try.givenUp && a.leader.env.Now() < try.since+giveUpAfter
	})
}

// contested reports whether another cluster may have come before, and have machines that aren't listed yet.
func (a *account) contested() bool {
	saved := &a.leader.state.Config
	return saved.Claim == contested && saved.Predecessors.Sought && !a.counted()
}

// heldForClaim reports whether a request can't be sent yet. It is withdrawn if it has nothing to wait for, and has never been sent.
// Where versions may have been lost, only the listings can tell that.
func (a *account) heldForClaim(r provider.Request, try *attempt) bool {
	saved := &a.leader.state.Config
	if saved.Claim == "" || r.First {
		return false
	}
	unsent := (!saved.Uncounted && saved.Doubted == 0) || a.counted()
	if try.outcome == nil && unsent && (!a.claiming(saved.Requests) || !saved.wants(r) || saved.CutPending()) {
		try.outcome = &provider.Outcome{Refusal: provider.ErrWithdrawn}
		a.leader.wake()
	}
	return true
}

// lostClaim reports whether a First request that found its token taken can have launched nothing. A copy in doubt may have taken it
// itself, if the controllers' options have changed since. So that takes another of the cluster's requests, or the listings.
func (a *account) lostClaim(try *attempt) bool {
	switch {
	case try.takenAt == node.Never:
		return false
	case try.firstDoubt == node.Never || a.launches.claimed:
		return true
	}
	return a.listedFrom-a.terms.Lag > try.takenAt && !slices.ContainsFunc(sortedKeys(try.listed), a.billed)
}

// settleClaim writes into a draft what a First request's outcome means.
func (l *leader) settleClaim(d *draft, try *attempt) {
	took := try.spent() || (try.answered && try.outcome.Refusal != provider.ErrTokenReused)
	l.account.launches.claimed = l.account.launches.claimed || took
	switch {
	case d.base.Claim == "" || (!took && !try.answered):
	case took || !d.base.Predecessors.Sought:
		d.change.Claim = new(Claim)
	case d.change.Claim == nil && d.base.Claim != contested:
		d.change.Claim = new(contested)
		d.note("another cluster may have rented under this one's tag, so nothing is rented until the listings must show its machines")
	}
}
