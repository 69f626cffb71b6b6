package plan

// A reserve is capacity that a rating leaves out, as a share of the rating. The policy turns it into shorter batches, and
// works off the backlog of a stall with it. A running cluster sizes it from the misses that it measures (control/reserve).
const (
	// StartingReserve is the reserve until the hosts have been measured: over twice the 1% of queries that a
	// rating may miss, so that hosts which lose that much capacity miss little while the first step boots.
	StartingReserve = 0.027
	// baselineShare is what the baseline policies' ratings keep. They can't turn a reserve into margin, so theirs is small and fixed.
	baselineShare = 0.99
	// MaxReserve bounds what stalling hosts may add to the bill.
	MaxReserve = 0.25
)

// FirstReserve returns the reserve of a new cluster. The baseline policies keep none.
func FirstReserve(policyName string) float64 {
	if r := (Request{Policy: policyName}); r.isBaseline() {
		return 0
	}
	return StartingReserve
}

// usableShare is the share of a pool's rehearsed capacity that is left on hosts that stall, which a rehearsal has none of.
// Batches must end earlier by the jitter, which costs what the types' curves say. A reserve that was grown for
// these hosts pays for that too, so the larger of the two is set aside. The starting reserve wasn't, and comes on top:
//
//	usable = min(1 / (1 + reserve), what the jitter leaves / (1 + starting reserve))
//
// A pool that keeps much capacity idle for bursts has its starting reserve in that, unless it is so small that one stalled host
// is much of it.
func (r *Request) usableShare(n counts, f finding) float64 {
	if r.isBaseline() {
		return baselineShare
	}
	starting := min(r.Reserve, StartingReserve)
	grown := r.Reserve - starting
	if starting > 0 && (r.huge(n) || (n.machines() >= minMachines && f.hasSlack())) {
		starting = 0
	}
	stalling, calm, workload := *r, *r, *r.Workload
	stalling.Reserve, calm.Reserve, calm.Workload, workload.Delay.Jitter = 0, 0, &workload, 0
	share := 1 / (1 + starting + grown)
	if all := calm.practical(1).estimate(n); all > 0 {
		share = min(share, stalling.practical(1).estimate(n)/all/(1+starting))
	}
	return share
}
