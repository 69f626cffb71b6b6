package dispatch

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A real model's query is merged and split only where the operator has declared its rows independent. Any other is a
// batch of its own, however large. Simulated machines score each row by itself, and take only bulky queries whole.

// form is what decides whether a query may be divided.
type form struct {
	ranking   bool // the version's signature decides
	undivided bool // no version may divide it
	needs     callNeeds
	// bytes is the size of its rows if they have columns, and repeatedBytes is how many of those go with each of its parts.
	bytes, repeatedBytes int32
	answerForm           uint64 // the tensor.Form of the pieces that it has
}

// examine notes what must be known of a query's rows before it is admitted to a version.
func (q *query) examine(rows *wire.Rows) {
	q.ranking = !rows.Format.IsColumnar()
	q.undivided = !q.ranking && !rows.HasRowColumns()
	q.needs = callNeeds{}
	if q.d.snapshot != nil && q.d.snapshot.RealModel {
		q.d.policy.arriving = *rows
	}
	q.bytes, q.repeatedBytes = 0, 0
	if len(rows.Columns) > 0 {
		q.bytes, q.repeatedBytes = int32(rows.PayloadBytes()), int32(tensor.BytesForEachPart(rows))
	}
}

// wholeTest returns the test of whether a query is a batch of its own, or nil if none of the version's is.
func (v *version) wholeTest() func(*match.Query) bool {
	if !v.model.Real {
		return nil
	}
	return func(matched *match.Query) bool {
		q := matched.Owner.(*query)
		return v.takesWhole(q) || v.keepsApart(q) || v.sharesNoCall(q) || v.isTooBulkyToSplit(q)
	}
}

func (v *version) takesWhole(q *query) bool {
	if !v.model.Real || q.undivided {
		return v.model.Real
	}
	s := tensor.SignatureOf(&v.model)
	if q.ranking {
		return s != nil && s.Ranking.Whole
	}
	return s != nil && !s.Divides()
}

// superseded reports whether a part is a slice of a query that has since been sent whole.
func superseded(p match.Part) bool {
	s := owner(p).setback
	return s != nil && s.recalled && p.Count < p.Query.Size
}

// appendRows appends a part as a worker gets it.
func appendRows(list []wire.Rows, p match.Part) []wire.Rows {
	list = append(list, wire.Rows{})
	q, rows := owner(p), &list[len(list)-1]
	q.ownRows.Slice(rows, p.From, p.Count)
	if q.ownRows.Format().IsColumnar() && p.Count == q.Size && q.version.takesWhole(q) {
		*rows = tensor.Undivided(*rows) // its count is now only a measure of its work
	}
	return list
}
