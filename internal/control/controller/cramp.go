package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/control/place"
	"larkspur/internal/control/store"
)

// The planner only estimates the memory that a shared pool needs. Whole copies in small zones can take more, and a version would
// then wait for good. So while one has no room and nothing is on its way, the pool is planned for more memory than it has.
const (
	// crampedAfter is how long a version waits before each step. After crampSteps, memory isn't what it lacks.
	crampedAfter = 10 * time.Second
	crampSteps   = 4
	// Memory that a serving version lacked is kept for crampLasts. No machine is released while one has lacked it for under crampHolds.
	crampLasts, crampHolds = 15 * time.Minute, time.Minute
)

// cramp is what the leader knows of the versions that have no room.
type cramp struct {
	waitsSince map[string]time.Duration // by tag
	steps      int
	leastGB    float64 // as in plan.Sharing
	keptUntil  time.Duration
	// holdsMachines says that a step may be about to show that the spare machines are needed.
	holdsMachines bool
}

func (l *leader) followCramp(d *store.Draft, p *poolRound, now time.Duration) {
	c, hasGB := &l.gauges.cramp, 0.0
	lackedGB, serving := c.noteWaits(d.Settings(), l.holdings.Lacking(), now)
	shifting := slices.ContainsFunc(d.Settings().Models, func(m store.Model) bool { return m.Rollout.Active() })
	if len(c.waitsSince) == 0 && !shifting && now >= c.keptUntil {
		*c = cramp{}
	}
	for _, t := range p.situation.Settings.Catalog.Types {
		hasGB += float64(p.rating.Healthy[t.Name]) * t.MemoryGB
	}
	mayStep := hasGB >= c.leastGB && !p.target.Short && c.steps < crampSteps
	c.holdsMachines = c.holdsMachines && mayStep
	if mayStep && lackedGB > 0 && !machinesComing(d) && !l.holdings.Loading() {
		c.waitsSince, c.steps, c.leastGB = nil, c.steps+1, hasGB+lackedGB
		if serving {
			c.keptUntil = now + crampLasts
		}
		l.env.Log().Info("a model version has no room, so the pool is planned for more memory", "gb", c.leastGB)
	}
}

// noteWaits takes holdings.Tracker.Lacking. It returns the memory for the fewest copies of the largest version that has waited long
// enough, and whether any that waits is overloaded.
func (c *cramp) noteWaits(s *store.Settings, lacking map[string]bool, now time.Duration) (lackedGB float64, serving bool) {
	was := c.waitsSince
	c.waitsSince, c.holdsMachines = map[string]time.Duration{}, false
	s.EachVersion(func(m *store.Model, v *store.ModelVersion) {
		overloaded, lacks := lacking[v.Tag]
		if !lacks || (!overloaded && v.Goal <= v.Weight) {
			return
		}
		since := cmp.Or(was[v.Tag], now)
		c.waitsSince[v.Tag], serving = since, serving || overloaded
		c.holdsMachines = c.holdsMachines || (overloaded && now < since+crampHolds)
		if now >= since+crampedAfter {
			lackedGB = max(lackedGB, v.MemoryGB*float64(max(place.SafeCopies, m.MinZones)))
		}
	})
	return lackedGB, serving
}
