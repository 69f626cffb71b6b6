package controller

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// The leader says how many machines and dispatchers it wants, for an autoscaler that starts them. For a pool that it rents, that is
// its target. For any other it asks the planner what it would rent. The answer is only shown: it changes nothing that is saved.

// adviseEvery is how often the leader looks for pools whose advice is out of date.
const adviseEvery = time.Second

// advisor keeps the advice for the pools in which the leader can rent nothing.
type advisor struct {
	advice map[string]*pool.Advice // by tag; nil for such a pool that has none
	next   time.Duration
	busy   bool
}

// Wanted is what the cluster should have for its demand.
type Wanted struct {
	// Machines lacks the types of a pool that hasn't been planned yet, or that has neither a demand nor anything to rent.
	Machines map[string]int
	// Dispatchers is 0 until some pool has been planned, and while any waits for that.
	Dispatchers int
}

// Wanted returns nothing unless this controller leads.
func (c *Controller) Wanted() Wanted {
	l, s := c.leader, &c.state.Settings
	if l == nil {
		return Wanted{}
	}
	w, ratedQPS, waiting := Wanted{Machines: map[string]int{}}, 0.0, false
	s.EachPool(func(m *store.Model, v *store.ModelVersion) {
		advice := l.adviceFor(m, v)
		if advice == nil {
			ratedQPS += c.state.Rating.Pools[v.Tag].QPS
			waiting = waiting || s.TrafficOf(m).DemandQPS > 0
			return
		}
		for _, t := range s.Catalog.TypesOf(v.Tag) {
			w.Machines[t.Name] = advice.Machines[t.Name]
		}
		ratedQPS += advice.RatedQPS
		w.Dispatchers = max(w.Dispatchers, advice.Dispatchers(s.Protocol))
	})
	if waiting || w.Dispatchers == 0 {
		w.Dispatchers = 0 // too low a figure would have dispatchers stopped
		return w
	}
	w.Dispatchers = max(w.Dispatchers, l.dispatchersFor(ratedQPS))
	return w
}

// adviceFor returns nil if nothing is known yet.
func (l *leader) adviceFor(m *store.Model, v *store.ModelVersion) *pool.Advice {
	switch latest := l.stewardOf(v.Tag).Latest(); {
	case !m.WantsMachines(v):
		return new(pool.Advice)
	case l.rentsNothing(v.Tag):
		return l.advisor.advice[v.Tag]
	case latest == nil:
		return nil
	default:
		return latest.Advice()
	}
}

// dispatchersFor returns how many dispatchers are rated for a load of all the models, once one of them is lost.
func (l *leader) dispatchersFor(qps float64) int {
	s, relay := &l.state.Settings, l.measuredRelay(store.NewDraft(&l.state.Config))
	each := overModels(s, func(c *catalog.Catalog, w *catalog.Workload) float64 {
		return relay.Rating(plan.Layout{Dispatchers: 1}, c, w)
	})
	return 1 + int(math.Ceil(qps/max(1, each)))
}

// rentsNothing reports whether only the operator can start the machines with a tag.
func (l *leader) rentsNothing(tag string) bool {
	s := &l.state.Settings
	return s.Budget == 0 || !slices.ContainsFunc(s.Catalog.TypesOf(tag), func(t catalog.Type) bool { return l.fleet.Rents(s, &t) })
}

// advise has the advice that is out of date worked out again, on one goroutine.
func (l *leader) advise(now time.Duration) {
	a := &l.advisor
	if a.busy || now < a.next || !l.presence.Informed(now) {
		return
	}
	a.next = now + adviseEvery
	advice := map[string]*pool.Advice{}
	l.state.Settings.EachPool(func(_ *store.Model, v *store.ModelVersion) {
		if l.rentsNothing(v.Tag) {
			advice[v.Tag] = nil
		}
	})
	jobs := l.adviceJobs(advice)
	if len(jobs) == 0 {
		a.advice = advice
		return
	}
	a.busy = true
	l.offLoop(func() {
		for _, job := range jobs {
			job()
		}
	}, func() { a.advice, a.busy = advice, false })
}

// adviceJobs fills in the advice for the tags in a map where the last still holds, and returns the jobs that fill in the rest.
func (l *leader) adviceJobs(advice map[string]*pool.Advice) (jobs []func()) {
	if len(advice) == 0 {
		return nil
	}
	d, own := store.NewDraft(&l.state.Config), l.OwnMachines()
	for _, p := range l.poolsOf(d) {
		tag := p.tag()
		if _, asked := advice[tag]; !asked || p.demandQPS == 0 {
			continue
		}
		question, last, from := withoutBudget(d, p), l.advisor.advice[tag], own
		if last.Answers(question) {
			advice[tag] = last
			continue
		}
		if last != nil {
			from = last.Machines
		}
		jobs = append(jobs, func() { advice[tag] = pool.Advise(question, from) })
	}
	return jobs
}

// withoutBudget returns a pool's situation with no machines, in which only the quotas limit it.
func withoutBudget(d *store.Draft, p *poolRound) *pool.Situation {
	s := &pool.Situation{Settings: p.settings, Dispatchers: len(d.Membership().Dispatchers), Shifting: p.model.Rollout.Active()}
	s.Settings.DemandQPS = p.demandQPS
	for _, t := range s.Settings.Catalog.Types {
		s.Settings.Budget = max(s.Settings.Budget, fleet.MaxMachines*t.Price)
		if t.Zone != "" {
			s.Zones = store.DispatcherZones(d)
		}
	}
	s.Settings.Catalog = plan.Bounded(s.Settings.Catalog, s.Settings.Budget, fleet.MaxOfType)
	return s
}

// OwnMachines counts the machines that the operator has started, by type. It is empty unless this controller leads.
func (c *Controller) OwnMachines() plan.Pool {
	own := plan.Pool{}
	if l := c.leader; l != nil {
		for name, m := range l.presence.Own() {
			if l.presence.Present(name, c.env.Now()) {
				own[m.Type]++
			}
		}
	}
	return own
}
