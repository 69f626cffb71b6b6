package dispatch

import (
	"time"

	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/alarm"
	"larkspur/internal/serve/dispatch/buffer"
	"larkspur/internal/serve/dispatch/explain"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/share"
)

const (
	// These bound the dispatcher's memory: the queries that it holds at once, and the bytes of their rows and scores. Past
	// either, it turns new queries away.
	maxOpenQueries = 200_000
	maxOpenBytes   = 256 << 20
)

// query is an accepted query, from its arrival until nothing refers to it.
type query struct {
	match.Query
	d *Dispatcher
	// handle is its place in queryPool.all. The relay gives it back with its answer.
	handle uint64
	client *client
	// party is the tenant, or else the sender, whose share it counts against.
	party *share.Party
	// request is the ingress stage's record of it. The cell only ends it.
	request ingress.Request
	lent    *wire.Query   // as it came, until it is started or deferred
	limit   time.Duration // the deadline as the client gave it
	back    wire.WayBack  // from the client to the caller
	wanted  uint64        // the wire.Target of the model and the version that it names
	version *version      // the model version that it is admitted to
	ownRows buffer.Rows
	answer  buffer.Answer // if the model rejects the query, it has the reason in place of scores
	// answerBytes is the memory of the answer's pieces, which counts against its party.
	answerBytes int64
	// expiry ends the query if nothing else has. See setExpiry.
	expiry alarm.Alarm
	record explain.Record
	parent wire.Trace // for the cell that it may be passed on to
	assignment
	form
	exposure
	setback *setback // nil unless a batch of it has failed or been overdue

	unscored int // products without a score
	held     int // products that the policy or a batch holds
	// cause is why it has ended, or undecided.
	cause    cause
	refusal  cause  // why this cell had no room for it, if it was passed on for that
	hasScore []bool // for each product, from its first hedge on
	awaited  bool   // the ingress stage has yet to release it
	deferred bool   // the ingress stage has yet to let it start
	inTime   bool   // its reply has scores, all or some, and should reach its caller by the deadline
	// owesMiss says that its miss has yet to be given a cause, because it expired while a machine had it. Only the result can
	// tell a slow model from a slow trip, so the miss is counted when the query is freed.
	owesMiss bool
	// hedged says that some of its products have been sent twice, so that scores may come twice too.
	hedged   bool
	guest    bool          // another zone or cell has spilled it here
	isStage  bool          // as in wire.Query. No ration can hold it back, so it would take the part of the model's own callers
	grace    time.Duration // as in wire.Query
	apart    bool          // its tenant was confined when it was last to be sent. See confine.go.
	surplus  bool          // its tenant was over its share
	retried  bool          // after a failed batch
	unplaced bool          // it waits for a machine. See place.go.
	passedOn bool          // it was sent on to another cell, which counts it in its summary

	scanned bool         // some of its outputs have been looked at
	flaws   tensor.Flaws // of those
}

// queryPool reuses queries and their buffers, so that steady load allocates nothing.
type queryPool struct {
	all, free []*query
	open      int
	buffers   buffer.Pool
}

// get returns a query whose fields may still be its last use's. open sets those that put doesn't clear.
func (p *queryPool) get(d *Dispatcher) *query {
	p.open++
	if n := len(p.free); n > 0 {
		q := p.free[n-1]
		p.free = p.free[:n-1]
		if n >= 3 {
			prefetch.Value(p.free[n-3])
		}
		return q
	}
	q := &query{d: d, handle: uint64(len(p.all))}
	q.Owner, q.expiry = q, alarm.Alarm{Owner: q, RatherEarly: true} // or its client would give up first
	p.all = append(p.all, q)
	return q
}

func (p *queryPool) put(q *query) {
	p.open--
	q.party.Open--
	q.party.Bytes -= int64(q.ownRows.Drop(&p.buffers))
	q.dropAnswer()
	q.leaveVersion()
	q.client, q.lent, q.hasScore, q.hedged = nil, nil, nil, false
	q.setback, q.exposure, q.apart, q.refusal = nil, exposure{}, false, undecided
	q.scanned, q.flaws = false, 0
	p.free = append(p.free, q)
}

// open takes a valid query whose deadline began to run at due. It doesn't look at the rows, so a query that is shed costs little.
func (d *Dispatcher) open(now time.Duration, c *client, party *share.Party, in *wire.Query, a assignment, due time.Duration) *query {
	margin := min(max(c.margin(in.Deadline), 0), in.Deadline) + in.Back.Margin
	q := d.queries.get(d)
	party.Open++
	q.party, q.Slack = party, 0
	if d.tenants.declared() {
		q.Slack = max(0, in.Deadline-d.longest) // or one tenant's long batches would keep the others from the slots
	}
	d.recent.arrive(in.Deadline, in.Rows.Count)
	if c.gateway {
		d.recent.stock++
	}
	q.client, q.limit, q.Way, q.back = c, in.Deadline, c.link.Hop(), in.Back
	q.Arrived, q.Deadline, q.Size, q.Ended = due, due+in.Deadline-margin, in.Rows.Count, false
	q.Cut, q.Least, q.Tenant, q.surplus = 0, in.Least, party.Sender(), false
	q.cause, q.retried, q.unscored = undecided, false, q.Size
	q.passedOn = in.Unpacked // so that it counts in no summary, whose sizes it would falsify
	q.wanted, q.assignment = in.ModelVersion, a
	q.guest, q.isStage, q.grace = in.Spill == wire.Guest, in.IsStage, in.Grace
	q.lent, q.awaited, q.deferred, q.form = in, true, false, form{}
	q.beginRecord(in, now-due)
	return q
}

// by is as wire.Query.By, on this dispatcher's clock.
func (q *query) by(span time.Duration) time.Duration { return q.Arrived + span - q.back.Margin }

// setExpiry sets when the query is given up: just after its deadline, or sooner if it is still waiting for a machine.
func (q *query) setExpiry() {
	at := q.Deadline + max(q.limit/8, q.grace) // a grace period lets a result that is barely late still be used
	if q.unplaced {
		at = q.placeBy()
	}
	q.d.alarms.Set(&q.expiry, at)
}

// keep makes rows that the query has been lent its own. Their memory counts against the dispatcher's limit and its party's.
func (q *query) keep(rows *wire.Rows) {
	q.needs.kept = true
	q.party.Bytes += int64(q.ownRows.Keep(&q.d.queries.buffers, rows))
}

// rows lends all of the query's rows.
func (q *query) rows() *wire.Rows {
	rows := new(wire.Rows)
	q.ownRows.Slice(rows, 0, q.Listed())
	return rows
}

// forgetScores makes way for those of another version.
func (q *query) forgetScores() {
	q.dropAnswer()
	q.unscored, q.hasScore = q.Size, nil
}

// reject ends the query with the reason for which a model refuses it. A version that only stands in for the query's own
// can't call it invalid.
func (q *query) reject(now time.Duration, model *wire.Model, reason []byte) {
	if q.hasStandIn() {
		q.end(now, noSuchVersion)
	}
	if !q.Ended {
		q.forgetScores()
		q.answer.Score(&q.d.queries.buffers, model, 0, len(reason), reason)
		q.end(now, rejected)
	}
}

// Ring is called when the query's expiry has come.
func (q *query) Ring(now time.Duration) {
	if q.unplaced {
		q.refuseUnplaced(now)
	} else {
		q.end(now, noResult)
	}
}

// end settles the outcome. The ingress stage decides when it leaves. The first cause stands.
func (q *query) end(now time.Duration, why cause) {
	if !q.Ended {
		q.stop(now, why)
		q.request.End(now, causes[why].outcome)
	}
}

// stop ends the cell's work on the query.
func (q *query) stop(now time.Duration, why cause) {
	q.Ended, q.cause = true, why
	if q.setback != nil && q.setback.strikes.Any() {
		q.settleStrikes(now)
	}
	q.record.Ended(now - q.Arrived)
	q.expiry.Clear()
}

// release notes that a policy or a batch has let go of some products, and frees the query if nothing else needs it.
func (q *query) release(products int) {
	q.held -= products
	if q.held == 0 && q.Ended && !q.awaited {
		if q.owesMiss {
			q.account(true)
		}
		q.d.log.Finish(&q.record, q.Arrived)
		q.d.queries.put(q)
	}
}

// owner returns the query that a part is of.
func owner(p match.Part) *query {
	q, _ := p.Query.Owner.(*query)
	return q
}
