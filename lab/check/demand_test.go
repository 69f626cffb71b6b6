package check

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

func TestLoweringTheRatingIsNoWayOut(t *testing.T) {
	// From 10 s until it is back, the rating is 900 and the excess is refused at once. The load and the demand are 1,000.
	lowered := func(back time.Duration, cause func(*run)) func(*run) {
		return func(r *run) {
			r.Run.Scenario.DemandQPS, r.Run.Scenario.Actual.Types[0].Boot = 1000, 10*s
			r.Save(10*s, 900, 40)
			r.Save(back, 1000, 40)
			r.Each(11, 10*s, back, shed)
			cause(r)
		}
	}
	kill := func(role node.Role, victims ...string) func(*run) {
		return func(r *run) { fault(r, record.Kill, role, 10*s, 50*s, victims...) }
	}
	oneDies := kill(node.Worker, recordtest.Machine(0))
	replaced := func(r *run) { oneDies(r); r.Rent(40, 12*s).Ended = 13 * s }
	event := func(e scenario.Event, also func(*run)) func(*run) {
		return func(r *run) { r.Run.Scenario.Events = append(r.Run.Scenario.Events, e); also(r) }
	}
	noted := func(kind record.Kind) func(*run) { return func(r *run) { fault(r, kind, node.Worker, 10*s, 55*s) } }
	missed := breaks(InTimeQueries, InTimeProduct, InTimeGroup)
	tryPlants(t, []plant{
		{"for no cause", lowered(30*s, func(*run) {}), missed},
		{"under automatic demand", lowered(30*s, func(r *run) { r.Run.Scenario.AutoDemand = true }), nil},
		{"with load above the demand", lowered(30*s, func(r *run) { r.Run.Scenario.DemandQPS = 900 }), nil},
		{"for 20 s after a kill", lowered(30*s, oneDies), nil},
		{"for longer", lowered(40*s, oneDies), missed},
		{"while a replacement boots", lowered(40*s, replaced), nil},
		{"while one that was already on its way boots", lowered(40*s, func(r *run) {
			oneDies(r)
			early := r.Rent(40, 5*s)
			early.Booted, early.Ended = 15*s, 15*s
		}), nil},
		{"after it has", lowered(50*s, replaced), missed},
		{"after a noise start that opens a window", lowered(30*s, func(r *run) { noisyFrom(r, 10*s, 0).Frozen = 0.03 }), nil},
		{"after one that doesn't", lowered(30*s, func(r *run) { noisyFrom(r, 10*s, 0).Frozen = 0.02 }), missed},
		{"after a notice", lowered(30*s, noted(record.Reclaim)), nil},
		{"after a new budget", lowered(30*s, func(r *run) { fault(r, record.Budget, "", 10*s, 10*s).Amount = recordtest.Budget }), nil},
		{"after a change of classes", lowered(30*s, func(r *run) {
			r.Run.Scenario.Events = []scenario.Event{{At: 10 * s, Classes: r.Run.Scenario.Workload.Classes}}
		}), nil},
		{"after a graceful restart", lowered(30*s, noted(record.Restart)), missed},
		{"while the cloud is dead", lowered(50*s, kill(node.Cloud, "cloud")), nil},
		{"while the majority is", lowered(50*s, kill(node.Controller, "c1", "c2")), nil},
		{"while one controller is", lowered(50*s, kill(node.Controller, "c1")), missed},
		{"while every dispatcher is", lowered(50*s, kill(node.Dispatcher, "d0", "d1")), nil},
		{"while one is", lowered(50*s, kill(node.Dispatcher, "d0")), missed},
		{"while the type is sold out", lowered(50*s, event(scenario.Event{At: 10 * s, Reclaim: &scenario.Reclaim{Type: "box", SoldOutFor: 40 * s}}, oneDies)), nil},
		{"while the budget can't pay the price", lowered(50*s, event(scenario.Event{At: 10 * s, Price: &scenario.Price{Type: "box", Price: 2 * catalog.Dollar}}, oneDies)), nil},
		{"while slow machines fill the quota", lowered(50*s, func(r *run) {
			r.Run.Scenario.Actual.Types[0].MaxCount = 40
			fault(r, record.Slow, node.Worker, 10*s, 50*s, machines(0, 8)...).Factor = 2
		}), nil},
		{"while the quota has room beside them", lowered(50*s, func(r *run) {
			fault(r, record.Slow, node.Worker, 10*s, 50*s, machines(0, 8)...).Factor = 2
		}), missed},
	})
}

func TestNeededMachinesAreNotReleased(t *testing.T) {
	// At 20 s the pool drops its last machines, and is rated for queries of one product. 36 have a limit of the demand.
	keep := func(n int, cause func(*run)) func(*run) {
		return func(r *run) {
			r.Run.Scenario.DemandQPS = 1000
			r.Save(20*s, float64(n)*2500, n).Workload = catalog.Workload{Classes: []catalog.Class{
				{Share: 1, Deadline: recordtest.Deadline, Sizes: []catalog.Size{{Products: 1, Weight: 1}}},
			}}
			for i := n; i < 40; i++ {
				r.Facts.Ledger[i].Ended = 21 * s
			}
			cause(r)
		}
	}
	nothing := func(*run) {}
	hit := func(kind record.Kind, victims []string) func(*run) {
		return func(r *run) { fault(r, kind, node.Worker, 15*s, 40*s, victims...) }
	}
	// The budget is $40 from the start if it is tight, so the pool spends all of it.
	ailing := func(tight bool, f record.Fault) func(*run) {
		return func(r *run) {
			f.Role, f.At = node.Worker, 15*s
			r.Facts.Faults = append(r.Facts.Faults, f)
			if tight {
				r.Facts.Versions[0].Budget, r.Facts.Versions[1].Budget = 40*catalog.Dollar, 40*catalog.Dollar
			}
		}
	}
	slow := func(from int, until time.Duration) record.Fault {
		return record.Fault{Kind: record.Slow, Factor: 1.01, Until: until, Nodes: machines(from, 40)}
	}
	delayed := func(from int) record.Fault {
		return record.Fault{Kind: record.Noise, Delay: ms, Until: 40 * s, Nodes: machines(from, 40)}
	}
	warned := func(until time.Duration) record.Fault {
		return record.Fault{Kind: record.Reclaim, Until: until, Nodes: machines(30, 40)}
	}
	// A pool that is short of its demand rents a machine in place of those that go.
	swapped := func(demand float64, tight bool) func(*run) {
		return func(r *run) {
			ailing(tight, slow(40, 40*s))(r)
			r.Run.Scenario.DemandQPS = demand
			r.Rent(40, 22*s).Booted = node.Never
			r.Facts.Versions[1].Add(recordtest.Machine(40), "box", catalog.Dollar, "booting")
		}
	}
	replace := func(booted time.Duration) func(*run) {
		return func(r *run) {
			v := &r.Facts.Versions[1]
			for i := 40; i < 45; i++ {
				r.Rent(i, 15*s).Booted = booted
				v.Add(recordtest.Machine(i), "box", catalog.Dollar, "serving")
			}
		}
	}
	tryPlants(t, []plant{
		{"spare machines go", keep(36, nothing), nil},
		{"a needed one goes", keep(35, nothing), breaks(Released)},
		{"under automatic demand", keep(35, func(r *run) { r.Run.Scenario.AutoDemand = true }), nil},
		{"from a fixed pool", keep(39, func(r *run) { r.Run.Scenario.Pool = plan.Pool{"box": 40} }), breaks(Released)},
		{"they had failed", keep(30, hit(record.Pause, machines(30, 40))), nil},
		{"they had failed, and long been back", keep(30, func(r *run) { fault(r, record.Pause, node.Worker, 5*s, 9*s, machines(30, 40)...) }), breaks(Released)},
		{"their notice was running out", keep(30, ailing(false, warned(30*s))), nil},
		{"it had long to run", keep(30, ailing(false, warned(31*s))), breaks(Released)},
		{"it had, and the budget had no room", keep(30, ailing(true, warned(31*s))), nil},
		{"they were slow, and the budget had room", keep(30, ailing(false, slow(30, 40*s))), breaks(Released)},
		{"it had none", keep(30, ailing(true, slow(21, 40*s))), nil},
		{"it had none, and half were slow", keep(30, ailing(true, slow(20, 40*s))), breaks(Released)},
		{"it had none, and they were well", keep(30, ailing(true, slow(40, 40*s))), breaks(Released)},
		{"it had none, and they make way for others while the demand is unmet", keep(30, swapped(1001, true)), nil},
		{"the demand was met", keep(30, swapped(1000, true)), breaks(Released)},
		{"it was unmet, and the budget had room", keep(30, swapped(1001, false)), breaks(Released)},
		{"they were delayed, and the budget had room", keep(30, ailing(false, delayed(30))), breaks(Released)},
		{"they were delayed, and it had none", keep(30, ailing(true, delayed(30))), nil},
		{"all were delayed", keep(30, ailing(true, delayed(0))), breaks(Released)},
		{"all had been very slow", keep(30, func(r *run) { ailing(true, slow(0, 18*s))(r); r.Facts.Faults[0].Factor = 5 }), breaks(Released)},
		{"a slow one goes from a fixed pool", keep(39, func(r *run) {
			r.Run.Scenario.Pool = plan.Pool{"box": 40}
			ailing(false, slow(39, 40*s))(r)
		}), breaks(Released)},
		{"only some had failed", keep(30, hit(record.Pause, machines(31, 40))), breaks(Released)},
		{"they had been restarted", keep(30, hit(record.Restart, machines(30, 40))), breaks(Released)},
		{"they are replaced", keep(35, replace(19*s)), nil},
		{"their replacements are still booting", keep(35, replace(25*s)), breaks(Released)},
		{"they are cut from the budget", keep(30, func(r *run) {
			r.Facts.Versions[1].Budget = 30 * catalog.Dollar
			fault(r, record.Budget, "", 20*s, 20*s).Amount = 30 * catalog.Dollar
		}), nil},
	})
}
