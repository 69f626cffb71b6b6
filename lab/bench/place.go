package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
)

// appetites lists the roles in the order that they are placed, with the cores that are kept for each process.
// A dispatcher or a load generator is one busy thread, and the kernel's work on its sockets.
var appetites = []struct {
	role  node.Role
	cores float64
}{{node.Controller, 0.25}, {node.Registrar, 0.5}, {node.Cloud, 0.1}, {node.Dispatcher, 1.25}, {node.Client, 1.25}}

// layout says where everything runs. Hosts are known by their place in the list that it was made from.
type layout struct {
	hosts       map[node.Role][]int // of each process
	workerCores []float64           // of each host
}

func profilesOf(crew *host.Crew) (profiles []host.Profile) {
	for _, r := range crew.Remotes {
		profiles = append(profiles, r.Profile)
	}
	return profiles
}

// place spreads each role's processes over the hosts that take it in their zones, and leaves the cores that remain to workers.
func place(hosts []host.Profile, counts map[node.Role]int, zoneOf func(role node.Role, index int) string) (layout, error) {
	l := layout{hosts: map[node.Role][]int{}, workerCores: make([]float64, len(hosts))}
	used := make([]float64, len(hosts))
	for _, a := range appetites {
		same := make([]int, len(hosts))
		fullness := func(i int) float64 { return (used[i] + a.cores) / float64(hosts[i].Cores) }
		for index := range counts[a.role] {
			takers, err := takers(hosts, a.role, zoneOf(a.role, index))
			if err != nil {
				return l, err
			}
			best := slices.MinFunc(takers, func(i, j int) int {
				// Two of a quorum on one host would fail together.
				if (a.role == node.Controller || a.role == node.Registrar) && same[i] != same[j] {
					return same[i] - same[j]
				}
				return cmp.Compare(fullness(i), fullness(j))
			})
			used[best], same[best], l.hosts[a.role] = used[best]+a.cores, same[best]+1, append(l.hosts[a.role], best)
		}
	}
	if counts[node.Cloud] == 0 {
		return l, nil
	}
	for i, h := range hosts {
		if h.Runs(node.Worker) {
			l.workerCores[i] = math.Max(float64(h.Cores)-used[i], 0)
		}
	}
	if slices.Max(l.workerCores) >= 1 {
		return l, nil
	}
	// No core is free, as on a laptop, so workers share them all.
	takers, err := takers(hosts, node.Worker, "")
	for _, i := range takers {
		l.workerCores[i] = float64(hosts[i].Cores)
	}
	return l, err
}

// takers lists the hosts for a role in a zone: those that name it, or else those that take any.
func takers(hosts []host.Profile, role node.Role, zone string) ([]int, error) {
	var named, open []int
	for i, h := range hosts {
		switch {
		case !h.Zone.Takes(zone):
		case len(h.Roles) == 0:
			open = append(open, i)
		case h.Runs(role):
			named = append(named, i)
		}
	}
	if len(named) > 0 {
		return named, nil
	}
	if len(open) == 0 && zone != "" {
		return nil, fmt.Errorf("no host of zone %s takes the role %s", zone, role)
	}
	if len(open) == 0 {
		return nil, fmt.Errorf("no host takes the role %s", role)
	}
	return open, nil
}
