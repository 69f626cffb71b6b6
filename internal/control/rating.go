package control

import (
	"maps"

	"larkspur/internal/plan"
)

// rate gives a draft the rating of its healthy machines, and calls next. Machines that the draft drains are out of
// it, so the lower rating is saved no later than the order that takes them away.
func (l *leader) rate(d *draft, next func()) {
	if !l.health.informed(l.env.Now()) && d.change.Settings == nil {
		next()
		return
	}
	s := l.survey(d)
	r, old := Rating{Healthy: s.healthy()}, d.base.Rating
	if maps.Equal(r.Healthy, old.Healthy) && d.change.Settings == nil && d.change.Roster == nil {
		next()
		return
	}
	l.offLoop(func() {
		if r.QPS = s.rating(r.Healthy); r.QPS > 0 {
			r.LimitQPS = plan.Limit(&s.Settings.Catalog, &s.Settings.Workload, r.Healthy)
		}
	}, func() {
		if d.empty() {
			d.note("%d machines are healthy, against %d before", r.Healthy.Machines(), old.Healthy.Machines())
		}
		d.change.Rating = &r
		next()
	})
}
