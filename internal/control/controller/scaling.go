package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/scale"
	"larkspur/internal/control/store"
)

// bootsKept is how many of a type's latest boots its boot time is the median of.
const bootsKept = 15

// boots measures how long machines take from their order until they serve, with any wait for the cloud.
type boots struct {
	ordered map[string]time.Duration   // when each machine that isn't up yet was first seen
	took    map[string][]time.Duration // by type
}

// time follows the machines that are coming, for as long as some model's demand follows its load.
func (g *boots) time(d *store.Draft, now time.Duration) {
	c, s := d.Base, d.Settings()
	if !slices.ContainsFunc(s.Models, func(m store.Model) bool { return s.TrafficOf(&m).FollowsLoad() }) {
		*g = boots{}
		return
	}
	if g.took == nil {
		*g = boots{map[string]time.Duration{}, map[string][]time.Duration{}}
	}
	for _, name := range sets.Sorted(g.ordered) {
		if m := c.Machine(name); !m.Coming() {
			if boots := g.took[m.Type]; m.Stage == store.Serving {
				g.took[m.Type] = append(boots[max(0, len(boots)+1-bootsKept):], now-g.ordered[name])
			}
			sets.Discard(&g.ordered, name)
		}
	}
	for name := range c.Passing() {
		if _, seen := g.ordered[name]; !seen && c.Machine(name).Coming() {
			g.ordered[name] = now
		}
	}
}

// leadTime returns how long more capacity takes to serve. That is the longest boot among the types in use, or among all
// that can be rented if those in use have little quota left.
func (l *leader) leadTime(d *store.Draft, c *fleet.Census, types []catalog.Type) time.Duration {
	var inUse, all time.Duration
	roomy, g := false, &l.gauges.boots
	for _, t := range types {
		if !l.fleet.Rents(d.Settings(), &t) {
			continue
		}
		boot, serving := t.Boot, d.Base.Count(t.Name, store.Serving)
		if boots := slices.Sorted(slices.Values(g.took[t.Name])); len(boots) > 0 {
			boot = max(boot, boots[len(boots)/2])
		}
		all = max(all, boot)
		if serving > 0 || len(g.took[t.Name]) > 0 {
			inUse = max(inUse, boot)
			canDouble := t.MaxCount == 0 || 2*serving <= t.MaxCount
			roomy = roomy || canDouble && !l.fleet.Supply(c, t.Name).Scarce
		}
	}
	if roomy {
		return inUse + pool.BootMargin
	}
	return all + pool.BootMargin
}

// Forecast returns the leader's forecast, in queries a second. It reports false if there is none.
func (c *Controller) Forecast() (scale.Forecast, bool) {
	if c.leader == nil || c.leader.models[""] == nil {
		return scale.Forecast{}, false
	}
	f := c.leader.models[""].watcher.Forecast()
	f.Load /= c.state.Settings.PlannedWorkload().MeanSize()
	return f, f.Basis != ""
}

// Time returns the time of day that floors go by.
func (c *Controller) Time() time.Time { return c.opts.Clock() }
