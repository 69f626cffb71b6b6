package gateway

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/pipe"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/spares"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
)

// registrarsStartWithin is about the longest that a new cluster's registrars take to vote.
const registrarsStartWithin = 16 * time.Second

var (
	causeNoRegistrars = []byte("too few registrars can be reached to tell whether the ID is new")
	causeNoDispatcher = []byte("no dispatcher can be reached")
)

// pool is the Backend of a gateway inside a dispatcher. The process's ingress stage owns each query. The pool has it scored by
// that dispatcher's own cell, or by another as far as balance or a failure needs.
type pool struct {
	env        node.Env
	dispatcher Dispatcher
	router     *route.Router
	ingress    *ingress.Stage
	configured bool // it has seen a config snapshot
	// awaitsRegistrars is until when a gateway that has never reached them isn't ready.
	awaitsRegistrars time.Duration

	detour    detour
	overruled overruled
	jobs      handles // the accepted ones that haven't ended
	spare     spares.List[pooled]
	scored    []scored // in this turn
	pacing
}

func newPool(env node.Env, d Dispatcher) *pool {
	p := &pool{env: env, dispatcher: d, ingress: d.Ingress}
	p.startPacing()
	if d.Accept != nil {
		env = pipe.New(env, d.Addr, d.Accept)
	}
	p.router = route.New(env, route.Options{Seeds: []string{d.Addr}, Home: d.Addr, Done: p.replied})
	env.EachTurn(p.endScored)
	return p
}

func (p *pool) Close() {
	p.detour.close()
	p.router.Close()
	p.endScored()
	p.ingress.Close()
}

// State also keeps up with the dispatcher.
func (p *pool) State() State {
	d, snapshot := p.dispatcher, p.dispatcher.ConfigSnapshot()
	if snapshot == nil {
		return State{}
	}
	if !p.configured {
		p.configured, p.awaitsRegistrars, p.detour.unneeded = true, p.env.Now()+registrarsStartWithin, p.env.Now()
	}
	p.reviewDetour()
	if d.SetIntake != nil {
		d.SetIntake(p.router.Intake())
	}
	s := State{Accepting: p.obstacle() == nil, Features: snapshot.Catalog.Features, Models: p.router.Models(), Routes: p.router.Routes()}
	s.Tenants, s.Deep = &snapshot.Tenants, p.ingress.Deep()
	if s.Accepting {
		p.awaitsRegistrars = 0
	}
	takesQueries := (s.Accepting && p.ingress.Reachable()) || p.registrarsOut()
	canRoute := takesQueries && p.router.Ready()
	s.Ready = canRoute && (d.Ejected == nil || !d.Ejected())
	s.Deadline = snapshot.Defaults().Deadline
	return s
}

// registrarsOut reports whether no dispatcher reaches the registrars. A balancer then has no better gateway to turn to, and
// queries without an ID are still served. A new gateway first waits for them: in a new cluster they are about to vote.
func (p *pool) registrarsOut() bool {
	return !p.router.SeesRegistrars() && p.env.Now() >= p.awaitsRegistrars
}

// obstacle says why no query with an ID can be accepted now, or is nil.
func (p *pool) obstacle() []byte {
	switch {
	case !p.ingress.Reached():
		return causeNoRegistrars
	case p.router.Live() == 0:
		return causeNoDispatcher
	}
	return nil
}

// Start gives the job to the ingress stage, unless its ID can't be won here.
func (p *pool) Start(job *Job) {
	q, now := &job.Query, p.env.Now()
	if cause := p.obstacle(); cause != nil && !q.Generated {
		if !p.divert(job) {
			job.Refuse(wire.Unavailable, cause)
		}
		return
	}
	j := p.open(job)
	q.Handle, q.Reserved = p.jobs.add(j), true
	if q.Generated {
		p.ingress.Admit(now, &j.owner, nil)
		return
	}
	request := registrar.Request{
		Key: registrar.KeyOf(job.tenant.declared(), q.Key, q.Digest), Born: q.Digest.Born(), Attempt: p.env.Rand().Uint32(),
		Sender: q.Sender, SentAfter: q.Sent, Stock: true,
		// A query that is late already still gets a short try, so that it can be refused.
		By: max(q.By(route.GiveUpReservedAfter(q.Deadline)), now+q.Deadline/4),
	}
	p.ingress.Admit(now, &j.owner, &ingress.ID{Request: request, Alone: p.jobs.count() == 1})
}

// sendNow gives the query to the router.
func (p *pool) sendNow(j *pooled) {
	p.router.Send(&j.Query)
	j.Sent()
}

// shed refuses the job as overloaded.
func (p *pool) shed(j *pooled, cause []byte) {
	j.result = route.LocalResult(0, wire.Overloaded, cause)
	j.owner.End(p.env.Now(), wire.Overloaded)
}

// scored is a prediction that has come in this turn, and the buffer of its body.
type scored struct {
	result route.Result
	body   payload.Ref
}

// replied takes the router's result, which may come before the registrars' verdict or after it. A job has left the cache while
// it was scored, so predictions wait for the end of the turn, when their jobs can be fetched together.
func (p *pool) replied(r *route.Result) {
	j := p.jobs.find(r.Handle)
	switch {
	case j == nil: // it has been cancelled
	case r.Outcome == wire.Predicted:
		prefetch.Value(j)
		p.scored = append(p.scored, scored{*r, payload.Copy(r.Body)})
	default:
		j.keep(r)
		j.owner.End(p.env.Now(), j.result.Outcome)
	}
}

// endScored follows the hook in which the home cell's replies come.
func (p *pool) endScored() {
	const lead = 3
	for i := -lead; i < len(p.scored) && len(p.scored) > 0; i++ {
		if ahead := i + lead; ahead < len(p.scored) {
			if j := p.jobs.find(p.scored[ahead].result.Handle); j != nil {
				prefetch.Value(j.Job)
			}
		}
		if i < 0 {
			continue
		}
		s := &p.scored[i]
		if j := p.jobs.find(s.result.Handle); j != nil {
			j.keepIn(&s.result, s.body)
			j.owner.End(p.env.Now(), j.result.Outcome)
		} else {
			s.body.Release()
		}
	}
	clear(p.scored)
	p.scored = p.scored[:0]
}
