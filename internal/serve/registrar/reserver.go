package registrar

import (
	"cmp"
	"math/bits"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Verdict is how a reservation ended.
type Verdict uint8

// The verdicts.
const (
	Won       Verdict = iota // this attempt, and no other, may get a response
	Duplicate                // another attempt has won the key, or is left to win it
	Unknown                  // too few registrars answered in time; the query must not be accepted
	NoRoom                   // like Unknown, but because its sender has had its share of the registrars' room
	Used                     // like Unknown, but because an old key has its fingerprint. It is almost surely a repeat
	Untimely                 // like Unknown, but because of the time that its ID carries
	verdicts
)

func (v Verdict) String() string {
	return [verdicts]string{"won", "duplicate", "unknown", "no room", "used", "untimely"}[v]
}

// What a caller is told of a verdict.
const (
	CauseUsed     = "its ID seems to have been used over a minute ago, so another attempt may have had its response"
	CauseUntimely = "the time in its ID is over 60 s ago, over 3 s ahead, or from before what the registrars remember. Make each ID as it is first sent, by a clock that is right"
)

// MaxRegistrars is the most registrars that a Reserver talks to. Any more count as unreachable.
const MaxRegistrars = 16

const (
	// batchEvery is the longest that a reservation waits for company. A batch costs a write and a wake-up for each registrar,
	// which at this pace is under 1% of a full dispatcher's time. Once a verdict is waited for, it is hurryEvery.
	batchEvery, hurryEvery = 16 * time.Millisecond, 2 * time.Millisecond
	// A reservation waits at most 1/batchDivisor of the time that it has, so that its verdict is in before its scores. Once
	// the verdict is waited for, it is 1/hurryDivisor: at a 20 ms deadline, a refusal has 5 ms for four hops and this wait.
	batchDivisor, hurryDivisor = 4, 32
	// Reservations that come further apart than sparseGap go at once. They cost little, and an attempt sent later can't overtake them.
	sparseGap = 500 * time.Microsecond
	// A batch that has maxBatch reservations goes without waiting for more.
	maxBatch = 8192
	// heartbeatEvery is how often a reserver checks its links and its holds.
	heartbeatEvery = 100 * time.Millisecond
)

// voters is a set of registrars.
type voters uint16

func (v voters) count() int { return bits.OnesCount16(uint16(v)) }

func (v voters) with(one voters, in bool) voters { return v&^one | one*voters(flag(in)) }

// Request is one attempt's request for a key.
type Request struct {
	Key     Key
	Attempt uint32 // it must differ from other attempts'
	Born    uint32 // as wire.Digest.Born
	// Sender says whose share of the room the key takes: its tenant's config.Tenant.Sender, or without tenants any number for its caller.
	Sender uint32
	// SentAfter is the earliest that the query may have been sent. Only the registrars count that remember a Window before then.
	SentAfter time.Duration
	// By is the latest time for the verdict, which is Unknown if it is read any later. Patience bounds it too.
	By time.Duration
	// Stock says that it comes from a stock client, and so may be older than MaxAge.
	Stock bool
	// Proxy is the one through which it has come, if any. The answer to any other stock request is written by this process.
	Proxy *Proxy
}

func (c *Reserver) reservationOf(r *Request) reservation {
	return reservation{
		key: r.Key, born: birth(r.Born), holder: holder(r.Attempt) & attemptMask, by: r.By, sentAfter: r.SentAfter, sender: r.Sender, stock: r.Stock,
		outlet: c.outletOf(r),
	}
}

// reservation is a Request or a renewal, from when it is asked for until its verdict.
type reservation struct {
	key Key
	// handle is the caller's name for the query, which goes back with the verdict.
	handle uint64
	hold   *Hold         // which starts if it wins
	tell   func(Verdict) // in place of those two
	// by is as in Request.
	by          time.Duration
	sentAfter   time.Duration // its query was sent, or its hold renewed, no earlier
	contestEnds time.Duration // Never until the votes have split
	outlet      uint64        // as outletOf
	holder      holder
	sender      uint32
	born        birth // 0 in a renewal
	stock       bool
	answered    bool // it renews the key of an answer that is on its way to a stock client
	tally
}

// tally is the votes on a reservation.
type tally struct {
	rival     holder // the first attempt that was found to have it
	held      voters // where an earlier reservation has it
	rivalled  voters // where that is rival's
	refused   voters // where it wasn't granted, for any reason
	forgetful voters // that may have forgotten an attempt sent within Window of this one
	listing   voters // of those, the ones that will count once they have synced its outlet's name
	byRoster  voters // that would be so, but for their last run's roster
	// cause is the verdict that stands in for Unknown, if some refusal has a better reason.
	cause Verdict
	// ended says that it has had its verdict, or has been asked again in a later batch.
	ended bool
	lost  bool // it didn't win, so its grants go back
}

// heldAt notes that one registrar has the key for another attempt.
func (cl *reservation) heldAt(registrar voters, by holder) {
	if cl.held == 0 || by == cl.rival {
		cl.rival, cl.rivalled = by, cl.rivalled|registrar
	}
	cl.held |= registrar
}

// batch is the reservations in one frame. It is reused once they have all ended and no registrar owes an answer.
type batch struct {
	reservations []reservation
	spans        []byte // as appendSpans, once it has been sent
	open         int    // reservations that have not ended
	// lost counts those that ended without winning. A registrar that answers late has their grants given back then.
	lost        int
	sent, stamp time.Duration // on the node's clock, and as node.Sleep stamps that
	renews      bool          // it has only renewals
	hasTimed    bool          // some reservation has a birth
	soonest     time.Duration // no open reservation's time is up before this
	// awaited has the registrars that still owe their votes.
	awaited      voters
	answered     voters // on a connection that is still open
	depths       depths // of those that answered, as they did
	cards        cards  // the same
	briefed      voters // answered, and were so
	introduced   voters // answered, and had introduced this reserver
	announcement uint64 // the one that it follows, or 0
	voters       quorum // as it was sent
	// ticks has the tick of each registrar's grants, by link.index. Giving a grant back needs it.
	ticks     [MaxRegistrars]uint32
	sentAfter time.Duration // the earliest of its reservations'
}

func (b *batch) add(cl reservation) {
	b.open++
	b.hasTimed = b.hasTimed || cl.born != 0
	b.soonest, b.sentAfter = min(b.soonest, cl.by), min(b.sentAfter, cl.sentAfter)
	b.reservations = append(b.reservations, cl)
}

// Reserver wins keys for one dispatcher or gateway.
type Reserver struct {
	// WritesAtOnce has each batch written as it is sent, and not at the end of the turn. A loop that takes no pause between
	// turns then has the verdicts in the next one.
	WritesAtOnce bool
	// Peers, if set, lists the other dispatchers' addresses, through which it may reach the registrars. See tunnel.go.
	Peers func() []string
	// Config, if set, returns the version that the dispatcher uses, whose lineup the reserver follows. See lineup.go.
	Config func() *config.Snapshot
	// Expect, if set, is told a handle just before its verdict may come, so that it can prefetch what that will touch.
	Expect func(handle uint64)

	env     node.Env
	run     uint64 // as in hello, and so is slot
	slot    lifetime.Slot
	verdict func(handle uint64, v Verdict)
	// links are in the lineup's order.
	links             []*link
	lineup            config.Lineup
	voters, recorders quorum // of the lineup
	membership        membership
	tenants           config.Tenants
	shares            shares // of those
	live              voters // answering promptly
	depths            depths // as of their last votes
	cards             cards  // the same
	briefed           voters // the same
	introduced        voters // those that have introduced this reserver; see roster.go
	announcements     uint64 // so far
	// report goes with every batch. See survey.go.
	report report
	trip   time.Duration // from sending a batch to its verdicts: a moving average

	gap, lastAdded time.Duration // the mean time between reservations, and when the last came

	// holds are those that have begun and haven't been released, in no order.
	holds       []*Hold
	renewed     time.Duration // when renewals last went
	renewing    *batch        // nil unless renewals wait to be sent
	sleep       *node.Sleep
	started     time.Duration // as Uptime counts
	untold      time.Duration // of this host's sleeps, since Uptime last broke
	suspected   time.Duration // that the holds allow for already, and sleep does not
	suspectedAt time.Duration
	unusedAt    time.Duration // the cluster had granted no key by then

	firstReached time.Duration // a majority; Never until then
	lastReached  time.Duration // when a connection to a registrar last opened
	outletNews   []byte        // as in kindOutlets, not yet sent
	untoldEnds   []byte        // the same, of proxies that ended while most registrars were out of reach

	// indirect goes through peers, and has this one as its direct. The two share sleep.
	direct, indirect *Reserver
	// reachedAt is when a majority was last reached without a tunnel.
	reachedAt time.Duration

	excess   uint16 // of wholeShare; see excess.go
	refused  *batch // nil unless some wait for their verdicts
	refusals node.Timer

	// filling is the batch that takes new reservations. It is never nil.
	filling *batch
	sent    []*batch // those with open reservations, oldest first
	// spare has batches to reuse, so that steady load allocates none.
	spare    []*batch
	lastSent time.Duration
	lastSize int // of the last batch

	// flushAt and expireAt are when the next two timers are set for, or Never.
	flushAt, expireAt time.Duration
	// flush sends the filling batch, expire ends the reservations whose time is up, and beat runs checkLinks.
	flush, expire, beat node.Timer
	// flushConfirmations sends the renewals that Hold.Confirm has asked for, sooner than the next beat would.
	flushConfirmations node.Timer
}

// NewReserver connects to the registrars. It calls verdict once for each reservation, and never inside Reserve.
func NewReserver(env node.Env, addrs []string, verdict func(handle uint64, v Verdict)) *Reserver {
	c := &Reserver{env: env, run: wire.RunOf(env), slot: lifetime.Own(), verdict: verdict, flushAt: node.Never, expireAt: node.Never, firstReached: node.Never}
	c.started, c.reachedAt, c.unusedAt, c.sleep = env.Now(), env.Now(), -node.Never/2, new(node.Sleep)
	c.filling, c.lastSent = c.newBatch(), env.Now()-batchEvery
	c.flush, c.expire = env.NewTimer(c.send), env.NewTimer(c.settleDue)
	c.flushConfirmations, c.refusals = env.NewTimer(c.flushRenewals), env.NewTimer(c.endRefused)
	c.beat = node.Every(env, heartbeatEvery, c.checkLinks)
	c.connect(config.Lineup{Addrs: addrs})
	return c
}

// Reserve asks for a key. If it wins, h stands from just before the verdict, and must be released.
func (c *Reserver) Reserve(r Request, h *Hold, handle uint64) {
	cl := c.reservationOf(&r)
	cl.hold, cl.handle = h, handle
	c.way().add(cl)
}

// ReserveForClient is Reserve for a client that holds the key itself. Its query was sent to some dispatcher before, and it wins
// whether or not that has reserved the key for the query. With renews, the client has won already, and last asked at r.SentAfter.
func (c *Reserver) ReserveForClient(r Request, renews bool, tell func(Verdict)) {
	cl := c.reservationOf(&r)
	cl.tell, cl.holder = tell, cl.holder|byClient
	if renews {
		cl.by = min(cl.by, c.env.Now()+Patience)
		cl.answered = r.Stock
		c.addRenewal(cl)
		return
	}
	c.way().add(cl)
	c.Hurry()
}

// UnusedAt says that the cluster had granted no key by that time. Registrars that started earlier have forgotten none, and
// are told so.
func (c *Reserver) UnusedAt(t time.Duration) { c.unusedAt = t }

// Uptime is how long the reserver has run, less a node.ClockBreak whenever its host's sleeps add up to node.MaxHiddenSleep. A
// client that has slept too would otherwise see this clock run on with its own.
func (c *Reserver) Uptime() time.Duration { return c.env.Now() - c.started }

// Uptimes returns each voter's uptime, or node.Never. It is nil unless a majority is reached.
func (c *Reserver) Uptimes() (uptimes []time.Duration) {
	c = c.way()
	if c.Reached() {
		for _, addr := range c.lineup.Voters() {
			uptime := node.Never
			if l := c.linkTo(addr); l != nil && c.live&l.bit != 0 {
				uptime = c.sleep.Uptime(l.clock, c.env.Now())
			}
			uptimes = append(uptimes, uptime)
		}
	}
	return uptimes
}

// Sleep is what the registrars' clocks have shown of this host's. Reservations and holds allow for it. But after a sleep of
// over node.MaxSleepBacklog, the caller must distrust every query on the connections that it had before.
func (c *Reserver) Sleep() *node.Sleep { return c.sleep }

// suspect takes a sleep of at least that length, which has yet to be measured, off the time that every hold has left.
func (c *Reserver) suspect(slept time.Duration) {
	if more := slept - c.suspected; more > 0 {
		c.suspected, c.suspectedAt = slept, c.env.Now()
		for _, h := range c.holds {
			h.until.Add(-int64(more))
			h.renewAt -= more
		}
	}
}

// age takes a sleep off the time that every reservation and hold has left.
func (c *Reserver) age(slept time.Duration) {
	if c.indirect != nil {
		c.indirect.age(slept)
	}
	c.untold += slept
	if c.untold > node.MaxHiddenSleep {
		c.started, c.untold = c.started+node.ClockBreak, 0
	}
	c.suspect(slept)
	c.suspected = 0
	for _, b := range c.sent {
		for i := range b.reservations {
			b.reservations[i].by -= slept
		}
	}
	c.settleAt(c.env.Now())
}

// stamp notes that a batch is being sent now.
func (c *Reserver) stamp(b *batch) {
	b.sent = c.env.Now()
	b.stamp = c.sleep.Stamp(b.sent)
}

// Hurry says that a verdict is now being waited for. Registrars that are short of CPU are spared the small batches.
func (c *Reserver) Hurry() {
	c = c.way()
	if len(c.filling.reservations) > 0 && c.excess == 0 {
		now := c.env.Now()
		c.sendBy(max(now, min(c.lastSent+hurryEvery, now+(c.filling.soonest-now)/hurryDivisor)))
	}
}

// Reachable reports whether queries that are sent now can win their IDs, without the help of peers. Just after a long sleep they
// can't, since they may be from before it.
func (c *Reserver) Reachable() bool {
	now := c.env.Now()
	return c.Reached() && now-c.sleep.Earliest(now) <= MaxAge && c.voters.metBy(c.watchedSince(now-LeastCover-wire.MaxFirstTrip))
}

// watchedSince returns the registrars whose clocks would have shown a sleep of this host since that time. Those that restarted while
// it was paused or cut off can't say so of the first undated queries that come afterwards.
func (c *Reserver) watchedSince(t time.Duration) (watched voters) {
	for _, l := range c.links {
		watched = watched.with(l.bit, c.live&l.bit != 0 && l.watchedSince(t))
	}
	return watched
}

// Reached reports whether a majority of registrars is answering and voting, and in a handover, recording too.
func (c *Reserver) Reached() bool {
	voting, recording := c.voting(), c.live&c.briefed
	return c.cards.meet(c.voters, voting) && c.voters.inTheOpen(voting&c.introduced, recording) && c.cards.meet(c.recorders, recording)
}

// voting returns the registrars whose votes would count now.
func (c *Reserver) voting() voters { return c.live & c.briefed & c.counting(&c.depths) }

// Close tells the registrars that this process will write no more answers, and disconnects. It must come after the stock callers'
// connections have been closed. Open and later reservations end Unknown.
func (c *Reserver) Close() {
	c.sayEnded()
	c.disconnect()
}

func (c *Reserver) disconnect() {
	c.beat.Set(node.Never)
	if c.indirect != nil {
		c.indirect.disconnect()
	}
	for _, l := range c.links {
		l.drop()
	}
}

// add puts a reservation in the filling batch, and decides how soon that must go.
func (c *Reserver) add(cl reservation) {
	b, now := c.filling, c.env.Now()
	cl.by, cl.contestEnds = min(cl.by, now+Patience), node.Never
	if c.refuse(cl, now) {
		return
	}
	b.add(cl)
	at := min(c.lastSent+batchEvery, now+(cl.by-now)/batchDivisor)
	// A caller that sends one query after another would otherwise wait for company that never comes.
	alone := c.lastSize <= 1 && len(c.sent) == 0
	c.gap, c.lastAdded = c.gap+(min(now-c.lastAdded, batchEvery)-c.gap)/32, now
	expectsNoCompany := c.excess == 0 && (alone || c.gap > sparseGap)
	if expectsNoCompany || len(b.reservations) >= maxBatch || !c.Reached() {
		at = now
	}
	c.sendBy(max(at, now))
}

// sendBy has the filling batch sent no later than a time.
func (c *Reserver) sendBy(at time.Duration) {
	if at < c.flushAt {
		c.flushAt = at
		c.flush.Set(at)
	}
}

func (c *Reserver) newBatch() *batch {
	if n := len(c.spare); n > 0 {
		b := c.spare[n-1]
		c.spare = c.spare[:n-1]
		*b = batch{reservations: b.reservations[:0], spans: b.spans[:0], soonest: node.Never, sentAfter: node.Never}
		return b
	}
	return &batch{soonest: node.Never, sentAfter: node.Never}
}

// recycle keeps a batch for reuse, if nothing needs it any more.
func (c *Reserver) recycle(b *batch) {
	if b.open == 0 && b.awaited == 0 {
		c.spare = append(c.spare, b)
	}
}

// send sends the batch that has been filling to every live registrar.
func (c *Reserver) send() {
	b, now := c.filling, c.env.Now()
	c.filling, c.flushAt, c.lastSent = c.newBatch(), node.Never, now
	c.lastSize = len(b.reservations)
	c.sendBatch(b)
}

// sendBatch sends a batch, and sees that it gets its verdicts. Reservations that can't win aren't sent, but renewals are: a registrar
// that abstains keeps their keys.
func (c *Reserver) sendBatch(b *batch) {
	c.stamp(b)
	cmp.Or(c.direct, c).sendOutletNews()
	b.voters = c.voters
	for _, l := range c.links {
		if c.live&l.bit != 0 && (b.renews || c.Reached()) {
			l.send(b)
			if c.WritesAtOnce {
				node.Flush(l.conn)
			}
		}
	}
	if b.open > 0 {
		c.sent = append(c.sent, b)
		if b.awaited == 0 {
			b.soonest = b.sent
		}
		c.settleAt(b.soonest)
	}
}

// settleAt has settleDue run no later than a time.
func (c *Reserver) settleAt(at time.Duration) {
	if at < c.expireAt {
		c.expireAt = at
		c.expire.Set(at)
	}
}

// settleDue ends the reservations whose time is up, or whose registrars have gone.
func (c *Reserver) settleDue() {
	c.expireAt = node.Never
	for i := 0; i < len(c.sent); {
		b := c.sent[i]
		c.settle(b)
		if b.open > 0 {
			c.settleAt(b.soonest)
			i++
		} else {
			c.recycle(b)
		}
	}
}
