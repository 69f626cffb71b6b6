package ingress

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/registrar"
)

// Stage owns the queries of one process. All its methods run on its Env.
type Stage struct {
	// Log is the prediction log, or nil. It may be set only before the first call of Use.
	Log *predlog.Log

	env node.Env
	// These are nil until the first call of Use.
	snapshot *config.Snapshot
	reserver *registrar.Reserver

	// repeats follows how many IDs have lately been duplicates. While many are, scoring ahead of the verdict would waste the machines.
	repeats registrar.Repeats
	// reserving has the queries that wait for a verdict. The reserver knows each by its index, and unused lists the free ones.
	reserving []*Query
	unused    []uint64

	asks    asks
	bundles bundles
	outbox  outbox
}

// New returns a stage that admits no query until it is given a configuration.
func New(env node.Env) *Stage {
	return &Stage{env: env, asks: asks{bySender: map[uint32]int64{}}, outbox: outbox{next: node.Never, timer: env.NewTimer(func() {})}}
}

// Use takes each version of the cluster's configuration. With the first, the stage connects to the registrars.
func (s *Stage) Use(snapshot *config.Snapshot) {
	s.snapshot = snapshot
	s.Log.Use(snapshot)
	if s.reserver != nil {
		return
	}
	s.reserver = registrar.NewReserver(s.env, snapshot.Registrars, s.decide)
	s.reserver.Peers, s.reserver.WritesAtOnce = s.peers, true
	s.reserver.Config = func() *config.Snapshot { return s.snapshot }
	s.reserver.Expect = func(handle uint64) { prefetch.Value(s.reserving[handle]) }
}

// Close disconnects from the registrars, as the last step of an orderly stop. No response may be on its way any more.
func (s *Stage) Close() {
	if s.reserver != nil {
		s.reserver.Close()
	}
}

// peers lists the other dispatchers, from the one after this one on, so that no single one carries every tunnel.
func (s *Stage) peers() (addrs []string) {
	all := s.snapshot.Membership.Dispatchers
	self := slices.IndexFunc(all, func(x config.Dispatcher) bool { return x.Name == s.env.Self().Name })
	for _, x := range slices.Concat(all[self+1:], all[:max(self, 0)]) {
		addrs = append(addrs, x.Addr)
	}
	return addrs
}

// ID is one attempt at a query's ID.
type ID struct {
	registrar.Request
	// Moved says that the caller's library has already sent the query to another dispatcher. If that attempt has the ID, it is no
	// sign that callers repeat their IDs.
	Moved bool
	// Doubtful says that the ID is so likely to be taken that the query should win it before it uses a machine.
	Doubtful bool
	// Alone says that no other query is open. Its batch then leaves before its reservation, since the batch has the longer way.
	Alone bool
}

// Admit takes an open query through the three gates that can refuse it. id is nil if this stage has no ID to win for it.
//
// The cell works on the query while the registrars vote, so the ID usually costs no time. A refusal is a response, so a query
// that the host or the cell refuses must still win its ID.
func (s *Stage) Admit(now time.Duration, q *Query, id *ID) {
	q.stage, q.reserving, q.hasID = s, id != nil, id != nil
	switch {
	case q.Shed != nil: // 1. The host has no CPU or memory for it.
		q.call.Refuse(now)
	case id != nil && s.mayBeRepeat(q, id): // The cell waits for the third gate.
		q.deferred = true
		q.call.Defer(now)
	default: // 2. The cell scores it, or refuses it.
		q.call.Start(now)
	}
	if id != nil { // 3. The registrars grant its ID, or overrule the other two.
		s.reserve(q, id)
		if q.ended || q.deferred {
			s.reserver.Hurry()
		}
	}
}

// mayBeRepeat reports whether a query should win its ID before it takes machine time.
func (s *Stage) mayBeRepeat(q *Query, id *ID) bool {
	return id.Doubtful || s.repeats.Common(s.reserver, q.Deadline)
}

func (s *Stage) reserve(q *Query, id *ID) {
	handle := uint64(len(s.reserving))
	if n := len(s.unused); n > 0 {
		handle, s.unused = s.unused[n-1], s.unused[:n-1]
		s.reserving[handle] = q
	} else {
		s.reserving = append(s.reserving, q)
	}
	q.reserving, q.hasID, q.moved, s.reserver.WritesAtOnce = true, true, id.Moved, !id.Alone
	s.reserver.Reserve(id.Request, &q.hold, handle)
}

// decide takes the registrars' verdict. Any but Won ends the query at once, even if it has its scores.
func (s *Stage) decide(handle uint64, v registrar.Verdict) {
	q, now := s.reserving[handle], s.env.Now()
	s.reserving[handle], s.unused = nil, append(s.unused, handle)
	q.reserving = false
	if !q.moved {
		s.repeats.Note(v)
	}
	if v != registrar.Won {
		q.fail(now, failureOf[v])
		q.caller.Respond(now)
		return
	}
	q.caller.Won(q.ended)
	switch {
	case q.ended:
		q.settle(now)
	case q.deferred:
		q.call.Start(now)
	}
}
