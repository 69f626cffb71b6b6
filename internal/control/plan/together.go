package plan

import "math"

// DispatchersFor returns how many dispatchers some pools need, if their cells are on the same ones. Each plan answers the request with
// its index, and has enough dispatchers for that pool alone.
func DispatchersFor(requests []Request, plans []Plan) (dispatchers int) {
	full := 0.0 // how many the pools would fill at their limits
	cells := 0  // of the pools that have several. Those are busy, and a dispatcher with two of them would be the first to fill.
	for i, p := range plans {
		full += p.LimitQPS / p.Relay.perDispatcher(requests[i].Catalog, requests[i].Workload)
		dispatchers = max(dispatchers, p.Dispatchers)
		if p.Cells > 1 {
			cells += p.Cells
		}
	}
	const spare = 1
	return max(dispatchers, cells, int(math.Ceil(full/dispatcherPlannedShare))+spare)
}
