package gateway

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// Backend is where a gateway's queries go. Its methods are called on the gateway's loop.
type Backend interface {
	// Start takes a job, and calls its End once, within two deadlines. It may do so at once.
	Start(*Job)
	// State is asked for every lookEvery.
	State() State
	Close()
}

// learner is a Backend that can be Uninformed.
type learner interface {
	// Learn connects with a caller's token, and reports whether that is still under way.
	Learn(token string) (opening bool)
}

// State is what a backend can serve. Request handlers read it without asking the loop.
type State struct {
	Accepting bool                    // it takes queries, if only to refuse them
	Ready     bool                    // it also has machines, and stock clients would do no better elsewhere
	Deep      bool                    // a majority of the registrars has its whole memory
	Features  int                     // that the model needs for each product
	Deadline  time.Duration           // of a query that names none; 0 until there is a configuration
	Models    map[string][]wire.Model // what each live cell serves, by dispatcher
	Routes    *config.Routes          // nil until a dispatcher has sent them
	// Tenants is nil if the backend knows nothing of tenants, or has no configuration yet.
	Tenants *config.Tenants
	// Refused says that the dispatchers refuse a proxy's own token, and Uninformed that it has no other with which to hear them.
	Refused, Uninformed bool

	known, away []wire.Model // see remember
	// byName has each model's part of the state. Such a part has listed set, and key too unless it is the default model.
	byName map[string]*State
	listed *config.Model
	key    string
	// models has the parts of a pipeline's models, and is nil in any other part. See pipelines.go.
	models   []*State
	pipeline *config.Pipeline // likewise, its definition
}

// Job is one query on its way through the loop.
type Job struct {
	// Query lacks only its Handle, which is the backend's to set.
	Query route.Query
	// Shed, unless it is nil, is why the query must be refused. It may then have no rows. The backend ends it as
	// overloaded once it has won the ID. One that can't win IDs ends it as unavailable.
	Shed []byte
	// Token is the tenant's token that the caller has shown, if any. The gateway has checked it only if State has Tenants.
	Token string

	forwarder *forwarder
	collector collector
	conn      *conn
	tenant    *tenant
	request   request
	parent    wire.Trace  // as the caller gave it
	rows      wire.Kept   // owns the rows of Query, until they have been sent
	buffer    payload.Ref // holds the body of its result

	place streamPlace

	modelKey string // see State.key
	rank     int    // see rankOf
	yielded  bool   // it is shed for its rank

	sending   sending
	sentAfter time.Time     // the earliest that it can have been sent, by that
	arrived   time.Time     // when its last byte reached this host
	standsFor time.Duration // without a holder, how long its ID is still held as it leaves the backend's loop
	holder    Holder        // of its ID, if any
	waitsAt   int           // its place in its front's outbound.unsent, if it has a holder
	denied    bool          // its Token is no good
	started   time.Duration // when it reached the backend's loop, on that one's clock
	lag       time.Duration // how long it had waited for CPU by then
	decoding  time.Duration // that it spent away from its front, if it was large
	trip      trip          // to its client and back
	result    route.Result
}

// collector takes jobs that have ended, on the backend's loop.
type collector interface{ collect(*Job) }

// Sent says that the backend has no more use for the query's rows.
func (j *Job) Sent() {
	j.rows.Release()
	j.Query.Rows = j.Query.Rows.Outline()
}

// Holder keeps a job's ID from its result until its answer has reached the caller's host.
type Holder interface {
	// Until is when the hold lapses on the backend's clock, unless it is renewed. It comes sooner if this host turns out
	// to have slept, so ask each time. It may be called from any goroutine.
	Until() time.Duration
	// Release is called once, on the backend's loop.
	Release()
}

// HeldBy may be called just before End.
func (j *Job) HeldBy(h Holder) { j.holder = h }

// End gives the job its outcome, which it copies.
func (j *Job) End(r *route.Result) {
	j.keep(r)
	j.forwarder.finish(j)
}

// keep copies a result into the job, since the result's body lasts only for the call that brought it.
func (j *Job) keep(r *route.Result) { j.keepIn(r, payload.Copy(r.Body)) }

// keepIn is keep with a copy of the body, which it takes over. A prediction becomes "overloaded" if there is no memory for it.
func (j *Job) keepIn(r *route.Result, body payload.Ref) {
	var cause []byte
	if j.misread(r) {
		cause = causeUnknownModel
	} else if r.Outcome == wire.Predicted && !j.request.meter.cover(body.Len()) {
		cause = causeNoRoomForAnswer
	}
	if cause != nil {
		body.Release()
		r, body = new(route.LocalResult(r.Handle, wire.Overloaded, cause)), payload.Of(cause)
	}
	j.buffer.Release()
	j.result, j.buffer = *r, body
	j.result.Body = body.Bytes()
}

// Refuse ends the job with an outcome that no dispatcher gave.
func (j *Job) Refuse(o wire.Outcome, cause []byte) { j.End(new(route.LocalResult(0, o, cause))) }

// Deny ends a job whose token the cluster has refused.
func (j *Job) Deny(cause []byte) {
	j.denied = true
	j.Refuse(wire.Invalid, cause)
}
