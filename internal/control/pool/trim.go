package pool

import (
	"sort"

	"larkspur/internal/control/plan"
)

// The search for a small pool's cheapest mix rehearses about ten pools, which takes 4 s of CPU. A model version that has lost
// weight in a rollout would keep all its machines meanwhile: the next wave would wait for their money, and the model would be rated
// far under its machines' limit. So while that search runs late, one smaller pool is rehearsed beside it. If that holds the demand,
// the other machines go at once (journal/rollouts.md).

// trimmer is a reconciler's memory of its trims.
type trimmer struct {
	running    bool // one ran late, and is still being rehearsed
	passedOver int  // as in a job
	// made counts the trims. A search that began before one is discarded, since its target may have machines that are gone.
	made int
}

// ask asks the planner for a trim, if the pool may have one. Call the result once the planner has been awaited. It returns nil
// if there is no trim yet.
func (t *trimmer) ask(p *Planner, s *Situation) func() *Moves {
	var m *Moves
	j := &job{
		work: func() { m = trim(s) }, passedOver: &t.passedOver,
		late:    func() { t.running = true },
		finally: func() { t.running = false }, // the next round finds the rehearsal remembered
	}
	if !t.running && s.mayBeTrimmed() {
		p.ask(j)
	}
	return func() *Moves {
		if !j.done || m == nil {
			return nil
		}
		t.made++
		return m
	}
}

// mayBeTrimmed reports whether the pool's version isn't gaining in a rollout, and its rating alone decides which machines it needs.
func (s *Situation) mayBeTrimmed() bool {
	if !s.Shifting || s.Growing {
		return false
	}
	forADemand := s.Settings.DemandQPS > 0 && len(s.Settings.Pool) == 0
	placed := len(s.Settings.Catalog.Zones()) > 0 || s.Settings.Sharing.Models > 0
	inDoubt := s.Unsure || s.Unheard || s.Free < 0
	for _, k := range s.Stock {
		inDoubt = inDoubt || k.OnTrial || k.Quiet+k.Warned+k.Unwell > 0
	}
	return forADemand && !placed && !inDoubt
}

// trim returns moves that only release machines, dearest first, and that leave the pool rated for its demand. It may return nil.
func trim(s *Situation) *Moves {
	m := newMoves(s, plan.Plan{})
	limitLeft := func() float64 {
		return s.Limit(s.Count(func(i int, k Stock) int { return k.Serving + k.Own - m.DropServing[i] }))
	}
	// A pool is rated under its limit by its room for bursts, and a smaller pool needs no more of that, but for the rehearsals' luck.
	const luck = 1.25
	needed := s.Settings.DemandQPS + luck*(limitLeft()-m.ratingLeft())
	for _, i := range s.DearFirst() {
		m.DropServing[i] = sort.Search(s.Stock[i].Serving, func(n int) bool {
			m.DropServing[i] = n + 1
			return limitLeft() < needed
		})
	}
	if m.None() || m.ratingLeft() < s.Settings.DemandQPS {
		return nil
	}
	return m
}
