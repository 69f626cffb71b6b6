package holdings

import (
	"slices"

	"larkspur/internal/control/place"
)

// Loading reports whether any copy is on its way, as of the latest Place.
func (t *Tracker) Loading() bool {
	return slices.ContainsFunc(t.placed, func(m place.Machine) bool {
		return slices.ContainsFunc(m.Copies, func(c place.Copy) bool { return c.State == place.Loading })
	})
}

// Lacking returns the sound versions that have too few copies on the machines that stay, as of the latest Place. Each is true if it
// can't carry the load that it has, or is an arm on one machine, and false if it only isn't ready for more.
func (t *Tracker) Lacking() map[string]bool {
	const margin, nearly = 1.15, 0.99
	held, capacity, load := map[string]float64{}, 0.0, 0.0
	copies, arms := map[string]int{}, map[string]int{}
	for _, m := range t.placed {
		if m.Leaving {
			continue
		}
		capacity += m.Capacity
		for _, c := range m.Copies {
			if c.State == place.Held {
				held[c.ID] += m.Capacity
				copies[c.ID]++
			}
		}
	}
	for _, v := range t.divided {
		load += v.Load
		arms[v.Model]++
	}
	lacking := map[string]bool{}
	for id, v := range t.versions {
		overloaded := held[id] < nearly*v.Load*min(margin, capacity/max(1, load))
		overloaded = overloaded || (arms[v.Model] > 1 && v.Load > 0 && copies[id] < place.SafeCopies)
		if sound := v.failure == "" && !t.Barred(id); sound && (overloaded || v.ready < nearly*v.Planned) {
			lacking[id] = overloaded
		}
	}
	return lacking
}
