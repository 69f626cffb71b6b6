package ledger

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/control/provider"
)

// An empty listing doesn't show that a new cluster is alone, since a lost one may have launched its first machines a moment ago.
// A cloud's record of tokens doesn't lag. So where each cluster has a tag of its own, one that has no machines begins with a
// claim: a request under the one token that all of them share. If the cloud takes it, no other has launched from nothing within
// the lag, and the listings show every other that has machines. If the token is taken, a new cluster waits for the count.

// claims is what has become of this leader's claims.
type claims struct {
	// heldUntil is a lag after one of them was found to have the token, and lost says that one was refused.
	heldUntil time.Duration
	lost      bool
	// freshUntil is a lag after the token was last found to be taken, by whomever.
	freshUntil time.Duration
}

func (l *Ledger) winClaim()        { l.claims.heldUntil = l.env.Now() + l.terms.Lag }
func (l *Ledger) holdsClaim() bool { return l.env.Now() < l.claims.heldUntil }

// seemsAlone reports whether the cluster has yet to rent, and its listings have shown no other.
func (l *Ledger) seemsAlone() bool {
	saved := l.keeper.Saved()
	return saved.Unused && l.listedFrom >= 0 && len(l.foreigners.predecessors)+len(saved.Predecessors.Clusters) == 0
}

// MayClaim reports whether a claim may be saved, though the cloud hasn't been counted.
func (l *Ledger) MayClaim() bool { return l.seemsAlone() && !l.claims.lost }

// OwesClaim reports whether the next request, beside some open ones, must be a claim.
func (l *Ledger) OwesClaim(open []provider.Request) bool {
	saved := l.keeper.Saved()
	if !saved.Unseen || l.terms == nil || l.terms.Lag == 0 || l.env.Now() < l.claims.freshUntil {
		return false
	}
	return !slices.ContainsFunc(open, func(r provider.Request) bool { return r.Claim && l.underWay(r) })
}

// claimed learns from the end of a call for a claim, and reports whether another request is sure to have the token.
//
// An earlier leader's copy may have taken it, and this one differ because that controller has other flags. The listings then tell.
func (l *Ledger) claimed(r provider.Request, try *attempt, err error) (refused bool) {
	now := l.env.Now()
	switch {
	case err == nil:
		l.winClaim()
	case errors.Is(err, provider.ErrTokenReused):
		l.claims.lost, try.takenBy = true, min(try.takenBy, now)
		refused = r.Version > l.launches.inherited || l.holdsClaim() || (l.listedFrom >= try.takenBy+l.terms.Lag && !try.spent())
	default:
		return false
	}
	l.claims.freshUntil = now + l.terms.Lag
	return refused
}
