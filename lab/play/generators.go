package play

import (
	"math"

	"larkspur/internal/base/catalog"
)

const (
	// generatorQPS is the load for each load generator, which leaves it idle for half of the time.
	generatorQPS = 60_000
	// generatorLinks is how many connections it can ping besides. Each client has one to every dispatcher.
	generatorLinks = 512
)

// stockGeneratorQPS is generatorQPS for one that uses a stock client library.
var stockGeneratorQPS = [...]float64{catalog.GRPCStream: 16_000, catalog.GRPC: 7_500, catalog.RESTBinary: 9_000, catalog.REST: 7_000}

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
	peak := o.Scenario.PeakQPS(ratedQPS)
	if o.FindCapacity {
		peak = ratedQPS
	}
	if p := o.Scenario.Protocol; p != catalog.Native {
		return max(1, int(math.Ceil(peak/stockGeneratorQPS[p])))
	}
	clients := len(o.Scenario.AllClients())
	forPings := min(clients, (clients*o.Dispatchers+generatorLinks-1)/generatorLinks)
	return max(1, forPings, int(math.Ceil(peak/generatorQPS)))
}
