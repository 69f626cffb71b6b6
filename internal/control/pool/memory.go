package pool

import "larkspur/internal/control/plan"

// DemandForMemory returns a rate whose pool has some memory, on at least so many machines. The planner knows only rates, so this is
// how a shared pool with little load gets room for its models.
//
// It goes by the limit for each GB of the healthy machines, or before there are any, of the type that does most for its price. If the
// planner's target then lacks memory, it goes by that target's mix. The figure only rises, so the two can't chase each other.
func (r *Reconciler) DemandForMemory(s *Settings, healthy plan.Pool, gigabytes float64, machines int) float64 {
	limits, types := r.Limits(s), s.Catalog.Types
	sum := func(p plan.Pool) (qps, memoryGB float64) {
		for i := range types {
			n := float64(p[types[i].Name])
			qps, memoryGB = qps+n*limits[i], memoryGB+n*types[i].MemoryGB
		}
		return qps, memoryGB
	}
	goBy := func(p plan.Pool) {
		if qps, memoryGB := sum(p); memoryGB > 0 {
			// No machine is rated for its whole limit, so the limit of one machine fewer calls for them all.
			forMachines := qps / float64(p.Machines()) * float64(machines-1)
			r.qpsPerGB = max(r.qpsPerGB, qps/memoryGB)
			r.qpsForMachines = max(r.qpsForMachines, forMachines)
		}
	}
	if r.qpsPerGB == 0 {
		r.qpsForMachines = 0
		goBy(healthy)
	}
	if r.qpsPerGB == 0 {
		best := 0
		for i := range types {
			if limits[i]*float64(types[best].Price) > limits[best]*float64(types[i].Price) {
				best = i
			}
		}
		goBy(plan.Pool{types[best].Name: 1})
	}
	if m := r.previous; m != nil {
		target := m.withOwn(m.Target.Pool)
		if _, has := sum(target); has < gigabytes || target.Machines() < machines {
			goBy(target)
		}
	}
	return max(r.qpsPerGB*gigabytes, r.qpsForMachines)
}
