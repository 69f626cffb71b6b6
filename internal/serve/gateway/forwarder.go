package gateway

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
)

var (
	causeSpoiled   = []byte("the request may have waited out a partition or a pause, and its connection is about to close")
	causeCut       = []byte("the request may have waited out a partition")
	causeTooOld    = []byte("the request has taken too long to arrive and be read, so its ID may have been answered and forgotten")
	causeYielded   = []byte("queries of a higher priority need the room")
	causeJustWoken = []byte("this server has just woken from a pause")
)

// forwarder is the part of the gateway that runs on the loop. It stands between the fronts and the backend.
type forwarder struct {
	env        node.Env
	backend    Backend
	publish    func(State)
	looks      node.Timer
	stalls     stalls
	shedder    shedder
	priorities rankings // of all callers, where there are no tenants
}

func newForwarder(env node.Env, b Backend, publish func(State), conns func() []*conn) *forwarder {
	f := &forwarder{env: env, backend: b, publish: publish}
	f.stalls = stalls{env: env, conns: conns, looked: env.Now()}
	f.looks = node.Every(env, lookEvery, f.look)
	return f
}

func (f *forwarder) close() {
	f.looks.Set(node.Never)
	f.backend.Close()
}

// look follows the backend's state.
func (f *forwarder) look() {
	f.stalls.notice()
	f.stalls.sweep()
	s := f.backend.State()
	f.stalls.noticeSleep(s.Sleep.Last())
	if f.stalls.wary() {
		s.Accepting, s.Ready = false, false
	}
	f.shedder.deadline = s.Deadline
	f.shedder.review(f.env.Now())
	f.publish(s)
}

// start passes a job of that age to the backend, unless it isn't accepted.
func (f *forwarder) start(j *Job, age time.Duration) {
	f.stalls.notice()
	q, now := &j.Query, f.stalls.looked
	if c := j.checks; c != nil && c.asking { // its own check would make it a duplicate
		c.then = func() { f.start(j, age+f.env.Now()-now) }
		return
	}
	f.shedder.review(now)
	j.forwarder, q.Due = f, now-age-j.trip.addTo(f.shedder.margin(q.Deadline), q.Deadline)
	q.Sent = now - age - max(j.arrived.Sub(j.began), 0) - j.unseen
	if c := j.checks; c != nil && c.key == q.Key && c.freeAt > 0 {
		q.Sent = max(q.Sent, c.freeAt)
	}
	switch {
	case q.Returned():
		j.turnAway(wire.Duplicate, []byte(route.CauseReturned))
	case q.Generated && !j.cut && !j.conn.retiring.Load() && !f.stalls.wary(): // it has no other attempt, so its age doesn't matter
		f.accept(j)
	case f.stalls.spoiled(j.conn):
		j.turnAway(wire.Unavailable, causeSpoiled)
	case f.stalls.wary():
		j.turnAway(wire.Unavailable, causeJustWoken)
	case j.cut:
		j.turnAway(wire.Unavailable, causeCut)
	case now-q.Sent > registrar.MaxAge:
		j.turnAway(wire.Unavailable, causeTooOld)
	default:
		f.accept(j)
	}
}

func (f *forwarder) accept(j *Job) {
	if p, now := f.prioritiesOf(j), f.stalls.looked; j.Shed != nil {
		j.rank = p.highest(now) // its own is unknown
	} else if share := p.yieldShare(now, j.rank); share > 0 && f.env.Rand().Float64() < share {
		j.Shed, j.yielded = causeYielded, true
	}
	f.backend.Start(j)
}

func (f *forwarder) prioritiesOf(j *Job) *priorities {
	if t := j.tenant; t != nil && t.Name != "" {
		return t.priorities.of(j.modelKey)
	}
	return f.priorities.of(j.modelKey)
}

// turnAway ends a job that isn't accepted.
func (j *Job) turnAway(o wire.Outcome, cause []byte) {
	j.leave()
	j.result = route.LocalResult(0, o, cause)
	j.collector.collect(j)
}

// finish hands an accepted job back to its front.
func (f *forwarder) finish(j *Job) {
	j.leave()
	j.conn.answered = f.env.Now()
	if j.holder == nil { // its ID is of no concern, or nothing can renew it
		j.standsFor = max(j.Query.Sent+registrar.Window-j.conn.answered, longestStall)
	}
	switch p := f.prioritiesOf(j); {
	case j.result.Outcome == wire.Predicted:
		p.answered(j.rank)
	case j.result.Outcome == wire.Overloaded && !j.yielded:
		p.refused(j.conn.answered, j.rank)
	}
	j.collector.collect(j)
}
