package host

import (
	"cmp"
	"slices"

	"larkspur/internal/base/config"
)

// cellSpan is how widely a cell's machines are spread: over that many times the cell's equal share of the hosts.
const cellSpan = 2

// choose returns the host that expects the machine, or else one near its cell, or else the emptiest. It must be in touch,
// and take the machine's zone.
func (f *Fleet) choose(name, machineType, zone string, seat int) (best *member) {
	hosts := slices.DeleteFunc(slices.Clone(f.hosts), func(m *member) bool { return !m.joined.Zone.Takes(zone) })
	wanted := f.forget(name)
	if wanted == nil && !f.Scatter && len(hosts) > 0 {
		wanted = f.near(hosts, machineType, seat)
	}
	load := func(m *member) float64 {
		if m == wanted {
			return 0
		}
		return m.load()
	}
	// Ties go by chance. In turn, seats would fall in step with hosts, and Scatter wouldn't spread a cell.
	first := f.env.Rand().IntN(max(len(hosts), 1))
	for i := range hosts {
		m := hosts[(first+i)%len(hosts)]
		if f.takesMachines(m) && (best == nil || load(m) < load(best)) {
			best = m
		}
	}
	return best
}

// forget returns the host that expected the machine, if any, which no longer does.
func (f *Fleet) forget(name string) *member {
	for _, m := range f.hosts {
		if m.coming[name] {
			delete(m.coming, name)
			return m
		}
	}
	return nil
}

// near returns the emptiest of the few hosts that are set aside for a machine's cell, or nil if there is no such choice.
// Where hosts are joined by tunnels, a packet costs much less if others go the same way.
func (f *Fleet) near(hosts []*member, machineType string, seat int) (best *member) {
	elsewhere := func(d config.Dispatcher) bool { return !hosts[0].joined.Zone.Takes(d.Zone) }
	order := slices.DeleteFunc(slices.Clone(f.membership.Preference(machineType, seat)), elsewhere)
	cells := cmp.Or(min(f.membership.Cells, len(order)), len(order))
	if cells <= cellSpan {
		return nil
	}
	cell := slices.Index(slices.DeleteFunc(slices.Clone(f.membership.Dispatchers), elsewhere), order[0])
	total := 0.0
	for _, m := range hosts {
		total += m.joined.Cores
	}
	// The hosts lie round a ring, each as long as its cores, and a cell has cellSpan of its equal parts.
	from, to, at := float64(cell), float64(cell+cellSpan), 0.0
	for _, m := range slices.Concat(hosts, hosts) {
		end := at + m.joined.Cores/total*float64(cells)
		overlaps := at < to && end > from
		if overlaps && (best == nil || m.load() < best.load()) {
			best = m
		}
		at = end
	}
	return best
}

func (m *member) load() float64 { return float64(m.machines+len(m.coming)+1) / m.joined.Cores }
