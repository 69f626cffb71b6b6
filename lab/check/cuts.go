package check

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/cloud"
	"larkspur/lab/record"
)

// refillSlack is how many seconds' worth of tokens a bucket may hold while the controllers still count as waiting for it.
// They can't see the bucket, so they find tokens only by trying again after a backoff.
const refillSlack = 3

// pendingCut is the time from a budget cut until it is met: until the ledger and all unsettled requests fit the budget.
type pendingCut struct {
	Span
	// oldBudget was in force before it, and asked names the machines in the requests that were unsettled then.
	oldBudget catalog.Money
	asked     map[string]bool
}

// pendingCuts returns them in order. A cut that comes while another is pending is part of that one.
func (j *judge) pendingCuts() (cuts []pendingCut) {
	rented := map[string]time.Duration{}
	for _, r := range j.facts.Ledger {
		rented[r.Machine] = r.Rented
	}
	// fits reports whether the ledger fits a version's budget at t, with the version's requests that haven't landed yet.
	fits := func(v *record.Version, t time.Duration) bool {
		sum := j.spend.At(t)
		for _, r := range v.Requests {
			for _, name := range r.Machines {
				if at, landed := rented[name]; !landed || at > t {
					sum += r.Price
				}
			}
		}
		return sum <= v.Budget
	}
	pending := false
	for i := 1; i < len(j.Versions); i++ {
		v, before, next := &j.Versions[i], &j.Versions[i-1], node.Never
		if i+1 < len(j.Versions) {
			next = j.Versions[i+1].At
		}
		if !pending && v.Budget < before.Budget {
			cut := pendingCut{Span{v.At, node.Never}, before.Budget, map[string]bool{}}
			for _, r := range before.Requests {
				for _, name := range r.Machines {
					cut.asked[name] = true
				}
			}
			cuts, pending = append(cuts, cut), true
		}
		for t := v.At; pending && t < max(next, v.At+1); t = j.spend.Next(t) {
			if fits(v, t) {
				cuts[len(cuts)-1].To, pending = t, false
			}
		}
	}
	return cuts
}

// allowance returns by when the ledger must have followed something that was saved at t. The 10 s don't run while the cloud
// is silent. On a cloud with habits they grow by its lags, and by the wait for the tokens of the releases so far and one more,
// but only for as long as the bucket really was about empty.
func (j *judge) allowance() func(t time.Duration) time.Duration {
	stopped, length, h := j.reach.cloudSilent(), Window+j.run.ClockError, j.run.Scenario.Cloud
	if h != nil {
		length += h.ListLag + h.LateBy + h.MinimumBill
	}
	if h == nil || h.Releases.Burst == 0 {
		return func(t time.Duration) time.Duration { return stopped.after(t, length) }
	}
	released := j.ledgerTimes(func(r *record.Rental) (time.Duration, bool) {
		return r.Ended, r.Ended != node.Never && !j.ranOutOfNotice(r)
	})
	waiting := stopped.or(j.outOfTokens(h.Releases, released))
	return memo(func(t time.Duration) time.Duration {
		from, bucket := min(stopped.after(t, 1), j.run.End()), cloud.Bucket{Limit: h.Releases}
		next, _ := slices.BinarySearch(released, from)
		for _, at := range released[:next] {
			bucket.Spend(at)
		}
		for short := 1 - bucket.Tokens(from); ; short, next = short+1, next+1 {
			by := stopped.after(t, length+j.refill(h.Releases, short))
			if next == len(released) || released[next] > by {
				return min(by, waiting.after(t, length))
			}
		}
	})
}

// refill is how long a bucket takes to gain some tokens.
func (j *judge) refill(limit cloud.Limit, tokens float64) time.Duration {
	if tokens <= 0 {
		return 0
	}
	return time.Duration(min(tokens/limit.PerSecond, j.run.End().Seconds()) * float64(time.Second))
}

// ranOutOfNotice reports whether it was the cloud that ended a machine, which takes no token.
func (j *judge) ranOutOfNotice(r *record.Rental) bool {
	return slices.ContainsFunc(j.fleet.hit[r.Machine], func(f *record.Fault) bool { return f.Kind == record.Reclaim && r.Ended >= f.Until })
}

// outOfRentTokens returns when the cloud's rate limit held launches back. The first pool, rented before time 0, is exempt.
func (j *judge) outOfRentTokens() spans {
	h := j.run.Scenario.Cloud
	if h == nil {
		return nil
	}
	return j.outOfTokens(h.Rents, j.ledgerTimes(func(r *record.Rental) (time.Duration, bool) { return r.Rented, r.Rented >= 0 }))
}

// outOfTokens replays a bucket that lost a token at each of those times, and returns when it was about empty.
func (j *judge) outOfTokens(limit cloud.Limit, spent []time.Duration) (empty spans) {
	bucket, enough := cloud.Bucket{Limit: limit}, min(float64(limit.Burst), 1+refillSlack*limit.PerSecond)
	for _, at := range spent {
		bucket.Spend(at)
		empty = empty.extend(Span{at, at + j.refill(limit, enough-bucket.Tokens(at))})
	}
	return empty
}

// ledgerTimes returns, in order, when something happened to the rentals that it happened to.
func (j *judge) ledgerTimes(when func(*record.Rental) (time.Duration, bool)) (times []time.Duration) {
	for i := range j.facts.Ledger {
		if at, happened := when(&j.facts.Ledger[i]); happened {
			times = append(times, at)
		}
	}
	slices.Sort(times)
	return times
}
