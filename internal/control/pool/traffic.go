package pool

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
)

// A model has three workloads, each a mix of queries with a delay. They are the same until the traffic or the network
// turns out to differ from what the operator said.
//
//   - The declared one is the operator's. With a fixed demand, the pool always holds it.
//   - The rated one, Traffic.Workload, is what the dispatchers have seen in the last seconds. The rating is for it.
//   - The planned one is what has lasted. Machines are rented and released for it.

// Traffic is the load that a pool is for.
type Traffic struct {
	// Workload is the mix that the rating assumes. The leader replaces it when the measured mix differs.
	Workload catalog.Workload `json:"workload"`
	// Declared is the workload that the operator stated, and Planned is the one that machines are rented for.
	// Each is nil until the leader first replaces Workload, which stands for both until then.
	Declared *catalog.Workload `json:"declared,omitempty"`
	Planned  *catalog.Workload `json:"planned,omitempty"`
	// DemandQPS is the rate to rent for; 0 asks for the most that the budget buys. With Auto it follows the load.
	DemandQPS float64 `json:"demand_qps,omitempty"`
	Auto      bool    `json:"auto,omitempty"`
	// Piped and Direct are set where pipelines send some of the queries. Direct then has the classes and the gaps that the operator stated,
	// and the declared workload has the pipelines' calls too. See piped.go.
	Piped  Piped             `json:"piped,omitzero"`
	Direct *catalog.Workload `json:"direct,omitempty"`
	// Floors are the least that an automatic demand may be at the times that they name.
	Floors schedule.Floors `json:"floors,omitempty"`
	// Reserve is what the leader keeps spare. Read it with Settings.ReserveState.
	Reserve *reserve.State `json:"reserve,omitempty"`
}

// DeclaredWorkload returns the workload that the operator stated.
func (t *Traffic) DeclaredWorkload() *catalog.Workload { return cmp.Or(t.Declared, &t.Workload) }

// PlannedWorkload returns the workload that machines are rented for.
func (t *Traffic) PlannedWorkload() *catalog.Workload { return cmp.Or(t.Planned, &t.Workload) }

// Separate gives the declared and planned workloads copies of their own, so that each of the three can change alone.
func (t *Traffic) Separate() {
	t.Declared, t.Planned = new(*t.DeclaredWorkload()), new(*t.PlannedWorkload())
}

// SetRated replaces the rated workload.
func (t *Traffic) SetRated(w catalog.Workload) {
	t.Separate()
	t.Workload = w
}

// SetPlanned replaces the planned workload. An automatic demand keeps its products a second.
func (t *Traffic) SetPlanned(w catalog.Workload) {
	t.Separate()
	if t.Auto {
		t.DemandQPS *= t.Planned.MeanSize() / w.MeanSize()
	}
	t.Planned = &w
}

// KeepsDeclared reports whether the pool must hold the declared workload at the demand, whatever arrives.
func (t *Traffic) KeepsDeclared() bool {
	return t.DemandQPS > 0 && !t.Auto && (!t.Piped.Auto || t.Piped.DirectQPS > 0)
}

// Feasible reports whether any type has a batch that is short enough for a deadline, given a delay.
func (s *Settings) Feasible(deadline time.Duration, delay catalog.Delay) bool {
	return plan.CheckDelayed(&s.Catalog, deadline, delay) == nil
}

// Servable returns a mix under a delay, without the classes for which the delay leaves no time. No pool would help those,
// and they would take the rating of the others to 0. If no class is left, it keeps them all.
func (s *Settings) Servable(w catalog.Workload, delay catalog.Delay) catalog.Workload {
	w.Delay = delay
	kept := slices.DeleteFunc(slices.Clone(w.Classes), func(c catalog.Class) bool { return !s.Feasible(c.Deadline, delay) })
	if len(kept) == 0 || len(kept) == len(w.Classes) {
		return w
	}
	total := 0.0
	for _, c := range kept {
		total += c.Share
	}
	for i := range kept {
		kept[i].Share /= total
	}
	w.Classes = kept
	return w
}

// forPlanning returns the situation with the planned workload in place of the rated one, so that nothing which chooses
// machines sees a change of traffic that hasn't lasted. Its declared workload is set only if there is a demand and
// the mix is another, and its planned one only if the mix or the delay is.
func (s *Situation) forPlanning() *Situation {
	p, planned, declared := *s, s.Settings.PlannedWorkload(), s.Settings.DeclaredWorkload()
	delay := planned.Delay
	if s.Shifting { // a weight leaves its version nothing to spare, so no machine may go that the rated delay needs
		delay = delay.AtLeast(s.Settings.Workload.Delay)
	}
	p.Settings.Workload, p.Settings.Planned, p.Settings.Declared = s.Settings.Servable(*planned, delay), nil, nil
	if w := &p.Settings.Workload; !s.Settings.Feasible(w.ShortestDeadline(), w.Delay) {
		w.Delay = declared.Delay // no pool helps while this lasts, so keep the one that will serve when it ends
	}
	if s.Settings.DemandQPS > 0 && !reflect.DeepEqual(p.Settings.Workload.Classes, declared.Classes) {
		p.Settings.Declared = declared
	}
	if w := p.Settings.Workload; w.Delay != declared.Delay || !reflect.DeepEqual(w.Classes, declared.Classes) {
		p.Settings.Planned = &w
	}
	return &p
}

// mayPass reports whether a situation for planning is based on a measured mix or delay, which may go as it came.
func (s *Situation) mayPass() bool { return s.Settings.Planned != nil }
