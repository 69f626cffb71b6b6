package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
)

// goneAfter is how long a version must have had none of the operator's workers before its weight goes for that reason.
// Other versions stand in for it meanwhile.
const goneAfter = 30 * time.Second

// advanceRollouts moves each model's weights as far as its pools' ratings allow, and drops what the models no longer need.
func (l *leader) advanceRollouts(d *draft, c *census, pools []*poolRound) {
	for _, p := range pools {
		if len(p.rating.Healthy) > 0 || d.base.rented[p.tag()] > 0 || p.lastSeen == 0 {
			p.lastSeen = l.env.Now()
		}
	}
	for rest := pools; len(rest) > 0; {
		own := rest[:len(rest[0].model.Versions)]
		l.advanceRollout(d, c, own)
		rest = rest[len(own):]
	}
	var awake []*poolRound
	for _, p := range pools {
		switch m, v := p.model, p.version; {
		case v.Retired && !l.awaitsMachines() && d.base.rented[v.Tag] == 0:
			d.note("%s has been retired", m.ID(v))
			d.unlist(m.Name, v.Version)
		case !d.base.dormant(m, v) || len(p.rating.Healthy) > 0:
			awake = append(awake, p)
		}
	}
	d.countCells(awake)
}

// advanceRollout takes the pools of one model's versions.
func (l *leader) advanceRollout(d *draft, c *census, pools []*poolRound) {
	m := pools[0].model
	if m.AtRest() && (!d.base.Rebuilding || len(pools) == 1) {
		return
	}
	facts := l.rolloutFacts(d, m)
	for _, p := range pools {
		facts.Capacities = append(facts.Capacities, l.capacityOf(d, c, p))
		if m.Rollout.Phase == rollout.Canary && p.version.Version == m.Rollout.Version {
			facts.Losses = l.lossesOf(d, p.tag())
		}
	}
	if moved := l.moveWeights(d, m, &facts); moved != nil {
		for i, p := range pools {
			p.model, p.version = moved, &moved.Versions[i]
		}
	}
}

// rolloutFacts returns a model's facts, as yet without its versions' capacities.
func (l *leader) rolloutFacts(d *draft, m *Model) rollout.Facts {
	return rollout.Facts{
		SavedQPS: d.base.ModelRating(m), Rebuilding: d.base.Rebuilding, Adopted: l.adopted,
		Now: l.env.Now(), Heard: l.health.heard, Watched: l.health.watched,
	}
}

// moveWeights writes a model's next step into a draft, and returns the model after it. It returns nil if there is none.
func (l *leader) moveWeights(d *draft, m *Model, facts *rollout.Facts) *Model {
	m = m.Clone()
	notes := l.stateOf(m).rollouts.Advance(m, d.settings().TrafficOf(m), facts)
	if len(notes) == 0 {
		return nil
	}
	*d.editModel(m.Name), d.notes = *m, append(d.notes, notes...)
	return m
}

// capacityOf returns what a rollout may know of a version's machines.
func (l *leader) capacityOf(d *draft, c *census, p *poolRound) rollout.Capacity {
	has := rollout.Capacity{Rating: p.rating, Rented: d.base.rented[p.tag()], Dormant: p.dormant, Growing: true}
	if moves := p.Latest(); moves != nil {
		has.DeclaredQPS, has.Growing = moves.DeclaredQPS, !moves.Target.Short || awaitsBoots(moves)
	}
	if has.Rented == 0 {
		has.Away = len(p.rating.Healthy) == 0 && l.health.watched(p.lastSeen) < goneAfter
	} else {
		has.Away = slices.ContainsFunc(p.settings.Catalog.Types, func(t catalog.Type) bool { return c.count(t.Name).outOfTouch })
	}
	return has
}

func awaitsBoots(m *pool.Moves) bool {
	return !m.None() || m.Any(func(k pool.Stock) bool { return k.Coming > 0 })
}

// lossesOf returns what has become of the machines with a tag.
func (l *leader) lossesOf(d *draft, tag string) rollout.Losses {
	lost := rollout.Losses{Missing: map[string]bool{}, Excused: l.othersUnwell(tag)}
	for name := range l.health.lost {
		if m := d.base.machines[name]; m.Stage == Serving && tagOf(m.Type) == tag && l.health.unseen(name) >= missingAfter {
			lost.Missing[name] = true
		}
	}
	for name, m := range d.moved {
		old, e := d.base.machines[name], l.entered[name]
		givenUp := old.lasting() && !m.lasting() && m.Stage != Warned
		if givenUp && tagOf(old.Type) == tag && !lost.Missing[name] {
			t := d.settings().Catalog.Find(old.Type)
			neverUp := e != nil && t != nil && e.waited > t.Boot+bootGrace
			lost.Ended += count(l.ended(old) || neverUp)
		}
	}
	return lost
}

// othersUnwell reports whether most machines are unwell, those of other versions among them, as in a fault of the network's.
func (l *leader) othersUnwell(tag string) bool {
	for name := range l.troubles.machines {
		if l.troubles.shared && tagOf(l.state.machines[name].Type) != tag {
			return true
		}
	}
	return false
}

// RolloutDetail says what a model's rollout waits for, or why the leader rolled it back. It may be empty.
func (c *Controller) RolloutDetail(m *Model) string {
	l := c.leader
	if l == nil || !m.Rollout.Active() || m.Rollout.Cause != "" {
		return m.Rollout.Cause
	}
	if detail := l.stateOf(m).rollouts.CanaryDetail(m); detail != "" {
		return detail
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		switch moves := l.stewardOf(c.state.Settings.poolTag(v.Tag)).Latest(); {
		case v.Goal <= v.Weight || moves == nil:
		case c.state.Settings.SharesMachines:
			return "waiting for machines to find room for " + m.ID(v) + ", and to load it"
		case !moves.Any(func(k pool.Stock) bool { return !k.SoldOut || k.Scarce }):
			return "waiting for more of your workers to run " + m.ID(v) + ", or for those of the other versions to stop"
		case awaitsBoots(moves):
			return "waiting for machines of " + m.ID(v) + " to boot"
		case moves.Target.Short:
			return "waiting for room in the budget or the quotas for more machines of " + m.ID(v)
		}
	}
	return ""
}

// unlist takes a version out of the settings, with its types, and its model too if it was the last.
func (d *draft) unlist(model, version string) {
	m := d.editModel(model)
	s := d.editSettings()
	s.setTypes(m.Version(version).Tag, nil)
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		delete(d.editMembership().Layouts, name+"/"+version)
	}
	m.Versions = slices.DeleteFunc(m.Versions, func(v ModelVersion) bool { return v.Version == version })
	s.Models = slices.DeleteFunc(slices.Clone(s.Models), func(m Model) bool { return len(m.Versions) == 0 })
}
