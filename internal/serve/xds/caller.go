package xds

import (
	"crypto/subtle"
	"net/netip"
	"slices"

	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"

	"larkspur/internal/base/config"
)

// KeyField is where a bootstrap file has the discovery key, in its node's metadata. Every library sends that with its first request.
const KeyField = "larkspur_discovery_key"

// Caller is what a gateway knows of the peer that opens a session.
//
// One that isn't trusted, and shows no key, learns only what a name for all the dispatchers would tell it: addresses that take
// queries. It is told no names, zones or weights, and its own zone and target make no difference.
type Caller struct {
	Trusted bool       // it is on loopback, or has shown a token
	Key     string     // by which it can become so
	Reached netip.Addr // this host's end of its connection
}

// Trusted reports whether the caller is, or has shown the key.
func (s *Session) Trusted() bool { return s.caller.Trusted }

// introduce takes the node of the first request. A wrong key is as good as none, so that a new client token stops no caller.
func (s *Session) introduce(node *core.Node) {
	key := node.GetMetadata().GetFields()[KeyField].GetStringValue()
	if key != "" && subtle.ConstantTimeCompare([]byte(key), []byte(s.caller.Key)) == 1 {
		s.caller.Trusted = true
	}
	if s.caller.Trusted {
		s.zone = node.GetLocality().GetZone()
	}
}

// groupOf returns the group in which the caller chooses gateways for a target.
func (s *Session) groupOf(target string) group {
	if !s.caller.Trusted {
		return group{target: target, bare: true}
	}
	return group{zone: s.zone, target: target}
}

// bare returns the view that a caller which isn't trusted is served from.
func (v *View) bare() *View {
	bare := &View{Snapshot: new(config.Snapshot)}
	for _, w := range v.Gateways {
		bare.Gateways = append(bare.Gateways, Gateway{Name: w.Addr.String(), Addr: w.Addr, Health: w.Health, Erring: w.Erring})
		if v.isSelf(w) {
			bare.Self = w.Addr.String()
		}
	}
	return bare
}

// reachable gives the gateways on this host the address by which the caller has reached it. To a caller on another host,
// a loopback address would mean its own.
func (c *Caller) reachable(shares []share) []share {
	if !c.Reached.IsValid() || c.Reached.IsLoopback() {
		return shares
	}
	var kept []share
	for _, s := range shares {
		if s.addr.Addr().IsLoopback() {
			s.addr = netip.AddrPortFrom(c.Reached, s.addr.Port())
		}
		if !slices.ContainsFunc(kept, func(other share) bool { return other.addr == s.addr }) { // a library rejects a list that repeats one
			kept = append(kept, s)
		}
	}
	return kept
}
