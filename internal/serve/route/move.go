package route

import (
	"bytes"
	"time"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
)

// A query whose dispatcher stalls or is lost before it has won the ID is moved: a second attempt goes to another
// dispatcher, and the first stays open. The registrars grant the ID to one attempt, so one dispatcher responds, and the
// other can only say "duplicate". An ID that needs no registrar has no such arbiter, and is never moved.
const (
	// maxMovableBytes bounds the rows that the router keeps for each open query.
	maxMovableBytes = 64 << 10
	// A move costs moveCost credits, and each query earns one, so that at most 3% are moved. maxMoveCredit is enough for
	// all that a dispatcher holds at 85,000 queries a second.
	moveCost, maxMoveCredit = 32, 32 * 4096
)

// noteMovable earns a query's credit, and notes whether it may be moved. The router then keeps its rows until it ends.
func (r *Router) noteMovable(p *pending, q *Query) {
	r.moveCredit = min(r.moveCredit+1, maxMoveCredit)
	p.movable = q.To == "" && !q.Unpacked && q.Rows.PayloadBytes() <= maxMovableBytes
}

// move reports whether it has sent a second attempt. That takes a third of the deadline, besides the round trip.
func (r *Router) move(p *pending, now time.Duration) bool {
	w, from := p.query, p.link.main
	useful := p.holder == wire.UnknownHolder && w.By(w.Deadline)-now > w.Deadline/3+from.slowTrip()
	if !p.movable || !useful {
		return false
	}
	stillServed := from.usable() && !p.lost
	if stillServed || r.moveCredit < moveCost {
		return false
	}
	placed := r.place(&Query{Key: w.Key, Sent: p.dated, Deadline: w.Deadline, ModelVersion: w.ModelVersion, Rows: w.Rows}, now)
	to := placed.link
	if to == nil || to.main == from || !to.greeted {
		return false
	}
	if p.waiting {
		p.lose(p.link)
	}
	r.moveCredit -= moveCost
	p.second, p.movable = to, false
	to.open++
	w.Attempt += wire.SecondAttempt
	w.Spill = placed.spill
	to.write(&w, p.dated, placed.hold)
	return true
}

// attemptFailed takes r.result, a reply that isn't a response. It ends the query unless the other attempt may respond.
func (r *Router) attemptFailed(p *pending, l *link) {
	// "Duplicate" says least, since the other attempt may be its cause.
	if r.result.Outcome == wire.Duplicate && p.failure != nil {
		r.result = *p.failure
	}
	if p.second == nil {
		r.finish(p)
		return
	}
	failure := r.result
	failure.Body, failure.Buffer, p.failure = bytes.Clone(failure.Body), payload.Ref{}, &failure
	if l == p.link {
		p.keepOnly(p.second)
		return
	}
	p.dropSecond()
	r.lookAt(p, r.env.Now())
}

// keepOnly forgets the attempt that isn't on the link.
func (p *pending) keepOnly(l *link) {
	if l == p.second {
		p.link, p.second, p.lost = p.second, p.link, false
	}
	p.dropSecond()
}

func (p *pending) dropSecond() {
	if p.second != nil {
		p.second.open--
		p.second = nil
	}
}

// lose notes that no reply can come on the link's connection, and reports whether an attempt was open on it.
func (p *pending) lose(l *link) bool {
	switch {
	case l == p.second && p.lost:
		p.dropSecond()
	case l == p.second:
		p.link, p.second = p.second, p.link
	case l != p.link || p.lost:
		return false
	}
	p.lost, p.waiting = true, false
	return true
}
