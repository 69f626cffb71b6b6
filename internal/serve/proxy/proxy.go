// Package proxy lets a stock client ride out a dispatcher's death or freeze, as the Go client does.
//
// A proxy runs on the caller's host. It is a gateway's REST and gRPC front, with the Go client's router behind it. So it
// holds a connection to every dispatcher, moves queries off one that stalls, and ends each query within two deadlines.
package proxy

import (
	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/route"
)

// Backend is the gateway.Backend of a proxy.
type Backend struct {
	// ClosesLast says that it is closed only after the connections of all of its callers.
	ClosesLast bool

	env             node.Env
	seeds           []string
	zone            string
	sleep           *node.Sleep
	own             *session
	informed        *session            // whose news of the cluster the callers go by
	others          map[string]*session // by the tenants' tokens that callers have shown
	opening         []*session          // those of them that haven't settled
	refused         map[string]bool     // tokens, since the last sweep
	reviews, sweeps node.Timer
	jobs            map[uint64]*gateway.Job // by handle
	lastHandle      uint64
	sessions        uint64        // so far
	defaults        wire.Defaults // the latest that any dispatcher has sent
}

// New starts to connect. Seeds are addresses of dispatchers: one that answers is enough to learn the others.
// Zone is as in route.Options.
func New(env node.Env, seeds []string, zone string) *Backend {
	b := &Backend{env: env, seeds: seeds, zone: zone, sleep: new(node.Sleep), others: map[string]*session{}, refused: map[string]bool{}, jobs: map[uint64]*gateway.Job{}}
	b.own, b.reviews, b.sweeps = b.newSession("", seeds), env.NewTimer(b.review), node.Every(env, sweepEvery, b.sweep)
	b.informed = b.own
	return b
}

// Start implements gateway.Backend.
func (b *Backend) Start(j *gateway.Job) {
	if j.Shed != nil {
		j.Refuse(wire.Unavailable, j.Shed) // "overloaded" is a response, which needs the ID reserved first
		return
	}
	if b.refused[j.Token] {
		j.Deny(causeWrongToken)
		return
	}
	s := b.sessionOf(j.Token)
	if s == nil {
		j.Refuse(wire.Unavailable, causeTooManyTokens)
		return
	}
	s.used = b.env.Now()
	s.start(j)
}

func (s *session) ended(r *route.Result) {
	j := s.backend.jobs[r.Handle]
	delete(s.backend.jobs, r.Handle)
	if r.Outcome == wire.Invalid && string(r.Body) == auth.ErrNoTenant.Error() {
		j.Deny(r.Body)
		return
	}
	if hold := s.router.Hold(r); hold != nil {
		j.HeldBy(hold)
	}
	j.End(r)
}

// State implements gateway.Backend.
func (b *Backend) State() gateway.State {
	if b.informed.router.Live() == 0 || b.own.router.Live() > 0 {
		b.informed = b.liveSession()
	}
	d, r := b.defaults, b.informed.router
	s := gateway.State{Accepting: d.Deadline > 0 && r.Live() > 0, Features: d.Features, Deadline: d.Deadline, Models: r.Models(), Refused: b.own.denied()}
	s.Ready, s.Routes, s.Deep = s.Accepting && r.Ready(), r.Routes(), r.Deep()
	s.Uninformed = s.Refused && r.Live() == 0
	return s
}

// Config fetches a version's configuration, as route.Router.Config does.
func (b *Backend) Config(key uint64, done func(stated string, ok bool)) {
	b.informed.router.Config(key, done)
}

// liveSession returns one that hears a dispatcher, and its own if that does. Failing any, it returns the last that did.
func (b *Backend) liveSession() *session {
	if b.own.router.Live() > 0 {
		return b.own
	}
	for _, token := range sets.Sorted(b.others) {
		s := b.others[token]
		if s.router.Live() > 0 {
			return s
		}
	}
	return b.informed
}

// Learn opens a caller's session, for what the dispatchers say on it. It reports whether that is still opening.
func (b *Backend) Learn(token string) (opening bool) {
	if b.refused[token] {
		return false
	}
	s := b.sessionOf(token)
	if s != nil {
		s.used = b.env.Now()
	}
	return s != nil && !s.settled
}

// Err says why no dispatcher can be reached, or is nil if one can.
func (b *Backend) Err() error {
	if b.own.router.Live() > 0 {
		return nil
	}
	return b.own.router.Err()
}

// Close implements gateway.Backend.
func (b *Backend) Close() {
	b.reviews.Set(node.Never)
	b.sweeps.Set(node.Never)
	b.own.close()
	for _, token := range sets.Sorted(b.others) {
		b.others[token].close()
	}
}
