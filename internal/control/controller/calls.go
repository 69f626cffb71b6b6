package controller

import (
	"errors"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// listEvery is the time between listings. It finds an orphan, or a reclaim that came unannounced, well within 10 s.
	listEvery = 2 * time.Second
	// slowCall is how long calls may go without a success before the leader pings, to tell a slow or failing call from a
	// lost cloud. EC2 answers most calls within this.
	slowCall = 500 * time.Millisecond
)

// calls is the state of the leader's calls to the cloud. Listing, releasing (releases.go) and each request (launches.go)
// go on side by side, each with a backoff of its own, so one that is slow or fails holds up no other.
type calls struct {
	listing, pinging bool
	listings         int    // how many have been begun
	page             string // the next to ask for
	listRetry        backoff
	// listingFrom is when the latest listing was begun, and listedFrom when the latest that got to its last page was.
	listingFrom, listedFrom time.Duration

	// answers says that the cloud works: some call has lately succeeded, or been throttled.
	answers bool
	// reached is when that last happened. unanswered is when the first call after that was made, or Never.
	reached, unanswered time.Duration
	lastErrors          map[string]string // that were logged, by kind of call
}

func newCalls(env node.Env) calls {
	return calls{reached: env.Now(), unanswered: node.Never, listedFrom: -1, lastErrors: map[string]string{}}
}

// call makes every call that is due.
func (a *account) call() {
	l, now := a.leader, a.leader.env.Now()
	if l.resigned || l.opts.Provider == nil || l.state.Version.Number == 0 {
		return
	}
	if now-cloudTimeout > a.unanswered {
		a.answers = false
	}
	if !a.pinging && now-slowCall >= a.unanswered {
		a.ping()
	}
	if !a.listing && now >= a.listRetry.until {
		a.list()
	}
	firstPool := l.state.Predecessors.Sought && l.state.Version.Machines == 0 // which only a listing shows to have the budget to itself
	a.listed = a.listed || (a.terms != nil && now >= l.health.began+maxFirstListing && !firstPool)
	l.releaseEvicted(now)
	a.callReleases(now)
	a.callLaunches(now)
}

// carryOn follows a reply with the next calls, and with a round if the reply brought news.
func (a *account) carryOn() {
	if a.changed {
		a.changed = false
		a.leader.wake()
	}
	a.call()
}

// begin notes that a call is being made, and returns the provider to make it on.
func (a *account) begin() provider.Provider {
	a.unanswered = min(a.unanswered, a.leader.env.Now())
	return a.leader.opts.Provider
}

// end notes how a call ended, and reports whether it succeeded.
func (a *account) end(call string, err error) bool {
	env := a.leader.env
	if err == nil || errors.Is(err, provider.ErrThrottled) {
		if !a.answers {
			clear(a.lastErrors)
		}
		a.answers, a.reached, a.unanswered = true, env.Now(), node.Never
	}
	if err != nil && err.Error() != a.lastErrors[call] {
		a.lastErrors[call] = err.Error()
		env.Log().Warn("a call to the cloud failed", "call", call, "err", err)
	}
	return err == nil
}

// ping asks about a machine that serves, if there is one, since its zone must be well.
func (a *account) ping() {
	var well []string
	for name := range a.leader.health.attachments {
		if m := a.leader.state.machines[name]; m.Stage == Serving {
			well = append(well, m.id())
			break
		}
	}
	a.pinging = true
	a.begin().Ping(func(err error) {
		a.pinging = false
		a.end("ping", err)
	}, well...)
}

func (a *account) list() {
	l := a.leader
	a.listing = true
	if a.page == "" {
		a.listings, a.listingFrom = a.listings+1, l.env.Now()
	}
	a.begin().List(a.page, func(page provider.Page, err error) {
		a.listing = false
		if !a.end("list", err) {
			if !errors.Is(err, provider.ErrNoReply) && !errors.Is(err, provider.ErrThrottled) {
				a.page = "" // the page's name may be what is wrong
			}
			a.listRetry.fail(l.env, usualGrowth)
			return
		}
		a.readPage(page)
		a.page, a.listRetry = page.Next, (backoff{})
		if a.page == "" {
			a.listRetry.until = l.env.Now() + listEvery
		}
		a.carryOn()
	})
}

// cloudAnswers reports whether some call to the cloud has lately succeeded, or been throttled.
func (l *leader) cloudAnswers() bool { return l.account.answers }

// ended reports whether the cloud has said that a machine has ended.
func (l *leader) ended(m Machine) bool { return l.account.ended(m) }

// rebuilding reports whether a restore's pool may still lack machines that the cloud runs.
func (c *Config) rebuilding() bool { return c.Uncounted }
