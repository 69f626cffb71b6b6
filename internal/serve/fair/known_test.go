package fair

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueAnOldQueryOfWeightZeroLeavesAFloodHeldBack(t *testing.T) {
	known.Issue(t, "only the heaviest tenant for its weight is held back, and one of weight 0 stays the heaviest for days")
	heldBack := func(visited bool) (queries int) {
		var q Queue
		sender := func(weight float64, urgent bool) func(now time.Duration) Verdict {
			tenant := q.NewTenant()
			tenant.Weight, tenant.Share = weight, weight
			account := (&Account{Weight: 1}).Under(&tenant.Account)
			return func(now time.Duration) Verdict {
				if q.Due(now) {
					q.Serve(now, Supply{Capacity: capacity, Most: 1.5 * capacity, Variance: 100})
				}
				defer q.Settle(now, tenant, account, 100, 100, false)
				return q.Judge(now, tenant, account, Query{Work: 100, Proportional: true, Urgent: urgent})
			}
		}
		if visited {
			sender(0, false)(time.Second)
		}
		flood := sender(0.25, true)
		for now := time.Hour; now < time.Hour+10*time.Second; now += 200 * time.Microsecond {
			if flood(now).Over {
				queries++
			}
		}
		return queries
	}
	if got, want := heldBack(true), heldBack(false); got < want/2 {
		t.Errorf("%d of a flood's queries are over its share an hour after that query, and %d without it", got, want)
	}
}
