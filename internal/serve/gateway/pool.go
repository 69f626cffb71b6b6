package gateway

import (
	"sync"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/pipe"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
)

// registrarsStartWithin is about the longest that a new cluster's registrars take to vote.
const registrarsStartWithin = 16 * time.Second

var (
	causeNoRegistrars = []byte("too few registrars can be reached to tell whether the ID is new")
	causeNoVerdict    = []byte("too few registrars answered in time to tell whether the ID is new")
	causeNoRoomForID  = []byte(registrar.CauseNoRoom)
	causeNoDispatcher = []byte("no dispatcher can be reached")
)

// pool is the Backend of a gateway inside a dispatcher. It wins each query's ID itself, and has the query scored by
// that dispatcher's own cell, or by another as far as balance or a failure needs.
type pool struct {
	env        node.Env
	dispatcher Dispatcher
	router     *route.Router
	reserver   *registrar.Reserver // nil until the first config snapshot
	// awaitsRegistrars is until when a gateway that has never reached them isn't ready.
	awaitsRegistrars time.Duration

	detour detour
	// repeats follows how many IDs have lately been duplicates. While many are, scoring ahead of the verdict would waste
	// the machines.
	repeats registrar.Repeats
	// jobs are the accepted ones that haven't ended, by handle. The router and the reserver both know a job by that.
	jobs       map[uint64]*pooled
	lastHandle uint64
	pacing
}

// pooled is a job that the pool has accepted.
type pooled struct {
	*Job
	due      time.Duration // when its deadline ends
	won, got bool          // its ID, and its result
	waiting  bool          // it is in unsent
	vetting  bool          // it is not sent until its ID is won
	hold     registrar.Hold
}

var spareEntries = sync.Pool{New: func() any { return new(pooled) }}

func newPool(env node.Env, d Dispatcher) *pool {
	p := &pool{env: env, dispatcher: d, jobs: map[uint64]*pooled{}}
	p.startPacing()
	if d.Accept != nil {
		env = pipe.New(env, d.Addr, d.Accept)
	}
	p.router = route.New(env, route.Options{Seeds: []string{d.Addr}, Home: d.Addr, Done: p.replied})
	return p
}

func (p *pool) Close() {
	p.detour.close()
	p.router.Close()
	if p.reserver != nil {
		p.reserver.Close()
	}
}

// State also keeps up with the dispatcher.
func (p *pool) State() State {
	d, snapshot := p.dispatcher, p.dispatcher.ConfigSnapshot()
	if snapshot == nil {
		return State{}
	}
	if p.reserver == nil {
		p.reserver = registrar.NewReserver(p.env, snapshot.Registrars, p.decided)
		p.reserver.Config = d.ConfigSnapshot
		p.awaitsRegistrars = p.env.Now() + registrarsStartWithin
		p.detour.unneeded, p.reserver.Peers = p.env.Now(), p.peers
	}
	p.reviewDetour()
	if d.SetIntake != nil {
		d.SetIntake(p.router.Intake())
	}
	s := State{Accepting: p.obstacle() == nil, Features: snapshot.Catalog.Features, Models: p.router.Models(), Routes: p.router.Routes()}
	s.Tenants, s.Deep = &snapshot.Tenants, p.reserver.Deep()
	if s.Accepting {
		p.awaitsRegistrars = 0
	}
	takesQueries := (s.Accepting && p.reserver.Reachable()) || p.registrarsOut()
	canRoute := takesQueries && p.router.Ready()
	s.Ready = canRoute && (d.Ejected == nil || !d.Ejected())
	s.Deadline = snapshot.Defaults().Deadline
	return s
}

// peers returns the addresses of the other dispatchers.
func (p *pool) peers() (addrs []string) {
	for _, d := range p.router.Membership().Dispatchers {
		if d.Name != p.env.Self().Name {
			addrs = append(addrs, d.Addr)
		}
	}
	return addrs
}

// registrarsOut reports whether no dispatcher reaches the registrars. A balancer then has no better gateway to turn to, and
// queries without an ID are still served. A new gateway first waits for them: in a new cluster they are about to vote.
func (p *pool) registrarsOut() bool {
	return !p.router.SeesRegistrars() && p.env.Now() >= p.awaitsRegistrars
}

// obstacle says why no query with an ID can be accepted now, or is nil.
func (p *pool) obstacle() []byte {
	switch {
	case p.reserver == nil || !p.reserver.Reached():
		return causeNoRegistrars
	case p.router.Live() == 0:
		return causeNoDispatcher
	}
	return nil
}

// Start reserves the ID and sends the query to be scored, without waiting for the verdict unless many IDs have been repeats.
func (p *pool) Start(job *Job) {
	q := &job.Query
	if cause := p.obstacle(); cause != nil && !q.Generated {
		if !p.divert(job) {
			job.Refuse(wire.Unavailable, cause)
		}
		return
	}
	p.lastHandle = (p.lastHandle + 1) & route.MaxHandle
	q.Handle, q.Reserved = p.lastHandle, true
	j := spareEntries.Get().(*pooled)
	*j = pooled{Job: job, due: q.By(q.Deadline), won: q.Generated}
	p.jobs[q.Handle] = j
	if !j.won {
		// A query that is late already still gets a short try, so that it can be refused.
		by := max(q.By(route.GiveUpReservedAfter(q.Deadline)), p.env.Now()+q.Deadline/4)
		request := registrar.Request{
			Key: registrar.KeyOf(j.tenant.declared(), q.Key, q.Digest), Attempt: p.env.Rand().Uint32(), Sender: q.Sender,
			SentAfter: q.Sent, By: by, Stock: true,
		}
		p.reserver.WritesAtOnce = len(p.jobs) > 1 // a lone query's batch goes first, since it has the longer way
		p.reserver.Reserve(request, &j.hold, q.Handle)
	}
	switch {
	case j.Shed != nil:
		p.shed(j, j.Shed)
	case !j.won && p.repeats.Common(p.reserver, q.Deadline):
		j.vetting = true
		p.reserver.Hurry()
	default:
		p.send(j)
	}
}

// sendNow gives the query to the router.
func (p *pool) sendNow(j *pooled) {
	p.router.Send(&j.Query)
	j.Sent()
}

// decided takes the registrars' verdict. A job whose ID is won ends only once it has its result too. Any other verdict
// ends it at once, and its scores are dropped if they come.
func (p *pool) decided(handle uint64, v registrar.Verdict) {
	j := p.jobs[handle]
	p.repeats.Note(v)
	switch v {
	case registrar.Won:
		if j.vetting {
			p.send(j)
		}
		j.won = true
		if !j.got {
			return
		}
	case registrar.Duplicate:
		j.result = route.LocalResult(handle, wire.Duplicate, nil)
	case registrar.NoRoom:
		j.result = route.LocalResult(handle, wire.Unavailable, causeNoRoomForID)
	case registrar.Unknown:
		j.result = route.LocalResult(handle, wire.Unavailable, causeNoVerdict)
	}
	p.finish(j)
}

// replied takes the router's result, which may come before the verdict or after it.
func (p *pool) replied(r *route.Result) {
	if j := p.jobs[r.Handle]; j != nil { // or else its reservation has failed
		prefetch.Value(j.Job) // it has left the cache while it was scored
		j.keep(r)
		p.settle(j)
	}
}

// shed refuses the job as overloaded. That is a response, so it waits for the ID as scores would.
func (p *pool) shed(j *pooled, cause []byte) {
	j.leave()
	j.result = route.LocalResult(0, wire.Overloaded, cause)
	p.settle(j)
}

// settle holds the job's result back until the ID is won.
func (p *pool) settle(j *pooled) {
	j.got = true
	// The ID is spent, so a retry after "unavailable" would get "duplicate ID", and the query would never be answered.
	if j.result.Outcome == wire.Unavailable {
		j.result.Outcome = wire.Overloaded
	}
	if !j.won {
		p.reserver.Hurry()
	} else if !p.confirm(j) {
		p.finish(j)
	}
}

// confirm reports whether the job's response waits for word from the registrars. It does if its caller may wait for longer than the
// ID window. Were this host suspended meanwhile, nothing here would show that the ID has been free for another attempt. And the
// answer may outlive this process, in its kernel.
func (p *pool) confirm(j *pooled) bool {
	q := &j.Query
	if q.Generated || !j.result.Outcome.IsResponse() || !j.outlastsWindow() {
		return false
	}
	j.hold.Confirm(q.Due+2*q.Deadline, q.By(wire.RespondWithin(q.Deadline)), func(held bool) {
		if !held {
			j.result = route.LocalResult(0, wire.Unavailable, causeLapsed)
		}
		p.finish(j)
	})
	return true
}

// Until implements Holder.
func (j *pooled) Until() time.Duration { return j.hold.Until() }

// Release implements Holder.
func (j *pooled) Release() {
	j.hold.Release()
	spareEntries.Put(j)
}

// finish ends the job. If its ID was won, the hold goes with it to the front. A hold that has lapsed leaves the ID free
// for another attempt, so the result then becomes "unavailable".
func (p *pool) finish(j *pooled) {
	job, now := j.Job, p.env.Now()
	if j.won && !job.Query.Generated {
		if j.hold.Stands(now) {
			j.hold.Answered()
			job.HeldBy(j)
		} else {
			j.hold.Release()
			job.result = route.LocalResult(0, wire.Unavailable, causeLapsed)
		}
	}
	j.Job = nil
	if !j.waiting && job.holder == nil {
		spareEntries.Put(j)
	}
	delete(p.jobs, job.Query.Handle)
	job.forwarder.finish(job)
}

// declared may be called on nil.
func (t *tenant) declared() *config.Tenant {
	if t == nil {
		return nil
	}
	return &t.Tenant
}
