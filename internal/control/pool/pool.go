// Package pool decides which machines one pool should have, and what they are rated for. A pool is a set of machines that is
// planned and rented together, for one workload and one demand.
//
// Its invariant is that every choice is a function of a Situation, which is a value that shares nothing that changes. The package
// sees no saved state, no other pool and no machine's name, so a choice can be worked out off the node's goroutine, and need not
// be worked out again while the situation stays equal.
package pool

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
)

// Settings are what a pool is planned from. Their slices and maps are never changed in place.
type Settings struct {
	Traffic
	Budget  catalog.Money // the most that this pool may cost
	Catalog catalog.Catalog
	Policy  string
	InTime  float64   // the share of queries in time to aim for, or 0 for the default
	Pool    plan.Pool // if set, it is rented instead of the planner's choice
	// Speeds holds the measured capacity of each type that differs from its profile, as a multiple of it.
	Speeds map[string]float64
	// Retiring names the types of which no more are rented.
	Retiring []string
	// These are as in plan.Request.
	ClientZones catalog.ZoneShares
	InsureZone  bool
	Sharing     plan.Sharing
	Minor       bool
	Staging     time.Duration
	// MinZones is the fewest zones to have machines in, where the pool is one model's own.
	MinZones int
	// Usual is the mix of most of a shared pool's models. It is nil unless a few others make the whole mix far harder.
	Usual *catalog.Workload
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

func money(n int) catalog.Money { return catalog.Money(n) }

// inheritedReserve is the reserve, as a share of the rating, of settings that an older release saved on hosts with
// jitter. It is no less than their pool has, so that an upgrade releases nothing before it has measured.
const inheritedReserve = 0.06

// InTimeTarget returns the share of queries in time that the reserve aims for.
func (s *Settings) InTimeTarget() float64 { return cmp.Or(s.InTime, reserve.DefaultInTime) }

// ReserveState returns the reserve in force. The baseline policies keep none.
func (s *Settings) ReserveState() reserve.State {
	switch {
	case plan.FirstReserve(s.Policy) == 0:
		return reserve.State{Phase: reserve.Holding}
	case s.Reserve != nil && s.Reserve.Phase != "" && s.Sharing.Models > 0:
		// The reserve of a shared pool also covers rollouts, and a quiet model's misses hardly show in the whole pool's.
		state := *s.Reserve
		state.Share = max(state.Share, plan.StartingReserve)
		return state
	case s.Reserve != nil:
		return *s.Reserve
	case s.PlannedWorkload().Delay.Jitter > 0:
		return reserve.State{Share: inheritedReserve, Phase: reserve.Starting}
	}
	return reserve.Initial()
}

// Check rejects settings that nothing can be planned from.
func (s *Settings) Check() error {
	if s.DemandQPS < 0 || math.IsNaN(s.DemandQPS) || math.IsInf(s.DemandQPS, 0) {
		return fmt.Errorf("the demand is %v queries a second", s.DemandQPS)
	}
	for _, t := range s.Catalog.Types {
		if t.Price < 0 || t.Slots < 1 || len(t.Curve) == 0 {
			return fmt.Errorf("type %q needs a curve, a slot, and a price that isn't negative", t.Name)
		}
	}
	for _, class := range s.DeclaredWorkload().Classes {
		if err := plan.CheckDeadline(&s.Catalog, class.Deadline); err != nil {
			return err
		}
	}
	return nil
}

// Lasting returns the types that aren't retiring.
func (s *Settings) Lasting() *catalog.Catalog {
	return s.Only(func(t *catalog.Type) bool { return !slices.Contains(s.Retiring, t.Name) })
}

// Only returns the types that pass a test.
func (s *Settings) Only(keep func(*catalog.Type) bool) *catalog.Catalog {
	return &catalog.Catalog{Types: slices.DeleteFunc(slices.Clone(s.Catalog.Types), func(t catalog.Type) bool { return !keep(&t) })}
}
