package scenario

import (
	"slices"

	"larkspur/internal/base/config"
)

// Client is one of a run's clients.
type Client struct {
	Tenant string
	Zone   string // empty if callers have no zones
	Flood  int    // its flood's place in Floods, or NoFlood
	// Share is its part of what its zone sends of the load, or of its flood. Callers without zones count as one zone.
	Share float64
}

// NoFlood is the Flood of a client that sends a share of the load.
const NoFlood = -1

// home is one tenant's callers in one zone.
type home struct {
	tenant, zone string
	traffic      float64 // the tenant's share of the load
	want, dealt  float64 // shares of the whole load
	clients      int
}

// AllClients lists the clients by their numbers: those of the load, and then each flood's.
func (s *Scenario) AllClients() []Client {
	clients := deal(s.Clients.shares(), s.homes(), NoFlood)
	for i, f := range s.Floods() {
		clients = append(clients, deal(Population{Count: f.Clients}.shares(), s.homesOf(f.Tenant, 1), i)...)
	}
	return clients
}

// homes lists where the load comes from.
func (s *Scenario) homes() (homes []*home) {
	for _, t := range s.Tenants {
		if traffic := s.Traffic[t.Name]; traffic > 0 {
			homes = append(homes, s.homesOf(t.Name, traffic)...)
		}
	}
	if homes == nil {
		return s.homesOf(config.DefaultTenant, 1)
	}
	return homes
}

func (s *Scenario) homesOf(tenant string, traffic float64) (homes []*home) {
	zones, shares := s.CallerZones(), s.highestZoneShares()
	if len(zones) == 0 {
		return []*home{{tenant: tenant, traffic: traffic, want: traffic}}
	}
	shares.ScaleTo(1, zones)
	for _, zone := range zones {
		homes = append(homes, &home{tenant: tenant, zone: zone, traffic: traffic, want: traffic * shares[zone]})
	}
	return homes
}

// deal gives each client, busiest first, to the home that lacks most of its traffic, and then scales the shares to fit.
// Every home gets a client, if there are enough.
func deal(shares []float64, homes []*home, flood int) []Client {
	chosen, open := make([]*home, len(shares)), slices.Clone(homes)
	isTaken := func(h *home) bool { return h.clients > 0 }
	empty := len(homes)
	for k, share := range shares {
		if len(shares)-k <= empty { // each of the rest must be some home's first
			open = slices.DeleteFunc(open, isTaken)
		}
		best := open[0]
		for _, h := range open {
			if h.want-h.dealt > best.want-best.dealt {
				best = h
			}
		}
		if !isTaken(best) {
			empty--
		}
		best.dealt += share
		best.clients++
		chosen[k] = best
	}
	clients := make([]Client, len(shares))
	for k, h := range chosen {
		clients[k] = Client{h.tenant, h.zone, flood, shares[k]}
		if len(homes) > 1 {
			clients[k].Share *= h.traffic / h.dealt
		}
	}
	return clients
}
