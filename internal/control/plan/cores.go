package plan

import (
	"cmp"
	"math"

	"larkspur/internal/base/catalog"
)

const (
	// floodFactor is the load that a cluster's cores are planned to read, as a multiple of its rating. The excess is refused.
	floodFactor = 3
	// Cores are planned in steps of coreStep.
	coreStep = 0.25
)

// Cores is the CPU to set aside for each process, as a Kubernetes request does. For a moment, a dispatcher may use up to Relay.Threads.
type Cores struct {
	Dispatcher float64
	Quorum     float64 // for a registrar or a controller
}

// Total returns the cores of all roles but the workers.
func (c Cores) Total(dispatchers, registrarsAndControllers int) float64 {
	return float64(dispatchers)*c.Dispatcher + float64(registrarsAndControllers)*c.Quorum
}

// AtLeast raises a dispatcher's cores to cover what one has been seen to use.
func (c Cores) AtLeast(used float64) Cores {
	c.Dispatcher = max(c.Dispatcher, roundCores(used))
	return c
}

func roundCores(cores float64) float64 { return math.Ceil(cores/coreStep) * coreStep }

// Cores returns what so many dispatchers and their quorums need for a load, once a dispatcher is lost, or a zone if there are several.
// With q queries a second for each that is left, a dispatcher gets
//
//	idleCores + thin(q × the main loop's time) + thin(q × the time of its other threads, in a flood)
func (y Relay) Cores(c *catalog.Catalog, w *catalog.Workload, dispatchers int, qps float64) Cores {
	left := float64(dispatchers - 1)
	if zones := float64(len(c.Zones())); zones > 1 {
		left = min(left, float64(dispatchers)*(zones-1)/zones)
	}
	each := min(qps/max(1, left), y.perDispatcher(c, w)) / cmp.Or(y.Speed, 1)
	// A refused query's bytes are read and not passed on, which is half of their work.
	others := floodFactor*dispatcherCosts[y.Protocol].call.Seconds() + y.byteWork(c, w)*(1+floodFactor)/2
	loop := y.queryTime(w)
	if y.Protocol == catalog.Native {
		loop += batchCost.Seconds() // it isn't told how many callers it will have, and with hundreds each query is a read and a write
	}
	cores := idleCores + thin(each*loop) + thin(each*others)
	return Cores{
		Dispatcher: min(roundCores(cores), float64(y.Threads(c, w))),
		Quorum:     min(roundCores(idleCores+floodFactor*qps*quorumCost.Seconds()), 1),
	}
}

// thin returns the cores that a loop uses for work that would take a full loop so many. Fewer queries share each wake-up and write of
// a loop that isn't full, so its CPU grows about as the square root of its load.
func thin(cores float64) float64 { return max(cores, math.Sqrt(cores)) }

// CoresFor returns the cores of a plan's processes. If the demand follows the load, they are for the most that the budget buys.
func CoresFor(r Request, p Plan) Cores {
	qps := p.RatedQPS
	if r.Grows {
		qps = max(qps, BudgetLimit(r.Catalog, r.Workload, r.Budget))
	}
	return p.Relay.Cores(r.Catalog, r.Workload, p.Dispatchers, qps)
}
