package plan

import "sync"

// Alternative is a plan to set beside the chosen one, or the reason why there is none.
type Alternative struct {
	Name string
	Plan Plan
	Err  error
}

// Alternatives returns the best pool of one type under the request's policy, and KAIROS's plan under its own
// policy, for the same budget and demand.
func Alternatives(r Request) []Alternative {
	r.Pool = nil
	published := r
	published.Policy, published.Sharing = "kairos", Sharing{} // it has one model to a pool
	single, kairos := Alternative{Name: "best single type"}, Alternative{Name: "KAIROS"}
	var wg sync.WaitGroup
	g := r.grouped()
	wg.Go(func() { single.Plan, single.Err = g.describe(g.bestOf(g.singleTypeMethods(), candidate{})) })
	wg.Go(func() { kairos.Plan, kairos.Err = Solve(published) })
	wg.Wait()
	return []Alternative{single, kairos}
}
