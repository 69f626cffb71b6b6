package dispatch

import "larkspur/internal/serve/share"

// A tenant is owed its share of the whole pool, but each cell divides only its own machines. So a tenant whose callers are all
// in one zone would get just that zone's part of its share while another floods every zone. A cell therefore sends a query that
// is over its tenant's share abroad, which is to a cell of another zone, though that is full too.
//
// Only trying shows whether the tenant has any share left there. Tries that succeed are free, and at most one fails for every
// queriesPerFailure that are over the share, so a flood of all zones causes next to no traffic between them.
const (
	queriesPerFailure = 100
	// maxFailures is how many failures in a row a tenant may have, after a time without any.
	maxFailures = 8
)

// abroad has, for each tenant, the queries that must still be over its share to make up for its failed tries.
type abroad map[*share.Party]int

// mayTry counts a query that is over its tenant's share, and reports whether it may be sent abroad.
func (a abroad) mayTry(p *share.Party) bool {
	if p.Tenant == nil || p.Weight == 0 {
		return false
	}
	a[p]--
	if a[p] <= 0 {
		delete(a, p)
	}
	return a[p] < maxFailures*queriesPerFailure
}

// failed counts a query that was over its tenant's share here, and that another zone has refused.
func (a abroad) failed(p *share.Party) {
	if p.Tenant != nil && p.Weight > 0 {
		a[p] = min(a[p]+queriesPerFailure, 2*maxFailures*queriesPerFailure)
	}
}
