package ledger

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
)

const (
	// RefusalCooldown is how long a type isn't asked for after the cloud has refused it.
	RefusalCooldown = 30 * time.Second
	// RefusalMemory is how long after that the type is still taken to be unreliable: ten tries.
	RefusalMemory = 10 * RefusalCooldown
)

// Supply is what is known of the cloud's stock of one type.
type Supply struct {
	// Scarce says that it has none to rent just now.
	Scarce bool
	// Refused says that it has refused the type, and launched none since. Lately adds that this was within minutes.
	Refused, Lately bool
}

// Supply returns that for a type of the catalog.
func (l *Ledger) Supply(machineType string) Supply {
	plain, _ := catalog.Untagged(machineType)
	now := l.env.Now()
	until, refused := l.launches.cooldownUntil[plain]
	soldOut := l.terms != nil && slices.Contains(l.terms.SoldOut, plain)
	// A request that has been given up has failed again, so another would only hold more money.
	stuck := slices.ContainsFunc(l.keeper.Saved().Requests, func(r provider.Request) bool {
		try := l.attempt(r)
		return r.Type == plain && try.givenUp && now < try.failsUntil
	})
	stillRefused := refused && now < until
	refusedLately := refused && now < until+RefusalMemory
	return Supply{Scarce: soldOut || stuck || stillRefused, Refused: refused, Lately: refusedLately}
}

// Bucket returns an estimate of the cloud's bucket of launches. It starts full.
func (l *Ledger) Bucket() *provider.Bucket { return new(l.launches.bucket) }

// Queued is a machine that is in the pool, and in no request yet.
type Queued struct {
	provider.Machine
	Type string
	// Price is the cap at which it will count.
	Price catalog.Money
}

// underWay reports whether no call for a request has failed.
func (l *Ledger) underWay(r provider.Request) bool {
	try := l.attempt(r)
	return try.wait == 0 && !try.givenUp
}

// Rest says that no machine is queued. The cloud's bucket then refills, so what was learned of its limit is forgotten.
func (l *Ledger) Rest() {
	if !slices.ContainsFunc(l.keeper.Saved().Requests, l.underWay) {
		l.launches.reset()
	}
}

// Pick returns the queued machines to request now, type by type, as far as the rate limit allows beside the open requests. The money is
// what the next version leaves of the budget without them.
func (l *Ledger) Pick(queued []Queued, open []provider.Request, money catalog.Money) (picked []Queued) {
	if !l.listed || !l.launches.due() {
		return nil
	}
	free, room := money-l.OrphansPrice(), l.launches.size
	for _, r := range open {
		if l.underWay(r) {
			room -= len(r.Machines)
		}
	}
	// The rate limit counts machines, so the dearest go first: each of those brings the most capacity.
	slices.SortStableFunc(queued, func(a, b Queued) int { return cmp.Or(cmp.Compare(b.Price, a.Price), cmp.Compare(a.Type, b.Type)) })
	for i, m := range queued {
		// One machine of each type jumps the queue. If the type is refused, the rest stop holding a place in the pool.
		affordable := room > 0 && m.Price <= free
		if affordable && (len(picked) < room || m.Type != queued[i-1].Type) {
			free, picked = free-m.Price, append(picked, m)
		}
	}
	return picked
}

// WorthRequeuing reports whether a refusal says nothing against asking for the same machines under a new token.
func WorthRequeuing(refusal provider.Error) bool {
	return slices.Contains([]provider.Error{provider.ErrThrottled, provider.ErrWithdrawn, provider.ErrFault}, refusal)
}
