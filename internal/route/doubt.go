package route

import (
	"time"

	"larkspur/internal/node"
	"larkspur/internal/registrar"
	"larkspur/internal/wire"
)

// laterAsks is how many dispatchers are asked in each round after the first, which asks one.
const laterAsks = 3

// overdueAfter is how long after Due a query falls into doubt. A dispatcher with no scores has refused it by then.
func overdueAfter(deadline time.Duration) time.Duration { return deadline + deadline/5 }

// doubt follows a query that the router may have to end itself.
//
// That deadline-exceeded is a response like any other, so the router first wins the ID for this copy, through a
// dispatcher that is still there. The lost one may never have claimed it, or may have found that another copy has it.
type doubt struct {
	router *Router
	query  *pending
	claim  wire.Claim
	timer  node.Timer

	lost    []byte // the cause, once no reply can come
	verdict registrar.Verdict
	looked  time.Duration // Never at first
	asked   bool
	turn    int // among the links
}

// suspect takes up a query that is overdue, whose dispatcher is silent or, if there is a cause, whose connection is lost.
func (r *Router) suspect(p *pending, lost []byte) {
	now := r.env.Now()
	if p.claimed {
		// The sender has the ID, and its own caller never sees this connection.
		if lost != nil {
			r.end(p, wire.DeadlineExceeded, lost)
		} else if now >= p.giveUp {
			r.end(p, wire.DeadlineExceeded, causeSilent)
		}
		return
	}
	d := p.doubt
	if d == nil {
		within := registrar.Window // after which no other copy matters
		if p.repeat {
			within = registrar.Patience // after which the earlier copy may have been forgotten
		}
		d = &doubt{router: r, query: p, verdict: registrar.Unknown, looked: node.Never, turn: int(p.copyNumber)}
		d.claim = wire.Claim{Key: r.open.keys[p.slot], Copy: p.copyNumber, By: min(p.giveUp, p.sent+within)}
		d.timer = r.env.NewTimer(d.look)
		p.doubt, r.doubts[p.copyNumber] = d, d
		p.unlist()
	}
	if d.lost != nil {
		return
	}
	if d.lost = lost; lost != nil {
		// Were they all to wait until the last moment, a late timer on a starved host would take them past two deadlines.
		d.claim.By = min(d.claim.By, now+p.deadline/2)
	}
	d.timer.Set(now)
}

func (d *doubt) look() {
	now, p := d.router.env.Now(), d.query
	if d.lost == nil && now >= p.giveUp {
		d.lost = causeSilent
		p.link.hangUp()
	}
	switch settled := d.verdict != registrar.Unknown || now >= d.claim.By; {
	case settled && d.lost != nil:
		d.end()
	case settled:
		d.timer.Set(p.giveUp)
	default:
		l, every := p.link, min(p.deadline/10, wire.PingEvery)
		// A dispatcher that still answers may be about to say "unavailable", and a win would then block the retry.
		answers := d.lost == nil && l.live && (d.looked == node.Never || l.heard >= d.looked)
		if !answers || p.giveUp-now < every*3/2 {
			d.ask()
		} else if now-l.pinged >= every/2 {
			l.ping()
		}
		d.looked = now
		d.timer.Set(min(now+every, d.claim.By))
	}
}

// ask sends the claim to the next dispatchers in turn, and to the query's own only if too few others are live.
func (d *doubt) ask() {
	r, own := d.router, d.query.link.main
	wanted, keep := 1, int64(0)
	if d.asked {
		wanted, keep = laterAsks, mostClaims/2 // first asks and marks matter more
	}
	send := func(l *link) {
		if wanted--; r.afford(keep) {
			d.asked = true
			d.claim.Send(l.conn)
		}
	}
	for i := 0; i < len(r.links) && wanted > 0; i++ {
		d.turn++
		if l := r.links[d.turn%len(r.links)]; l.live && !l.stalled && l != own {
			send(l)
		}
	}
	if wanted > 0 && own.live {
		send(own)
	}
}

func (r *Router) hear(v wire.Verdict) {
	verdict := registrar.Duplicate
	if v.Holder == wire.ThisCopy {
		verdict = registrar.Won
		r.marks.retire(v.Copy)
	}
	switch d := r.doubts[v.Copy]; {
	case d == nil || d.verdict == registrar.Won:
	case v.Holder == wire.MaybeAnotherCopy:
		d.query.repeat = true // that one may have had the response
	case r.env.Now() <= d.claim.By:
		if d.verdict = verdict; d.lost != nil {
			d.end()
		}
	}
}

func (d *doubt) end() {
	r, p := d.router, d.query
	d.forget()
	switch {
	case d.verdict == registrar.Won:
		r.end(p, wire.DeadlineExceeded, d.lost)
	case d.verdict == registrar.Duplicate:
		r.end(p, wire.Duplicate, causeTaken)
	case p.repeat:
		r.end(p, wire.Unavailable, causeUnsure)
	default:
		// No one could say, and a response is due.
		d.claim.By, d.claim.Mark = p.sent+registrar.Window+registrar.Patience, true
		r.marks.add(d.claim, r.env.Now())
		r.sendMarks()
		r.end(p, wire.DeadlineExceeded, d.lost)
	}
}

func (d *doubt) forget() {
	d.timer.Set(node.Never)
	delete(d.router.doubts, d.claim.Copy)
}

// abandonDoubts ends the queries of a router that has closed its connections.
func (r *Router) abandonDoubts() {
	for _, p := range r.open.slots {
		if p.doubt != nil {
			p.doubt.end()
		}
	}
}
