package place

import "slices"

// Utmost returns the load that the machines could be sent if it rose to fill them. That can be more than their present division's
// Usable, which leaves a zone's new machines idle while they load, as long as the other zones can carry the load.
func Utmost(machines []Machine, versions []Version) float64 {
	var capacity, load float64
	for i := range machines {
		capacity += machines[i].presentCapacity()
	}
	for _, v := range versions {
		load += v.Load
	}
	full := slices.Clone(versions)
	for i := range full {
		if load > 0 && capacity > load {
			full[i].Load *= capacity / load
			full[i].Planned *= capacity / load
		}
	}
	return Divide(machines, full).Usable(full)
}
