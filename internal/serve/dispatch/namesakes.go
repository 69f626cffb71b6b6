package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// Machines of one model and version may describe it differently, as when they run it on two platforms, or one is sick. They then belong
// to versions of their own, which are namesakes. Those never share an answer, but each gives a second opinion on the others' word.

// holdingNamed returns the machine's holding of a version or of a namesake, or nil.
func (w *worker) holdingNamed(m wire.Model) *holding {
	for _, h := range w.held {
		if sameName(h.model, m) {
			return h
		}
	}
	return nil
}

func sameName(a, b wire.Model) bool { return a.Name == b.Name && a.Version == b.Version }

// servesNamed reports whether a version or a namesake has a machine.
func (vs *versions) servesNamed(m wire.Model) bool {
	return slices.ContainsFunc(vs.served, func(served wire.Model) bool { return sameName(served, m) })
}

// hasScoredLately reports whether a version or a namesake has rows for a control.
func (vs *versions) hasScoredLately(now time.Duration, m wire.Model) bool {
	return slices.ContainsFunc(vs.list, func(v *version) bool { return sameName(v.model, m) && v.specimen.IsFresh(now) })
}

// sendToAnother sends a part that has failed alone to one of the cell's machines that hasn't failed it. It reports whether there is such
// a machine, and whether the part has gone.
func (q *query) sendToAnother(now time.Duration, p match.Part) (found, sent bool) {
	v, s := q.version, q.setback
	hasRejected := func(w *worker) bool { return s.trial.HasWitness(w.config.Name) }
	unasked := func(v *version) []*worker { return slices.DeleteFunc(v.candidates(s.struckOn), hasRejected) }
	others := unasked(v)
	for _, namesake := range q.d.policy.list {
		if len(others) == 0 && namesake != v && isWholeList(p) && sameName(namesake.model, v.model) {
			v, others = namesake, unasked(namesake)
		}
	}
	switch {
	case len(others) == 0:
		return false, false
	case v != q.version && q.held > p.Count: // its own version still has slices of it
		return true, false
	case v != q.version:
		q.forgetScores()
		q.undivided = true
		v.take(q)
	}
	if q.lacksSlot(now) {
		return true, false
	}
	parts := []match.Part{p}
	credible := slices.DeleteFunc(slices.Clone(others), func(w *worker) bool { return !w.servingAs(v).record.Credible(now) })
	return true, q.d.sendToEarliest(now, parts, credible, alone) || q.d.sendToEarliest(now, parts, others, alone)
}
