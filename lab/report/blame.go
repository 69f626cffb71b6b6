package report

import (
	"cmp"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
)

// A host is short of CPU past either of these. Runs that kept their promises on a quiet host had up to 0.05 and 0.14.
const (
	maxStolenShare = 0.05 // of the CPU time that it asked for
	maxReadyShare  = 0.5  // the time that dispatchers and load generators wait for a core, over the time that they have one
)

// timeless are the clauses of promise 1 that no slow host can break. The same goes for promises 3 and 4, apart from how soon a cut is met.
var timeless = []check.Clause{check.OneResponse, check.Accepted, check.RightScores}

// blame says whether the hosts or larkspur fell short in a failed run of real processes, and what to try.
func (r *Result) blame() string {
	for _, v := range r.Violations {
		if slices.Contains(timeless, v.Clause) || v.Promise > 2 && v.Clause != check.BudgetCut {
			return format("larkspur fell short: no busy host can break %s. Run it again with --record, and report it with that file", v.Clause)
		}
	}
	if shortage := r.shortage(); shortage != "" {
		return "The host fell short: " + shortage + ". Try a quieter host, a smaller --scale, or 'larkspur sim', which needs no spare CPU"
	}
	if !r.Valid {
		return "The hosts showed no shortage of CPU, so the bench fell short. Try more --generators, or a smaller --scale"
	}
	return "The hosts showed no shortage of CPU, so larkspur or the network fell short. Look up the misses' causes in docs/troubleshooting.md"
}

// shortage describes the plainest sign that a host lacked CPU, or is empty if there is none.
func (b *Bench) shortage() string {
	for _, h := range slices.SortedStableFunc(slices.Values(b.Hosts), func(a, b Host) int { return cmp.Compare(b.StolenCores, a.StolenCores) }) {
		if asked := h.BusyCores + h.StolenCores; h.StolenCores > maxStolenShare*asked {
			return format("a hypervisor withheld %.0f%% of the CPU time that host %s asked for", 100*h.StolenCores/asked, h.Name)
		}
	}
	for _, role := range []node.Role{node.Dispatcher, node.Client} {
		if u := b.Roles[RoleName(role)]; u.Cores > 0 && u.ReadyCores > maxReadyShare*u.Cores {
			return format("each %s waited %.1f s for a core in each second", RoleName(role), u.ReadyCores/float64(max(1, u.Processes)))
		}
	}
	for _, h := range b.Hosts {
		if len(h.Stalls) > 0 {
			longest := slices.MaxFunc(h.Stalls, func(a, b Stall) int { return cmp.Compare(a.MS, b.MS) })
			return format("host %s stood still for %.0f ms at %.1f s", h.Name, longest.MS, longest.At)
		}
	}
	return ""
}
