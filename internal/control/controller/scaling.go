package controller

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/scale"
)

// bootsKept is how many of a type's latest boots its boot time is the median of.
const bootsKept = 15

// boots measures how long machines take from their order until they serve, with any wait for the cloud.
type boots struct {
	ordered map[string]time.Duration   // when each machine that isn't up yet was first seen
	took    map[string][]time.Duration // by type
}

// learning is a command that saves what a scaler has learnt. It makes no version, and it has no base, so an earlier
// release skips it as stale.
type learning struct {
	Stream string `json:"stream,omitempty"`
	scale.Update
}

func (s *state) learn(l *learning) {
	if s.Learnt == nil {
		s.Learnt = map[string]scale.Memory{}
	}
	memory := s.Learnt[l.Stream]
	memory.Apply(l.Update)
	s.Learnt[l.Stream] = memory
}

// time follows the machines that are coming, for as long as some model's demand follows its load.
func (g *boots) time(d *draft, now time.Duration) {
	c, s := d.base, d.settings()
	if !slices.ContainsFunc(s.Models, func(m Model) bool { return s.TrafficOf(&m).Auto }) {
		*g = boots{}
		return
	}
	if g.took == nil {
		*g = boots{map[string]time.Duration{}, map[string][]time.Duration{}}
	}
	for _, name := range sortedKeys(g.ordered) {
		if m := c.machines[name]; !m.coming() {
			if boots := g.took[m.Type]; m.Stage == Serving {
				g.took[m.Type] = append(boots[max(0, len(boots)+1-bootsKept):], now-g.ordered[name])
			}
			discard(&g.ordered, name)
		}
	}
	for name := range c.passing {
		if _, seen := g.ordered[name]; !seen && c.machines[name].coming() {
			g.ordered[name] = now
		}
	}
}

// leadTime returns how long more capacity takes to serve. That is the longest boot among the types in use, or among all
// that can be rented if those in use have little quota left.
func (l *leader) leadTime(d *draft, c *census, types []catalog.Type) time.Duration {
	var inUse, all time.Duration
	roomy, g := false, &l.gauges.boots
	for _, t := range types {
		if !l.rents(d.settings(), &t) {
			continue
		}
		boot, serving := t.Boot, d.base.tallies[group{t.Name, Serving}].count
		if boots := slices.Sorted(slices.Values(g.took[t.Name])); len(boots) > 0 {
			boot = max(boot, boots[len(boots)/2])
		}
		all = max(all, boot)
		if serving > 0 || len(g.took[t.Name]) > 0 {
			inUse = max(inUse, boot)
			roomy = roomy || (t.MaxCount == 0 || 2*serving <= t.MaxCount) && !l.supply(c, t.Name).Scarce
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

// editFloors writes an operator's change of the floors into a draft.
func (l *leader) editFloors(d *draft, s *Traffic, e *Edit) (err error) {
	if name := e.RemoveFloor; name != "" {
		if _, ok := s.Floors.Find(name); !ok {
			return fmt.Errorf("there is no floor %q", name)
		}
		s.Floors = s.Floors.Without(name)
		d.note("floor %s removed", name)
	}
	if f := e.Floor; f != nil {
		if !s.Auto {
			return errors.New("a floor needs a demand that follows the load: set the demand to auto first")
		}
		s.Floors, err = s.Floors.With(*f, l.opts.Clock())
		d.note("floor %s set to %.0f queries a second from %s", f.Name, f.QPS, f.From.UTC().Format(time.RFC3339))
	}
	return err
}
