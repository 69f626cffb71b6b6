package host

import (
	"cmp"
	"slices"

	"larkspur/internal/base/config"
)

// cellSpan is how widely a cell's machines are spread: over that many times the cell's equal share of the hosts.
const cellSpan = 2

// choose returns the host that expects the machine, or else one near its cell, or else the emptiest. It must be in touch.
func (f *Fleet) choose(name, machineType string, seat int) (best *member) {
	wanted := f.forget(name)
	if wanted == nil && !f.Scatter {
		wanted = f.near(machineType, seat)
	}
	load := func(m *member) float64 {
		if m == wanted {
			return 0
		}
		return m.load()
	}
	// Ties go by chance. In turn, seats would fall in step with hosts, and Scatter wouldn't spread a cell.
	first := f.env.Rand().IntN(max(len(f.hosts), 1))
	for i := range f.hosts {
		m := f.hosts[(first+i)%len(f.hosts)]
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
func (f *Fleet) near(machineType string, seat int) (best *member) {
	order := f.membership.Preference(machineType, seat)
	cells := cmp.Or(min(f.membership.Cells, len(order)), len(order))
	if cells <= cellSpan {
		return nil
	}
	cell := slices.IndexFunc(f.membership.Dispatchers, func(d config.Dispatcher) bool { return d == order[0] })
	total := 0.0
	for _, m := range f.hosts {
		total += m.joined.Cores
	}
	// The hosts lie round a ring, each as long as its cores, and a cell has cellSpan of its equal parts.
	from, to, at := float64(cell), float64(cell+cellSpan), 0.0
	for _, m := range slices.Concat(f.hosts, f.hosts) {
		end := at + m.joined.Cores/total*float64(cells)
		if at < to && end > from && (best == nil || m.load() < best.load()) {
			best = m
		}
		at = end
	}
	return best
}

func (m *member) load() float64 { return float64(m.machines+len(m.coming)+1) / m.joined.Cores }
