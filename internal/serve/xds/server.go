// Package xds tells stock gRPC callers which gateways to call, by the discovery protocol that their libraries have built in.
//
// Its invariant is that a caller leaves a gateway for its silence, and never for its answers. The caller's xDS server pings every
// dispatcher, and lists only gateways that are ready. It can't report its own silence, or a broken path from the caller, so the
// caller also ejects a gateway at which every call fails. A library counts refusals as failures too, so the server holds that
// ejection off while a gateway says that it is giving them. See Session.heartbeat.
//
// The package does no I/O. A gateway gives a Server what it sees, and carries each Session's messages. journal/xds.md has the
// designs that lost.
package xds

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reweighEvery is the least time between two views that differ only in their weights.
const reweighEvery = 250 * time.Millisecond

// Server is what one dispatcher's sessions share. Its zero value has no view. It is safe on any goroutine.
type Server struct {
	view, bare      atomic.Pointer[View]
	changes         atomic.Uint64 // counts those of view and of groups
	news            atomic.Uint64 // counts those of them that can't wait: of the gateways, or their health
	sessions, seats atomic.Int64
	cancelling      atomic.Pointer[map[string]uint64]

	mu      sync.Mutex
	updated time.Time
	groups  map[group][]*Session // in the order that they joined
}

// group is the callers that choose among the same gateways.
type group struct {
	zone, target string
	bare         bool // see Caller
}

// Update takes what the dispatcher sees now, and keeps it if callers should hear of it. The caller must not change it afterwards.
func (s *Server) Update(v *View, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.view.Load()
	if old != nil && old.sameButForWeights(v) {
		if now.Sub(s.updated) < reweighEvery || old.weighsAlike(v) {
			return
		}
	}
	s.updated = now
	s.bare.Store(v.bare())
	s.view.Store(v)
	s.changes.Add(1)
	if old == nil || !old.sameGateways(v) {
		s.news.Add(1)
	}
}

// HasSessions reports whether any caller is being steered.
func (s *Server) HasSessions() bool { return s.sessions.Load() > 0 }

func (s *Server) join(g group, caller *Session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups == nil {
		s.groups = map[group][]*Session{}
	}
	s.groups[g] = append(s.groups[g], caller)
	s.seats.Add(1)
	s.changes.Add(1)
}

func (s *Server) leave(g group, caller *Session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.groups[g] = slices.DeleteFunc(s.groups[g], func(member *Session) bool { return member == caller })
	s.seats.Add(-1)
	if len(s.groups[g]) == 0 {
		delete(s.groups, g)
	}
	s.changes.Add(1)
}

// seatOf returns the place of a caller in a group that it has joined. Node IDs play no part, since all the pods that mount one
// bootstrap file have the same.
func (s *Server) seatOf(g group, caller *Session) seat {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seat{index: slices.Index(s.groups[g], caller), of: len(s.groups[g])}
}
