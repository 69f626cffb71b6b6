package load

import (
	"cmp"
	"math"
	"slices"

	"larkspur/lab/scenario"
)

// seat is a client, or the part of one that a generator plays: every so many of its queries.
type seat struct {
	client          int
	part, parts     int
	scenario.Client // Share is the whole client's
}

func (s seat) load() float64 { return s.Share / float64(s.parts) }

// Clients returns those that one of a run's generators plays, wholly or in part.
func Clients(sc *scenario.Scenario, generator, generators int) (clients []int) {
	for _, s := range seatsFor(sc, generator, generators) {
		clients = append(clients, s.client)
	}
	return clients
}

// seatsFor returns a generator's seats. With the other generators in its zone, it shares that zone's clients of the load,
// and of each flood.
func seatsFor(s *scenario.Scenario, generator, generators int) (own []seat) {
	zones := s.GeneratorZones(generators)
	zone := zones[generator]
	place, peers := count(zones[:generator], zone), count(zones, zone)
	groups := make([][]seat, 1+len(s.Floods()))
	for number, c := range s.AllClients() {
		if group := &groups[c.Flood-scenario.NoFlood]; c.Zone == zone {
			*group = append(*group, seat{client: number, Client: c})
		}
	}
	for _, group := range groups {
		own = append(own, seatsOf(group, place, peers)...)
	}
	return own
}

func count(zones []string, zone string) (n int) {
	for _, other := range zones {
		if other == zone {
			n++
		}
	}
	return n
}

// seatsOf deals the clients, busiest first, each to the generator that has least. One that is more than a generator's
// share is cut into parts first: the busiest client alone can be more than a process can send.
func seatsOf(clients []seat, generator, generators int) (own []seat) {
	var all []seat
	for _, c := range clients {
		c.parts = max(1, int(math.Ceil(c.Share*float64(generators)-1e-9)))
		for c.part = range c.parts {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b seat) int { return cmp.Compare(b.load(), a.load()) })
	loads := make([]float64, generators)
	for _, s := range all {
		least := slices.Index(loads, slices.Min(loads))
		loads[least] += s.load()
		if least == generator {
			own = append(own, s)
		}
	}
	return own
}
