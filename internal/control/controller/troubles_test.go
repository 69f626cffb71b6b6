package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

var ailments = map[string]func(*config.Machine){
	"degraded": func(m *config.Machine) { m.Slow, m.Degraded = true, true },
	"too far":  func(m *config.Machine) { m.Degraded, m.TooSlow = true, true },
	"outlier":  func(m *config.Machine) { m.Outlier = true },
}

// ail gives the first n cheap machines an ailment, and returns their names.
func (r *rig) ail(n int, ailment func(*config.Machine)) []string {
	names := r.rented("cheap")[:n]
	r.ailments = map[string]func(*config.Machine){}
	for _, name := range names {
		r.ailments[name] = ailment
	}
	return names
}

func (r *rig) stillRented(names []string) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return r.live[name] == "" }))
}

func fixed(budget, machines int) store.Settings {
	s := settings(catalog.Money(budget), 0)
	s.Pool = plan.Pool{"cheap": machines}
	return s
}

func TestAnUnwellMachineIsReleasedOnlyOnceItsReplacementServes(t *testing.T) {
	for name, ailment := range ailments {
		for pool, s := range map[string]store.Settings{"demand": settings(100, 3000), "fixed": fixed(100, 10)} {
			t.Run(name+", "+pool, func(t *testing.T) {
				r := ready(t, s)
				before, rented, unwell := r.latest(), r.count(cloud.Rented), r.ail(3, ailment)
				r.await("replacements", 10*time.Second, func() bool { return r.count(cloud.Rented) == rented+3 })
				r.RunFor(10 * time.Second)
				r.nodes[r.leading()].Kill() // the next leader must not take them for spare machines
				r.RunFor(19 * time.Second)
				r.expect(r.count(cloud.Released) == 0, "a machine was released while they booted")
				r.await("the swap", 5*time.Second, func() bool { return r.stillRented(unwell) == 0 && r.steady() })
				r.expect(r.billed == before.Spend && r.latest().RatedQPS == before.RatedQPS, "the pool isn't as it was")
			})
		}
	}
}

func TestAnOutlierThatTheReserveCoversIsReplacedOnlyIfItStaysOne(t *testing.T) {
	s := settings(100, 3000)
	s.Reserve = &reserve.State{Share: 0.15, Phase: reserve.Holding, Wary: true}
	r := ready(t, s)
	rented := r.count(cloud.Rented)
	r.keepsItsPool(func() {
		r.ail(2, ailments["outlier"])
		r.RunFor(fleet.CoveredAfter - 10*time.Second)
	})
	r.await("replacements", 20*time.Second, func() bool { return r.count(cloud.Rented) == rented+2 })
}

func TestABadSpellThatMovesToOtherMachinesReplacesNone(t *testing.T) {
	s := settings(100, 3000)
	s.Reserve = &reserve.State{Share: 0.15, Phase: reserve.Holding, Wary: true}
	r := ready(t, s)
	r.keepsItsPool(func() {
		n := len(r.live) / 10 // the reserve covers that many, but not twice as many
		r.ail(n, ailments["outlier"])
		r.RunFor(30 * time.Second)
		names := r.ail(2*n, ailments["outlier"])
		r.RunFor(3 * time.Second)
		for _, name := range names[:n] {
			r.ailments[name] = func(*config.Machine) {}
		}
		r.RunFor(30 * time.Second)
	})
}

func TestAnUnwellMachineGoesFirstOnlyForWantOfMoney(t *testing.T) {
	r := ready(t, fixed(11, 10))
	unwell := r.ail(3, ailments["degraded"])
	r.RunFor(15 * time.Second)
	r.expect(r.stillRented(unwell) == 1 && len(r.live) == 11, "with room for one more, %d of three stay", r.stillRented(unwell))

	s := fixed(100, 10)
	s.Catalog.Types[1].MaxCount = 10
	r = ready(t, s)
	r.keepsItsPool(func() {
		r.ail(3, ailments["degraded"])
		r.RunFor(time.Minute)
	})
}

func TestATroubleThatMostShareChangesNoMachine(t *testing.T) {
	t.Parallel()
	for name, ailment := range ailments {
		for _, s := range []store.Settings{fixed(10, 10), fixed(100, 10), settings(10, 0)} {
			t.Run(name, func(t *testing.T) {
				r := ready(t, s)
				before := r.latest().RatedQPS
				r.keepsItsPool(func() {
					r.ail(6, ailment)
					r.RunFor(2 * time.Minute)
					r.ail(6, func(*config.Machine) {})
					r.await("the first rating", time.Second, func() bool { return r.latest().RatedQPS == before })
					r.RunFor(time.Minute)
				})
			})
		}
	}
}

func TestAPoolThatIsAllSilentIsKeptWhileItsReplacementsBoot(t *testing.T) {
	r := ready(t, fixed(100, 10))
	before, names := r.latest().RatedQPS, r.rented("cheap")
	for _, name := range names {
		r.frozen[name] = true
	}
	r.RunFor(20 * time.Second)
	r.expect(len(r.live) == 20, "%d machines are rented", len(r.live))
	clear(r.frozen)
	r.await("the first rating", time.Second, func() bool { return r.latest().RatedQPS == before })
	r.await("the first pool", 20*time.Second, func() bool { return r.steady() && r.stillRented(names) == 10 })
}
