package dispatch

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// noteFlaws counts a query under each way in which a version's outputs for it aren't finite, once however it was split. The body
// starts with the outputs for some of its rows, and goes to the caller unchanged.
//
// Only a canary's comparison reads those counts, so a model with one version is spared the work. See journal/non-finite-outputs.md.
func (q *query) noteFlaws(v *version, model *wire.Model, rows int, body []byte) {
	if !model.Real || v.track == nil || len(v.track.model.Versions) < 2 || q.isCopy {
		return
	}
	var found tensor.Census
	if q.ownRows.Format().IsColumnar() {
		table, _, _ := wire.CutTable(body, rows) // deliver has checked it
		found = tensor.FlawsOfOutputs(table, rows)
	} else {
		precision := tensor.Scoring(model, q.ownRows.Format()).Scores
		found = tensor.FlawsOfScores(precision, body[:rows*q.ownRows.Format().ScoreBytes(precision)])
	}
	if !q.scanned {
		v.track.usage.Scanned++
	}
	for flaw := range tensor.NumFlaws {
		if found.Has(flaw) && !q.flaws.Has(flaw) {
			v.track.usage.Flawed[flaw]++
		}
		if found.Has(flaw) {
			v.track.usage.FlawedShare[flaw] += float64(found.Flawed[flaw]) / float64(found.Values) * float64(rows) / float64(max(rows, q.Size))
		}
	}
	q.scanned, q.flaws = true, q.flaws|found.Flaws
}
