package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/route"
)

// relay passes on the queries that this cell has no room for, and those that it has no machines for: the ones that were waiting
// when the last machine left, and those of a client that reaches no dispatcher which has any.
// The query stays with this dispatcher's ingress stage, so the other cell only scores it.
type relay struct {
	router *route.Router // nil until it is needed, which is seldom with one zone and one model version
	// opened is when the router was made, and used when it was last wanted.
	opened time.Duration
	used   time.Duration
	// seen is how things stood at the last call of changed.
	seen   relayState
	abroad abroad
}

type relayState struct {
	changes    uint64
	connecting bool
}

// relayReady opens the relay, and reports whether it knows of another cell with machines.
func (d *Dispatcher) relayReady(now time.Duration) bool {
	r := &d.relay
	r.used = now
	if r.router == nil {
		r.router = route.New(route.Announcing(d.env, kindRelaying), route.Options{Seeds: []string{d.addr}, Zone: d.opts.Zone, Except: d.env.Self().Name, Done: d.passedBack})
		r.opened, r.seen, r.abroad = now, relayState{connecting: true}, abroad{}
	}
	return d.relayServes(nil)
}

// reaches reports whether an open relay leads straight to machines: any, or with a wire.Target, those of one version.
func (r *relay) reaches(target uint64) bool {
	return r.router != nil && r.router.Best(target) > route.LastResort
}

// changed reports whether the relay has connected, or gained or lost its way to some machines, since the last call.
func (r *relay) changed(now time.Duration) bool {
	if r.router == nil {
		return false
	}
	was := r.seen
	r.seen = relayState{r.router.Changes(), r.connecting(now)}
	return r.seen != was
}

// connecting reports whether the relay is too new to have heard from every cell.
func (r *relay) connecting(now time.Duration) bool {
	return now < r.opened+reviewEvery && r.missesSome()
}

// passOn sends a query to another cell. The relay must be ready.
func (q *query) passOn(rows *wire.Rows) {
	to := ""
	if q.d.listing.open() {
		to, _ = q.d.relay.router.CellFor(q.wanted, q.record.Key())
	}
	q.passTo(to, rows)
}

// passTo is passOn to one dispatcher, or with no name, to any.
func (q *query) passTo(to string, rows *wire.Rows) {
	strike := wire.NoStrike
	if q.suspected() {
		strike = wire.StrikeCrashed
	}
	q.passWith(to, rows, q.wanted, strike)
}

// passWith is passTo for a wire.Target, with a strike.
func (q *query) passWith(to string, rows *wire.Rows, target uint64, strike wire.Strike) {
	if q.isCopy { // another cell would take it for a caller's
		q.end(q.d.env.Now(), notRetried)
		return
	}
	if q.named && !q.passedOn && q.owed != nil && q.owed != q.track { // the other cell will see only a query that names its version
		q.owed.usage.Diverted++
	}
	q.held, q.passedOn = q.held+1, true
	if q.unplaced {
		q.unplaced = false
		q.setExpiry()
	}
	// The way back to the client comes out of the other cell's time.
	hop := q.client.link.Hop()
	back := wire.WayBack{Usual: q.back.Usual + hop, Margin: q.back.Margin + hop + health.WakeUp}
	q.d.relay.router.Send(&route.Query{
		To:     to,
		Handle: q.handle, Key: q.record.Key(), Due: q.Arrived, Deadline: q.limit, Back: back, ModelVersion: target, Rows: *rows, Reserved: true, Strike: strike,
		Least: q.Least, Spilled: q.refusal != undecided || q.guest, Sender: q.party.Sender(), Trace: q.parent,
	})
}

// passedBack ends a query that was passed on. If the other cell had no room either, this cell's own cause stands.
func (d *Dispatcher) passedBack(r *route.Result) {
	q := d.queries.all[r.Handle]
	if c := q.client; r.Crossed && !c.foreign && !c.relay {
		d.tally.Origin(c.zone).Crossed += uint64(q.Size)
	}
	if r.Outcome == wire.Overloaded && q.refusal == overShare && r.Crossed {
		d.relay.abroad.failed(q.party)
	}
	if r.Outcome == wire.Overloaded && q.refusal != undecided {
		q.end(d.env.Now(), q.refusal)
	}
	q.adopt(d.env.Now(), &r.Reply)
	q.release(1)
}

// closeIfIdle closes a relay that has had no use for a while.
func (r *relay) closeIfIdle(now time.Duration) {
	if r.router != nil && now-r.used > closeAfter && r.router.Open() == 0 {
		r.router.Close()
		r.router = nil
	}
}

// relayServes reports whether the relay is open, and has a way to other machines of a version, or with nil, to any. A
// standby is such a way only if it may reach a cell that this dispatcher doesn't. Otherwise it leads back here.
func (d *Dispatcher) relayServes(t *track) bool {
	r, target, own := &d.relay, uint64(0), d.readiness.serving
	if r.router == nil {
		return false
	}
	if d.listing.split && t != nil {
		target, own = t.target, d.policy.machinesOf(t)
	}
	best := r.router.Best(target)
	if best >= route.LastResort {
		return true
	}
	return best > 0 && own == 0 && r.missesSome()
}

// missesSome reports whether an open relay lacks the answers of some dispatcher.
func (r *relay) missesSome() bool {
	return r.router.Live() < max(1, len(r.router.Membership().Dispatchers))
}

// kindRelaying is empty, and is the first frame that a relay sends to a dispatcher.
const kindRelaying byte = 91
