package xds

import (
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A library counts a call that it has cancelled as the gateway's failure. A gateway that hears of it isn't silent, so it says whose calls
// those were, and only callers on those hosts get quick heartbeats. Other callers can still leave it if they are cut off.

// LoneAfter is how long a connection can go without a success, before one failure may be all that a caller's round has.
const LoneAfter = judgeAfter / 3

// HostBits returns the peer of a connection as in wire.GatewayState.Cancelling. A caller on a gateway's own host may have another
// address at each gateway there, so all such callers also share a bit.
func HostBits(peer, local netip.Addr) uint64 {
	bits := uint64(2) << (xxhash.Sum64(peer.AsSlice()) % 63)
	if peer == local {
		bits |= 1
	}
	return bits
}

// SetCancelling takes what each gateway says of that, by its name. It is no part of a View, since it changes nobody's shares.
func (s *Server) SetCancelling(hosts map[string]uint64) { s.cancelling.Store(&hosts) }

// hasCancelled reports whether one of the caller's gateways names its host.
func (s *Session) hasCancelled() bool {
	hosts := s.server.cancelling.Load()
	return hosts != nil && slices.ContainsFunc(s.used, func(name string) bool { return (*hosts)[name]&s.caller.Host != 0 })
}
