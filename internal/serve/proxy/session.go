package proxy

import (
	"slices"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/route"
)

const (
	// maxSessions has room for every tenant's token, and for the one that it replaced.
	maxSessions = 2 * config.MaxTenants
	// maxOpening bounds the handshakes that wrong tokens can cause.
	maxOpening = 16
	// A caller's session is closed after idleSession without a query, or once its token is refused. That is remembered until
	// the next sweep.
	idleSession, sweepEvery = 2 * time.Minute, time.Second
	// A new session's queries wait until it has as many dispatchers as the proxy's own. At most they wait for settleWithin if one dispatcher has answered or refused, since
	// another may know better, and otherwise for connectWithin.
	settleWithin, connectWithin = 50 * time.Millisecond, time.Second
	reviewEvery                 = time.Millisecond
)

var (
	causeTooManyTokens = []byte("this proxy's callers are using too many tokens")
	causeWrongToken    = []byte(auth.ErrUnknownTenant.Error())
	causeNotConnected  = []byte("no dispatcher has yet taken the tenant's token")
)

// session sends the queries of one token. A dispatcher knows a query's tenant by its connection, so each has its own router.
type session struct {
	backend *Backend
	token   string // empty for the proxy's own
	router  *route.Router
	// self is how it makes itself known, on each of its connections.
	self    wire.Proxy
	isKnown bool // some dispatcher has been sent self
	// isDismissed says that a dispatcher has learned that the token is no longer good, and waits to hear of the session's end.
	isDismissed bool

	began, used time.Duration
	settled     bool           // its first connections have been made, or have failed
	waiting     []*gateway.Job // for that
	refusals    int            // of the token, since a dispatcher last took it
}

func (b *Backend) newSession(token string, seeds []string) *session {
	s := &session{backend: b, token: token, began: b.env.Now(), settled: token == ""}
	b.sessions++
	s.self = wire.Proxy{Run: wire.RunOf(b.env) ^ b.sessions<<48, Slot: lifetime.Own()}
	o := route.Options{Seeds: seeds, Zone: b.zone, Done: s.ended, Sleep: b.sleep}
	if b.env.Self().Role != node.Client { // whose handshake has a certificate, and no token
		o.Token = token
	}
	s.router = route.New(overhearing{b.env, s}, o)
	return s
}

// sessionOf returns nil if there is no room for another.
func (b *Backend) sessionOf(token string) *session {
	env, dials := b.env.(tokenDialer)
	switch {
	case token == "" || (dials && token == env.Credentials().Token()):
		return b.own
	case b.others[token] == nil && dials && b.hasRoomForSession():
		b.others[token] = b.newSession(token, b.knownDispatchers())
		b.opening = append(b.opening, b.others[token])
		if len(b.opening) == 1 {
			b.reviews.Set(b.env.Now() + reviewEvery)
		}
	}
	return b.others[token]
}

func (b *Backend) knownDispatchers() []string {
	addrs := slices.Clone(b.seeds)
	for _, d := range b.own.router.Membership().Dispatchers {
		if !slices.Contains(addrs, d.Addr) {
			addrs = append(addrs, d.Addr)
		}
	}
	return addrs
}

func (b *Backend) hasRoomForSession() bool {
	return len(b.others) < maxSessions && len(b.opening) < maxOpening
}

func (s *session) start(j *gateway.Job) {
	switch b := s.backend; {
	case !s.settled:
		s.waiting = append(s.waiting, j)
	case s.denied():
		j.Deny(causeWrongToken)
	default:
		b.lastHandle = (b.lastHandle + 1) & route.MaxHandle
		j.Query.Handle, b.jobs[b.lastHandle] = b.lastHandle, j
		s.router.Send(&j.Query)
		j.Sent() // the router has its own copy
	}
}

// close tells the dispatchers that the session has ended, unless one of its answers may still leave. The registrars otherwise keep its
// last IDs.
func (s *session) close() {
	if s.backend.ClosesLast || !s.router.Holding() {
		s.self.Ended = true
		s.router.TellEach(s.self.Send)
	}
	s.router.Close()
}

func (s *session) denied() bool { return s.isDismissed || (s.refusals > 0 && s.router.Live() == 0) }

// mayLeave reports whether the session has been dismissed, and has no answer on its way. Its open queries are then given up.
func (s *session) mayLeave() bool { return s.isDismissed && !s.router.Holding() }

// review sends or ends the queries that have nothing more to wait for.
func (s *session) review(now time.Duration) {
	age, waiting := now-s.began, s.waiting
	caughtUp := s.router.Ready() && s.router.Live() >= s.backend.own.router.Live()
	refusedByAll := s.denied() && s.refusals >= s.backend.own.router.Live()
	waitedForRest := age > settleWithin && (s.refusals > 0 || s.router.Live() > 0)
	waitedEnough := age > connectWithin || waitedForRest
	s.settled = caughtUp || refusedByAll || waitedEnough
	s.waiting = nil
	for _, j := range waiting {
		if !s.settled && now > j.Query.By(j.Query.Deadline) {
			j.Refuse(wire.Unavailable, causeNotConnected)
		} else {
			s.start(j)
		}
	}
}

// review runs while sessions are opening.
func (b *Backend) review() {
	now := b.env.Now()
	b.opening = slices.DeleteFunc(b.opening, func(s *session) bool {
		s.review(now)
		if s.settled && s.denied() {
			b.end(s)
		}
		return s.settled
	})
	if len(b.opening) > 0 {
		b.reviews.Set(now + reviewEvery)
	}
}

func (b *Backend) sweep() {
	clear(b.refused)
	if left := b.own; left.mayLeave() { // a restore may make its token good again, so another goes on trying
		b.own = b.newSession("", b.knownDispatchers())
		b.own.refusals = 1
		left.close()
	}
	for _, token := range sets.Sorted(b.others) {
		s := b.others[token]
		idle := s.settled && s.router.Open() == 0 && !s.router.Holding()
		// The registrars wait to hear of a session that they know, so it lasts until they can be told of its end.
		mayEnd := !s.isKnown || s.router.SeesRegistrars()
		if s.mayLeave() || (idle && (s.denied() || (mayEnd && b.env.Now()-s.used > idleSession))) {
			b.end(s)
		}
	}
}

func (b *Backend) end(s *session) {
	if s.denied() {
		b.refused[s.token] = true
	}
	s.close()
	delete(b.others, s.token)
}
