package gateway

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/hostgate"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
)

// lookEvery is how often the gateway follows its backend's state.
const lookEvery = 50 * time.Millisecond

var (
	causeTooOld     = []byte("the request may have waited for so long that its ID has been answered and forgotten")
	causeDateTooOld = []byte("its date is about a minute old, or older")
	causeYielded    = []byte("queries of a higher priority need the room")
)

// forwarder is the part of the gateway that runs on the loop. It stands between the fronts and the backend.
type forwarder struct {
	env        node.Env
	backend    Backend
	publish    func(State)
	looks      node.Timer
	pauses     pauses
	usual      time.Duration // see State.usualDeadline
	gate       *hostgate.Gate
	lag        lag
	doors      []*door
	priorities rankings // of all callers, where there are no tenants
}

func newForwarder(env node.Env, b Backend, publish func(State)) *forwarder {
	f := &forwarder{env: env, backend: b, publish: publish, usual: hostgate.MinDeadline, gate: hostgate.New()}
	f.pauses.looked = env.Now()
	f.looks = node.Every(env, lookEvery, f.look)
	return f
}

func (f *forwarder) close() {
	f.looks.Set(node.Never)
	f.backend.Close()
}

// look follows the backend's state.
func (f *forwarder) look() {
	f.pauses.notice(f.env.Now())
	s := f.backend.State()
	f.usual = s.usualDeadline()
	f.review(f.env.Now())
	f.publish(s)
}

func (f *forwarder) review(now time.Duration) {
	if latest, due := f.lag.review(now, f.usual); due {
		for _, d := range f.doors {
			d.review(now, f.usual, latest)
		}
	}
}

// hurry has the loop's next turn begin without waiting for its pace.
func hurry(env node.Env) {
	if loop, paced := env.(interface{ Hurry() }); paced {
		loop.Hurry()
	}
}

// start passes a job of that age to the backend, unless it isn't accepted.
func (f *forwarder) start(j *Job, age time.Duration) {
	q, now, dated := &j.Query, f.env.Now(), !j.sending.date.IsZero()
	f.pauses.notice(now)
	j.started = now
	f.lag.took()
	f.review(now)
	j.forwarder, q.Due, q.Back = f, now-age, j.trip.wayBack(f.lag.margin(q.Deadline), q.Deadline)
	q.Sent = now - age - max(j.arrived.Sub(j.sentAfter), 0)
	if !dated {
		q.Sent = f.pauses.earliest(min(q.Sent, now-age-registrar.LeastCover))
	}
	switch {
	case q.Returned():
		j.turnAway(wire.Duplicate, []byte(route.CauseReturned))
	case dated && j.arrived.Add(age).Sub(j.sending.date)+maxAhead > registrar.MaxAge:
		j.turnAway(wire.Unavailable, causeDateTooOld)
	default:
		f.accept(j)
	}
}

// isOverAge reports whether the job may be older than what the registrars are sure to remember.
func (j *Job) isOverAge() bool { return j.started-j.Query.Sent > registrar.MaxAge }

// accept passes the job to the backend. While queries of a higher priority are being refused, it first sheds a share of
// those of the job's own.
func (f *forwarder) accept(j *Job) {
	if p, now := f.prioritiesOf(j), f.pauses.looked; j.Shed != nil {
		j.rank = p.highest(now) // its own is unknown
	} else if share := p.yieldShare(now, j.rank); share > 0 && f.env.Rand().Float64() < share {
		j.Shed, j.yielded = causeYielded, true
	}
	f.backend.Start(j)
}

// prioritiesOf returns the ranks that the job competes with. They are its tenant's for its model, so no tenant can push
// another aside by naming a high priority.
func (f *forwarder) prioritiesOf(j *Job) *priorities {
	if t := j.tenant; t != nil && t.Name != "" {
		return t.priorities.of(j.modelKey)
	}
	return f.priorities.of(j.modelKey)
}

// turnAway ends a job that isn't accepted.
func (j *Job) turnAway(o wire.Outcome, cause []byte) {
	j.result = route.LocalResult(0, o, cause)
	j.collector.collect(j)
}

// finish hands an accepted job back to its front.
func (f *forwarder) finish(j *Job) {
	now := f.env.Now()
	if j.holder == nil { // its ID is of no concern, or nothing can renew it
		j.standsFor = max(j.Query.Sent+registrar.Window-now, longestStall)
	}
	switch p := f.prioritiesOf(j); {
	case j.result.Outcome == wire.Predicted:
		p.answered(j.rank)
	case j.result.Outcome == wire.Overloaded && !j.yielded:
		p.refused(now, j.rank)
	case j.result.Outcome == wire.Unavailable && j.isOverAge() && !j.Query.Generated:
		j.result.Body = causeTooOld
	}
	j.collector.collect(j)
}
