package store

import (
	"cmp"
	"math"
)

// The mean cost moves in steps of meanCostStep times, so that the pool isn't planned again whenever a model's share moves.
const meanCostStep = 1.05

// speedOf returns a type's measured speed, and whether it has one. Costs are measured on the same batches. When a host turns faster
// both would show it for a while, and the rating would be too high, so beside costs a speed counts only if it is low.
func (s *Settings) speedOf(machineType string) (speed float64, measured bool) {
	speed, measured = s.Speeds[machineType]
	if s.SharesMachines && s.RealModel {
		speed = min(speed, 1)
	}
	return speed, measured
}

// MeanCost returns the cost of a shared pool's mean product, rounded up to a step.
func (s *Settings) MeanCost() float64 {
	products, work := 0.0, 0.0
	s.EachVersion(func(m *Model, v *ModelVersion) {
		if s.RealModel && m.WantsMachines(v) {
			qps := m.Planned(m.Traffic, v)
			products, work = products+qps*m.Traffic.Workload.MeanSize(), work+qps*WorkOf(m, v)
		}
	})
	if work == products {
		return 1
	}
	return math.Pow(meanCostStep, math.Ceil(math.Log(work/products)/math.Log(meanCostStep)))
}

// WorkOf returns how many products of the catalog's model a version's mean query is worth.
func WorkOf(m *Model, v *ModelVersion) float64 {
	return m.Traffic.Workload.MeanSize() * cmp.Or(v.Cost, 1)
}
