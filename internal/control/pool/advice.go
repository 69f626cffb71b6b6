package pool

import (
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// Advice is what one pool should have, whoever starts its machines.
type Advice struct {
	Machines plan.Pool
	RatedQPS float64

	asked       *Situation
	protocol    catalog.Protocol
	dispatchers int // for that protocol, or 0 until it has been worked out
}

// Advice returns the target of some moves, with the operator's own machines.
func (m *Moves) Advice() *Advice {
	return &Advice{Machines: m.withOwn(m.Target.Pool), RatedQPS: m.Target.RatedQPS, asked: m.Situation}
}

// Advise returns the pool that the leader would move to if it could rent every type. It starts from some machines, so that a near
// tie swaps none, and ignores the situation's stock. It takes as long as any plan, so call it away from the node's goroutine.
func Advise(asked *Situation, from plan.Pool) *Advice {
	s := asked.forPlanning()
	s.Stock = nil
	for _, t := range s.Settings.Catalog.Types {
		n := min(from[t.Name], Stock{}.Room(&t, s.Settings.Budget))
		s.Stock = append(s.Stock, Stock{Serving: n, HeldPrice: money(n) * t.Price, SoldOut: slices.Contains(s.Settings.Retiring, t.Name)})
	}
	p := s.successor()
	return &Advice{Machines: p.Pool, RatedQPS: p.RatedQPS, asked: asked}
}

// Answers reports whether the advice, which may be nil, was given for a situation.
func (a *Advice) Answers(s *Situation) bool { return a != nil && reflect.DeepEqual(a.asked, s) }

// Dispatchers returns how many the planner would give the machines, if they were the whole cluster.
func (a *Advice) Dispatchers(protocol catalog.Protocol) int {
	if len(a.Machines) > 0 && (a.dispatchers == 0 || a.protocol != protocol) {
		r := a.asked.Request()
		r.Dispatchers, r.Zones, r.Protocol = 0, nil, protocol
		a.protocol, a.dispatchers = protocol, plan.Arrange(r, a.Machines).Dispatchers
	}
	return a.dispatchers
}
