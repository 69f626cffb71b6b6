package dispatch

import (
	"math"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/partition"
	"larkspur/internal/serve/route"
)

const (
	// settleAfter is how long after its start, or a pause, a dispatcher takes no machine that is of use where it is. By
	// then the clients and the other dispatchers have dialed it again.
	settleAfter = partition.CutOffAfter + reviewEvery
	// closeAfter is how long a silent client or an unused relay keeps its connections.
	closeAfter = 10 * time.Second
	// misplacedLoad decides when a new weight is worth a write to every client, which would otherwise hear of it with its
	// next ping. That is once the old weight has misdirected this much time's worth of the cell's load: after 4 ms if the
	// weight has moved by a third, and after 40 ms if by 3%.
	misplacedLoad = 1200 * time.Microsecond
	// A dispatcher that is removed or stopped turns its clients away once only tailShare of its capacity is left. Fewer
	// machines couldn't finish a large query in time.
	tailShare = 0.1
)

// readiness is how much load the dispatcher asks for, and whether it should have machines at all.
type readiness struct {
	serving  int     // machines
	capacity float64 // products a second
	// These are running averages: of the products offered in a second, and of the share of queries that the policy refused.
	load, refused float64
	offered       offered
	direct        int         // products from the client library since the last review
	intake        wire.Intake // of the gateway in this process
	gateway       wire.GatewayState

	openedAt     time.Duration // when the cell got its first machine
	closingUntil time.Duration // when the cell's last machine goes

	excess float64 // the running average of the share of queries that there was no room for
	spills bool    // see spillShare

	idleReviews  int           // in a row, that found no machine serving
	lastWelcomed time.Duration // when a machine was last told that it may come
	lastLeft     time.Duration // when a machine last went to another dispatcher

	regrouped   bool // some model version has just got its first machine here, or lost its last
	lastRetired bool // the cell's last machine has stopped serving for good

	reweigh     bool
	announced   float64
	announcedAt time.Duration

	reach      partition.Watch
	reviewed   time.Duration
	graceUntil time.Duration // a grace period after a pause, in which old pings make clients that have left seem present
	stopping   bool
	leaving    bool

	// Machines leave a dispatcher that is out of the membership by themselves, and clients follow its weight down.
	removed             bool
	capacityWhenRemoved float64
}

// paused reports whether the process seems to have been frozen, because a review has been missed.
func (s *readiness) paused(now time.Duration) bool { return now-s.reviewed > 2*reviewEvery }

func (d *Dispatcher) weight() float64 {
	s := &d.readiness
	return d.weigh(0, s.serving, s.capacity, s.openedAt, s.closingUntil)
}

// weigh returns the weight of some machines: the whole cell's, or with a wire.Target, those of one version.
func (d *Dispatcher) weigh(target uint64, machines int, capacity float64, openedAt, closingUntil time.Duration) float64 {
	switch {
	case d.readiness.leaving:
		return 0
	case machines == 0 && (d.readiness.removed || !d.relay.reaches(target)):
		return 0
	case machines == 0:
		return route.Relaying
	case (machines == 1 && d.env.Now() < closingUntil) || d.opening(openedAt, capacity):
		return route.LastResort
	}
	// A cell whose machines fit none of the assumed deadlines may still fit the real ones.
	return max(capacity*(1-d.congestion.carry.unfed), 1)
}

// opening reports whether a cell, or its part for one version, should ask for load only as a last resort. Machines arrive one by one, so
// one that has just opened waits until it can carry one client's run of queries.
func (d *Dispatcher) opening(openedAt time.Duration, capacity float64) bool {
	return d.env.Now() < openedAt+reviewEvery && capacity*d.longest.Seconds() < route.RunProducts
}

func (d *Dispatcher) sendStatus(c *client, echo time.Duration) {
	s := wire.Status{Echo: echo, Weight: d.weight(), Leaving: d.readiness.leaving, NoRegistrars: !d.ingress.Reachable()}
	s.Gateway = d.readiness.gateway
	if !c.gateway {
		s.Gateway.Cancelling = 0 // it tells of other tenants
	}
	d.sendLoad(c, echo, s.Weight)
	d.sendShares(c)
	s.Send(c.conn)
	if c.gateway {
		d.readiness.intake.Send(c.conn)
	}
}

// announce tells every client of a weight that has really moved.
func (d *Dispatcher) announce() {
	s, now, weight := &d.readiness, d.env.Now(), d.weight()
	regrouped := !d.shares.sorted && d.sortTracks(now)
	d.postShares()
	tracks := d.shares.held
	worth, due := worthAnnouncing(weight, s.announced, now-s.announcedAt)
	for _, t := range tracks {
		alsoWorth, alsoDue := worthAnnouncing(d.weightOf(t), t.announced, now-s.announcedAt)
		worth, due = worth || alsoWorth, due || alsoDue
	}
	due = due || regrouped
	s.reweigh = worth && !due
	if !due {
		return
	}
	s.announced, s.announcedAt = weight, now
	for _, t := range tracks {
		t.announced = d.weightOf(t)
	}
	for _, c := range d.clients {
		d.sendStatus(c, -1)
	}
}

// worthAnnouncing reports whether a weight has moved enough to be told before the clients' next pings, and whether it is
// time to. See misplacedLoad.
func worthAnnouncing(weight, announced float64, since time.Duration) (worth, due bool) {
	moved, enough := math.Abs(weight-announced), announced*misplacedLoad.Seconds()
	worth = moved*wire.PingEvery.Seconds() > enough
	return worth, worth && (weight <= route.LastResort || moved*since.Seconds() >= enough)
}

// sayLeaving tells the clients to send nothing more.
func (d *Dispatcher) sayLeaving() {
	d.readiness.leaving = true
	for _, c := range d.clients {
		d.sendStatus(c, -1)
	}
}

func (d *Dispatcher) countClients(now time.Duration) (heard int) {
	for i := len(d.clients) - 1; i >= 0; i-- {
		switch c := d.clients[i]; {
		case now-c.link.Heard() > closeAfter:
			c.close()
		case now-c.link.Heard() < partition.CutOffAfter && !c.gateway:
			heard++
		}
	}
	return heard
}

// unfit returns why a machine should attach elsewhere, or nothing.
func (d *Dispatcher) unfit(now time.Duration, h *wire.Hello) string {
	switch s := &d.readiness; {
	case d.snapshot == nil:
		return "this dispatcher has no configuration yet"
	case s.stopping:
		return "this dispatcher is stopping"
	case h.Settled && (s.paused(now) || now < s.graceUntil):
		return "this dispatcher has just started, or woken from a pause"
	case s.reach.Wary(now) && !h.Insist && !h.Evicted:
		return "this dispatcher reaches no leader, and another may"
	case h.Settled && s.reach.Yielded():
		return "callers and most dispatchers don't reach this one"
	case d.host.Ejected() && !h.Insist && !h.Evicted:
		return "this dispatcher is slower than the others"
	}
	// A machine that is of use where it is would stand idle here until the clients had come back.
	if why, lasting := d.readiness.reach.Useless(now); h.Settled || (!h.Insist && lasting) {
		return why
	}
	return ""
}

func (w *worker) askToMove(how wire.Move) {
	if w.machine != nil && !w.left && w.asked < how {
		w.asked, w.askedAt = how, w.d.env.Now()
		w.conn.Reserve(wire.KindMove, 1, 0)[0] = byte(how)
	}
}
