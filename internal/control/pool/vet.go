package pool

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// Any client can send any deadline. A few queries that no pool answers in time would form a class of their own in the
// measured workload, and take the rating to 0, and so the promise away from everyone else. So a measured workload is
// vetted before the rating assumes it, and such classes are left out (journal/rating.md).
const (
	// Classes with under minorShare of the products together may not take the rating below plan.MinShare of the limit.
	minorShare = 0.05
	// minorCost is the share of the rating that they may still take from a pool which is near or below that without them.
	minorCost = 0.1
)

// Unservable returns the deadline up to which a measured workload's classes should be left out of it, or 0.
// Only deadlines shorter than those of the saved workload are in question. It may take seconds, because it plans.
func (s *Situation) Unservable(w *catalog.Workload) (upTo time.Duration) {
	settled := slices.IndexFunc(w.Classes, s.assumes)
	if settled < 0 {
		settled = len(w.Classes)
	}
	products := 0.0
	for i, c := range w.Classes[:settled] {
		with, least := s.supposing(w, i), 0.0
		products += c.Share * c.MeanSize()
		if products < minorShare*w.MeanSize() {
			without := s.supposing(w, min(settled, len(w.Classes)-1))
			least = min(plan.MinShare, (1-minorCost)*without.efficiency())
		}
		if with.efficiency() > least {
			break
		}
		if p := with.target(); p.RatedQPS > least*p.LimitQPS {
			break // other machines can serve it
		}
		upTo = c.Deadline
	}
	return upTo
}

// Lighter reports whether the same machines could serve more queries of a workload than of the saved one. A shorter
// deadline costs the rating more than it costs the limit, so it is taken to cost all that it may.
func (s *Situation) Lighter(w *catalog.Workload) bool {
	limit := s.supposing(w, 0).Limit(s.Healthy())
	if w.ShortestDeadline() < s.Settings.Workload.ShortestDeadline() {
		limit *= plan.MinShare
	}
	return limit > s.Limit(s.Healthy())
}

// assumes reports whether the saved workload has a deadline as short as the class's.
func (s *Situation) assumes(c catalog.Class) bool {
	return slices.ContainsFunc(s.Settings.Workload.Classes, func(old catalog.Class) bool { return old.Deadline <= c.Deadline })
}

// supposing returns the situation with a workload's classes from one on, and machines that match their profiles.
func (s *Situation) supposing(w *catalog.Workload, first int) *Situation {
	classes, total := slices.Clone(w.Classes[first:]), 1.0
	for _, c := range w.Classes[:first] {
		total -= c.Share
	}
	for i := range classes {
		classes[i].Share /= total
	}
	supposed := *s
	supposed.Settings.Workload.Classes, supposed.Settings.Speeds = classes, nil
	return &supposed
}

// efficiency is the share of their limit at which the healthy machines are rated.
func (s *Situation) efficiency() float64 {
	if limit := s.Limit(s.Healthy()); limit > 0 {
		return s.rating(s.Healthy()) / limit
	}
	return 0
}
