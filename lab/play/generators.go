package play

import (
	"math"

	"larkspur/internal/base/catalog"
	"larkspur/lab/scenario"
)

// generatorLinks is how many connections a load generator can ping beside its load. Each client has one to every dispatcher.
const generatorLinks = 512

// generatorLoads has, by protocol, the loads that leave a load generator idle for half of the time: either so many queries
// a second, or so many bytes of features and request bytes. journal/honest-benchmark.md has the measurements.
var generatorLoads = [...]struct{ queries, bytes float64 }{
	catalog.Native:     {60_000, 500e6},
	catalog.GRPC:       {7_500, 200e6},
	catalog.GRPCStream: {16_000, 200e6},
	catalog.REST:       {7_000, 16e6},
	catalog.RESTBinary: {9_000, 300e6},
}

// refusalCost is what a query above the rating takes of a generator that uses the Go client, beside one that is answered.
const refusalCost = 0.5

// generatorRanks is such a load too: the products a second that a generator ranks, to check which are the best.
const generatorRanks = 60e6

// Generators returns how many load generators the play needs where each has one core, for a pool with this rating.
func (o *Options) Generators(ratedQPS float64) int {
	// A generator is in one zone, and must carry that zone's share when it is at its largest.
	count, forZones := o.generatorsInOneZone(ratedQPS), 0
	for _, share := range o.Scenario.PeakZoneShares() {
		forZones += max(1, int(math.Ceil(share*float64(count))))
	}
	return max(count, forZones)
}

func (o *Options) generatorsInOneZone(ratedQPS float64) int {
	s := o.Scenario
	queries, bytes := s.PeakQPS(ratedQPS), peakBytes(s, ratedQPS)
	if o.FindCapacity {
		queries, bytes = ratedQPS, ratedQPS*s.Catalog.QueryBytes(s.Workload.MeanSize())
	}
	if s.Protocol == catalog.Native && ratedQPS > 0 {
		queries -= (1 - refusalCost) * max(queries-ratedQPS, 0)
	}
	each := generatorLoads[s.Protocol]
	busy := queries/each.queries + bytes/each.bytes
	if s.Pipeline() != nil || s.TopK > 0 {
		busy += queries * s.Workload.MeanSize() / generatorRanks
	}
	forLoad := max(1, int(math.Ceil(busy)))
	if s.Protocol != catalog.Native {
		return forLoad
	}
	clients := len(s.AllClients())
	forPings := min(clients, (clients*o.Dispatchers+generatorLinks-1)/generatorLinks)
	return max(forLoad, forPings)
}

// peakBytes is at least the most bytes a second that a run's queries carry, with its floods and its changes of classes.
func peakBytes(s *scenario.Scenario, ratedQPS float64) float64 {
	size := s.Workload.MeanSize()
	for _, e := range s.Events {
		size = max(size, (&catalog.Workload{Classes: e.Classes}).MeanSize())
	}
	bytes := s.Load.Peak(ratedQPS) * s.Catalog.QueryBytes(size)
	for _, f := range s.Floods() {
		class := f.Class()
		bytes += f.QPS * s.Catalog.QueryBytes(class.MeanSize())
	}
	return bytes
}
