package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// launchLife is how long after it was begun a launch may be dropped, by a cloud that can. launchWait is how long a
	// budget cut waits for a launch. It adds room for clocks that run at different rates, and for the cloud's own write.
	launchLife, launchWait = 2 * time.Second, 2500 * time.Millisecond
	// confirmedFor outlasts any confirmation, even on slow disks. One that took longer has waited for a leader that was frozen.
	confirmedFor = time.Minute
	// GiveUpAfter is how long a request may draw errors from a cloud that otherwise works, before other machines stand in.
	GiveUpAfter = 10 * time.Second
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
	last   time.Duration
	faults map[string]int // in a row, by type
	// cooldownUntil has the types that the cloud has refused, and launched none of since.
	cooldownUntil map[string]time.Duration
	bucket        provider.Bucket // see Bucket
}

// attempt is this leader's progress with one saved request.
type attempt struct {
	// calling says that a copy of the request, or its withdrawal, is under way.
	calling bool
	backoff
	// outcome is nil until the cloud has given one, or the request has been settled on other evidence.
	outcome *provider.Outcome
	// firstDoubt and lastDoubt are when the first and the last copy ended that may have had an effect. firstDoubt is Never
	// if there is none.
	firstDoubt, lastDoubt time.Duration
	failingSince          time.Duration // or Never
	failsUntil            time.Duration // a cooldown after the latest call that failed since it was given up
	// givenUp says that its machines are to leave the pool. Their money is held until it is settled.
	givenUp bool
	listed  map[string]struct{} // the IDs that listings have shown with its token
}

// attempt returns the progress with a request, and starts it if need be. An inherited request starts in doubt, since
// the previous leader may have sent it a moment ago.
func (l *Ledger) attempt(r provider.Request) *attempt {
	try := l.launches.attempts[r.Token]
	if try == nil {
		try = &attempt{firstDoubt: node.Never, failingSince: node.Never, listed: map[string]struct{}{}}
		l.launches.attempts[r.Token] = try
		if r.Version <= l.launches.inherited {
			try.doubt(l.env.Now())
		}
	}
	return try
}

// spent reports whether the request has taken effect, so that a repeat launches nothing, and only fetches its outcome.
func (try *attempt) spent() bool { return len(try.listed) > 0 }

// doubt notes that a copy has ended with no word on whether it launched anything.
func (try *attempt) doubt(now time.Duration) {
	try.firstDoubt, try.lastDoubt = min(try.firstDoubt, now), now
}

// Outcome returns a saved request's outcome, or nil. GivenUp says that the cloud kept failing it, so that its machines are
// to leave the pool. Their money is held until it has an outcome.
func (l *Ledger) Outcome(r provider.Request) (outcome *provider.Outcome, givenUp bool) {
	try := l.attempt(r)
	return try.outcome, try.givenUp
}

// Launching reports whether a launch was begun a moment ago, and has no outcome yet.
func (l *Ledger) Launching() bool {
	isOpen := func(r provider.Request) bool { return l.attempt(r).outcome == nil }
	return l.env.Now() < l.launches.last+launchWait && (slices.ContainsFunc(l.keeper.Saved().Requests, isOpen) || l.Repeating())
}

// callLaunches pursues each saved request that is due. It begins nothing while a cut is about to be saved, or a steady
// run of launches would keep the cut waiting.
func (l *Ledger) callLaunches(now time.Duration) {
	saved := l.keeper.Saved()
	maps.DeleteFunc(l.launches.attempts, func(token string, _ *attempt) bool {
		return !slices.ContainsFunc(saved.Requests, func(r provider.Request) bool { return r.Token == token })
	})
	for _, r := range saved.Requests {
		try := l.attempt(r)
		due := !try.calling && try.outcome == nil && now >= try.until
		if !due || l.keeper.Cutting() {
			continue
		}
		if try.spent() || (saved.Counted && l.listed) {
			l.pursue(r, try, now)
		}
	}
}

// orphansFit reports whether a saved request may be sent. It was saved beside all that was known then, which orphans may add to.
func (l *Ledger) orphansFit() bool {
	orphans := l.OrphansPrice()
	return orphans == 0 || orphans <= l.keeper.Spare()
}

// pursue takes the next step towards a request's outcome. It withdraws one that is unwanted or doesn't fit a budget cut.
// One that orphans leave no money for is given back if it was never sent, so that those of its machines which fit are asked for again.
func (l *Ledger) pursue(r provider.Request, try *attempt, now time.Duration) {
	t, wanted := l.keeper.TypeOf(r), l.keeper.Wants(r)
	// The cloud would bill today's price, and the request counts at an earlier one.
	priceRose := t != nil && t.Price > r.MaxPrice
	outdated := l.terms.Uncapped && !r.Spot && priceRose
	lacksInstanceTypes := l.terms.ByInstanceType && len(r.InstanceTypes) == 0
	sameMarket := t != nil && t.Preemptible == r.Spot
	if lacksInstanceTypes && sameMarket && !outdated {
		r.InstanceTypes, r.Zone = t.InstanceTypes, t.Zone // it was saved in a format that has no place for them
	}
	fits := try.spent() || l.orphansFit()
	switch {
	case wanted && !outdated && fits && l.keeper.Spare() >= 0:
		l.send(r, try, false)
	case try.firstDoubt == node.Never, (!wanted || !fits) && l.accountedFor(r, try):
		try.outcome = &provider.Outcome{Refusal: provider.ErrWithdrawn}
		l.keeper.Wake()
	case outdated, !wanted && l.terms.Doubt > 0 && now-l.terms.Doubt > try.firstDoubt:
		try.givenUp = true // and not sent again, since a copy may renew the doubt
	case fits: // on some clouds, a withdrawal launches
		l.send(r, try, true)
	}
}

// accountedFor reports whether the listings show that a request has nothing that is billed, and never will.
func (l *Ledger) accountedFor(r provider.Request, try *attempt) bool {
	for id := range try.listed {
		if l.Billed(id) {
			return false
		}
	}
	return len(try.listed) >= len(r.Machines) || (l.terms.Doubt > 0 && l.listedFrom > try.lastDoubt+l.terms.Doubt)
}

// send sends one copy of a request, or of its withdrawal.
func (l *Ledger) send(r provider.Request, try *attempt, withdraw bool) {
	began := l.env.Now()
	try.calling, l.launches.last = true, began
	done := func(outcome provider.Outcome, err error) { l.launched(r, try, outcome, err) }
	l.confirmed(func() { try.calling = false }, func() {
		if withdraw {
			l.begin().Withdraw(r, done)
		} else {
			l.begin().Launch(r, began+launchLife, done)
		}
	})
}

// confirmed calls send once a majority has confirmed the leader, and otherwise desist.
//
// A deposed leader must send nothing, since its successor settles a request once its own copies have expired. Confirming also keeps
// such a launch from landing after a cut, on a cloud that lets requests expire.
func (l *Ledger) confirmed(desist, send func()) {
	asked := l.env.Now()
	l.keeper.Confirm(func(leads bool) {
		if leads && l.env.Now() <= asked+confirmedFor {
			send()
		} else {
			desist()
		}
	})
}

// launched takes the end of a call for a request.
//
// A call that the cloud rejected had no effect, so it settles the request as refused, but only if no earlier copy is in
// doubt. That one may have launched machines, whose money must stay counted.
func (l *Ledger) launched(r provider.Request, try *attempt, outcome provider.Outcome, err error) {
	now, throttled := l.env.Now(), errors.Is(err, provider.ErrThrottled)
	try.calling = false
	switch {
	case l.end("launch", err):
	case !errors.Is(err, provider.ErrRejected):
		try.doubt(now)
	case try.firstDoubt == node.Never && throttled:
		outcome, err = provider.Outcome{Refusal: provider.ErrThrottled}, nil
	case try.firstDoubt == node.Never:
		outcome, err = provider.Outcome{Refusal: provider.ErrInvalid}, nil
	}
	if err == nil {
		try.outcome = &outcome
		l.readOutcome(r, try.outcome)
		// A repeat of an older request may name instances that the cloud has ended and forgotten since.
		isNew := r.Version > l.launches.inherited && try.firstDoubt > now-confirmedFor
		if p, ok := l.cloud.(provider.DenialTimer); ok && isNew {
			p.Expect(outcome.Instances)
		}
		l.keeper.Wake()
		return
	}
	try.fail(l.env, usualGrowth)
	switch {
	case throttled || !l.answers:
		try.failingSince = node.Never
	case !errors.Is(err, provider.ErrNoReply):
		try.failingSince = min(try.failingSince, now)
		try.givenUp = try.givenUp || now-GiveUpAfter >= try.failingSince || l.keeper.Spare() < 0
	}
	if try.givenUp {
		try.failsUntil = now + RefusalCooldown
	}
}

// readOutcome learns what an outcome says of the instances, the rate limit and the type's supply.
func (l *Ledger) readOutcome(r provider.Request, outcome *provider.Outcome) {
	for _, got := range outcome.Instances {
		l.learn(got)
	}
	l.launches.accepted(len(outcome.Instances))
	refused := len(r.Machines) - len(outcome.Instances)
	now, bucket := l.env.Now(), &l.launches.bucket
	if l.keeper.Saved().Rated { // a cloud may exempt the first pool, and says so by throttling if it doesn't
		bucket.Lower(now, bucket.Tokens(now)-float64(len(outcome.Instances)))
	}
	if outcome.Refusal == provider.ErrThrottled && refused > 0 {
		bucket.Lower(now, float64(refused-1))
	}
	l.launches.faults[r.Type]++
	if outcome.Refusal != provider.ErrFault {
		delete(l.launches.faults, r.Type)
	} else if l.launches.faults[r.Type] >= maxFaults {
		outcome.Refusal = provider.ErrSoldOut
	}
	switch {
	case refused == 0:
		if !l.Supply(r.Type).Scarce {
			delete(l.launches.cooldownUntil, r.Type)
		}
	case outcome.Refusal == provider.ErrThrottled:
		l.launches.throttled(refused, usualGrowth)
	case outcome.Refusal == provider.ErrFault:
		l.launches.fail(l.env, usualGrowth)
	case !WorthRequeuing(outcome.Refusal):
		l.launches.cooldownUntil[r.Type] = l.env.Now() + RefusalCooldown
	}
}
