package dispatch

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// cannotJoin reports whether the query has been passed on, and the result at the start of body has another form than its earlier parts'.
// This cell can no longer send it whole, so the part is left to the other cell.
func (q *query) cannotJoin(p match.Part, body []byte) bool {
	if !q.passedOn || q.Ended || p.Count == q.Size || !q.ownRows.Format().IsColumnar() {
		return false
	}
	table, _, _ := wire.CutTable(body, p.Count) // it has been checked
	form := tensor.Form(table, p.Count)
	if len(q.answer.Pieces()) == 0 {
		q.answerForm = form
	}
	return form != 0 && form != q.answerForm
}
