package dispatch

import (
	"time"

	"larkspur/internal/route"
	"larkspur/internal/wire"
)

// relayFor is how long an unused relay keeps its connections.
const relayFor = 30 * time.Second

// relay passes queries on while this cell has no machines. A client sends here only when it reaches no dispatcher
// that has any, which may be so of that client alone. As in a gateway, the ID is claimed here, and a router does the rest.
type relay struct {
	router *route.Router // nil until it is needed, which is seldom
	used   time.Duration
}

// passOn reports whether it has sent the query to another cell. One that was passed on already goes no further.
func (d *Dispatcher) passOn(now time.Duration, q *query, in *wire.Query) bool {
	if in.Claimed {
		return false
	}
	r := &d.relay
	if r.used = now; r.router == nil {
		r.router = route.New(d.env, route.Options{Seeds: []string{d.addr}, Done: d.passedBack})
	}
	if !r.router.Ready() {
		return false
	}
	q.held, q.passedOn = 1, true
	// The way back to the client comes out of the other cell's time.
	due := q.Arrived - q.client.hop - wakeUp
	r.router.Send(&route.Query{Handle: q.handle, Key: in.Key, Due: due, Deadline: q.limit, ModelVersion: in.ModelVersion, Rows: in.Rows, Claimed: true})
	return true
}

func (d *Dispatcher) passedBack(r *route.Result) {
	q := d.queries.all[r.Handle]
	q.adopt(d.env.Now(), &r.Reply)
	q.release(1)
}

// rest closes a relay that has had no use for a while.
func (r *relay) rest(now time.Duration) {
	if r.router != nil && now-r.used > relayFor && r.router.Open() == 0 {
		r.router.Close()
		r.router = nil
	}
}
