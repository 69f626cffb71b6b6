package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// Machines that stayed with a dispatcher which callers or registrars can't reach would be paid for and idle, while the
// other cells took its load or refused it. A dispatcher learns that it is such a one from its clients, from the other
// dispatchers, and from the bids that all dispatchers report to the registrars, which answer with the highest.
//
// A bid is a count of Go clients, or from wantsMachines on, says that the dispatcher is short of machines and misses
// another dispatcher, which may have them. It then holds the queries that it refuses in a second, and in
// its lowest bits the Go clients that would follow machines to it.
const (
	wantsMachines = 1 << 30
	// wantsModel is in the bid of a dispatcher that most others reach, and that has no way to some model's machines.
	wantsModel   = 1 << 29
	followerBits = 10
	maxFollowers = 1<<followerBits - 1
	// bidAfter is how long that must last, which is longer than a restart or a handover takes.
	bidAfter = time.Second
	// An idle dispatcher that is cut off from most others gives its machines up to a bid after yieldAfter, or after
	// yieldUnaskedAfter if nothing is being refused: a balancer sends no queries to a gateway that isn't ready.
	yieldAfter, yieldUnaskedAfter = time.Second, 4 * time.Second
	// A leader takes a dispatcher that it doesn't hear for lost, and replaces its machines. One that has had no leader for
	// leaderlessAfter, and misses a peer, may be on the wrong side of a partition, or there may be no leader at all. It
	// then takes no machine that has a dispatcher, and after scoutAfter, sends one of its own to look for another.
	leaderlessAfter, scoutAfter = 2 * time.Second, 3 * time.Second
	// askFor is how long a request to move stands after its cause has gone.
	askFor = time.Second
	// idleCell is the share of its capacity under which a cell counts as idle.
	idleCell = 0.25
	// unnoticedQPS is what a running average of queries falls to within seconds of the last.
	unnoticedQPS = 0.5
	// peerSilence is how long another dispatcher's router may leave between pings, and subsetPeerSilence where it uses a subset.
	peerSilence, subsetPeerSilence = time.Second, 5 * time.Second
)

const noClients = "clients reach other dispatchers, and not this one"

// reach is what a dispatcher has seen of a partition.
type reach struct {
	useless      string // why it can't use machines, if it can't
	uselessSince time.Duration

	queries, stock, turnedAway float64       // running averages, for each second
	wanting, idle              time.Duration // for how long it has had a bid, and has been idle in the face of one
	leaderless                 bool          // and it misses a peer
	waryUntil                  time.Duration // it takes no machine that has a dispatcher
	shunned                    bool          // it is cut off, and the others lack a model that it may have, so its gateway isn't ready
	yielded                    bool          // it has given its machines up to a bid, and is still cut off
}

// reviewReach looks for network partitions that cut off this dispatcher, and then tells its machines to move.
func (d *Dispatcher) reviewReach(now time.Duration) {
	s := &d.readiness
	if s.paused(now) {
		s.graceUntil, s.wanting, s.idle = now+settleAfter, 0, 0
	}
	d.dropStuckClients()
	heard, span := d.countClients(now), now-s.reviewed
	survey := d.ingress.Survey()
	survey.SetClients(max(d.clientsToReport(heard, span), d.bid(now, max(span, reviewEvery), heard)))
	bid, why := survey.MaxClients(), ""
	switch {
	case !d.ingress.Reachable() && d.othersReachRegistrars(now):
		why = "other dispatchers reach the registrars, and this one doesn't"
	case !d.ingress.Reachable() && d.alone(now):
		why = "this dispatcher reaches neither the registrars nor another dispatcher"
	case heard == 0 && bid > 0 && (bid < wantsMachines || s.useless == noClients): // its own bid may hide their counts
		why = noClients
	case d.uplink.Isolated():
		why = "this dispatcher reaches neither a leader nor another dispatcher"
	}
	if s.useless == "" {
		s.uselessSince = now
	}
	s.useless, s.reviewed, s.reweigh = why, now, true
	s.shunned = bid >= wantsMachines+wantsModel && d.cutOff(now) // once balancers have left it, it yields
	s.leaderless = d.uplink.Leaderless() >= leaderlessAfter && d.peersHeard(now) < d.peers()
	if s.leaderless {
		s.waryUntil = now + askFor // when an outage ends, the others may be a little later, and still have scouts out
	}
	switch {
	case d.yields(now, bid, heard) || (why != "" && now-s.uselessSince >= cutOffAfter):
		for _, w := range d.workers {
			w.askToMove(wire.Evict)
		}
	case s.leaderless && d.uplink.Leaderless() >= scoutAfter:
		d.scout()
	case !s.yielded && !s.stopping && !d.host.Ejected():
		for _, w := range d.workers {
			w.askToStay(now)
		}
	}
}

// othersReachRegistrars reports whether some client knows of a dispatcher that reaches the registrars. One that can't
// reach them has no other way to tell its own partition from their outage. Other dispatchers don't count, since they pass
// their queries on to this cell.
func (d *Dispatcher) othersReachRegistrars(now time.Duration) bool {
	return slices.ContainsFunc(d.clients, func(c *client) bool {
		return !c.gateway && c.seesRegistrars && now-c.link.Heard() < cutOffAfter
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
	if w.asked != 0 && !w.left && now >= w.askedAt+askFor {
		w.asked = 0
		w.conn.Reserve(wire.KindMove, 1, 0)[0] = byte(wire.Stay)
	}
}

// bid returns this dispatcher's bid for machines that it can't reach, or 0.
func (d *Dispatcher) bid(now, span time.Duration, clients int) int {
	s, r := &d.readiness, &d.recent
	s.queries += 2 * fastGain * (float64(r.queries)/span.Seconds() - s.queries)
	s.stock += 2 * fastGain * (float64(r.stock)/span.Seconds() - s.stock)
	s.turnedAway += 2 * fastGain * (float64(r.refused+r.unplaced)/span.Seconds() - s.turnedAway)
	short := s.refused > refusingShare
	if s.serving == 0 {
		short = d.snapshot.RatedQPS > 0 && !d.relayServes(nil)
	}
	lacksModel := d.lacksModel()
	s.wanting += reviewEvery
	if (!short && !lacksModel) || s.leaving || d.peersHeard(now) >= d.peers() {
		s.wanting = 0
	}
	if s.wanting < bidAfter {
		return 0
	}
	d.relayReady(now) // so that the others hear from it, if they can
	// Machines that serve Go clients are worth moving only to where there are none, and from where they won't be bid for again.
	bid := wantsMachines + min(int(s.turnedAway)<<followerBits, wantsModel/2)
	if lacksModel && !d.cutOff(now) {
		bid += wantsModel
	} else if s.serving > 0 || (s.turnedAway < 1 && d.cutOff(now)) {
		clients = 0
	}
	return bid + min(clients, maxFollowers)
}

// lacksModel reports whether some version that has shoppers has no machine, here or in the relay's reach.
func (d *Dispatcher) lacksModel() bool {
	return d.listing.split && slices.ContainsFunc(d.listing.tracks, func(t *track) bool {
		return t.Weight > 0 && d.policy.machinesOf(t) == 0 && !d.relayServes(t)
	})
}

// yields reports whether the dispatcher should now give its machines up to the highest bid.
func (d *Dispatcher) yields(now time.Duration, bid, clients int) bool {
	s := &d.readiness
	if !s.yielded && bid < wantsMachines {
		s.idle = 0
		return false
	}
	cutOff, refused := d.cutOff(now), float64((bid-wantsMachines)&^wantsModel>>followerBits)
	s.yielded = s.yielded && cutOff
	queries, load := s.queries, s.load // that would lose the machines
	if bid&maxFollowers >= min(clients, maxFollowers) && queries > 0 {
		queries, load = s.stock, load*s.stock/queries
	}
	s.idle += reviewEvery
	inUse := load > idleCell*s.capacity || 2*queries > refused+unnoticedQPS
	if !cutOff || s.serving == 0 || inUse {
		s.idle = 0
	}
	if s.idle < yieldAfter || (refused == 0 && s.idle < yieldUnaskedAfter) {
		return false
	}
	d.env.Log().Warn("callers and most dispatchers don't reach this one, and another is short of machines, so it gives its own up")
	s.yielded, s.idle = true, 0
	return true
}

// cutOff reports whether most of the other dispatchers don't reach this one.
func (d *Dispatcher) cutOff(now time.Duration) bool { return 2*d.peersHeard(now) < d.peers() }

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
