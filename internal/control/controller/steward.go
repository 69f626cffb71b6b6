package controller

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// steward steers and rates one pool: the cluster's, or once models are listed, one model version's.
type steward struct {
	*leader
	steering
	rater
}

// stewardOf returns the steward of the types with a tag.
func (l *leader) stewardOf(tag string) *steward {
	if l.stewards[tag] == nil {
		l.stewards[tag] = &steward{leader: l}
	}
	return l.stewards[tag]
}

// learnEfficiencies gives each steward its pool's saved rating.
func (l *leader) learnEfficiencies() {
	c := &l.state.Config
	if len(c.Settings.Models) == 0 {
		l.stewardOf("").learnEfficiency(c.Rating)
	}
	c.Settings.eachVersion(func(m *Model, v *ModelVersion) { l.stewardOf(v.Tag).learnEfficiency(c.VersionRating(m, v)) })
}

func (s *Settings) eachVersion(visit func(*Model, *ModelVersion)) {
	models := s.Models // visit may give s another list
	for i := range models {
		for j := range models[i].Versions {
			visit(&models[i], &models[i].Versions[j])
		}
	}
}

// tend steers and rates every pool, and calls next with their targets as one plan.
func (l *leader) tend(d *draft, edited bool, next func(plan.Plan)) {
	if len(d.settings().Models) == 0 {
		s := l.stewardOf("")
		s.steer(d, edited, func(p plan.Plan) { s.rate(d, func() { next(p) }) })
		return
	}
	type job struct {
		m *Model
		v *ModelVersion
	}
	var jobs []job
	d.settings().eachVersion(func(m *Model, v *ModelVersion) { jobs = append(jobs, job{m, v}) })
	// Versions that carry their whole load have the first call on spare money, to replace what they have lost.
	slices.SortStableFunc(jobs, func(a, b job) int { return count(a.v.Goal > a.v.Weight) - count(b.v.Goal > b.v.Weight) })
	ratings, targets, rerated := map[string]Rating{}, map[string]plan.Plan{}, false
	var tendFrom func(int)
	passes := 0
	tendFrom = func(i int) {
		// Each allowance is worked out after the previous versions' evictions, so together they may not meet a cut.
		passes += count(i == len(jobs))
		if i == len(jobs) && d.free() < 0 && passes < 3 && edited {
			i = 0
			if passes == 2 {
				l.evictAny(d)
			}
		}
		if i == len(jobs) {
			l.concludeVersions(d, ratings, rerated)
			next(d.settings().combinePlans(targets))
			return
		}
		m, v := jobs[i].m, jobs[i].v
		l.tendVersion(d, m, v, edited, func(target plan.Plan, r *Rating) {
			targets[v.Tag], ratings[m.ID(v)] = target, d.base.VersionRating(m, v)
			if r != nil {
				ratings[m.ID(v)], rerated = *r, true
			}
			tendFrom(i + 1)
		})
	}
	tendFrom(0)
}

// evictAny brings the pool under the budget, from whichever version spends most.
func (l *leader) evictAny(d *draft) {
	spent, left := d.spendByTag(nil), map[string][]Machine{}
	for _, m := range l.victims(d, Machine.inPool) {
		left[tagOf(m.Type)] = append(left[tagOf(m.Type)], m)
	}
	for over := -d.free(); over > 0; {
		tag := slices.MaxFunc(sortedKeys(left), func(a, b string) int { return cmp.Compare(spent[a], spent[b]) })
		m := left[tag][0]
		d.move(m, Evicted, "evicted")
		over, spent[tag], left[tag] = over-m.Price, spent[tag]-m.Price, left[tag][1:]
	}
}

// tendVersion steers and rates one version's pool. It gives next a rating only if there is a new one.
func (l *leader) tendVersion(d *draft, m *Model, v *ModelVersion, edited bool, next func(plan.Plan, *Rating)) {
	s, dormant := l.stewardOf(v.Tag), d.base.dormant(m, v)
	d.narrowToVersion(m, v, l.claimOf(d, m, v))
	rate := func(target plan.Plan) { s.rate(d, func() { next(target, d.widenVersion()) }) }
	if dormant {
		s.previous, s.idle = nil, nil
		rate(plan.Plan{}) // the operator's own workers may join it
		return
	}
	s.steer(d, edited, rate)
}

// concludeVersions moves the weights as far as the versions' ratings allow, and rates the cluster for those weights.
func (l *leader) concludeVersions(d *draft, ratings map[string]Rating, rerated bool) {
	if l.health.informed(l.env.Now()) {
		for i := range d.settings().Models {
			l.advanceRollout(d, d.settings().Models[i].Name, ratings)
		}
		l.tidyModels(d, ratings)
	}
	if !rerated && d.change.Settings == nil {
		return
	}
	whole := Rating{Versions: map[string]Rating{}}
	for i := range d.settings().Models {
		m := &d.settings().Models[i]
		whole.Add(combine(m, func(v *ModelVersion) Rating {
			whole.Versions[m.ID(v)] = ratings[m.ID(v)]
			return ratings[m.ID(v)]
		}))
	}
	d.change.Rating = &whole
}

// combinePlans returns the versions' targets, by tag, as one plan at the present weights.
func (s *Settings) combinePlans(targets map[string]plan.Plan) plan.Plan {
	all := plan.Plan{Policy: s.Policy, Pool: plan.Pool{}}
	for _, m := range s.Models {
		for i := range m.Versions {
			v := &m.Versions[i]
			p := targets[v.Tag]
			maps.Copy(all.Pool, p.Pool)
			all.Price, all.Short = all.Price+p.Price, all.Short || (p.Short && p.RatedQPS < s.needs(&m, v, present))
		}
		all.RatedQPS += combine(&m, func(v *ModelVersion) Rating {
			return Rating{QPS: targets[v.Tag].RatedQPS, Healthy: plan.Pool{v.Tag: count(targets[v.Tag].RatedQPS > 0)}}
		}).QPS
	}
	return all
}

// tidyModels drops what the listed models no longer need, and keeps the cluster's cells true to theirs.
func (l *leader) tidyModels(d *draft, ratings map[string]Rating) {
	var awake []catalog.ModelID
	d.settings().eachVersion(func(m *Model, v *ModelVersion) {
		switch {
		case v.Retired && !l.awaitsMachines() && d.base.rented(v.Tag) == 0:
			d.unlist(m.Name, v.Version)
			d.note("%s has been retired", m.ID(v))
			if d.settings().Model(m.Name) == nil {
				delete(l.watchers, m.Name)
			}
		case !d.base.dormant(m, v) || len(ratings[m.ID(v)].Healthy) > 0:
			awake = append(awake, catalog.ModelID{Model: m.Name, Version: v.Version})
		}
	})
	// Clients that see one version rank the first Cells dispatchers, so its own go first. That moves no machine.
	cells := 0
	if len(awake) == 1 {
		id := awake[0]
		layout := d.membership().Layouts[id.String()]
		cells = layout.Cells
		if layout.Slot != 0 {
			d.editMembership().Dispatchers, layout.Slot = d.membership().For(id.String()).Dispatchers, 0
			d.setLayout(d.settings().Model(id.Model), id.Version, layout)
		}
	}
	if cells != d.membership().Cells {
		d.editMembership().Cells = cells
	}
	if d.change.Membership != nil && d.empty() {
		d.note("the model versions' cells have changed")
	}
}

// unlist takes a version out of the settings, with its types, and its model too if it was the last.
func (d *draft) unlist(model, version string) {
	m := d.editModel(model)
	s, layouts := d.editSettings(), maps.Clone(d.membership().Layouts)
	s.replaceTypes([]string{m.Version(version).Tag}, &Settings{})
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		delete(layouts, name+"/"+version)
	}
	d.editMembership().Layouts = layouts
	m.Versions = slices.DeleteFunc(m.Versions, func(v ModelVersion) bool { return v.Version == version })
	s.Models = slices.DeleteFunc(s.Models, func(m Model) bool { return len(m.Versions) == 0 })
}
