package check

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

func TestRatingWithTooFewDispatchers(t *testing.T) {
	// The machines are made so quick that their limit is 111,111 queries a second. There are two dispatchers.
	rated := func(p catalog.Protocol, ratedQPS float64, more ...func(*run)) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Protocol, r.Run.Scenario.Actual.Types[0].Slots = p, 100
			r.Run.Scenario.Dispatchers, r.Facts.Versions[0].RatedQPS = 2, 100_000
			r.Save(20*s, ratedQPS, 40)
			for _, change := range more {
				change(r)
			}
		}
	}
	loseOne := func(r *run) { fault(r, record.Kill, node.Dispatcher, 15*s, node.Never, "d1") }
	chosen := func(r *run) { r.Run.Scenario.Dispatchers = 0 }
	slowOne := func(r *run) {
		fault(r, record.SlowHost, node.Dispatcher, 15*s, node.Never, "d1")
		r.Facts.Faults[len(r.Facts.Faults)-1].Factor = 2
	}
	// One carries 32,400 queries of 244 products a second, and these have 90.
	const byJSON = 2 * 43_170
	tryPlants(t, []plant{
		{"80% of the dispatchers' limit", rated(catalog.REST, 0.81*byJSON), nil},
		{"less", rated(catalog.REST, 0.79*byJSON), breaks(UnderRated)},
		{"the same rating, by a cheaper protocol", rated(catalog.GRPC, 0.81*byJSON), breaks(UnderRated)},
		{"half, once one is lost", rated(catalog.REST, 0.41*byJSON, loseOne), nil},
		{"less than half", rated(catalog.REST, 0.39*byJSON, loseOne), breaks(UnderRated)},
		{"three quarters, once one is twice as slow", rated(catalog.REST, 0.61*byJSON, slowOne), nil},
		{"less than three quarters", rated(catalog.REST, 0.59*byJSON, slowOne), breaks(UnderRated)},
		{"the product chose too few", rated(catalog.REST, 0.81*byJSON, chosen), breaks(UnderRated)},
		{"and one of those is lost", rated(catalog.REST, 0.41*byJSON, chosen, loseOne), breaks(UnderRated)},
		{"it chose enough, and one is lost", rated(catalog.REST, 45_000, chosen, loseOne), nil},
	})
}

func TestWhenDispatchersRuleADemandOut(t *testing.T) {
	// The rating is under the load of 1,000 from 10 s on. The machines could carry any demand, but arrivals are too bursty for 80% to be due.
	lowered := func(dispatchers int, demand float64) func(*run) {
		return func(r *run) {
			sc := r.Run.Scenario
			sc.Protocol, sc.Dispatchers, sc.DemandQPS, sc.Workload.GapCV, sc.Actual.Types[0].Slots = catalog.REST, dispatchers, demand, 2.1, 100
			sc.Load, r.Run.RatedQPS, r.Facts.Versions[0].RatedQPS = scenario.Load{{QPS: recordtest.QPS}, {At: recordtest.Length, QPS: recordtest.QPS}}, 100_000, 100_000
			r.Save(10*s, 900, 40)
			r.Each(11, 10*s, recordtest.Length, shed)
		}
	}
	const byJSON = 2 * 43_170
	missed := breaks(InTimeQueries, InTimeProduct, InTimeGroup)
	tryPlants(t, []plant{
		{"the scenario fixes too few", lowered(2, 1.01*byJSON), nil},
		{"it fixes just enough", lowered(2, 0.99*byJSON), missed},
		{"the product chose too few", lowered(0, 1.01*byJSON), missed},
	})
}

func TestOnlyAStockClientsRefusalsMayLackAVersion(t *testing.T) {
	ended := func(p catalog.Protocol, change func(*record.Query)) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Protocol = p
			r.Each(1000, 0, 5*s, func(q *record.Query) { q.Version = 0; change(q) })
		}
	}
	refuse := func(q *record.Query) { q.Outcome, q.Flags = wire.Overloaded, 0 }
	tryPlants(t, []plant{
		{"a refusal by gRPC", ended(catalog.GRPC, refuse), nil},
		{"a prediction by gRPC", ended(catalog.GRPC, func(*record.Query) {}), breaks(SavedFirst, NoOlderUse)},
		{"a native refusal", ended(catalog.Native, refuse), breaks(SavedFirst, NoOlderUse)},
	})
}
