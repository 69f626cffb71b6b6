package ledger

import (
	"errors"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

const (
	// CloudTimeout is how long the cloud may be silent. A ping takes a fraction of that.
	CloudTimeout = 2 * time.Second
	// slowCall is how long calls may go without a success before the leader pings, to tell a slow or failing call from a
	// lost cloud. EC2 answers most calls within this.
	slowCall = 500 * time.Millisecond
)

// calls is the state of the leader's calls to the cloud. Listing, releasing (releases.go) and each request (launches.go)
// go on side by side, each with a backoff of its own, so one that is slow or fails holds up no other.
type calls struct {
	// pinging says that a ping is under way.
	pinging bool
	answers bool // see Answers
	// reached is when a call last succeeded or was throttled. unanswered is when the first call after that was made, or Never.
	reached, unanswered time.Duration
	lastErrors          map[string]string // that were logged, by kind of call
}

// Call makes every call that is due.
func (l *Ledger) Call() {
	if l.closed || l.cloud == nil {
		return
	}
	now := l.env.Now()
	if l.onlyReleases {
		l.callReleases(now)
		return
	}
	if now-CloudTimeout > l.unanswered {
		l.answers = false
	}
	if !l.pinging && now-slowCall >= l.unanswered {
		l.ping()
	}
	l.callListing(now)
	l.callReleases(now)
	l.callLaunches(now)
	l.callDebts()
}

// Answers reports whether the cloud works: some call has lately succeeded, or been throttled.
func (l *Ledger) Answers() bool { return l.answers }

// CutOff reports whether it hasn't for CloudTimeout.
func (l *Ledger) CutOff() bool {
	return l.cloud != nil && !l.answers && l.env.Now()-l.reached > CloudTimeout
}

// carryOn follows a reply with the next calls, and wakes the keeper if the reply brought news.
func (l *Ledger) carryOn() {
	if l.changed {
		l.changed = false
		l.keeper.Wake()
	}
	l.Call()
}

// begin notes that a call is being made, and returns the provider to make it on.
func (l *Ledger) begin() provider.Provider {
	l.unanswered = min(l.unanswered, l.env.Now())
	return l.cloud
}

// end notes how a call ended, and reports whether it succeeded.
func (l *Ledger) end(call string, err error) bool {
	if err == nil || errors.Is(err, provider.ErrThrottled) {
		if !l.answers {
			clear(l.lastErrors)
		}
		l.answers, l.reached, l.unanswered = true, l.env.Now(), node.Never
	}
	if err != nil && err.Error() != l.lastErrors[call] {
		l.lastErrors[call] = err.Error()
		l.env.Log().Warn("a call to the cloud failed", "call", call, "err", err)
	}
	return err == nil
}

// ping asks about a machine that serves, if there is one, since its zone must be well.
func (l *Ledger) ping() {
	l.pinging = true
	l.begin().Ping(func(err error) {
		l.pinging = false
		l.end("ping", err)
	}, l.keeper.Serving()...)
}
