package controller

import (
	"maps"
	"time"

	"larkspur/internal/control/pool"
)

// rater is a steward's memory of its ratings.
type rater struct {
	efficiency float64 // the latest rehearsed rating, as a share of its limit
	overdue    int     // rehearsals that ran late, and are still running
	// rehearsed is the result of the latest of those. basis counts the changes of settings, speeds or membership, so that
	// a rehearsal which began before one of them is discarded.
	rehearsed *Rating
	basis     int
	// propped says that the latest rating is provisional, or that of an earlier, smaller pool.
	propped  bool
	lastSeen time.Duration // when its version last had a machine, or else when this leader first looked
}

// maxOverdue bounds the rehearsals that run at once while a pool keeps changing.
const maxOverdue = 2

func (r *rater) learnEfficiency(of Rating) {
	if of.LimitQPS > 0 && (!of.Provisional || r.efficiency == 0) {
		r.efficiency = of.OfMachines() / of.LimitQPS
	}
}

// rate gives a draft the rating of its healthy machines, and calls next. Machines that the draft drains are out of
// it, so the lower rating is saved no later than the order that takes them away.
func (l *steward) rate(d *draft, next func()) {
	if !l.health.informed(l.env.Now()) && d.change.Settings == nil {
		next()
		return
	}
	s, old := l.survey(d), d.base.Rating
	old.QPS = old.OfMachines()
	r := &Rating{Healthy: l.gauges.unparked(s.Healthy()), Degraded: l.meanSpeeds(d, s.Healthy())}
	s.Settings.Speeds = map[string]float64{}
	maps.Copy(s.Settings.Speeds, d.settings().Speeds)
	maps.Copy(s.Settings.Speeds, r.Degraded)
	blank := *r // a rehearsal writes to r on another goroutine
	rehearse := func() { s.Rehearse(r) }
	adopt := func(r *Rating) {
		// A version's weight rests on its rating with nothing to spare. Rehearsals are a little noisy, and a provisional
		// rating is cautious, so neither may rate a pool under a part of it that has been rehearsed.
		own := r.QPS
		if s.Shifting && len(r.Degraded) == 0 {
			r.QPS = max(r.QPS, l.previous.VouchesFor(s, r))
		}
		if s.Shifting && d.change.Settings == nil && d.change.Membership == nil && !old.Provisional && r.Includes(&old) {
			r.QPS = max(r.QPS, old.QPS)
		}
		l.propped = r.Provisional || own < old.QPS
		if s.Growing {
			l.idle = nil // its cells may have waited for this rating
		}
		l.setRating(d, r)
		next()
	}
	guess := func() { adopt(pool.Provisional(s, blank, old, l.efficiency)) }

	// The last efficiency says nothing of a pool with other settings or speeds.
	unlike := d.change.Settings != nil || !maps.Equal(r.Degraded, old.Degraded)
	rebased := unlike || d.change.Membership != nil
	if rebased {
		l.rehearsed = nil
		l.basis++
	}
	same, basis := maps.Equal(r.Healthy, old.Healthy) && !rebased, l.basis
	switch {
	case same && !old.Provisional:
		next()
	case l.rehearsed != nil && maps.Equal(r.Healthy, l.rehearsed.Healthy):
		adopt(l.rehearsed)
	case same && l.overdue > 0:
		next()
	case l.overdue >= maxOverdue:
		guess()
	default:
		timeout := plannerTimeout
		if unlike || l.efficiency == 0 {
			timeout = l.patience()
		}
		l.promptly(timeout, rehearse, func() { adopt(r) },
			func() { l.overdue++; guess() },
			func() {
				l.overdue--
				if l.basis == basis {
					l.rehearsed = r
				}
			})
	}
}

func (l *leader) setRating(d *draft, r *Rating) {
	switch was, is := d.base.Rating.Healthy.Machines(), r.Healthy.Machines(); {
	case !d.empty():
	case !maps.Equal(r.Healthy, d.base.Rating.Healthy):
		d.note("%d machines are healthy, against %d before", is, was)
	case len(r.Degraded) < len(d.base.Rating.Degraded):
		d.note("degraded machines have recovered")
	case !maps.Equal(r.Degraded, d.base.Rating.Degraded):
		d.note("degraded machines are rated at their speed")
	case !r.Provisional:
		d.note("the provisional rating was rehearsed")
	}
	d.change.Rating = r
}
