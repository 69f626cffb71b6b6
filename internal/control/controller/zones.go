package controller

import (
	"slices"
	"time"

	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// followZones notes which zones' dispatchers are silent, and writes into a draft where the load comes from, if that has moved.
func (l *leader) followZones(d *store.Draft, sample observe.Sample) {
	now, s := l.env.Now(), d.Settings()
	zones := s.Catalog.Zones()
	if len(zones) == 0 || !l.presence.Informed(now) {
		return
	}
	l.noteSilentZones(d, now)
	var boot time.Duration
	for _, t := range s.Catalog.Types {
		if d.Base.Rating.Healthy[t.Name] > 0 {
			boot = max(boot, t.Boot)
		}
	}
	if shares, changed := l.gauges.origins.Observe(sample, zones, boot+pool.BootMargin, s.ClientZones); changed {
		d.EditSettings().ClientZones = shares
		d.Note("the load has moved between zones")
	}
}

func (l *leader) noteSilentZones(d *store.Draft, now time.Duration) {
	l.fleet.Outages().SetSilent(&d.Settings().Catalog, l.silentZones(d), d.Base.Rating.Healthy, now)
	l.gauges.knowsZones = true
}

// silentZones says, of each zone that has dispatchers, whether all of them have stopped reporting.
func (l *leader) silentZones(d *store.Draft) map[string]bool {
	silent := map[string]bool{}
	for _, member := range d.Membership().Dispatchers {
		if soFar, seen := silent[member.Zone]; soFar || !seen {
			silent[member.Zone] = !l.presence.StillReports(member.Name, l.env.Now()) && !l.justJoined(member.Name)
		}
	}
	return silent
}

// justJoined reports whether a dispatcher's first summary is still to come. It sends none until a saved version lists it.
func (l *leader) justJoined(dispatcher string) bool {
	return slices.ContainsFunc(l.links, func(k *link) bool {
		return k.join.Name == dispatcher && k.version == 0 && l.env.Now() < k.joined+presence.DeadAfter
	})
}

// AvoidedZones lists the zones that the leader takes for lost, by the machines of all models together.
func (c *Controller) AvoidedZones() []string {
	if c.leader == nil {
		return nil
	}
	known := &c.state.Settings.Catalog
	present := make([]plan.Presence, len(known.Types))
	for i, t := range known.Types {
		healthy := c.state.Rating.Healthy[t.Name]
		present[i] = plan.Presence{Rentable: true, Answering: healthy > 0, Missing: c.state.Count(t.Name, store.Serving) > healthy}
	}
	return c.leader.fleet.Outages().AvoidedZones(known, present, c.env.Now())
}
