package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/partition"
)

// peerSilence is how long another dispatcher's router may leave between pings, and subsetPeerSilence where it uses a subset.
const peerSilence, subsetPeerSilence = time.Second, 5 * time.Second

// reviewReach gathers what the dispatcher can reach, and does what package partition advises.
func (d *Dispatcher) reviewReach(now time.Duration) {
	s, r, survey := &d.readiness, &d.recent, d.ingress.Survey()
	if s.paused(now) {
		s.graceUntil = now + settleAfter
		s.reach.Woke()
	}
	d.dropStuckClients()
	span := now - s.reviewed
	f := partition.Facts{
		Now: now, Every: reviewEvery, Span: max(span, reviewEvery), Queries: r.queries, Stock: r.stock, Refused: r.refused + r.unplaced,
		Machines: s.serving, Load: s.load, Capacity: s.capacity, Short: d.isShort(), LacksModel: d.lacksModel(), Leaving: s.leaving,
		Clients: d.countClients(now), Peers: d.peers(), PeersHeard: d.peersHeard(now),
		Isolated: d.uplink.Isolated(), Leaderless: d.uplink.Leaderless(),
	}
	clients, bid := d.clientsToReport(f.Clients, span), s.reach.Bid(&f)
	if bid > 0 {
		d.relayReady(now) // so that the others hear from it, if they can
	}
	survey.SetClients(max(clients, bid))
	if !d.ingress.Reachable() {
		f.OthersReachRegistrars = d.othersReachRegistrars(now)
		f.Alone = !f.OthersReachRegistrars && d.alone(now)
	}
	s.reviewed, s.reweigh = now, true
	d.follow(now, s.reach.Review(&f, survey.MaxClients()))
}

func (d *Dispatcher) follow(now time.Duration, advice partition.Advice) {
	if advice == partition.Yield {
		d.env.Log().Warn("callers and most dispatchers don't reach this one, and another is short of machines, so it gives its own up")
	}
	switch {
	case advice == partition.Evict || advice == partition.Yield:
		for _, w := range d.workers {
			w.askToMove(wire.Evict)
		}
	case advice == partition.Scout:
		d.scout()
	case advice == partition.Stay && !d.readiness.stopping && !d.host.Ejected():
		for _, w := range d.workers {
			w.askToStay(now)
		}
	}
}

// isShort reports whether the cell needs more machines than it has.
func (d *Dispatcher) isShort() bool {
	if d.readiness.serving == 0 {
		return d.snapshot.RatedQPS > 0 && !d.relayServes(nil)
	}
	return d.readiness.refused > refusingShare
}

// othersReachRegistrars reports whether some client knows of a dispatcher that reaches the registrars. One that can't
// reach them has no other way to tell its own partition from their outage. Other dispatchers don't count, since they pass
// their queries on to this cell.
func (d *Dispatcher) othersReachRegistrars(now time.Duration) bool {
	return slices.ContainsFunc(d.clients, func(c *client) bool {
		return !c.gateway && c.seesRegistrars && now-c.link.Heard() < partition.CutOffAfter
	})
}

// scout keeps one machine looking for a dispatcher that will take it. The others follow if it finds one. If all of them
// looked, an outage of the controllers would swamp the dispatchers with handshakes.
func (d *Dispatcher) scout() {
	if !slices.ContainsFunc(d.workers, func(w *worker) bool { return w.serving && w.asked != 0 }) {
		if i := slices.IndexFunc(d.workers, func(w *worker) bool { return w.serving }); i >= 0 {
			d.workers[i].askToMove(wire.Offer)
		}
	}
}

// askToStay withdraws a request to move that has come to nothing. The machine would otherwise go once it could.
func (w *worker) askToStay(now time.Duration) {
	if w.asked != 0 && !w.left && now >= w.askedAt+partition.AskFor {
		w.asked = 0
		w.conn.Reserve(wire.KindMove, 1, 0)[0] = byte(wire.Stay)
	}
}

// lacksModel reports whether some version that has shoppers has no machine, here or in the relay's reach.
func (d *Dispatcher) lacksModel() bool {
	return d.listing.split && slices.ContainsFunc(d.listing.tracks, func(t *track) bool {
		return t.Weight > 0 && d.policy.machinesOf(t) == 0 && !d.relayServes(t)
	})
}

// peers counts the other dispatchers in the membership.
func (d *Dispatcher) peers() int {
	if d.readiness.removed {
		return len(d.snapshot.Membership.Dispatchers)
	}
	return len(d.snapshot.Membership.Dispatchers) - 1
}

// peersHeard counts the other dispatchers whose gateways or relays reach this one.
func (d *Dispatcher) peersHeard(now time.Duration) int {
	silence, names := peerSilence, map[string]bool{}
	if d.snapshot.Membership.Subsetted() {
		silence = subsetPeerSilence
	}
	for _, c := range d.clients {
		if name := c.conn.Peer().Name; c.gateway && now-c.link.Heard() < silence && name != d.env.Self().Name {
			names[name] = true
		}
	}
	return len(names)
}

// alone reports whether there are other dispatchers, and this one is in touch with none of them.
func (d *Dispatcher) alone(now time.Duration) bool {
	if d.peers() == 0 || d.peersHeard(now) > 0 {
		return false
	}
	d.relayReady(now)
	return now > d.relay.opened+peerSilence && d.relay.router.Live() <= 1
}
