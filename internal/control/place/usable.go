package place

import (
	"cmp"
	"slices"
)

const (
	// loadingSpeed is what a machine is assumed to do while it loads, as a share of its capacity.
	loadingSpeed = 0.82
	// mayLack is the share of a usable load that may lack capacity. Without it, one small version would decide the whole pool's.
	mayLack = 0.004
)

// Usable returns the load that the machines can be sent just now, if each version keeps its share of that. It is under their capacity
// while they load, and while some hold only versions that have no work for them, as new machines do.
// It leaves out the versions that no machine holds.
func (d Division) Usable(versions []Version) float64 {
	var served []int
	load := 0.0
	for i, v := range versions {
		if v.Load > 0 && d.Capacity[i] > 0 {
			served, load = append(served, i), load+v.Load
		}
	}
	times := func(i int) float64 { return d.Capacity[i] / versions[i].Load }
	slices.SortFunc(served, func(a, b int) int { return cmp.Compare(times(a), times(b)) })
	most, shortLoad, shortCapacity := 0.0, 0.0, 0.0
	for _, i := range served {
		if most > 0 && most <= times(i) {
			break
		}
		shortLoad, shortCapacity = shortLoad+versions[i].Load, shortCapacity+d.Capacity[i]
		most = shortCapacity / (shortLoad - mayLack*load)
	}
	return most * load
}

// Sure returns the load that each version can count on while copies are still coming. Its Capacity is exact only for even arrivals.
// A burst needs time that its rivals leave, and they leave none while the pool is over its Usable load. So capacity beyond the
// version's share of that counts for less.
func (d Division) Sure(versions []Version) []float64 {
	const besideCalmRivals, besideCrowdedRivals = 0.9, 0.75
	load := rounding
	for _, v := range versions {
		load += v.Load
	}
	sure, times := make([]float64, len(versions)), d.Usable(versions)/load
	for i, v := range versions {
		sure[i] = max(besideCrowdedRivals*d.Capacity[i], besideCalmRivals*min(d.Capacity[i], times*v.Load))
	}
	return sure
}

// warm reports whether the machines that stay have loaded enough to carry the load, or about all that they ever will.
func (p *pool) warm(machines []Machine, versions []Version) bool {
	const nearlyAll, margin = 0.94, 1.1
	staying := slices.DeleteFunc(slices.Clone(machines), func(m Machine) bool { return m.Leaving })
	improves := func(r replica) bool { return r.state == Loading && !r.overdue && r.Load > 0 }
	if len(staying) == len(machines) || !slices.ContainsFunc(p.machines, func(m *machine) bool { return slices.ContainsFunc(m.copies, improves) }) {
		return true
	}
	load := 0.0
	for _, v := range versions {
		load += v.Load
	}
	return Divide(staying, versions).Usable(versions) >= min(nearlyAll*p.capacity, margin*load)
}
