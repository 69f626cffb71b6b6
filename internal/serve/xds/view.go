package xds

import (
	"math"
	"net/netip"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// weightTolerance is the share by which a weight may be off before callers are told. Gateways pass on the difference.
const weightTolerance = 0.03

// Health is what a dispatcher knows of a gateway. A lower one is better.
type Health int

// Callers get the gateways of the best health that any has. So a server that is cut off from the others, and isn't ready
// itself, still sends its callers to them. If they are dead instead, see endWithSelf.
const (
	Ready Health = iota
	Silent
	NotReady
)

// Gateway is one dispatcher's gRPC port.
type Gateway struct {
	Name, Zone string
	Addr       netip.AddrPort
	Health     Health
	Erring     bool    // as in wire.GatewayState
	Weight     float64 // of its cell, or 0 if it has no machines
}

// View is the cluster as one dispatcher sees it.
type View struct {
	Self     string    // that dispatcher's name
	Gateways []Gateway // at least one
	Snapshot *config.Snapshot
}

func (v *View) sameButForWeights(other *View) bool {
	return v.Snapshot == other.Snapshot && v.sameGateways(other)
}

// sameGateways ignores their weights.
func (v *View) sameGateways(other *View) bool {
	return slices.EqualFunc(v.Gateways, other.Gateways, func(a, b Gateway) bool {
		a.Weight = b.Weight
		return a == b
	})
}

func (v *View) weighsAlike(other *View) bool {
	return slices.EqualFunc(v.Gateways, other.Gateways, func(a, b Gateway) bool {
		return math.Abs(a.Weight-b.Weight) <= weightTolerance*a.Weight
	})
}

// candidates returns the gateways that share a group's load. The zone comes before the model: a gateway passes on what its
// zone can't answer, so such a query crosses once, and is counted where it came from.
func (v *View) candidates(g group) []Gateway {
	holders := v.holders(g.target)
	gateways := prefer(v.healthiest(), func(w Gateway) bool { return g.zone != "" && w.Zone == g.zone })
	gateways = prefer(gateways, func(w Gateway) bool { return holders[w.Name] })
	return weighStandbys(gateways)
}

// spares returns the gateways that a caller in a zone turns to once all of its own have failed. Its server has then most
// likely failed too, or it would have sent others. So they are those least likely to have gone with the server.
// That comes before the caller's zone, or a caller whose server is in that zone would have no way out of it.
func (v *View) spares(zone string) []Gateway {
	serverZone := ""
	if i := slices.IndexFunc(v.Gateways, v.isSelf); i >= 0 {
		serverZone = v.Gateways[i].Zone
	}
	gateways := prefer(v.healthiest(), func(w Gateway) bool { return !v.isSelf(w) })
	gateways = prefer(gateways, func(w Gateway) bool { return w.Zone != serverZone })
	gateways = prefer(gateways, func(w Gateway) bool { return zone != "" && w.Zone == zone })
	return weighStandbys(gateways)
}

// endWithSelf makes the server's own gateway the last of a caller's spares, since it is the only one that the caller is known to
// reach. Every other may be dead: the server hears of a death late, and prefers silent gateways to itself while it isn't ready.
// A library that has only dead gateways fails every call.
func (v *View) endWithSelf(spares []share) []share {
	i := slices.IndexFunc(v.Gateways, v.isSelf)
	if i < 0 || slices.ContainsFunc(spares, func(s share) bool { return s.name == v.Self }) {
		return spares
	}
	self := v.Gateways[i]
	return append(spares, share{name: self.Name, zone: self.Zone, addr: self.Addr, parts: wholeShare, priority: 1})
}

func (v *View) isSelf(w Gateway) bool { return w.Name == v.Self }

func (v *View) healthiest() []Gateway {
	best := NotReady
	for _, w := range v.Gateways {
		best = min(best, w.Health)
	}
	return prefer(v.Gateways, func(w Gateway) bool { return w.Health == best })
}

// holders returns the names of the dispatchers that hold a listed model's machines. For any other name it returns none.
func (v *View) holders(model string) map[string]bool {
	routes := config.Routes{Models: v.Snapshot.Models}
	listed := routes.Model(model)
	if model == "" || listed == nil || listed.Open() {
		return nil
	}
	names := map[string]bool{}
	for _, version := range listed.Versions {
		if version.Weight == 0 {
			continue
		}
		members := v.Snapshot.Membership.For(catalog.ModelID{Model: listed.Name, Version: version.Version}.String())
		for _, d := range members.Dispatchers[:members.CellCount()] {
			names[d.Name] = true
		}
	}
	return names
}

// prefer returns a new list of the gateways that pass a test, or of all if none does.
func prefer(gateways []Gateway, passes func(Gateway) bool) []Gateway {
	kept := slices.Clone(gateways)
	if !slices.ContainsFunc(kept, passes) {
		return kept
	}
	return slices.DeleteFunc(kept, func(w Gateway) bool { return !passes(w) })
}

// weighStandbys gives each gateway without machines the mean weight of the others. The rating counts on its CPU to read
// requests, which is most of a dispatcher's work.
func weighStandbys(gateways []Gateway) []Gateway {
	total, cells := 0.0, 0.0
	for _, w := range gateways {
		if w.Weight > 0 {
			total += w.Weight
			cells++
		}
	}
	mean := 1.0
	if cells > 0 {
		mean = total / cells
	}
	for i := range gateways {
		if gateways[i].Weight == 0 {
			gateways[i].Weight = mean
		}
	}
	return gateways
}
