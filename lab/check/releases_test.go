package check

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/record"
)

func TestAFixedPoolGivesBackOnlyWhatItHasToSpare(t *testing.T) {
	// The record has 40 machines from the start, and keeps some from 20 s. The first has had a trouble since 15 s.
	pool := func(kept int, trouble record.Fault) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Pool = plan.Pool{"box": 38}
			r.Save(20*s, 0.9*plan.Limit(&r.Run.Scenario.Actual, &r.Run.Scenario.Workload, plan.Pool{"box": kept}), kept)
			for i := kept; i < 40; i++ {
				r.Facts.Ledger[i].Ended = 21 * s
			}
			trouble.Role, trouble.At, trouble.Nodes = node.Worker, 15*s, machines(0, 1)
			r.Facts.Faults = append(r.Facts.Faults, trouble)
		}
	}
	slow := func(until time.Duration) record.Fault {
		return record.Fault{Kind: record.Slow, Factor: 1.1, Until: until}
	}
	tryPlants(t, []plant{
		{"its stand-ins go once the slow one has recovered", pool(38, slow(18*s)), nil},
		{"one more goes", pool(37, slow(18*s)), breaks(Released)},
		{"it is still slow", pool(38, slow(node.Never)), breaks(Released)},
		{"it is, and one stand-in stays", pool(39, slow(node.Never)), nil},
		{"it is on a noisy host", pool(38, record.Fault{Kind: record.Noise, Delay: ms, Until: node.Never}), breaks(Released)},
		{"every path is delayed", func(r *run) {
			pool(38, record.Fault{Kind: record.Noise, Delay: ms, Until: node.Never})(r)
			f := &r.Facts.Faults[len(r.Facts.Faults)-1]
			f.Role, f.Nodes = node.Dispatcher, []string{"d0", "d1"}
		}, breaks(Released)},
		{"it is warned", pool(38, record.Fault{Kind: record.Reclaim, Until: 135 * s}), breaks(Released)},
	})
}
