package route

import "time"

// On a starved host every query falls into doubt, and every connection is replaced again and again. Unbounded, the claims
// for them came to 25 frames a query, and kept the dispatchers from ever catching up.
const (
	// mostClaims is the largest burst: twice what one frozen dispatcher leaves open at 37,000 queries a second.
	mostClaims = 8192
	// claimEvery is the time in which a router earns a claim. It also earns one with each query that it sends.
	claimEvery = 500 * time.Microsecond
)

// budget limits the claims that a router sends.
type budget struct {
	spent  int64 // and not yet earned back
	at     time.Duration
	copies uint32 // the router's count at that time
}

// afford takes one claim from the budget, if that leaves at least keep.
func (r *Router) afford(keep int64) bool {
	b := &r.budget
	periods := (r.env.Now() - b.at) / claimEvery
	b.spent = max(0, b.spent-int64(periods)-int64(r.copies-b.copies))
	b.at, b.copies = b.at+periods*claimEvery, r.copies
	if b.spent+keep >= mostClaims {
		return false
	}
	b.spent++
	return true
}
