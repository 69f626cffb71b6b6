package pool

import (
	"maps"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// rater is a reconciler's memory of its ratings.
type rater struct {
	efficiency float64           // the latest rehearsed rating, as a share of its limit
	limitQPS   float64           // that limit
	ratedFor   *catalog.Workload // the saved rating's
	overdue    int               // rehearsals that ran late, and are still running
	unstarted  int               // a job's passedOver
	// rehearsed is the result of the latest of those. basis counts the changes of settings, speeds or cells, so that
	// a rehearsal which began before one of them is discarded.
	rehearsed *Rating
	basis     int
	// propped says that the latest rating is provisional, or that of an earlier, smaller pool.
	propped bool
}

// maxOverdue bounds the rehearsals that run at once while a pool keeps changing.
const maxOverdue = 2

// Learn takes the pool's saved rating, and the workload that it is for.
func (r *rater) Learn(saved Rating, w catalog.Workload) {
	r.ratedFor = &w
	final := !saved.Provisional && saved.Unready == 0
	if saved.LimitQPS > 0 && (final || r.efficiency == 0) {
		r.efficiency, r.limitQPS = saved.QPS/saved.LimitQPS, saved.LimitQPS
	}
}

// Efficiency returns the latest rehearsed rating as a share of its limit, or 0.
func (r *rater) Efficiency() float64 { return r.efficiency }

// Review is what a pool is rated from, beside its situation.
type Review struct {
	Saved Rating
	// These three are those of the new rating.
	Healthy  plan.Pool
	Degraded map[string]float64
	Unready  float64
	// NewSettings and NewCells say that the pool's differ from those that the saved rating was for.
	NewSettings, NewCells bool
}

// Rate asks the planner to rehearse a pool, unless its rating is known. Call the result once the planner has been awaited. It
// returns nil if the saved rating stands.
func (r *Reconciler) Rate(p *Planner, situation *Situation, in Review) func() *Rating {
	old, stands := &in.Saved, func() *Rating { return nil }
	// The last efficiency says nothing of a pool with other settings or speeds.
	unlike := in.NewSettings || !maps.Equal(in.Degraded, old.Degraded)
	rebased := unlike || in.NewCells
	if rebased {
		r.rehearsed = nil
		r.basis++
	}
	same := maps.Equal(in.Healthy, old.Healthy) && in.Unready == old.Unready && !rebased
	if same && !old.Provisional {
		return stands
	}

	s, basis := situation.atSpeeds(in.Degraded), r.basis
	blank := Rating{Healthy: in.Healthy, Degraded: in.Degraded, Unready: in.Unready}
	rating := new(blank) // which a rehearsal writes to on another goroutine
	j := &job{
		work: func() { s.rehearse(rating) }, patient: unlike || r.efficiency == 0, passedOver: &r.unstarted,
		late: func() { r.overdue++ },
		finally: func() {
			r.overdue--
			if r.basis == basis {
				r.rehearsed = rating
			}
		},
	}
	switch {
	case r.rehearsed != nil && maps.Equal(in.Healthy, r.rehearsed.Healthy) && in.Unready == r.rehearsed.Unready:
		rating, j.done = r.rehearsed, true
	case same && r.overdue > 0:
		return stands
	case r.overdue < maxOverdue:
		p.ask(j)
	}
	return func() *Rating {
		if j.done {
			return r.prop(s, &in, rating)
		}
		return r.prop(s, &in, provisional(s, blank, *old, r.likelyEfficiency(s, in.Healthy)))
	}
}

// likelyEfficiency returns what to assume of a pool that has yet to be rehearsed.
func (r *rater) likelyEfficiency(s *Situation, healthy plan.Pool) float64 {
	roomy := plan.RoomyLimit(&s.Settings.Workload)
	if outgrown := r.efficiency > 0 && r.limitQPS < roomy && s.Limit(healthy) >= roomy; outgrown {
		return max(r.efficiency, plan.RoomyShare)
	}
	return r.efficiency
}

// prop keeps up the rating of a pool in a rollout. A version's weight rests on its rating with nothing to spare. Rehearsals are a
// little noisy, and a provisional rating is cautious, so neither may rate a pool under a part of it that has been rehearsed.
func (r *Reconciler) prop(s *Situation, in *Review, rating *Rating) *Rating {
	old := &in.Saved
	r.propped = rating.Provisional || rating.QPS < old.QPS
	if s.Shifting && len(rating.Degraded) == 0 {
		rating.QPS = max(rating.QPS, r.previous.vouchesFor(s, rating))
	}
	sameBasis := !in.NewSettings && !in.NewCells && !old.Provisional
	if s.Shifting && sameBasis && rating.includes(old) {
		rating.QPS = max(rating.QPS, old.QPS)
	}
	if s.Growing {
		r.idle = nil // its cells may have waited for this rating
	}
	return rating
}

// atSpeeds returns the situation with other speeds for some types.
func (s *Situation) atSpeeds(speeds map[string]float64) *Situation {
	at := *s
	at.Settings.Speeds = map[string]float64{}
	maps.Copy(at.Settings.Speeds, s.Settings.Speeds)
	maps.Copy(at.Settings.Speeds, speeds)
	return &at
}
