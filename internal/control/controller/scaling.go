package controller

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/internal/control/observe"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/scale"
)

const (
	// floorMargin is how much sooner than a boot needs it the machines of a floor are ordered, in case some are refused.
	floorMargin = time.Minute
	// bootsKept is how many of a type's latest boots its boot time is the median of.
	bootsKept = 15
)

// scaling feeds one scale.Scaler. The scaler counts products, so that a change of sizes needs no time to show in it.
type scaling struct {
	stream  string                     // names its memory in the replicated state; empty for the default model
	scaler  *scale.Scaler              // nil until it is first needed
	ordered map[string]time.Duration   // when each machine that isn't up yet was first seen
	boots   map[string][]time.Duration // by type, from order to service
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

// followLoad gives the scaler a sample, and writes its answer into a draft.
func (l *watcher) followLoad(d *draft, sample observe.Sample) {
	g, was := &l.gauges.scaling, d.settings()
	if !was.Auto {
		*g = scaling{stream: g.stream}
		return
	}
	if g.scaler == nil {
		*g = scaling{g.stream, scale.New(l.state.Learnt[g.stream]), map[string]time.Duration{}, map[string][]time.Duration{}}
	}
	g.timeBoots(d.base, l.env.Now())
	now, lead, size := l.opts.Clock(), l.leadTime(d, g), was.PlannedWorkload().MeanSize()
	floor := was.Floors.Within(now, lead+floorMargin)
	demand := max(was.DemandQPS, floor)
	if sample.Heard && (d.base.Rating.QPS > 0 || sample.Products > 0) {
		demand = g.scaler.Observe(scale.Sample{
			At: now, Load: sample.Products, Demand: was.DemandQPS * size, Floor: floor * size, Lead: lead, Partial: l.health.blind,
		}) / size
	}
	if update, ok := g.scaler.Unsaved(); ok {
		// An update that is lost leaves a gap, which the scaler bridges.
		l.propose(&change{Learning: &learning{g.stream, update}}, func(any, error) {})
	}
	if demand == 0 && was.DemandQPS == 0 {
		return // with no demand to start from, the pool stays at its largest until there is a load to follow
	}
	demand = max(1, demand)
	if math.Abs(demand-was.DemandQPS) > 1e-6*demand {
		d.editSettings().DemandQPS = demand
		d.note("%s calls for %.0f queries a second", describeBasis(g.scaler.Forecast(), demand, floor), demand)
	}
}

func describeBasis(f scale.Forecast, demand, floor float64) string {
	switch {
	case demand <= floor*(1+1e-6):
		return "a scheduled floor"
	case f.Basis == scale.Season:
		return fmt.Sprintf("the load, which repeats every %v,", f.Period)
	}
	return "the load"
}

// timeBoots measures how long machines take from their order until they serve, with any wait for the cloud.
func (g *scaling) timeBoots(c *Config, now time.Duration) {
	for _, name := range sortedKeys(g.ordered) {
		if m := c.machines[name]; !m.coming() {
			if boots := g.boots[m.Type]; m.Stage == Serving {
				g.boots[m.Type] = append(boots[max(0, len(boots)+1-bootsKept):], now-g.ordered[name])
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
func (l *leader) leadTime(d *draft, g *scaling) time.Duration {
	var inUse, all time.Duration
	roomy, s := false, d.settings()
	for _, t := range s.Catalog.Types {
		if !l.rents(s, t.Name) {
			continue
		}
		boot, serving := t.Boot, d.base.tallies[group{t.Name, Serving}].count
		if boots := slices.Sorted(slices.Values(g.boots[t.Name])); len(boots) > 0 {
			boot = max(boot, boots[len(boots)/2])
		}
		all = max(all, boot)
		if serving > 0 || len(g.boots[t.Name]) > 0 {
			inUse = max(inUse, boot)
			roomy = roomy || (t.MaxCount == 0 || 2*serving <= t.MaxCount) && !l.ledger.Supply(t.Name).Scarce
		}
	}
	if roomy {
		return inUse + pool.BootMargin
	}
	return all + pool.BootMargin
}

// Forecast returns the leader's forecast, in queries a second. It reports false if there is none.
func (c *Controller) Forecast() (scale.Forecast, bool) {
	if c.leader == nil || c.leader.gauges.scaling.scaler == nil {
		return scale.Forecast{}, false
	}
	f := c.leader.gauges.scaling.scaler.Forecast()
	f.Load /= c.state.Settings.PlannedWorkload().MeanSize()
	return f, f.Basis != ""
}

// Time returns the time of day that floors go by.
func (c *Controller) Time() time.Time { return c.opts.Clock() }

// editFloors writes an operator's change of the floors into a draft.
func (l *leader) editFloors(d *draft, e *Edit) (err error) {
	s := d.editSettings()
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
