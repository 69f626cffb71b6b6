package plan

// solveForBoth returns a pool that is rated for the demand in the request's workload and in its declared one. Where the
// budget doesn't reach both, the declared one comes first. The plan's rating is for the request's workload.
func (r Request) solveForBoth() (Plan, error) {
	declared := r
	declared.Workload, declared.Declared, r.Declared, r.measured = r.Declared, nil, nil, true
	p, err := Solve(r)
	if err == nil && Rating(declared, p.Pool) >= r.DemandQPS {
		return p, nil
	}
	base, baseErr := Solve(declared)
	if baseErr != nil {
		return p, err
	}
	base.RatedQPS, base.LimitQPS = Rating(r, base.Pool), Limit(r.Catalog, r.Workload, base.Pool)
	if base.Short || base.RatedQPS >= r.DemandQPS {
		return base, nil
	}
	r.AtLeast = base.Pool
	if more, err := Solve(r); err == nil && more.RatedQPS > base.RatedQPS {
		return more, nil
	}
	base.Short = true
	return base, nil
}
