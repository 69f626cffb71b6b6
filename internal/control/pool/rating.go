package pool

import (
	"cmp"
	"maps"
	"reflect"

	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
)

// Rating is the load that a version promises to answer in time.
type Rating struct {
	QPS      float64 `json:"qps"`
	LimitQPS float64 `json:"limit_qps"`
	// MachinesQPS is set while the dispatchers or registrars carry less than the machines do. It is what QPS would otherwise be.
	MachinesQPS float64 `json:"machines_qps,omitempty"`
	// RegistrarsQPS is set while it is the registrars that do, to the IDs a second that they have room for.
	RegistrarsQPS float64 `json:"registrars_qps,omitempty"`
	// UnreservedQPS is what QPS would be without the reserve. A provisional rating has none.
	UnreservedQPS float64 `json:"unreserved_qps,omitempty"`
	// UsualProducts is the products a second that it would be rated for in the Settings.Usual mix, if there is one.
	UsualProducts float64 `json:"usual_products,omitempty"`
	// Fanout and Light are as in the machines' plan.Relay. A sum of ratings has neither.
	Fanout float64         `json:"fanout,omitempty"`
	Light  plan.LightCells `json:"light_cells,omitzero"`
	// Healthy counts the machines that it is based on, the operator's own too.
	Healthy plan.Pool `json:"healthy,omitempty"`
	// Degraded has the mean speed of each type that has degraded machines at work. Settings.Speeds leaves those machines out,
	// because it is what the planner expects of new ones.
	Degraded map[string]float64 `json:"degraded,omitempty"`
	// Unready is the share of shared machines' capacity that the rating leaves out, because they are still loading their models.
	Unready float64 `json:"unready,omitempty"`
	// Provisional marks a rating that had to be saved before the planner had rehearsed its pool. A final one follows.
	Provisional bool `json:"provisional,omitempty"`
}

// OfMachines returns the rating of the machines alone.
func (r *Rating) OfMachines() float64 { return cmp.Or(r.MachinesQPS, r.QPS) }

// Add counts another pool's machines and loads in the rating.
func (r *Rating) Add(other Rating) {
	if r.Healthy == nil {
		r.Healthy, r.Degraded = plan.Pool{}, map[string]float64{}
	}
	maps.Copy(r.Healthy, other.Healthy)
	maps.Copy(r.Degraded, other.Degraded)
	r.QPS, r.LimitQPS, r.UnreservedQPS = r.QPS+other.QPS, r.LimitQPS+other.LimitQPS, r.UnreservedQPS+other.UnreservedQPS
	r.UsualProducts += other.UsualProducts
	r.Provisional, r.Unready = r.Provisional || other.Provisional, max(r.Unready, other.Unready)
}

// includes reports whether a rating has all of another's machines, at the same speeds.
func (r *Rating) includes(other *Rating) bool {
	for name, n := range other.Healthy {
		if r.Healthy[name] < n {
			return false
		}
	}
	return maps.Equal(r.Degraded, other.Degraded)
}

// vouchesFor returns the rating of the moves' target if a pool includes that, and its work is no harder. Otherwise it
// returns 0. The moves may be nil.
func (m *Moves) vouchesFor(s *Situation, r *Rating) float64 {
	if m == nil {
		return 0
	}
	was, is := &m.Settings, &s.Settings
	target := Rating{Healthy: m.Count(func(i int, k Stock) int { return m.wanted(i) + k.Own })}
	if !r.includes(&target) {
		return 0
	}
	noSlower := maps.Equal(was.Speeds, is.Speeds) && was.ReserveState().Share >= is.ReserveState().Share
	noHarder := noSlower && was.Workload.Delay.AtLeast(is.Workload.Delay) == was.Workload.Delay && m.Dispatchers == s.Dispatchers
	if noHarder && reflect.DeepEqual(was.Workload.Classes, is.Workload.Classes) && reflect.DeepEqual(was.Catalog, is.Catalog) {
		return m.Target.RatedQPS
	}
	return 0
}

// withoutReserve returns the situation as if the hosts never stalled, and no reserve were kept.
func (s *Situation) withoutReserve() *Situation {
	bare := *s
	bare.Settings.Reserve, bare.Settings.Workload.Delay.Jitter = new(reserve.State), 0
	return &bare
}

// rehearse fills in the rating of its healthy machines.
//
// Machines that are ejected or parked aren't among those, and the reserve is what stands in for them. So the rating loses the larger
// of the two, and not both.
func (s *Situation) rehearse(r *Rating) {
	r.QPS, r.UnreservedQPS, r.LimitQPS = s.rating(r.Healthy), s.withoutReserve().rating(r.Healthy), s.Limit(r.Healthy)
	if all := s.Healthy(); !maps.Equal(all, r.Healthy) {
		r.QPS = min(r.UnreservedQPS, s.rating(all))
	}
	r.QPS *= r.readyShare()
	relay := plan.RelayFor(s.Request(), r.Healthy)
	r.Fanout, r.Light = relay.Fanout, relay.Light
	if usual := s.inUsualMix(); usual != nil {
		other := *r
		usual.rehearse(&other)
		r.UsualProducts = other.QPS * usual.Settings.Workload.MeanSize()
	}
}

// inUsualMix returns the situation with the Settings.Usual mix, or nil if there is none.
func (s *Situation) inUsualMix() *Situation {
	w := s.Settings.Usual
	if w == nil {
		return nil
	}
	usual := *s
	usual.Settings.Workload, usual.Settings.Usual = s.Settings.Servable(*w, w.Delay), nil
	return &usual
}

// readyShare is what loading leaves of a shared pool's rating. The starting reserve is there to pay for loads, so it isn't left out twice.
func (r *Rating) readyShare() float64 { return min(1, (1-r.Unready)*(1+plan.StartingReserve)) }

// provisionalShare is the share of the last rehearsed efficiency that a provisional rating counts on.
const provisionalShare = 0.97

// provisional rates a pool without a rehearsal. More capacity never lowers the rating.
func provisional(s *Situation, r, old Rating, efficiency float64) *Rating {
	r.Provisional, r.LimitQPS, r.Fanout, r.Light = true, s.Limit(r.Healthy), old.Fanout, old.Light
	r.QPS = provisionalShare * efficiency * r.LimitQPS * r.readyShare()
	if r.LimitQPS >= old.LimitQPS {
		r.QPS = max(r.QPS, old.QPS)
	}
	if usual := s.inUsualMix(); usual != nil {
		size := usual.Settings.Workload.MeanSize()
		old.LimitQPS = usual.Limit(old.Healthy)
		if old.UsualProducts > 0 && old.LimitQPS > 0 {
			efficiency = min(1, old.UsualProducts/size/old.LimitQPS)
		}
		old.QPS = efficiency * old.LimitQPS
		r.UsualProducts = size * provisional(usual, r, old, efficiency).QPS
	}
	return &r
}

// A few large queries can take a small pool's rating near 0, since two that meet are a miss however idle it is. Refusing the
// other queries would do little for those. So while queries are larger than declared, tenants get at least leastPart of
// the capacity, which is about what such a pool is rated for without them.
const leastPart = 0.5

// RatedPart returns a rating, in products, as a part of the capacity of the machines that it rests on. It counts
// capacity as a dispatcher does, at the workload's longest deadline.
func (s *Settings) RatedPart(r Rating) float64 {
	capacity, longest := 0.0, s.Workload.LongestDeadline()
	for i := range s.Catalog.Types {
		t := &s.Catalog.Types[i]
		speed, measured := s.Speeds[t.Name]
		if !measured {
			speed = 1
		}
		capacity += float64(r.Healthy[t.Name]) * speed * t.Limit(longest, s.Workload.MeanSize())
	}
	if capacity == 0 {
		return 0
	}
	part := min(1, max(r.QPS, r.MachinesQPS)*s.Workload.MeanSize()/capacity)
	if part > 0 && observe.Larger(&s.Workload, s.DeclaredWorkload()) {
		return max(part, leastPart)
	}
	return part
}
