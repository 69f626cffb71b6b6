package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// alternateZones puts dispatchers in the order that plans assume, in which the zones take turns.
func alternateZones(dispatchers []config.Dispatcher) {
	slices.SortStableFunc(dispatchers, func(a, b config.Dispatcher) int { return cmp.Compare(a.Zone, b.Zone) })
	catalog.TakeTurns(dispatchers, func(d config.Dispatcher) string { return d.Zone })
}

// dispatcherZones returns each dispatcher's zone, or nil if the catalog has none.
func dispatcherZones(d *draft) (zones []string) {
	if len(d.settings().Catalog.Zones()) == 0 {
		return nil
	}
	for _, member := range d.membership().Dispatchers {
		zones = append(zones, member.Zone)
	}
	return zones
}

// followZones notes which zones' dispatchers are silent, and writes into a draft where the load comes from, if that has moved.
func (l *leader) followZones(d *draft, sample observe.Sample) {
	now, s := l.env.Now(), d.settings()
	zones := s.Catalog.Zones()
	if len(zones) == 0 || !l.health.informed(now) {
		return
	}
	l.outages.SetSilent(&s.Catalog, l.silentZones(d), d.base.Rating.Healthy, now)
	var boot time.Duration
	for _, t := range s.Catalog.Types {
		if d.base.Rating.Healthy[t.Name] > 0 {
			boot = max(boot, t.Boot)
		}
	}
	if shares, changed := l.gauges.origins.Observe(sample, zones, boot+pool.BootMargin, s.ClientZones); changed {
		d.editSettings().ClientZones = shares
		d.note("the load has moved between zones")
	}
}

// silentZones says, of each zone that has dispatchers, whether all of them have stopped reporting.
func (l *leader) silentZones(d *draft) map[string]bool {
	silent := map[string]bool{}
	for _, member := range d.membership().Dispatchers {
		if soFar, seen := silent[member.Zone]; soFar || !seen {
			silent[member.Zone] = !l.stillReports(member.Name)
		}
	}
	return silent
}

const insureZoneSetting = "insurance against a lost zone"

// insureZone writes an operator's choice into a draft, unless it is nil.
func insureZone(d *draft, on *bool) error {
	if on == nil {
		return nil
	}
	s := d.editSettings()
	s.InsureZone = *on
	if !*on {
		d.note("%s turned off", insureZoneSetting)
		return nil
	}
	d.note("%s turned on", insureZoneSetting)
	return plan.CheckZoneInsurance(&s.Catalog, s.DemandQPS)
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
		present[i] = plan.Presence{Rentable: true, Answering: healthy > 0, Missing: c.state.tallies[group{t.Name, Serving}].count > healthy}
	}
	return c.leader.outages.AvoidedZones(known, present, c.env.Now())
}
