package watch

import (
	"cmp"
	"maps"
	"math"
	"reflect"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/reserve"
)

const (
	// A measured load counts as equal to the demand if it is within the share loadTolerance of it, plus loadSigmas
	// standard deviations of the count's own noise.
	loadTolerance, loadSigmas = 0.01, 3
	// faultShare is the share of capacity whose loss in one second is a fault. A large pool loses single machines all the time.
	faultShare = 0.02
	// A pool that lacks over the share maxShortfall of the load is overloaded. Its refusals then hide the misses that
	// stalling hosts cause, so the reserve can't learn from them.
	maxShortfall = 0.1
	// overloadLate is half of the share of admitted queries that may be late in an overload.
	overloadLate = 0.005
	// shortOfCPU is how busy a dispatcher must be for that to explain late answers.
	shortOfCPU = 0.4
)

// reserving feeds the control law of package reserve: it turns what the leader knows into the law's samples.
type reserving struct {
	law reserve.Law
	// Since the previous sample: whether a dispatcher lost its link or its registrars, and the misses that were curable.
	fault   bool
	curable float64
	// And the queries that were refused as overloaded, and those that were admitted and not in time.
	refused, late float64
	// As of the previous sample.
	serving  plan.Pool
	settings pool.Settings
	// efficiency is the latest rehearsed rating without the reserve, as a share of its limit.
	efficiency float64
}

// hear takes one summary. Capacity shortens queues and batches, which leaves time for a stall on any hop. It does nothing for
// a query that is impossible or fatal to the model, or for a shortage of registrars or dispatchers.
func (r *reserving) hear(s *config.Summary) {
	r.fault = r.fault || (s.NoRegistrars && len(s.Offered) > 0) // a dispatcher that starts has yet to reach them
	for _, o := range s.Offered {
		r.curable += float64(o.Missed)
	}
	r.refused += float64(s.Outcomes[wire.Overloaded])
	r.late += float64(s.Late + s.Outcomes[wire.DeadlineExceeded])
	r.curable -= float64(s.Misses[wire.MissImpossible] + s.Misses[wire.MissModelFailed] + s.Misses[wire.MissID] + s.Misses[wire.MissDispatcherFull])
}

// followMisses gives the law a sample, and writes its answer into a view.
func (w *Watcher) followMisses(v *View) {
	r, s, rating, sample := &w.reserving, v.Situation, &v.Rating, &v.Sample
	settings, serving, fault, curable, refused, late := &s.Settings, s.Healthy(), r.fault || v.Fault, r.curable, r.refused, r.late
	r.fault, r.curable, r.refused, r.late = false, 0, 0, 0
	if rating.UnreservedQPS > 0 {
		r.efficiency = rating.UnreservedQPS / rating.LimitQPS
	} else if r.efficiency == 0 {
		r.efficiency = v.Efficiency * (1 + settings.ReserveState().Share)
	}
	if plan.FirstReserve(settings.Policy) == 0 || rating.QPS == 0 {
		return
	}
	// Loads are in products a second, so that they compare whatever the mix.
	size, limit := settings.Workload.MeanSize(), s.Limit(serving)
	meant, target := settings.DemandQPS*settings.PlannedWorkload().MeanSize(), 1-settings.InTimeTarget()
	if settings.DemandQPS == 0 || len(settings.Pool) > 0 {
		// Nothing more will be rented, so the reserve only lowers the rating. That needs only to keep its promise, with room.
		meant, target = rating.QPS*size, (1 - cmp.Or(settings.InTime, (1+reserve.MinInTime)/2))
	}
	// Sizes vary about as much as their mean, which doubles the variance of a count of products.
	tolerance := loadTolerance + loadSigmas*math.Sqrt(2/max(1, sample.Queries))
	misses := observe.CountMisses(sample.Offered, settings.PlannedWorkload(), settings.DeclaredWorkload())
	load := misses.Work * sample.Products
	spare := r.efficiency*limit*size/max(1, load) - 1
	// To release machines that a demand doesn't need is no fault, and must not hide the hosts' turning bad meanwhile.
	enough := settings.DemandQPS > 0 && len(settings.Pool) == 0 && r.efficiency*limit*size >= (1+settings.ReserveState().Share-loadTolerance)*meant
	lost := !enough && limit < (1-faultShare)*s.Limit(r.serving)
	overDispatchers := rating.MachinesQPS > 0 && load > rating.QPS*size
	overloaded := load > (1+tolerance)*meant || spare < -maxShortfall || overDispatchers
	unsure := v.Blind || !sample.Heard || lost
	next := reserve.Sample{
		Queries: misses.Queries, Missed: max(0, min(misses.Missed, curable)),
		Target: target, Spare: spare, Jitter: settings.Workload.Delay.Jitter,
		Overloaded: overloaded,
		Loaded:     settings.FollowsLoad() || load > (1-tolerance)*meant,
		Fault:      fault || unsure || r.workChanged(settings),
	}
	// An overload's refusals say nothing of the hosts. But if too many of the admitted queries are late, the rating is too high
	// to leave the cells any margin. Those queries then stand for a load at the rating. That is unless the overload itself
	// has the hosts short of CPU, which no reserve cures.
	admitted, late := misses.All-refused, min(late, curable-refused-misses.OtherMissed)
	overloadsMachines := next.Overloaded && rating.MachinesQPS == 0 && sample.MaxBusy() < shortOfCPU
	if overloadsMachines && late > overloadLate*admitted && admitted > 0 {
		next.Queries, next.Missed, next.Spare = admitted, late, r.efficiency*limit/rating.QPS-1
		next.Overloaded, next.Loaded = false, false
	}
	// The misses of machines that are still loading end by themselves, long before more could boot.
	next.Overloaded = next.Overloaded || rating.Unready > 0
	for _, k := range s.Stock {
		next.Booting = next.Booting || k.Coming > 0
	}
	r.serving, r.settings = serving, *settings
	if state, reason := r.law.Observe(settings.ReserveState(), next); reason != "" {
		settings.Reserve = &state
		v.note("%s", reason)
	}
}

// workChanged reports whether the mix or the machines' speeds have changed since the previous sample.
func (r *reserving) workChanged(s *pool.Settings) bool {
	return r.serving != nil && (!maps.Equal(s.Speeds, r.settings.Speeds) || !reflect.DeepEqual(s.Workload.Classes, r.settings.Workload.Classes))
}
