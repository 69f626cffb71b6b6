package dispatch

import (
	"time"

	"larkspur/internal/registrar"
	"larkspur/internal/wire"
)

// idState is how far a query has got with winning its ID.
type idState struct {
	claiming bool // the registrars have yet to answer
	vetting  bool // it is kept from the policy until its ID is won
}

// claim starts to win the query's ID, unless its sender does that.
func (q *query) claim(now time.Duration, in *wire.Query) {
	q.idState = idState{claiming: !in.Claimed}
	if q.claiming {
		q.d.claimer.Claim(in.Key, in.Copy, q.handle, q.claimBy(now))
	}
}

// claimBy returns when to stop waiting for the registrars, so that "unavailable" arrives before the client gives up.
// The reply may be as long on its way as the query was. On a path that took 27 ms each way, it otherwise came too late.
func (q *query) claimBy(now time.Duration) time.Duration {
	latest := q.Deadline + q.limit*3/5
	return min(latest, max(latest-(now-q.Arrived), now+q.limit/3), q.Arrived+registrar.Patience)
}

func (d *Dispatcher) verdict(handle uint64, v registrar.Verdict) {
	q := d.queries.all[handle]
	q.claiming = false
	d.repeats.Note(v)
	why := q.cause
	if v == registrar.Duplicate {
		why = seenBefore
	} else if v != registrar.Won {
		why = unclaimed
	}
	switch {
	case why != undecided:
		q.Ended = false
		q.end(d.env.Now(), why)
	case q.vetting:
		q.enqueue(d.env.Now())
	}
}

var holders = [...]wire.Holder{registrar.Won: wire.ThisCopy, registrar.Duplicate: wire.AnotherCopy, registrar.Unknown: wire.MaybeAnotherCopy}

// claim wins an ID for a query that the client sent elsewhere, and may have to end itself.
func (c *client) claim(m wire.Claim) {
	if c.d.view != nil && c.skew.Known() {
		c.d.claimer.ClaimForClient(m.Key, m.Copy, m.Mark, c.skew.Local(m.By)-c.hop, func(v registrar.Verdict) {
			(&wire.Verdict{Copy: m.Copy, Holder: holders[v]}).Send(c.conn)
		})
	}
}
