package host

import (
	"cmp"
	"slices"

	"larkspur/internal/config"
)

// cellSpan is how many cells share a host, and so over about how many times its share of the hosts a cell is spread.
const cellSpan = 2

// near returns the emptiest of the few hosts that are set aside for a machine's cell, or nil if there is no such choice.
// When every dispatcher talked to every host, no two packets shared a trip through a tunnel.
func (f *Fleet) near(machineType string, seat int) (best *member) {
	order := f.roster.Preference(machineType, seat)
	cells := cmp.Or(min(f.roster.Cells, len(order)), len(order))
	if cells <= cellSpan {
		return nil
	}
	cell := slices.IndexFunc(f.roster.Dispatchers, func(d config.Dispatcher) bool { return d == order[0] })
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
