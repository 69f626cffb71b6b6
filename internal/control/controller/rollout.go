package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// goneAfter is how long a version must have had none of the operator's workers before its weight goes for that reason.
// Other versions stand in for it meanwhile.
const goneAfter = 30 * time.Second

// advanceRollouts moves each model's weights as far as its pools' ratings allow, and drops what the models no longer need.
func (l *leader) advanceRollouts(d *store.Draft, c *fleet.Census, pools []*poolRound) {
	for _, p := range pools {
		if len(p.rating.Healthy) > 0 || d.Base.RentedIn(p.tag()) > 0 || p.lastSeen == 0 {
			p.lastSeen = l.env.Now()
		}
	}
	for rest := pools; len(rest) > 0; {
		own := rest[:len(rest[0].model.Versions)]
		l.advanceRollout(d, c, own)
		followBytes(d, own[0].model)
		rest = rest[len(own):]
	}
	var awake []*poolRound
	for _, p := range pools {
		switch m, v := p.model, p.version; {
		case v.Retired && !l.fleet.AwaitsMachines() && d.Base.RentedIn(v.Tag) == 0:
			d.Note("%s has been retired", m.ID(v))
			d.Unlist(m.Name, v.Version)
		case !d.Base.Dormant(m, v) || len(p.rating.Healthy) > 0:
			awake = append(awake, p)
		}
	}
	countCells(d, awake)
}

// advanceRollout takes the pools of one model's versions.
func (l *leader) advanceRollout(d *store.Draft, c *fleet.Census, pools []*poolRound) {
	m := pools[0].model
	if m.AtRest() && (!d.Base.Rebuilding || len(pools) == 1) {
		return
	}
	facts := l.rolloutFacts(d, m)
	for _, p := range pools {
		facts.Capacities = append(facts.Capacities, l.capacityOf(d, c, p))
		if m.OnTrial() && p.version.Version == m.Rollout.Version {
			facts.Losses = l.fleet.LossesOf(d, p.tag())
		}
	}
	if moved := l.moveWeights(d, m, &facts); moved != nil {
		for i, p := range pools {
			p.model, p.version = moved, &moved.Versions[i]
		}
	}
}

// followBytes has a model's dispatchers rated for the versions that are in use.
func followBytes(d *store.Draft, m *store.Model) {
	if bytes := m.BytesInUse(d.Base.Dormant); bytes != m.Bytes {
		d.EditModel(m.Name).Bytes = bytes
		d.EditSettings().Catalog.Bytes = d.Settings().Model("").Bytes
		d.Note("%s: the versions in use carry %d bytes a row, and %d a query", m.Name, bytes.Row, bytes.Request)
	}
}

// rolloutFacts returns a model's facts, as yet without its versions' capacities.
func (l *leader) rolloutFacts(d *store.Draft, m *store.Model) rollout.Facts {
	return rollout.Facts{
		SavedQPS: d.Base.ModelRating(m), Rebuilding: d.Base.Rebuilding, Adopted: l.adopted,
		Now: l.env.Now(), Heard: l.presence.Heard(), Watched: l.presence.Watched,
	}
}

// moveWeights writes a model's next step into a draft, and returns the model after it. It returns nil if there is none.
func (l *leader) moveWeights(d *store.Draft, m *store.Model, facts *rollout.Facts) *store.Model {
	m = m.Clone()
	notes := l.stateOf(m).rollouts.Advance(m, d.Settings().TrafficOf(m), facts)
	if len(notes) == 0 {
		return nil
	}
	*d.EditModel(m.Name), d.Notes = *m, append(d.Notes, notes...)
	return m
}

// capacityOf returns what a rollout may know of a version's machines.
func (l *leader) capacityOf(d *store.Draft, c *fleet.Census, p *poolRound) rollout.Capacity {
	has := rollout.Capacity{Rating: p.rating, Rented: d.Base.RentedIn(p.tag()), Dormant: p.dormant, Growing: true}
	if moves := p.Latest(); moves != nil {
		has.DeclaredQPS, has.Growing = moves.DeclaredQPS, !moves.Target.Short || awaitsBoots(moves)
	}
	if has.Rented == 0 {
		has.Away = len(p.rating.Healthy) == 0 && l.presence.Watched(p.lastSeen) < goneAfter
	} else {
		has.Away = slices.ContainsFunc(p.settings.Catalog.Types, func(t catalog.Type) bool { return c.Count(t.Name).OutOfTouch })
	}
	return has
}

func awaitsBoots(m *pool.Moves) bool {
	return !m.None() || m.Any(func(k pool.Stock) bool { return k.Coming > 0 })
}

// RolloutDetail says what a model's rollout waits for, or why the leader rolled it back. It may be empty.
func (c *Controller) RolloutDetail(m *store.Model) string {
	l := c.leader
	if l == nil || !m.Rollout.Active() || m.Rollout.Cause != "" {
		return m.Rollout.Cause
	}
	if detail := l.stateOf(m).rollouts.CanaryDetail(m); detail != "" {
		return detail
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		switch moves := l.stewardOf(c.state.Settings.PoolTag(v.Tag)).Latest(); {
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
