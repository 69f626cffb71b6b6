package check

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/cloud"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

func TestAnIDIsHeldForAsLongAsItsQueryIsOpen(t *testing.T) {
	again := func(after time.Duration) func(*run) {
		return func(r *run) {
			r.Rows[100].Deadline, r.Rows[100].Took = 10*s, 8*s
			amnesia(r)
			resend(r, after, wire.Predicted, 0)
		}
	}
	tryPlants(t, []plant{
		{"it is answered again after the window, while it is open", again(7 * s), breaks(OneResponse)},
		{"it has ended too", again(8*s + ms), nil},
	})
}

func TestALongDeadlineExcusesNoOtherQuery(t *testing.T) {
	// A worker dies at 20 s. Queries of class 0 are late from 15 s, or of class 1, which may have a deadline of 6 s.
	lateBefore := func(class uint8, long func(*scenario.Scenario)) func(*run) {
		return func(r *run) {
			long(r.Run.Scenario)
			fault(r, record.Kill, node.Worker, 20*s, 21*s)
			r.Each(1, 15*s, 20*s, func(q *record.Query) {
				if q.Class == class {
					late(q)
				}
			})
		}
	}
	throughout := func(sc *scenario.Scenario) { sc.Workload.Classes[1].Deadline = 6 * s }
	onlyLater := func(sc *scenario.Scenario) {
		classes := append([]catalog.Class{}, sc.Workload.Classes...)
		classes[1].Deadline = 6 * s
		sc.Events = []scenario.Event{{At: 45 * s, Classes: classes}}
	}
	tryPlants(t, []plant{
		{"its own class is excused", lateBefore(1, throughout), nil},
		{"the other is not", lateBefore(0, throughout), breaks(InTimeGroup)},
		{"nor is its own before it has that deadline", lateBefore(1, onlyLater), breaks(InTimeQueries, InTimeProduct, InTimeGroup)},
		{"nor is a rating that is too high", func(r *run) {
			throughout(r.Run.Scenario)
			fault(r, record.Kill, node.Worker, 20*s, 21*s)
			r.Save(15*s, 1500, 40)
			r.Save(20*s, 1000, 40)
		}, breaks(OverRated)},
	})
}

func TestGracefulRestartsAloneAllowNoUnavailable(t *testing.T) {
	tryPlants(t, []plant{
		{"every dispatcher restarts", func(r *run) {
			fault(r, record.Restart, node.Dispatcher, 19*s, 21*s, "d0", "d1")
			endLocally(&r.Rows[lostRow])
			r.Rows[lostRow].Outcome = wire.Unavailable
		}, breaks(LocalOutcome, Unavailable)},
	})
}

func TestADispatcherThatReachesTheRestThroughAPeerSurvives(t *testing.T) {
	// The machines' limit is 111,111 queries a second, and that of each of the two dispatchers is 43,170.
	halved := func(from ...node.Role) func(*run) {
		return func(r *run) {
			sc := r.Run.Scenario
			sc.Protocol, sc.Actual.Types[0].Slots, sc.Dispatchers, r.Facts.Versions[0].RatedQPS = catalog.REST, 100, 2, 100_000
			fault(r, record.Partition, node.Dispatcher, 15*s, node.Never, "d1").From = from
			r.Save(20*s, 40_000, 40)
		}
	}
	tryPlants(t, []plant{
		{"it is cut from the controllers", halved(node.Controller), breaks(UnderRated)},
		{"and from its peer", halved(node.Controller, node.Dispatcher), nil},
		{"it is cut from the registrars", halved(node.Registrar), breaks(UnderRated)},
		{"and from its peer", halved(node.Registrar, node.Dispatcher), nil},
	})
}

func TestOnlyWhatACutHasNoRoomForIsReleased(t *testing.T) {
	// The demand needs 36 machines. From 20 s the pool has fewer, and is rated for queries of one product.
	keep := func(n int, budget catalog.Money, ended time.Duration) func(*run) {
		return func(r *run) {
			r.Run.Scenario.DemandQPS = 1000
			v := r.Save(20*s, float64(n)*2500, n)
			v.Workload = catalog.Workload{Classes: []catalog.Class{{Share: 1, Deadline: recordtest.Deadline, Sizes: []catalog.Size{{Products: 1, Weight: 1}}}}}
			v.Budget = budget * catalog.Dollar
			fault(r, record.Budget, "", 20*s, 20*s).Amount = v.Budget
			for i := n; i < 40; i++ {
				r.Facts.Ledger[i].Ended = ended
				if ended == node.Never {
					v.Add(recordtest.Machine(i), "box", catalog.Dollar, record.Draining)
				}
			}
		}
	}
	tryPlants(t, []plant{
		{"the pool fills the new budget", keep(30, 30, 21*s), nil},
		{"one more would have fitted", keep(29, 30, 21*s), breaks(Released)},
		{"it is rented again", func(r *run) {
			keep(29, 30, 21*s)(r)
			v := r.Save(25*s, 29*2500, 29)
			v.Budget, v.Workload = 30*catalog.Dollar, r.Facts.Versions[1].Workload
			v.Add(recordtest.Machine(40), "box", catalog.Dollar, "serving")
			r.Rent(40, 25*s)
		}, breaks(Released)},
		{"with no cut, a machine drains for the rest of the run", keep(35, 50, node.Never), breaks(Released)},
	})
}

func TestACutWaitsOnlyForTheTokensThatItNeeds(t *testing.T) {
	// A cut at 20 s takes four releases. The bucket has three tokens, and gains the fourth in 2 s.
	last := func(at time.Duration) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Cloud = &cloud.Habits{Releases: cloud.Limit{Burst: 3, PerSecond: 0.5}}
			fault(r, record.Budget, "", 20*s, 20*s).Amount = 36 * catalog.Dollar
			v := r.Save(20*s, 1000, 36)
			v.Budget, v.CutPending = 36*catalog.Dollar, true
			for i, ended := range []time.Duration{21 * s, 21 * s, 21 * s, at} {
				r.Facts.Ledger[36+i].Ended = ended
			}
		}
	}
	tryPlants(t, []plant{
		{"it takes 12 s", last(32 * s), nil},
		{"it takes longer", last(32*s + ms), breaks(BudgetCut, Orphan)},
	})
}

func TestACutGetsNoTimeForTokensThatLayUnused(t *testing.T) {
	// A cut at 20 s takes eight releases. The bucket holds five tokens, and gains one a second.
	releases := func(seconds ...time.Duration) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Cloud = &cloud.Habits{Releases: cloud.Limit{Burst: 5, PerSecond: 1}}
			fault(r, record.Budget, "", 20*s, 20*s).Amount = 32 * catalog.Dollar
			v := r.Save(20*s, 800, 32)
			v.Budget, v.CutPending = 32*catalog.Dollar, true
			for i, at := range seconds {
				r.Facts.Ledger[32+i].Ended = at * s
			}
		}
	}
	tryPlants(t, []plant{
		{"they empty it, and end after 12 s", releases(29, 29, 29, 29, 29, 30, 31, 32), nil},
		{"they end as late, and never wait", releases(25, 26, 27, 28, 29, 30, 31, 32), breaks(BudgetCut, Orphan)},
	})
}

func TestAFloodIsAboveTheRatingFromItsFirstQueryToItsLast(t *testing.T) {
	// The flood's queries are all refused. It is scheduled from just before its first, at 10 s, or to just after its last.
	scheduled := func(early, longer time.Duration) func(*run) {
		return func(r *run) {
			flooded(1, int(time.Hour))(r)
			e := &r.Run.Scenario.Events[0]
			e.At, e.Flood.For = e.At-early, e.Flood.For+early+longer
			for _, due := range []time.Duration{e.At, e.At + e.Flood.For - 1} {
				q := r.Rows[len(r.Rows)-1]
				q.ID, q.Due = q.ID+1, due
				r.Rows = append(r.Rows, q)
			}
		}
	}
	tryPlants(t, []plant{
		{"it begins late in a bucket", scheduled(2*ms, 0), nil},
		{"it ends early in one", scheduled(0, 2*ms), nil},
		{"a query just after it is refused", func(r *run) {
			scheduled(0, 0)(r)
			r.Rows[len(r.Rows)-1].Due++
		}, breaks(InTimeGroup, TenantShare)},
	})
}
