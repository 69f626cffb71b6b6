package route

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/delay"
	"larkspur/internal/serve/outlier"
	"larkspur/internal/serve/ration"
)

// Silence is counted in pings, not in time, so that a client which was itself paused blames no one.
const (
	silentPings = 3  // a dispatcher gets no queries after this many without a frame
	redialPings = 30 // and its connection is replaced after this many
	// Among more than fewDispatchers, one that owes no answer is not pinged again within pingGap. That is every other tick,
	// and never while probes ride with queries. A silent one is still given up within 225 ms, inside the 250 that promise
	// 1 allows. A few dispatchers may have few clients, and need all their pings to tell whether their own hosts stall.
	fewDispatchers, pingGap = 4, wire.PingEvery * 3 / 2
	// Every dispatcher has a router for its gateway. One that has had no query for idleAfter leaves idlePingGap instead.
	// A client can't, since dispatchers count those that they hear.
	idleAfter, idlePingGap = time.Second, 8 * wire.PingEvery
	// sparePingGap is for a link outside the subset. It keeps the connection open, which a dispatcher closes after 10 s
	// of silence.
	sparePingGap = 4 * time.Second
	// sidePingGap is for a side whose main link is heard, and is every third tick. The main link shows whether the dispatcher is
	// well. A ping costs that as much CPU as a query, so hundreds of sides that pinged in every tick would take a fifth of its loop.
	sidePingGap = wire.PingEvery * 5 / 2
	// minSamples is how many round trips are measured before the dispatcher is told the quickest. A lone one may have met
	// a stall, which the dispatcher would take for the path's length, and find every query late.
	minSamples = 2
	// maxUnsent is the most bytes that may wait for one dispatcher before it is passed over.
	maxUnsent = 32 << 20
)

// redialRule spaces the attempts to connect. The longest wait is about as long as a dispatcher takes to restart.
var redialRule = outlier.Rule{Base: wire.PingEvery / 2, Max: 250 * time.Millisecond}

var errSilent = errors.New("no answer")

// link is a connection to one dispatcher: the main one, or one of its sides.
type link struct {
	router *Router
	addr   string
	name   string
	// salt is a hash of the name, for Options.Distance.
	salt   uint64
	zone   string    // as the membership last gave it
	far    bool      // that is another zone than the router's
	listed bool      // in the membership; otherwise a seed, or on its way out
	spare  bool      // outside the subset
	conn   node.Conn // nil between attempts
	// opened says that the connection's handshake is over.
	opened bool
	// dormant says that pings were left out while it was spare, and no frame has come since it stopped being so. The
	// dispatcher may have failed unnoticed.
	dormant bool
	// greeted says that the connection's first ping has been answered. Only then does the dispatcher know the client's
	// clock well enough to tell a query's age, so no query is written before.
	greeted bool
	traces  bool  // the dispatcher has sent wire.KindTrace on this connection
	err     error // why the last connection ended

	rations ration.Card // of this connection
	kept    bundler     // likewise

	reply wire.Reply // kept, so that parsing needn't allocate the model's name again
	// models are the versions that its cell serves. Only a dispatcher's router is told them.
	models []wire.Model

	quiet    int           // pings since the last frame
	unheard  int           // queries since then
	dials    outlier.State // ejected between connections
	trips    delay.Path    // of the main link's pings, on all its connections
	samples  int           // that trips has had
	measured time.Duration // when trips last got a sample
	// heard is when the latest frame, or part of one, came.
	heard   time.Duration
	resumed time.Duration // as a stamp: when a frame last ended a silence of a whole ID window
	read    time.Duration // as wire.Ping.Read
	// pinged is when the latest ping went.
	pinged    time.Duration
	owesSince time.Duration // the first ping since the last frame, or 0
	overdue   node.Timer    // for that ping
	probeDue  node.Timer    // when the queries that a probe goes with are written
	// patience is how long past the path's own delay a ping may go unanswered. See stall.go.
	patience   time.Duration
	open       int  // queries
	redialed   bool // since the last tick
	lastResort bool // this connection was being made when the router had just lost all others

	// verdictsOwed counts the reservations on this connection that have had no verdict.
	verdictsOwed     int
	owesVerdictSince time.Duration // the first reservation since the last one that it decided, on any connection; or 0

	main         *link // itself, unless it is a side
	sides        []*link
	band         band          // of a side
	retries      int           // of a side's dial, since it was last greeted
	waitingBytes int           // at most, in the rows of its queries that have yet to be written
	neededUntil  time.Duration // of a side or a spare

	shortest, longest time.Duration   // of the deadlines on a main link, since it last had no query open
	admitted          time.Duration   // when a main link last took a query
	receiving         time.Duration   // when part of a frame last came on a main link or its sides
	longBytes         int             // in the rows of the queries open on a main link whose deadlines are bulkDeadline or more
	clock             *node.PeerClock // nil until it first opens

	// live says that the dispatcher answers pings on this connection. leaving says that it is stopping, or that the router
	// no longer wants it.
	live, leaving bool
	// everLive says that it has answered on some connection. See Router.stranded.
	everLive bool
	// noRegistrars and gateway are as in its latest wire.Status.
	noRegistrars bool
	gateway      wire.GatewayState
	deep         bool // as in its latest wire.Clock
	stalled      bool // passed over until its next frame
	// refusing is as in its latest wire.Load.
	refusing  bool
	fullUntil time.Duration // see fullFor
	roundPing time.Duration // when it was pinged for the latest round of leveling
	condition condition     // when the router last looked

	*outlet                          // for the whole cell
	outlets       map[uint64]*outlet // for each model version that it names, by wire.Target
	byVersion     bool               // it gives each version a weight
	otherVersions float64            // the weight of those that it doesn't name
}

// willing reports whether the dispatcher answers and takes queries. usable adds that it hasn't stalled.
func (l *link) willing() bool { return l.live && !l.leaving }
func (l *link) usable() bool  { return l.willing() && !l.stalled }

// backedUp reports whether so much waits to be written that the dispatcher should be passed over.
func (l *link) backedUp() bool { return l.conn.Pending() > maxUnsent }

// Err says why the dispatchers that aren't connected couldn't be reached, or is nil.
func (r *Router) Err() error {
	var errs []error
	for _, l := range r.links {
		if !l.live && l.err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", l.addr, l.err))
		}
	}
	return errors.Join(errs...)
}

// memberLive reports whether any member of the subset answers.
func (r *Router) memberLive() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.listed && !l.spare && l.live })
}

// linkTo returns the main link to an address, and makes and dials one if there is none.
func (r *Router) linkTo(addr string) *link {
	if i := slices.IndexFunc(r.links, func(l *link) bool { return l.addr == addr }); i >= 0 {
		return r.links[i]
	}
	l := &link{router: r, addr: addr}
	l.outlet = &outlet{link: l}
	l.overdue, l.probeDue = r.env.NewTimer(l.stall), r.env.NewTimer(l.sendProbe)
	l.main, r.links = l, append(r.links, l)
	r.spread.outlets = append(r.spread.outlets, l.outlet)
	l.dial()
	return l
}

// housekeep pings, redials, and lets go of links that are no longer needed. Seeds are used only while no member
// of the subset answers, since a seed may be another name for one of them.
func (r *Router) housekeep() {
	r.noteRunning(r.env.Now())
	round := r.tickRounds()
	for _, l := range r.links {
		l.tick(round && !l.spare)
		l.tickSides()
	}
	r.renewHolds()
	if len(r.held) > 0 {
		r.wakeBy(r.env.Now())
	}
	r.spread.subset.age(r.env.Now())
	r.versions.retireIdle(r.env.Now())
	if r.opts.Home != "" {
		r.rebalance()
	}
	if sharesDrift := r.membership.Subsetted() || r.opts.Home != "" || r.opts.Zone != ""; sharesDrift {
		r.reselect()
	}
	if r.memberLive() {
		r.roster.seedsTried = 0
		r.retire()
	} else {
		r.dialSeeds()
	}
}

// wanted reports whether the link should stay while listed dispatchers answer. One that was removed from the
// membership stays until its machines have moved, or the others would get its load without them. Its name tells it from a
// seed that is another address of a listed dispatcher.
func (l *link) wanted() bool {
	r := l.router
	if l.listed {
		return !l.spare || r.watchesAll() || r.env.Now() < l.neededUntil
	}
	named := func(d config.Dispatcher) bool { return d.Name == l.name }
	serves := l.live && l.weight > 0 && !l.spare
	return serves && !slices.ContainsFunc(r.membership.Dispatchers, named)
}

// retire stops using the links that aren't wanted, and closes each once it is idle.
func (r *Router) retire() {
	for i := len(r.links) - 1; i >= 0; i-- {
		l := r.links[i]
		if l.wanted() {
			continue
		}
		l.leaving = true
		r.reweigh()
		if !l.busy() {
			r.links = slices.Delete(r.links, i, i+1)
			r.spread.outlets = slices.Delete(r.spread.outlets, i, i+1)
			r.roster.forget(l)
			r.changes++
			l.close()
		}
	}
}

// needsPing reports whether this tick should ping. Every tick does until the dispatcher has been told the round trip,
// and while it owes an answer.
func (l *link) needsPing() bool {
	r, now, gap := l.router, l.router.env.Now(), time.Duration(0)
	switch {
	case r.watchesClosely && (l.resting() || r.idleGateway()):
		gap = pingGap
	case l.resting():
		gap = sparePingGap
	case r.idleGateway():
		gap = idlePingGap
	case l.main != l && l.main.live && l.main.quiet <= 1:
		gap = sidePingGap
	case len(r.links) > fewDispatchers:
		gap = pingGap
	}
	unheard := !l.live || l.quiet > 0 || l.owesSince != 0
	return unheard || l.main.samples <= minSamples || now-l.pinged >= gap
}

// resting reports whether the link is outside the subset, and unused.
func (l *link) resting() bool { return l.spare && l.share == 0 && !l.busy() }

// idleGateway reports whether this is a dispatcher's router that has had no query for idleAfter.
func (r *Router) idleGateway() bool {
	return r.env.Self().Role == node.Dispatcher && r.open.count() == 0 && r.env.Now()-r.lastSent > idleAfter
}

// tick dials, pings or gives up on the dispatcher, as needed. In a round of leveling it pings in any case.
func (l *link) tick(round bool) {
	l.redialed = false
	if !round && !l.needsPing() {
		l.dormant = l.dormant || l.resting()
		return
	}
	l.quiet++
	switch {
	case l.conn == nil:
		if l.router.env.Now() >= l.dials.ProbeAt() {
			l.dial()
		}
	case l.quiet > redialPings && !l.crowdedOut():
		l.hangUp()
	case l.opened:
		if l.live && l.quiet >= silentPings {
			l.live, l.err = false, errSilent
			l.router.reselect()
		}
		l.ping()
		if round {
			l.roundPing = l.pinged
		}
	}
}

func (l *link) dial() {
	l.quiet = 0
	l.conn = l.router.env.Dial(l.addr, node.Dispatcher, l)
	if l.main != l {
		l.name = l.main.name
	}
}

// write sends a query, without what the dispatcher can't read or doesn't need.
func (l *link) write(q *wire.Query, dated, hold time.Duration) {
	due, sent := l.router.sleep.Stamp(q.Due), l.earliest(q.Sent, dated)
	if q.Reserved || q.Generated {
		sent = due
	}
	if q.MayBundle() {
		l.bundle(q, due, sent, hold)
		return
	}
	w := *q
	w.Due, w.Sent = due, sent
	if !l.traces {
		w.Trace = wire.Trace{}
	}
	w.Send(l.conn, hold)
	if hold <= 0 {
		l.sendBundle()
	}
}

func (l *link) ping() {
	l.pinged = l.router.env.Now()
	l.awaitAnswer()
	p := wire.Ping{Now: l.router.sleep.Stamp(l.pinged), Registrars: l.router.spread.registrars, Read: l.read}
	if l.main.samples >= minSamples {
		p.RoundTrip = l.main.trips.Quickest()
	}
	p.Send(l.conn)
}

// redial connects without waiting for the next tick, but only once in each: a starved host must not spend itself on handshakes.
func (l *link) redial() {
	if l.conn == nil && !l.redialed {
		l.redialed = true
		l.dial()
	}
}

// hangUp replaces the connection, because a query on it has run out of time. The reply may be on its way, behind a
// partition or in a frozen dispatcher's buffer, where no one can recall it. Nothing else keeps it from arriving.
// A reply that has reached this host is delivered first, and so is the query's only response.
func (l *link) hangUp() {
	if l.conn != nil {
		node.DrainAndClose(l.conn)
	}
	l.drop(errSilent)
	l.redial()
}

// drop closes the connection. The queries that were on it end once it is known who has their IDs.
func (l *link) drop(err error) {
	if l.conn == nil {
		return
	}
	r := l.router
	l.kept.Clear()
	l.conn.Close()
	l.conn, l.err, l.opened, l.greeted, l.live, l.quiet, l.verdictsOwed = nil, err, false, false, false, 0, 0
	l.refusing, l.roundPing, l.rations = false, 0, ration.Card{}
	for _, o := range l.outlets {
		o.level = level{}
	}
	l.level, l.traces, l.lastResort, l.waitingBytes, l.read = level{}, false, false, 0, 0
	l.dials.Eject(r.env.Now(), redialRule, r.env.Rand())
	r.reselect()
	// A bulk query can't be moved, so one that is unwritten waits for the next connection while its dispatcher answers.
	retry := l.band.bulk && l.main.willing() && !r.closed
	for _, p := range r.open.slots {
		if retry && p.link == l && p.waiting {
			l.waitingBytes += p.query.Rows.PayloadBytes()
		} else if p.lose(l) {
			r.lookAt(p, r.env.Now())
		}
	}
}

func (l *link) Opened(c node.Conn) {
	l.clock = l.router.sleep.Connected(c.Peer().Name+"@"+l.addr, l.router.env.Now())
	l.opened, l.name, l.salt = true, c.Peer().Name, wire.Key(c.Peer().Name)
	if token := l.router.opts.Token; token != "" {
		wire.SendToken(c, token)
	}
	l.tellZone()
	l.ping()
}

// Closed dials again at once if the connection was of use, since a dispatcher closes one on which it is too late to respond.
func (l *link) Closed(_ node.Conn, err error) {
	again := l.greeted && l.main.willing()
	l.drop(err)
	if again {
		l.redial()
	}
}

// Receiving implements node.Receiver.
func (l *link) Receiving(node.Conn) {
	l.wake()
	l.main.receiving = l.heard
}

// crowdedOut reports whether the connection has open queries, and may be silent only because its frames wait behind a large one
// from the same dispatcher, on another connection.
func (l *link) crowdedOut() bool {
	return l.greeted && l.open > 0 && l.router.env.Now()-l.main.receiving < redialPings*wire.PingEvery/2
}

func (l *link) Frame(_ node.Conn, kind byte, body []byte) {
	l.wake()
	var err error
	switch kind {
	case wire.KindReply:
		err = l.reply.Parse(body)
		if err == nil {
			l.reply.Borrow(l.conn)
			l.router.reply(l, &l.reply)
		}
	case wire.KindRefusals:
		err = l.refusals(body)
	case wire.KindTiming:
		if r := l.router; r.opts.Timing != nil && r.timing.Parse(body) == nil {
			r.opts.Timing(&r.timing)
		}
	case wire.KindModels:
		l.models, err = modelLists.of(body)
		l.router.moves++
		l.wholeCellChanged()
	case wire.KindStatus:
		var s wire.Status
		err = s.Parse(body)
		if err == nil {
			err = l.status(&s)
		}
	case wire.KindLoad:
		report := &l.router.report
		err = report.Parse(body)
		if err == nil && l.main == l {
			report.Echo = l.router.sleep.Local(report.Echo)
			l.load(report)
		}
	case wire.KindConfig:
		err = l.router.hearConfig(body)
	case wire.KindRoutes:
		err = l.router.readRoutes(body)
	case wire.KindShares:
		err = l.readShares(body)
	case wire.KindIntake:
		err = l.intake.Parse(body)
	case wire.KindVerdict:
		var v wire.Verdict
		err = v.Parse(body)
		if err == nil {
			l.verdict(v)
		}
	case wire.KindRation:
		err = l.rations.Hear(l.heard, body)
	case wire.KindTrace:
		l.traces = true
	case wire.KindWon:
		l.won(body)
	case wire.KindRenewed:
		var m wire.Renewed
		err = m.Parse(body)
		if err == nil {
			l.router.renewed(m)
		}
	case wire.KindClock:
		var m wire.Clock
		err = m.Parse(body)
		if err == nil {
			l.hearClock(m)
		}
	case wire.KindMembership:
		err = l.router.readMembership(body)
	}
	if err != nil {
		l.drop(fmt.Errorf("frame %d: %w", kind, err))
	}
}

// status takes a dispatcher's word on how much load it wants.
func (l *link) status(s *wire.Status) error {
	r := l.router
	if s.Echo != -1 {
		if err := l.answered(r.sleep.Local(s.Echo)); err != nil {
			return err
		}
	}
	if !l.greeted {
		return nil
	}
	l.dials.Readmit(r.env.Now())
	if l.main != l {
		l.live = true
		return nil
	}
	changed := !l.live || l.weight != s.Weight || l.noRegistrars != s.NoRegistrars
	l.live, l.everLive, l.weight, l.noRegistrars = true, true, s.Weight, s.NoRegistrars
	l.gateway = s.Gateway
	leaving := s.Leaving || (!l.wanted() && r.memberLive())
	if changed || l.leaving != leaving {
		l.leaving = leaving
		l.wholeCellChanged()
		r.reselect()
	}
	return nil
}

// hearClock comes before the Status that greets a connection, so no query is written by a clock that is known to have stood
// still.
func (l *link) hearClock(m wire.Clock) {
	r := l.router
	now := r.env.Now()
	l.read, l.deep = max(l.read, m.Echo), m.Deep
	r.sleep.Observe(l.clock, m.Echo, m.Now, now)
	r.sleep.Corroborate(l.clock, m.Echo, m.Registrars, now)
}

// vouches reports whether a sleep since that time would be known, to this host or to the dispatcher.
func (l *link) vouches(dated time.Duration) bool { return l.router.sleep.Vouches(l.clock, dated) }

// knowsAge reports whether such a sleep would at least be bounded, which is enough to win an ID.
func (l *link) knowsAge(dated time.Duration) bool {
	_, bounded := l.router.sleep.Hides(l.clock, dated)
	return bounded
}

// earliest returns the stamp for a query's Sent, which allows for every sleep since it was dated.
func (l *link) earliest(sent, dated time.Duration) time.Duration {
	sleep := l.router.sleep
	hidden, _ := sleep.Hides(l.clock, dated)
	return sleep.Stamp(sleep.Earliest(sent)) - hidden
}

// answered takes the answer to the ping that was sent at that time.
func (l *link) answered(pinged time.Duration) error {
	now := l.router.env.Now()
	if !l.greeted && now-pinged > wire.MaxFirstTrip {
		return fmt.Errorf("the first ping took %v, and may take %v", now-pinged, wire.MaxFirstTrip)
	}
	// The pings that a stall held up are answered together, and count as one.
	if l.main == l && pinged >= l.measured {
		l.trips.Observe(now - pinged)
		l.measured, l.samples = now, l.samples+1
	}
	if !l.greeted {
		l.greeted, l.retries = true, 0
		l.ping() // if a stall held up the first, this one corrects the dispatcher's reading of our clock
		l.sendWaiting(now)
	}
	return nil
}

// readMembership parses each membership once, though every dispatcher sends it.
func (r *Router) readMembership(body []byte) error {
	if len(body) > 0 && bytes.Equal(body, r.membershipJSON) {
		return nil
	}
	var membership config.Membership
	if err := json.Unmarshal(body, &membership); err != nil {
		return err
	}
	r.membershipJSON = append(r.membershipJSON[:0], body...)
	r.learn(membership)
	return nil
}

// learn takes a membership, if it supersedes the one in use. Dispatchers get each version at different moments, so an
// older one may come after a newer.
func (r *Router) learn(membership config.Membership) {
	if membership.Supersedes(&r.membership) || len(r.membership.Dispatchers) == 0 {
		r.membership = membership
		r.learnZone()
		r.roster.list(&membership, r.opts.Zone, r.opts.Home)
		for _, l := range r.links {
			l.listed = false
			if c := r.roster.byAddr[l.addr]; c != nil {
				c.attach(l)
			}
		}
		r.spread.subset.rank(&r.roster, &membership)
		for _, s := range r.versions.byTarget {
			s.ranked = false
		}
		r.changes++
		r.reselect()
	}
}
