package gateway

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// reportEvery is well under the time between a dispatcher's summaries.
const reportEvery = 50 * time.Millisecond

// refused counts a query's failure, unless it has been counted. One that has no outcome of its own, such as a wrong token,
// counts as invalid. It returns f, which may be nil.
func (g *Gateway) refused(f *failure) *failure {
	if f != nil && !f.tallied {
		outcome := slices.Index(kinds[:], f.kind)
		if outcome < 0 {
			outcome = int(wire.Invalid)
		}
		g.refusals[outcome].Add(1)
		f.tallied = true
	}
	return f
}

// reportRefusals adds the counts to the dispatcher's own, which reach the metrics. It runs on the loop.
func (g *Gateway) reportRefusals() {
	g.reportTenants()
	g.unfit.report(g.hooks.Unfit)
	for outcome := range g.refusals {
		if n := g.refusals[outcome].Swap(0); n > 0 && g.hooks.Refused != nil {
			g.hooks.Refused(wire.Outcome(outcome), n)
		}
	}
}
