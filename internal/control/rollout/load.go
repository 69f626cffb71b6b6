package rollout

import (
	"cmp"
	"slices"

	"larkspur/internal/control/pool"
)

// Demand returns the rate that the model's weights divide, given its traffic.
func (m *Model) Demand(t *pool.Traffic) float64 { return cmp.Or(t.DemandQPS, m.HoldQPS) }

// Needs returns the rate that a version must be rated for at its present weight. As in a demand, 0 may stand for all that it can be.
func (m *Model) Needs(t *pool.Traffic, v *Version) float64 { return m.needs(t, v, present) }

func (m *Model) needs(t *pool.Traffic, v *Version, weight func(*Version) int) float64 {
	if weight(v) > 0 && m.Demand(t) == 0 {
		return 0
	}
	const rounding = 1 + 1e-9 // so that a rating of exactly this gives the model no less than its demand
	return m.Demand(t)*min(1, m.share(v, weight)*rounding) + v.DemandQPS
}

// Planned returns the rate to provide a version's machines for.
func (m *Model) Planned(t *pool.Traffic, v *Version) (qps float64) {
	for _, weight := range m.plannedFor() {
		qps = max(qps, m.needs(t, v, weight))
	}
	if m.IsShadow(v) { // which it doesn't need, so only spare money buys it
		qps += max(1, v.Shadow*m.Demand(t))
	}
	return qps
}

// plannedFor returns the weights that machines are rented for. The old versions keep their machines while a canary is
// judged, so that a rollback then takes no time.
func (m *Model) plannedFor() []func(*Version) int {
	if m.Rollout.Phase == Canary || m.untried() {
		return []func(*Version) int{present, goal, before}
	}
	return []func(*Version) int{present, goal}
}

// Weighted reports whether a version has a share of its model's queries, or is meant to get one.
func (m *Model) Weighted(v *Version) bool {
	return slices.ContainsFunc(m.plannedFor(), func(weight func(*Version) int) bool { return weight(v) > 0 })
}

// WantsMachines reports whether a version has any load to be ready for.
func (m *Model) WantsMachines(v *Version) bool {
	return m.Weighted(v) || v.DemandQPS > 0 || v.Shadow > 0
}

// Rating returns the model's rating, from those of its versions.
func (m *Model) Rating(of func(*Version) pool.Rating) pool.Rating {
	var all pool.Rating
	for i := range m.Versions {
		all.Add(of(&m.Versions[i]))
	}
	all.QPS = m.RatedQPS(of)
	all.UnreservedQPS = m.rating(of, func(r pool.Rating) float64 { return r.UnreservedQPS })
	for i := range m.Versions {
		all.QPS += min(m.Versions[i].DemandQPS, of(&m.Versions[i]).QPS)
	}
	return all
}

// rating returns the load at which the first of a model's versions reaches its own rating. A version without machines
// leaves its weight to the heaviest that has some and may stand in, as clients do. If there is none, no load is answered in full.
func (m *Model) rating(of func(*Version) pool.Rating, qps func(pool.Rating) float64) float64 {
	var serving []*Version
	orphaned := 0.0
	for i := range m.Versions {
		if v := &m.Versions[i]; len(of(v).Healthy) > 0 && !m.IsApart(v) {
			serving = append(serving, v)
		} else {
			orphaned += m.share(v, present)
		}
	}
	slices.SortStableFunc(serving, func(a, b *Version) int { return b.Weight - a.Weight })
	heir := 0
	if orphaned > 0 {
		heir = slices.IndexFunc(serving, m.MayStandIn)
	}
	var holds []float64
	for i, v := range serving {
		if share := min(1, m.share(v, present)+orphaned*float64(count(i == heir))); share > 0 {
			holds = append(holds, max(0, qps(of(v))-v.DemandQPS)/share)
		}
	}
	if heir < 0 || holds == nil {
		return 0
	}
	return slices.Min(holds)
}

// Indispensable reports whether queries would fail if the version had no machine at all.
func (m *Model) Indispensable(v *Version) bool {
	leaving := m.Rollout.Active() && v.Goal == 0 && v.Weight < slices.Max(m.weights())
	return v.DemandQPS > 0 || (v.Weight > 0 && !leaving)
}

// RatedQPS returns the load that the versions' machines hold in queries that name no version.
func (m *Model) RatedQPS(of func(*Version) pool.Rating) float64 {
	return m.rating(of, func(r pool.Rating) float64 { return r.QPS })
}
