package controller

import (
	"errors"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// launchLife is how long after it was begun a launch may be dropped, by a cloud that can. launchWait is how long a
	// budget cut waits for a launch. It adds room for clocks that run at different rates, and for the cloud's own write.
	launchLife, launchWait = 2 * time.Second, 2500 * time.Millisecond
	// giveUpAfter is how long a request may draw errors from a cloud that otherwise works, before other machines stand in.
	giveUpAfter = 10 * time.Second
	// maxFaults is how many requests for a type may meet a fault of the cloud's in a row, before it counts as refused.
	maxFaults = 3
)

// launches is the state of the calls that get outcomes for the saved requests.
//
// A request that the cloud gives no outcome is settled on other evidence, of which there are three kinds. No copy of it
// can have had an effect. Or the listings have shown all its machines, which have ended. Or no copy has been in doubt
// for the cloud's Terms.Doubt, and all that the listings have shown has ended.
type launches struct {
	pacer
	attempts map[string]*attempt // by token
	// inherited is the version that this term began on. Another leader may have sent the requests up to it.
	inherited uint64
	// last is when the latest launch was begun. A predecessor's were all begun before this term.
	last    time.Duration
	faults  map[string]int // in a row, by type
	claimed bool           // a request of this cluster's has the tag's first token
}

// attempt is this leader's progress with one saved request.
type attempt struct {
	since   time.Duration // when this leader first saw the request
	calling bool
	backoff
	outcome  *provider.Outcome
	answered bool // the outcome is what the cloud keeps under the token
	// firstDoubt and lastDoubt are when the first and the last copy ended that may have had an effect. firstDoubt is Never
	// if there is none.
	firstDoubt, lastDoubt time.Duration
	failingSince          time.Duration // or Never
	takenAt               time.Duration // when a First request first found its token taken, or Never
	failsUntil            time.Duration // a cooldown after the latest call that failed since it was given up
	// givenUp says that its machines are to leave the pool. Their money is held until it is settled.
	givenUp bool
	listed  map[string]struct{} // the IDs that listings have shown with its token
	unnamed bool                // one of them ran without a name
}

func (a *account) attempt(r provider.Request) *attempt {
	try := a.launches.attempts[r.Token]
	if try == nil {
		try = &attempt{since: a.leader.env.Now(), firstDoubt: node.Never, failingSince: node.Never, takenAt: node.Never, listed: map[string]struct{}{}}
		a.launches.attempts[r.Token] = try
		if r.Version <= a.launches.inherited {
			try.doubt(a.leader.env.Now())
		}
	}
	return try
}

// spent reports whether the request has taken effect, so that a repeat launches nothing, and only fetches its outcome.
func (try *attempt) spent() bool { return len(try.listed) > 0 }

func (try *attempt) doubt(now time.Duration) {
	try.firstDoubt, try.lastDoubt = min(try.firstDoubt, now), now
}

// launching reports whether a launch was begun a moment ago, and has no outcome yet.
func (a *account) launching(now time.Duration) bool {
	return now < a.launches.last+launchWait &&
		slices.ContainsFunc(a.leader.state.Requests, func(r provider.Request) bool { return a.attempt(r).outcome == nil })
}

// stuck reports whether a request for a type has been given up, and has lately failed again. Another would only hold more money.
func (a *account) stuck(machineType string, now time.Duration) bool {
	return slices.ContainsFunc(a.leader.state.Requests, func(r provider.Request) bool {
		try := a.attempt(r)
		return r.Type == machineType && try.givenUp && now < try.failsUntil
	})
}

func (a *account) callLaunches(now time.Duration) {
	l := a.leader
	maps.DeleteFunc(a.launches.attempts, func(token string, _ *attempt) bool { _, open := l.state.request(token); return !open })
	for _, r := range l.state.Requests {
		try := a.attempt(r)
		if (try.spent() || (!a.heldForClaim(r, try) && a.mayLaunch())) && !try.calling && try.outcome == nil && now >= try.until && !l.cutting() {
			a.pursue(r, try, now)
		}
	}
}

// pursue takes the next step towards a request's outcome. It withdraws one that is unwanted or doesn't fit a budget cut.
func (a *account) pursue(r provider.Request, try *attempt, now time.Duration) {
	l, t := a.leader, a.leader.state.typeAsked(r)
	if a.lostClaim(try) {
		try.outcome, try.answered = &provider.Outcome{Refusal: provider.ErrTokenReused}, true
		l.wake()
		return
	}
	// The cloud would bill today's price, and the request counts at an earlier one.
	outdated := a.terms.Uncapped && !r.Spot && t != nil && t.Price > r.MaxPrice
	if a.terms.ByInstanceType && len(r.InstanceTypes) == 0 && t != nil && t.Preemptible == r.Spot && !outdated {
		r.InstanceTypes, r.Zone = t.InstanceTypes, t.Zone // it was saved in a format that has no place for them
	}
	wanted := l.state.wants(r)
	// A launch waits until it has named every instance, and the cloud may have forgotten some of a backup's.
	switch withdraw := !wanted || outdated || l.state.CutPending() || (r.Version < l.state.restored && try.spent() && !try.unnamed); {
	case !withdraw && l.maySend(r, try):
		a.launch(r, try)
	case !withdraw:
	case try.firstDoubt == node.Never || (!wanted && a.accountedFor(r, try)):
		try.outcome = &provider.Outcome{Refusal: provider.ErrWithdrawn}
		l.wake()
	case outdated || (r.Version < l.state.restored && l.state.CutPending() && !try.spent()) || (!wanted && a.terms.Doubt > 0 && now-a.terms.Doubt > try.firstDoubt):
		try.givenUp = true // and not sent again: a copy may renew the doubt, or after a restore undo a cut that had been met
	case l.maySend(r, try) || l.state.CutPending(): // a withdrawal may launch
		try.calling, a.launches.last = true, now
		a.begin().Withdraw(r, func(outcome provider.Outcome, err error) { a.launched(r, try, outcome, err) })
	}
}

// accountedFor reports whether the listings show that a request has nothing that is billed, and never will.
func (a *account) accountedFor(r provider.Request, try *attempt) bool {
	for id := range try.listed {
		if a.billed(id) {
			return false
		}
	}
	if a.terms.Doubt == 0 && r.Version < a.leader.state.restored && a.leader.state.CutPending() {
		return a.listedFrom > try.lastDoubt+a.terms.Lag // as for the requests that the backup lacks
	}
	return len(try.listed) >= len(r.Machines) || (a.terms.Doubt > 0 && a.listedFrom > try.lastDoubt+a.terms.Doubt)
}

func (a *account) launch(r provider.Request, try *attempt) {
	l := a.leader
	try.calling, a.launches.last = true, l.env.Now()
	// The budget holds without confirming or expiring. They keep a deposed or frozen leader's launch from landing after
	// a cut, on a cloud that lets requests expire.
	expires := a.launches.last + launchLife
	l.member.Confirm(func(err error) {
		if err != nil || l.resigned {
			try.calling = false
			return
		}
		a.begin().Launch(r, expires, func(outcome provider.Outcome, err error) { a.launched(r, try, outcome, err) })
	})
}

// launched takes the end of a call for a request.
func (a *account) launched(r provider.Request, try *attempt, outcome provider.Outcome, err error) {
	l, now, throttled := a.leader, a.leader.env.Now(), errors.Is(err, provider.ErrThrottled)
	try.calling = false
	switch {
	case a.end("launch", err):
		try.answered = true
	case !errors.Is(err, provider.ErrRejected):
		try.doubt(now)
	case r.First && errors.Is(err, provider.ErrTokenReused):
		try.takenAt = min(try.takenAt, now)
	case try.firstDoubt == node.Never && throttled:
		outcome, err = provider.Outcome{Refusal: provider.ErrThrottled}, nil
	case try.firstDoubt == node.Never:
		outcome, err = provider.Outcome{Refusal: provider.ErrInvalid}, nil
	}
	if err == nil {
		try.outcome = &outcome
		a.readOutcome(r, try.outcome)
		l.wake()
		return
	}
	try.fail(l.env, usualGrowth)
	switch {
	case throttled || !a.answers:
		try.failingSince = node.Never
	case !errors.Is(err, provider.ErrNoReply):
		try.failingSince = min(try.failingSince, now)
		try.givenUp = try.givenUp || now-giveUpAfter >= try.failingSince || l.state.CutPending()
	}
	if try.givenUp {
		try.failsUntil = now + refusalCooldown
	}
}

func (a *account) readOutcome(r provider.Request, outcome *provider.Outcome) {
	for _, got := range outcome.Instances {
		a.learn(got)
	}
	a.launches.accepted(len(outcome.Instances))
	refused := len(r.Machines) - len(outcome.Instances)
	a.countLaunches(len(outcome.Instances), refused*count(outcome.Refusal == provider.ErrThrottled))
	a.launches.faults[r.Type] = (a.launches.faults[r.Type] + 1) * count(outcome.Refusal == provider.ErrFault)
	if a.launches.faults[r.Type] >= maxFaults {
		outcome.Refusal = provider.ErrSoldOut
	}
	switch {
	case refused == 0:
		if !a.scarce(r.Type, a.leader.env.Now()) {
			delete(a.cooldownUntil, r.Type)
		}
	case outcome.Refusal == provider.ErrThrottled:
		a.launches.throttled(refused, usualGrowth)
	case outcome.Refusal == provider.ErrFault:
		a.launches.fail(a.leader.env, usualGrowth)
	case !worthRequeuing(outcome.Refusal):
		a.cooldownUntil[r.Type] = a.leader.env.Now() + refusalCooldown
	}
}

// wants reports whether any of a request's machines is still to join the pool.
func (c *Config) wants(r provider.Request) bool {
	return slices.ContainsFunc(r.Machines, func(m provider.Machine) bool { return c.machines[m.Name].Stage == Requested })
}

// typeAsked returns what the catalog now says of a request's type, or nil.
func (c *Config) typeAsked(r provider.Request) *catalog.Type {
	if len(r.Machines) == 0 {
		return nil
	}
	return c.Settings.Catalog.Type(c.machines[r.Machines[0].Name].Type)
}
