package check

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// measuredDispatchers has, by protocol, the most queries of measuredSize products that one dispatcher on its planned cores
// has been measured to answer in time in a second, and the time that each product more or fewer makes (journal/protocols.md).
// They are written here, and not asked of the planner, so that it can't excuse itself.
var measuredDispatchers = [...]struct {
	qps     float64
	product time.Duration
}{
	catalog.Native:     {58_000, 36 * time.Nanosecond},
	catalog.GRPC:       {49_400, 36 * time.Nanosecond},
	catalog.GRPCStream: {50_000, 36 * time.Nanosecond},
	catalog.REST:       {32_400, 50 * time.Nanosecond},
	catalog.RESTBinary: {40_200, 36 * time.Nanosecond},
}

const measuredSize = 244

// dispatcherLimit returns the queries a second of a mix that one dispatcher can carry.
func dispatcherLimit(p catalog.Protocol, classes []catalog.Class) float64 {
	m := measuredDispatchers[p]
	return 1 / (1/m.qps + m.product.Seconds()*((&catalog.Workload{Classes: classes}).MeanSize()-measuredSize))
}

// dispatchersLimit returns how much of a load, in queries a second of a mix, the surviving dispatchers could carry at each
// moment. One that has come back counts after a window, in which the controllers may notice it. If the product chose how many
// there are, too few are no excuse: all of them together count as enough.
func (j *judge) dispatchersLimit() func(t time.Duration, qps float64, classes []catalog.Class) float64 {
	r := j.reach
	lost := r.each(node.Dispatcher, func(d node.Peer) spans {
		alone := r.apart(d, node.Peer{Role: node.Client}).or(r.apart(d, node.Peer{Role: node.Worker}))
		unheard := r.throughPeers(d, func(p node.Peer) spans {
			return r.all(node.Controller, func(c node.Peer) spans { return r.apart(c, p) })
		})
		noIDs := r.throughPeers(d, func(p node.Peer) spans { return r.cutFromMajority(p, node.Registrar) })
		return alone.or(unheard).or(noIDs).widen(0, Window)
	})
	return func(t time.Duration, qps float64, classes []catalog.Class) float64 {
		surviving := 0.0
		for i, s := range lost {
			if !s.has(t) {
				surviving += j.hostSpeed(r.members[node.Dispatcher][i], t)
			}
		}
		limit := surviving * j.fleet.dispatcherLimit(j.run.Scenario.Protocol, classes)
		if j.run.Scenario.Dispatchers == 0 && surviving > 0 {
			limit = max(limit, qps*(surviving/float64(len(lost))))
		}
		return min(qps, limit)
	}
}

// hostSpeed returns the share of its usual speed at which a node's host counts. One that has been slowed counts so for a window longer.
func (j *judge) hostSpeed(n node.Peer, t time.Duration) float64 {
	speed := 1.0
	for i := range j.facts.Faults {
		if f := &j.facts.Faults[i]; f.Kind == record.SlowHost && union(j.reach.places.hit(f, n)).widen(0, Window).has(t) {
			speed /= f.Factor
		}
	}
	return speed
}
