package dispatch

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/serve/match/learn"
)

// learning is a machine's part in finding out its type's true curve. See package learn.
type learning struct {
	estimator *learn.Estimator // which all the cell's machines of its type share
	trail     learn.Trail
	overlaps  learn.Overlaps
}

// startLearning follows a change of the machine's profile.
func (w *worker) startLearning(now time.Duration) {
	all, t := &w.d.policy.estimators, w.d.types[w.config.Type]
	if *all == nil {
		*all = map[string]*learn.Estimator{}
	}
	if (*all)[t.Name] == nil {
		(*all)[t.Name] = learn.NewEstimator(t)
	}
	w.learning = learning{estimator: (*all)[t.Name]}
	w.learning.estimator.Adopt(t, now)
}

// learnFrom takes a batch that has just been scored. Real models that share a machine differ from its type's
// profile, each in its own way, and their workers measure that: see costing.go.
func (w *worker) learnFrom(b *batch, started, finished time.Duration) {
	m := w.machine
	if b.machine != m || (w.config.Shared && w.config.Model.Real) || m.Loading(finished) || m.PrefersSizes() {
		return
	}
	l, ran := &w.learning, learn.Batch{Products: b.products, Queries: len(b.parts), Took: finished - started, Ended: finished}
	if earlier, ready := l.overlaps.Add(ran, m.Type.Slots); ready {
		l.estimator.Observe(&l.trail, earlier, m.Noise())
	}
}

// reportLearning adds to a summary what each type has shown. A fit holds the loop up for a moment, so only one is made.
func (d *Dispatcher) reportLearning(now time.Duration, s *config.Summary) {
	fitted := false
	for i := range s.Types {
		u := &s.Types[i]
		e := d.policy.estimators[u.Type]
		if e == nil {
			continue
		}
		u.Shown = e.Shown()
		if !fitted && e.Due(now) {
			u.Correction, fitted = e.Correct(now), true
		}
	}
}

// forgetTypes drops the estimators of the types that a catalog no longer has.
func (vs *versions) forgetTypes(c *catalog.Catalog) {
	for name := range vs.estimators {
		if c.Find(name) == nil {
			delete(vs.estimators, name)
		}
	}
}
