package controller

import (
	"cmp"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/internal/control/watch"
)

// gauges measure what the models have in common: the machines' speeds, and the dispatchers'.
type gauges struct {
	// next is when the next sample is due.
	next  time.Duration
	meter observe.Meter
	// origins follows which zones the load comes from.
	origins     observe.Origins
	speeds      observe.Speeds
	dispatchers observe.Dispatchers
	shutOut     map[string]int // by type: see reopenTypes
	boots       boots
	// shares follows each model's part of a common demand.
	shares watch.Shares
	// loads has the queries a second of each model's latest sample.
	loads map[string]float64
	// pipelines has a watcher for each, and piped has the calls a second that their latest samples meant for each model.
	pipelines map[string]*watch.Watcher
	piped     map[string]float64
	// granted has as much of each model's demand as a shared pool has been rented for, and grantedSizes as much of its mean size.
	// See loads.go.
	granted, grantedSizes map[string]float64
	// cramp follows the versions that have no room on a shared pool.
	cramp cramp
	// flooded names the models whose queries a shared pool's watcher doesn't hear, so that they can't move its mix or its reserve.
	flooded map[string]bool
	// InUse has the share of each type that isn't parked, if that has stayed under 1. It lowers the rating and leaves the
	// plan alone, unlike a speed: more machines would only add to those hosts' load.
	inUse   map[string]float64
	parking observe.Speeds
	// knowsZones says that the leader has looked for silent zones.
	knowsZones bool
	// linkLost says that a dispatcher has lost its link since the previous sample.
	linkLost bool
}

func newGauges(now time.Duration) *gauges { return &gauges{next: now + observe.Every} }

// unparked takes the parked machines out of a pool. If that would leave none, each type keeps one, since a pool with no machine in
// its rating is taken for gone.
func (g *gauges) unparked(p plan.Pool) plan.Pool {
	inUse, fewest := plan.Pool{}, plan.Pool{}
	for name, n := range p {
		fewest[name] = 1
		if left := int(math.Round(cmp.Or(g.inUse[name], 1) * float64(n))); left > 0 {
			inUse[name] = left
		}
	}
	if len(inUse) == 0 {
		return fewest
	}
	return inUse
}

// modelState is what a leader keeps for one model from round to round.
type modelState struct {
	saved    *store.Model
	watcher  *watch.Watcher
	rollouts *rollout.Driver
}

// stateOf returns a model's state, and starts one if it has none.
func (l *leader) stateOf(m *store.Model) *modelState {
	s := l.models[store.Stream(m)]
	if s == nil {
		s = &modelState{m, watch.New(watch.Loop{Go: l.offLoop, Wake: l.wake, Log: l.env.Log()}), new(rollout.Driver)}
		l.models[store.Stream(m)] = s
	}
	return s
}

// offLoop runs work away from the node's goroutine, and then next if this term still lasts.
func (l *leader) offLoop(work, next func()) {
	l.env.Go(work, func() {
		if !l.resigned {
			next()
		}
	})
}

// stateNamed returns the state of the model that a summary names, or nil.
func (l *leader) stateNamed(name string) *modelState {
	if first := &l.state.Settings.Models[0]; name == first.Name || name == "" {
		name = store.Stream(first)
	}
	return l.models[name]
}

// hearTraffic gives a summary to the gauges, and each model's part of it to that model's state. Its work grows only with the
// models that the summary names.
func (l *leader) hearTraffic(dispatcher string, s *config.Summary) {
	l.gauges.meter.Add(dispatcher, s)
	l.hearPipelines(dispatcher, s)
	if models := l.state.Settings.Models; len(models) == 1 {
		l.stateOf(&models[0]).watcher.Hear(dispatcher, s)
	} else {
		for name, part := range watch.ByModel(s, models[0].Name) {
			if m := l.stateNamed(name); m != nil {
				m.watcher.Hear(dispatcher, part)
			}
		}
	}
	if settings := &l.state.Settings; settings.SharesMachines {
		l.stateOf(&settings.Pooled()[0]).watcher.Hear(dispatcher, watch.Without(s, l.gauges.flooded, settings.Models[0].Name))
	}
	for name, products := range s.Places {
		if m := l.stateNamed(name); m != nil {
			m.rollouts.HearPlaces(products)
		}
	}
	for _, u := range s.Versions {
		if m := l.stateNamed(u.Model); m != nil {
			m.rollouts.Hear(m.saved, u, l.env.Now())
		}
	}
}

// readGauges writes into a draft whatever the measurements call for.
func (l *leader) readGauges(d *store.Draft, now time.Duration) {
	g := l.gauges
	for i := range d.Settings().Pooled() {
		if m := &d.Settings().Pooled()[i]; l.stateOf(m).watcher.HasVetted() {
			s := d.Settings().PlanningSettings(m, m.Tags()...)
			d.NoteFor(m, nil, l.stateOf(m).watcher.AdoptVetted(&s))
			*d.EditTraffic(m) = s.Traffic
		}
	}
	if !g.knowsZones && l.presence.Informed(now) { // before the leader's first move
		l.noteSilentZones(d, now)
	}
	if now < g.next {
		return
	}
	g.next = max(g.next+observe.Every, now+observe.Every/2)
	l.followPipelines(d)
	parts := l.takeSamples(d.Settings().Models)
	pooled := parts
	g.loads = make(map[string]float64, len(parts))
	for i := range parts {
		g.loads[d.Settings().Models[i].Name] = parts[i].Queries
	}
	if d.Settings().SharesMachines {
		pooled = l.takeSamples(d.Settings().Pooled())
		g.flooded = flooded(d, parts)
	}
	sample := g.meter.Take()
	l.fleet.NoteDegradedSpeeds(sample.Degraded)
	l.followZones(d, sample)
	g.boots.time(d, now)
	c := l.fleet.TakeCensus(d)
	for i, part := range pooled {
		part.Heard, part.Delay, part.Dispatchers = sample.Heard, sample.Delay, sample.Dispatchers
		l.followModel(d, c, &d.Settings().Pooled()[i], part)
	}
	for i := range parts {
		parts[i].Heard = sample.Heard
		l.followSpread(d, &d.Settings().Models[i], &parts[i])
		l.followSharer(d, &d.Settings().Models[i], &parts[i])
	}
	if !l.presence.Blind() && !g.linkLost {
		l.followShares(d, parts)
	}
	if s := d.Settings(); s.SumOfDemands() != s.DemandQPS {
		d.EditSettings().SumDemands()
		d.Note("the models' mixes call for %.0f queries a second", d.Settings().DemandQPS)
	}
	g.linkLost = false
	l.followProfiles(d, sample)
	l.followSpeeds(d, sample)
}

func (l *leader) takeSamples(models []store.Model) []observe.Sample {
	samples := make([]observe.Sample, len(models))
	for i := range models {
		samples[i] = l.stateOf(&models[i]).watcher.Take(&l.gauges.meter)
	}
	return samples
}

// flooded names the models that are sent far more than their part of a fixed demand. The samples are in the order of the models.
func flooded(d *store.Draft, samples []observe.Sample) map[string]bool {
	s, names := d.Settings(), floodedBySize(d, samples)
	for i := range s.Models {
		if m := &s.Models[i]; !s.Auto && watch.Floods(samples[i].Queries, m.Traffic.DemandQPS) {
			names[m.Name] = true
		}
	}
	return names
}

// floodedBySize names the models whose queries are so much larger than declared that their work is a flood. If most models' are
// larger, the workload has changed, and none is named.
func floodedBySize(d *store.Draft, samples []observe.Sample) map[string]bool {
	const muchLarger = 3
	s, names, usual := d.Settings(), map[string]bool{}, 0
	for i := range s.Models {
		m, sample := &s.Models[i], &samples[i]
		switch worth := sample.Products / m.Traffic.PlannedWorkload().MeanSize(); {
		case sample.Queries == 0:
		case worth < muchLarger*sample.Queries:
			usual++
		case !s.Auto && watch.Floods(worth/muchLarger, m.Traffic.DemandQPS):
			names[m.Name] = true
		}
	}
	if len(names) > usual {
		clear(names)
	}
	return names
}

// followModel shows a model's watcher its sample, and writes what that changes into a draft.
func (l *leader) followModel(d *store.Draft, c *fleet.Census, m *store.Model, sample observe.Sample) {
	state, settings := l.stateOf(m), d.Settings().PlanningSettings(m, m.Tags()...)
	settings.Budget = d.Spendable()
	v := &watch.View{
		Situation: l.fleet.Survey(d, c, settings), Rating: m.Rating(d.Base.PoolRating), Efficiency: l.stewardOf(m.Versions[0].Tag).Efficiency(),
		Sample: sample, Now: l.env.Now(), TimeOfDay: l.opts.Clock(), Blind: l.presence.Blind(), Fault: l.gauges.linkLost,
	}
	if whole := &d.Base.Rating; whole.MachinesQPS > 0 { // the dispatchers limit every model by the same share
		v.Rating.QPS, v.Rating.MachinesQPS = v.Rating.QPS*whole.QPS/whole.MachinesQPS, v.Rating.QPS
	}
	if settings.Auto {
		v.Lead, v.Learnt = l.leadTime(d, c, settings.Catalog.Types), l.state.Learnt[store.Stream(m)]
		v.Floors, v.Fixed = d.Settings().FloorsOf(m), (d.Settings().OwnQPS()+settings.Piped.QPS)*settings.PlannedWorkload().MeanSize()
		v.FixedLoad = l.fixedLoad(d.Settings()) + l.gauges.piped[m.Name]*settings.Workload.MeanSize()
	}
	state.watcher.Follow(v)
	l.saveLearning(store.Stream(m), v)
	for _, note := range v.Notes {
		d.NoteFor(m, nil, note)
		*d.EditTraffic(m) = v.Settings.Traffic
	}
}

// saveLearning saves what a watcher has learnt of a load, if that is due. An update that is lost leaves a gap, which the scaler bridges.
func (l *leader) saveLearning(stream string, v *watch.View) {
	if v.Unsaved != nil {
		l.propose(&store.Change{Learning: &store.Learning{Stream: stream, Update: *v.Unsaved}}, func(any, error) {})
	}
}

// followSharer writes into a draft the mix of a model on shared machines, if that has changed.
func (l *leader) followSharer(d *store.Draft, m *store.Model, sample *observe.Sample) {
	s := d.Settings()
	if !s.SharesMachines {
		return
	}
	v := &watch.Sharer{
		Traffic: *m.Traffic, Pool: &s.Traffic, Sample: sample, Blind: l.presence.Blind(), Flooded: l.gauges.flooded[m.Name], Auto: s.Auto && m.Share > 0,
		RatedQPS: m.RatedQPS(d.Base.VersionRating), Now: l.env.Now(),
	}
	for _, note := range l.stateOf(m).watcher.FollowSharer(v) {
		d.NoteFor(m, nil, note)
		*d.EditTraffic(m) = v.Traffic
	}
}

// followSpread writes into a draft how a model's load is spread over its shoppers, if that has changed.
func (l *leader) followSpread(d *store.Draft, m *store.Model, sample *observe.Sample) {
	if spread := l.stateOf(m).rollouts.MeasureSpread(m, d.Settings().TrafficOf(m), d.Base.SeveralAwake(m), sample); spread != nil {
		d.EditModel(m.Name).Spread = spread
		d.Note("%s: the load's spread over the shoppers has changed", m.Name)
	}
}

// followSpeeds measures the machines and the dispatchers.
func (l *leader) followSpeeds(d *store.Draft, sample observe.Sample) {
	g, was := l.gauges, *d.Settings()
	l.followDispatchers(d, sample.Dispatchers)
	measured := new(catalog.Catalog)
	for name := range sample.Speeds {
		if t := was.Catalog.Find(name); t != nil {
			measured.Types = append(measured.Types, *t)
		}
	}
	observe.DiscountLuck(sample.Speeds, measured, d.Base.Rating.Healthy)
	if speeds, changed := g.speeds.Observe(sample.Speeds, was.Speeds); changed {
		d.EditSettings().Speeds = speeds
		for _, name := range sets.Sorted(sample.Speeds) {
			if speeds[name] != was.Speeds[name] {
				d.Note("%s runs at %.0f%% of its profile", name, 100*cmp.Or(speeds[name], 1))
			}
		}
	}
	if inUse, changed := g.parking.Observe(sample.InUse, g.inUse); changed {
		g.inUse = inUse
	}
}
