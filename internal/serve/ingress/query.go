package ingress

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// Call is the work of scoring one query's rows by its deadline. The stage calls one of Start, Defer and Refuse as it admits the query.
// The call then ends with Query.End, at once or later, unless it is cancelled first.
type Call interface {
	// Start has the rows scored, if there is room for them.
	Start(now time.Duration)
	// Defer keeps the rows for a later Start, and uses no machine until then.
	Defer(now time.Duration)
	// Refuse ends the call as overloaded, because the query has been shed.
	Refuse(now time.Duration)
	// Cancel says that the caller gets a failure, and not the call's result. The call may have ended already.
	Cancel(now time.Duration, why Failure)
}

// Caller is the protocol by which a query came, and by which its outcome leaves.
type Caller interface {
	// Won says that the ID is won, and whether the call has ended already.
	Won(ended bool)
	// PinBy reports whether the response must first have its ID pinned, and if so, how long to try. A pin is a renewal of the hold
	// just before the response leaves. It is for callers that may wait for longer than a hold stands.
	PinBy() (by time.Duration, needed bool)
	// Pinned says whether that has worked, and reports whether the response may leave.
	Pinned(ok bool) (mayLeave bool)
	// Respond is called once, when the outcome is settled. The caller must call Query.Check in the turn that writes it, and
	// Query.Release afterwards.
	Respond(now time.Duration)
}

// Terms are what a query asks for, and what the host has said to it.
type Terms struct {
	Due      time.Duration // when its deadline started to run, on the stage's clock
	Deadline time.Duration
	Back     wire.WayBack
	// Shed is why the host has no room for the query, or nil. The host decides that before the rows are decoded or copied.
	Shed []byte
}

// By is as in wire.Query.
func (t *Terms) By(span time.Duration) time.Duration { return t.Due + span - t.Back.Margin }

// Query is one query, from its arrival until its outcome has left. Its protocol provides the memory, so that steady load allocates
// nothing. It must not be copied or reused from Open until Release.
type Query struct {
	Terms
	stage  *Stage
	caller Caller
	call   Call

	hasID     bool // this stage wins and holds its ID
	reserving bool // the registrars have yet to answer
	moved     bool // see ID.Moved
	deferred  bool // its call starts only once the ID is won
	pinning   bool // a pin has been asked for
	ended     bool // its call has ended, or has been cancelled
	outcome   wire.Outcome
	failure   Failure

	hold registrar.Hold
}

// Open readies a new or released Query for Stage.Admit.
func (q *Query) Open(terms Terms, caller Caller, call Call) {
	*q = Query{Terms: terms, caller: caller, call: call}
}

// End takes the outcome of the query's call. The caller gets it once the ID is won too.
//
// A call that finds no cell is unavailable, but the query is overloaded. Its ID is spent, so the retry that "unavailable" invites
// would get "duplicate ID", and the query would never be answered.
func (q *Query) End(now time.Duration, outcome wire.Outcome) {
	if q.ended {
		return
	}
	q.ended, q.outcome = true, outcome
	if outcome == wire.Unavailable {
		q.outcome = wire.Overloaded
	}
	if q.reserving {
		q.stage.reserver.Hurry()
	} else {
		q.settle(now)
	}
}

// settle responds to a query that has ended and won its ID, after a pin if its caller needs one. Only a renewal shows that this
// host's clock has not stood still since the last, and the response may outlive this process in a kernel's buffer.
func (q *Query) settle(now time.Duration) {
	if q.needsHold() {
		if by, needed := q.caller.PinBy(); needed {
			q.pinning = true
			q.hold.Confirm(q.awaitedUntil(), by, q.pinned)
			return
		}
	}
	q.caller.Respond(now)
}

func (q *Query) pinned(ok bool) {
	now := q.stage.env.Now()
	if !q.caller.Pinned(ok) {
		q.fail(now, Lapsed)
	}
	q.caller.Respond(now)
}

// awaitedUntil is when the caller stops waiting for any outcome.
func (q *Query) awaitedUntil() time.Duration { return q.Due + 2*q.Deadline }

// needsHold reports whether the outcome may leave only while this stage holds the ID.
func (q *Query) needsHold() bool { return q.hasID && q.outcome.IsResponse() }

func (q *Query) fail(now time.Duration, why Failure) {
	q.ended, q.outcome, q.failure = true, why.Outcome(), why
	q.call.Cancel(now, why)
}

// Check returns the outcome that may leave now. A response whose hold has lapsed becomes unavailable, since another attempt
// may have won the ID.
func (q *Query) Check(now time.Duration) wire.Outcome {
	if q.needsHold() && !q.hold.Stands(now) {
		q.fail(now, Lapsed)
	}
	return q.outcome
}

// HoldUntilDelivered is for a caller that can't tell whether its ID is still held. It has the hold of a response renewed until
// Release, however long the response takes to arrive. It reports whether there is such a hold.
func (q *Query) HoldUntilDelivered() bool {
	if q.needsHold() {
		q.hold.Answered()
	}
	return q.needsHold()
}

// Until is when the hold lapses, unless it is renewed. It may be called from any goroutine.
func (q *Query) Until() time.Duration { return q.hold.Until() }

// Release ends the hold, if there is one. The ID stays taken for as long as the registrars remember it.
func (q *Query) Release() { q.hold.Release() }
