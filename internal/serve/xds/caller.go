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
// One that isn't trusted, and shows no key, is told only of the gateway that it has reached. Its calls then come here. Once its host has
// shown a token on those, it is steered like any other, though it is told no names or zones.
type Caller struct {
	Trusted bool       // it is on loopback, or has shown a token
	Key     string     // by which it can become so
	Reached netip.Addr // this host's end of its connection
	Host    uint64     // from HostBits
}

// Trusted reports whether the caller is, or has shown the key.
func (s *Session) Trusted() bool { return s.caller.Trusted }

// introduce takes the node of the first request. A wrong key is as good as none, so that a new client token stops no caller.
func (s *Session) introduce(node *core.Node) {
	key := node.GetMetadata().GetFields()[KeyField].GetStringValue()
	if key != "" && subtle.ConstantTimeCompare([]byte(key), []byte(s.caller.Key)) == 1 {
		s.caller.Trusted = true
	}
	s.zone, s.listsServers = node.GetLocality().GetZone(), listsServers(node)
}

// Steered reports whether the caller is told of other gateways.
func (s *Session) Steered() bool { return s.caller.Trusted || s.vouched }

// Vouch says that the caller's host has shown a token.
func (s *Session) Vouch() {
	s.vouched, s.endpoints.owed = true, len(s.endpoints.names) > 0
}

// groupOf returns the group in which the caller chooses gateways for a target.
func (s *Session) groupOf(target string) group {
	if !s.Steered() {
		return group{target: target, bare: true}
	}
	return group{zone: s.zone, target: target}
}

// bare returns the view of a caller that isn't steered. A server that isn't listed itself names one other.
func (v *View) bare() *View {
	only := v.healthiest()[0]
	if i := slices.IndexFunc(v.Gateways, v.isSelf); i >= 0 {
		only = v.Gateways[i]
	}
	return &View{Self: only.Name, Gateways: []Gateway{only}, Snapshot: new(config.Snapshot)}
}

// shown returns the shares as the caller may see them.
func (c *Caller) shown(shares []share) []share {
	shares = c.reachable(shares)
	for i := 0; !c.Trusted && i < len(shares); i++ {
		shares[i].name, shares[i].zone = shares[i].addr.String(), ""
	}
	return shares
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
