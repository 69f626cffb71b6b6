package route

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/modelconfig"
	"larkspur/internal/serve/registrar"
)

// A query's tag on the wire is a number that no other Send has had, and its slot. A reply may come after its query has
// ended, and must never be taken for that of the slot's next query.
const (
	slotBits = 22
	// MaxOpen is the most queries that a router keeps open. Past it they end Unavailable.
	MaxOpen = 1 << slotBits
	// MaxHandle is the largest handle.
	MaxHandle = 1<<(64-slotBits) - 1
)

// Random, as a query's To, picks any live member of the subset with equal chances. No dispatcher has this name.
const Random = "*"

// Options configure a router.
type Options struct {
	// Seeds are addresses of dispatchers. One that answers is enough to learn the others.
	Seeds []string
	// Zone is where the router runs. Without one it takes every cell for one of its own zone. A router in a dispatcher's
	// process needs none, since it reads that dispatcher's zone in the membership.
	Zone string
	// Token, if set, is that of the tenant whose queries these are. See wire.KindToken.
	Token string
	// Done is called once for each query, and never inside Send.
	Done func(*Result)
	// Stray, if set, is called with each response to a query that had already ended. So that it can name the query,
	// the handle is then the number in the tag, and must differ for every Send, resends included.
	Stray func(*Result)
	// Timing, if set, gets what dispatchers say of where a query's time went. It is valid only during the call.
	Timing func(*wire.Timing)
	// Distance, if set, replaces the router's own spreading: each query goes to the dispatcher that is nearest to its key.
	// Salt tells dispatchers apart, and share is one's part of the capacity.
	Distance func(key, salt uint64, share float64) float64
	// Except names a dispatcher that gets no share of the queries.
	Except string
	// Home is the address of a dispatcher that gets as many of the queries as balance allows. See home.go.
	Home string
	// Sleep, if set, is shared with the other routers on this Env. A new one can then take queries that are older than itself.
	Sleep *node.Sleep
}

// Query is one query to send.
type Query struct {
	// Handle comes back in the result. It is at most MaxHandle.
	Handle uint64
	Key    uint64        // wire.Key of its ID
	Digest wire.Digest   // of its ID
	Due    time.Duration // when its deadline started to run, on the Env's clock
	// Sent is the earliest that the caller may have sent it, on the same clock. Its ID is judged by this, so
	// clamps move only Due. 0 stands for Due.
	Sent     time.Duration
	Deadline time.Duration
	Back     wire.WayBack
	Rows     wire.Rows // only lent to Send
	Least    int       // as in wire.Query
	Top      int       // likewise
	// To is a dispatcher's name, or Random. If it is empty, the router chooses.
	To string
	// Reserved says that the sender, which must be a dispatcher, reserves the ID itself.
	Reserved bool
	// Spilled says that it has left the cell or the zone that it was first meant for. It is then sent as a wire.Guest, and
	// leaves the router's zone only if that has no cell for it, or if To says so.
	Spilled bool
	// Strike, Unpacked and Sender are as in wire.Query.
	Strike   wire.Strike
	Unpacked bool
	Sender   uint32
	// Generated says that the ID came from FreshID for this query, and not from the caller.
	Generated     bool
	generatedForm bool   // Pack found that the ID looks as if it did
	ModelVersion  uint64 // the wire.Target of the model and the version that it names
	Trace         wire.Trace
	narrowing     narrowing
}

// By is as in wire.Query.
func (q *Query) By(span time.Duration) time.Duration { return q.Due + span - q.Back.Margin }

// Result is how a query ended. It is valid only during the call that delivers it.
type Result struct {
	wire.Reply // only its Outcome and Body are set if Local
	Handle     uint64
	// Local says that the router gave this outcome, and no dispatcher did.
	Local      bool
	Dispatcher string // the name of the one that it was sent to, if any
	Crossed    bool   // that dispatcher is in another zone than the router
	grant      grant  // zero unless a dispatcher reserved its ID
}

// LocalResult is an outcome that no dispatcher gave.
func LocalResult(handle uint64, o wire.Outcome, cause []byte) Result {
	return Result{Reply: wire.Reply{Outcome: o, Body: cause}, Handle: handle, Local: true}
}

// The causes of local outcomes.
var (
	causeNoDispatcher = []byte("no dispatcher can be reached")
	causeTooMany      = []byte("too many queries are open in this client")
	causeLost         = []byte("the connection to the dispatcher was lost")
	causeSilent       = []byte("the dispatcher didn't answer")
	causeUnsure       = []byte("its dispatcher was lost, and no other could tell who has the ID")
	causeLapsed       = []byte("its dispatcher was lost, and its ID is no longer held for it")
	causeUnread       = []byte("its answer was on its way until its ID was no longer held for it")
	causeTaken        = []byte("its dispatcher was lost, and another attempt has the ID")
)

// Router is one client's view of the dispatchers.
type Router struct {
	configs *modelconfig.Fetcher // nil until one is asked for

	env  node.Env
	opts Options

	membership config.Membership
	// links has the main link to each dispatcher.
	links          []*link
	membershipJSON []byte // the last that was parsed
	routesJSON     []byte // likewise
	roster         roster
	rounds         rounds
	// spread is the spreader for whole cells. versions has those for single model versions.
	spread     spreader
	versions   versions
	changes    uint64 // counts those that may bear on which dispatchers a spreader can use
	moves      uint64 // counts those that bear on one version alone
	survey     survey // this and the next two are scratch
	news       wire.Shares
	report     wire.Load
	open       openSet
	doubts     map[uint32]*pending // those that have been asked about, by attempt
	holds      []*Hold
	renewing   map[uint32]*Hold // those that have been asked about, by attempt
	lastAsked  int              // among the links
	moveCredit int              // queries sent, less what moves have cost
	sleep      *node.Sleep
	// result is what Done is given. It is reused, so that ending a query allocates nothing.
	result Result
	timing wire.Timing
	// sends counts the queries that have been given a tag. See number.
	sends    uint64
	attempts uint32 // the last query's number; it starts at random, so as to differ from other clients'

	closed         bool
	watchesClosely bool // see WatchClosely
	hungUp         bool // in this pass over the open queries
	lastSent       time.Duration
	ran, woke      time.Duration // see noteRunning
	held           []heldQuery   // see held.go
	heldBytes      int
	refused        []Result // ended in Send, and not yet delivered
	// wakeAt is when wake is set for, or Never.
	wakeAt time.Duration
	// wake runs endDue, and housekeeps runs housekeep every wire.PingEvery.
	wake, housekeeps node.Timer
}

// New starts to connect.
func New(env node.Env, o Options) *Router {
	r := &Router{env: env, opts: o, ran: env.Now(), wakeAt: node.Never, doubts: map[uint32]*pending{}, renewing: map[uint32]*Hold{}, sleep: cmp.Or(o.Sleep, new(node.Sleep))}
	r.attempts = env.Rand().Uint32() &^ wire.SecondAttempt
	r.spread = spreader{router: r, subset: subset{periodStart: env.Now()}}
	r.roster.init(r.attempts, o.Seeds)
	r.wake = env.NewTimer(r.endDue)
	r.housekeeps = node.Every(env, wire.PingEvery, r.housekeep)
	r.dialSeeds()
	return r
}

// Ready reports whether some dispatcher has capacity.
func (r *Router) Ready() bool { return r.spread.weighted }

// Settled reports whether the router is Ready and has heard from every member of its subset.
// Load that starts earlier falls on the first few to answer.
func (r *Router) Settled() bool {
	unheard := func(l *link) bool { return l.listed && !l.spare && !l.live }
	return r.Ready() && len(r.membership.Dispatchers) > 0 && !slices.ContainsFunc(r.links, unheard)
}

// Live is the number of dispatchers that are answering.
func (r *Router) Live() int {
	n := 0
	for _, l := range r.links {
		if l.live {
			n++
		}
	}
	return n
}

// AccountsForAll reports whether every dispatcher is answering, or is known not to run because its host refuses connections.
func (r *Router) AccountsForAll() bool {
	n := 0
	for _, l := range r.links {
		if l.live || (l.listed && errors.Is(l.err, syscall.ECONNREFUSED)) {
			n++
		}
	}
	return n >= len(r.membership.Dispatchers) && n > 0
}

// Membership is the newest membership that the router has heard. The caller must not change it.
func (r *Router) Membership() *config.Membership { return &r.membership }

// Models returns what each live dispatcher's cell serves, by the dispatcher's name. Only a dispatcher's router is told.
func (r *Router) Models() map[string][]wire.Model {
	models := map[string][]wire.Model{}
	for _, l := range r.links {
		if l.live {
			models[l.name] = l.models
		}
	}
	return models
}

// Open is the number of queries that have not ended.
func (r *Router) Open() int { return r.open.count() + len(r.held) + len(r.refused) }

// Send sends the query. It ends by wire.GiveUpAfter its deadline, or later by as much as it was older than
// oldestSent.
func (r *Router) Send(q *Query) {
	if q.Returned() {
		r.refuse(q, wire.Duplicate, []byte(CauseReturned))
		return
	}
	if r.open.count()+len(r.held) >= MaxOpen {
		r.refuse(q, wire.Unavailable, causeTooMany)
		return
	}
	now := r.env.Now()
	r.lastSent = now
	r.noteRunning(now)
	if s := r.spreaderFor(q); s.subset.note(q.Rows.Count, now) {
		s.widen(now)
	}
	r.send(q, now)
}

// send opens a query on the connection that place has chosen. If there is none, it holds or refuses the query.
func (r *Router) send(q *Query, now time.Duration) {
	placed := r.place(q, now)
	l := placed.link
	if l == nil {
		if !r.hold(q, now) {
			r.refuse(q, wire.Unavailable, causeNoDispatcher)
		}
		return
	}
	due := q.Due
	if !q.Reserved {
		// A client that was stalled would otherwise hang up on a healthy dispatcher before it could refuse the query.
		due = max(due, now-oldestSent(q.Deadline)+q.Back.Margin)
	}
	r.attempts += 2 * wire.SecondAttempt
	p := r.open.add(l)
	p.handle, p.dated = q.Handle, q.dated()
	if l.main == l && q.Deadline >= bulkDeadline {
		p.counted, p.bytes = l, q.Rows.PayloadBytes()
		l.longBytes += p.bytes
	}
	w := &p.query
	*w = wire.Query{
		Tag: r.number(q)<<slotBits | uint64(p.slot), Key: q.Key, Digest: q.Digest, Attempt: r.attempts,
		Due: due, Sent: cmp.Or(q.Sent, q.Due), Deadline: q.Deadline, Back: q.Back, Reserved: q.Reserved, Strike: q.Strike,
		Unpacked: q.Unpacked, Sender: q.Sender, Generated: q.Generated, ModelVersion: q.ModelVersion, Rows: q.Rows, Least: q.Least, Top: q.Top, Trace: q.Trace,
	}
	w.Spill, p.narrowing = placed.spill, q.narrowing
	if r.versions.split && q.To == "" {
		w.ModelVersion, p.preferred = r.versions.targetOf(q)
	}
	l.rations.Apply(now, w)
	p.waiting = !l.greeted || l.hasBulkBacklog()
	if p.waiting {
		l.waitingBytes += w.Rows.PayloadBytes()
	} else {
		l.write(w, p.dated, placed.hold)
	}
	p.sent, p.heldUntil = now, r.sleep.Stamp(now)+registrar.Window
	if q.Reserved || q.Generated {
		p.holder, p.heldUntil = wire.ThisAttempt, node.Never
		r.lookAt(p, p.giveUp())
	} else {
		r.noteMovable(p, q)
		r.lookAt(p, p.doubtAt())
	}
	if p.movable || p.waiting {
		p.keepRows()
	} else {
		p.query.Rows = q.Rows.Outline()
	}
}

func (l *link) hasBulkBacklog() bool { return l.band.bulk && (l.waitingBytes > 0 || l.backedUp()) }

// number returns what tells this Send's tag from all others.
func (r *Router) number(q *Query) uint64 {
	if r.opts.Stray != nil {
		return q.Handle
	}
	r.sends++
	return r.sends
}

// place chooses the connection for a query.
func (r *Router) place(q *Query, now time.Duration) placing {
	p := r.choose(q, now)
	if p.link != nil && !p.link.knowsAge(q.dated()) {
		p.link = r.vouching(q)
	}
	l := p.link
	if l == nil {
		return placing{}
	}
	l.probe(q.Deadline, now, p.hold)
	if !q.Reserved && (l.isBulk(q) || !l.admits(q.Deadline, now)) {
		p.link = r.sideFor(l, q, now)
	}
	return p
}

// dated is when this host's clock gave the query its age, or Never if that age doesn't matter.
func (q *Query) dated() time.Duration {
	if q.Reserved || q.Generated {
		return node.Never
	}
	return max(q.Due, q.Sent)
}

// vouching returns a dispatcher for a query from before the chosen one restarted or was first heard from, or nil.
// One without machines will pass it on.
func (r *Router) vouching(q *Query) (best *link) {
	for _, l := range r.links {
		eligible := q.goesAnywhere() && l.usable() && !l.dormant
		if !eligible || !l.knowsAge(q.dated()) {
			continue
		}
		if best == nil || l.share > best.share {
			best = l
		}
	}
	return best
}

// oldestSent is the greatest age that a query is sent with. It leaves the dispatcher two fifths of a deadline.
func oldestSent(deadline time.Duration) time.Duration { return deadline + deadline*2/5 }

// Close disconnects, and ends every open query before it returns.
func (r *Router) Close() {
	r.housekeeps.Set(node.Never)
	r.closed = true
	for _, l := range r.links {
		l.close()
	}
	r.endDue()
}

// choose picks a query's dispatcher, by the query's To.
func (r *Router) choose(q *Query, now time.Duration) (p placing) {
	switch q.To {
	case "":
		p = r.spreaderFor(q).next(q, now, r.open.count() == 0)
	case Random:
		p.link = r.randomLink()
	default:
		if i := slices.IndexFunc(r.links, func(l *link) bool { return l.name == q.To && l.willing() }); i >= 0 {
			p.link = r.links[i]
		}
	}
	if q.Spilled {
		p.spill = wire.Guest
	}
	return p
}

// randomLink picks a usable link, if there is one.
func (r *Router) randomLink() (chosen *link) {
	n := 0
	for _, l := range r.links {
		if l.usable() && !l.dormant {
			n++
			if r.env.Rand().IntN(n) == 0 {
				chosen = l
			}
		}
	}
	return chosen
}

// refuse ends a query without sending it.
func (r *Router) refuse(q *Query, o wire.Outcome, cause []byte) {
	if o == wire.Unavailable && q.Generated && !q.Reserved {
		o = wire.DeadlineExceeded // no other attempt exists, and the ID can't be sent again
	}
	r.refused = append(r.refused, LocalResult(q.Handle, o, cause))
	r.wakeBy(r.env.Now())
}

// lookAt has look called for a query at a time, in place of any earlier arrangement.
func (r *Router) lookAt(p *pending, at time.Duration) {
	r.open.lookAt[p.slot] = at
	r.wakeBy(at)
}

func (r *Router) wakeBy(at time.Duration) {
	if at < r.wakeAt {
		r.wakeAt = at
		r.wake.Set(at)
	}
}

// endDue delivers what Send refused, and sees to the queries that are overdue.
func (r *Router) endDue() {
	r.wakeAt = node.Never
	r.sendHeld()
	refused := r.refused
	r.refused = nil
	for i := range refused {
		r.opts.Done(&refused[i])
	}
	if r.refused == nil {
		r.refused = refused[:0]
	}
	// A hang-up ends the connection's other queries too. On a busy host the next turn would be too late for them.
	next := node.Never
	for r.hungUp = true; r.hungUp; {
		now := r.env.Now()
		r.hungUp, next = false, node.Never
		for slot := range r.open.lookAt {
			if r.open.lookAt[slot] <= now {
				r.look(r.open.slots[slot])
			}
			next = min(next, r.open.lookAt[slot])
		}
	}
	r.wakeBy(next)
}

// end gives a query a local outcome.
func (r *Router) end(p *pending, o wire.Outcome, cause []byte) {
	r.result = LocalResult(p.handle, o, cause)
	r.result.Dispatcher, r.result.Crossed = p.link.name, p.link.main.far
	r.finish(p)
}

// finish frees a query's slot, and delivers r.result. The slot goes first, since Done may send another query.
func (r *Router) finish(p *pending) {
	if p.asked {
		delete(r.doubts, p.query.Attempt)
	}
	r.result.grant = (grant{})
	if p.heldUntil != node.Never {
		r.result.grant = p.grant()
	}
	if p.hold != nil {
		p.hold.Release()
	}
	r.open.remove(p)
	r.opts.Done(&r.result)
}

// reply takes a dispatcher's reply. A response reaches the caller only if the query is still open, and its ID still
// held.
func (r *Router) reply(l *link, w *wire.Reply) {
	r.result = Result{Reply: *w, Handle: w.Tag >> slotBits, Dispatcher: l.name, Crossed: l.main.far}
	p := r.tagged(l, w.Tag)
	if p == nil {
		// The attempt that lost the ID says so, whenever it can.
		if w.Outcome.IsResponse() && r.opts.Stray != nil {
			r.opts.Stray(&r.result)
		}
		return
	}
	if w.Outcome.IsResponse() && !l.holds(p) {
		r.end(p, wire.Unavailable, causeUnread) // the query has been open all this while, and a repeat may have had a response
		return
	}
	if w.Outcome == wire.Overloaded || w.Short() {
		l.main.fullUntil = l.heard + fullFor
	}
	r.versions.vet(p, &r.result.Reply)
	r.result.Handle = p.handle
	if r.result.Outcome.IsResponse() {
		r.finish(p)
	} else if w.Outcome == wire.Unavailable && p.hold != nil && p.second == nil {
		r.endLost(p) // the router has spent the ID, so a retry would be a duplicate
	} else {
		r.attemptFailed(p, l)
	}
}

// tagged returns the query that has an attempt open on the link under the tag, or nil.
func (r *Router) tagged(l *link, tag uint64) *pending {
	p := r.open.at(int(tag & (MaxOpen - 1)))
	if p == nil || p.query.Tag != tag {
		return nil
	}
	if p.link == l || p.second == l {
		return p
	}
	return nil
}
