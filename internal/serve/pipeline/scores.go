package pipeline

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// result is what is kept of a call's answer: the best rows, with the best first, or else all of them in the list's order.
type result struct {
	rows      int
	positions []uint16 // in the list; empty if nothing was selected
	// scores has one for each row, and no name or shape. Hollow rows have none.
	scores tensor.Tensor
	// outputs are those that the caller gets under their own names.
	outputs    []tensor.Tensor
	parameters tensor.Parameters
}

// choiceError says that the output which was chosen to rank the products can't.
type choiceError struct{ error }

// readScores returns the open call's prediction, which has a row for each product that was scored, or why it hasn't.
func (q *run) readScores(reply *wire.Reply) (result, error) {
	all, err := q.read(reply)
	if err != nil {
		return all, err
	}
	want := reply.Rows(q.given)
	if all.rows != want {
		return all, fmt.Errorf("it gave %d scores for %d products", all.rows, want)
	}
	for _, name := range q.others {
		switch t := tensor.Find(all.outputs, name); {
		case t == nil:
			return all, fmt.Errorf("it gave no output %.64q", name)
		case q.hasRows(name) && t.Rows() != want:
			return all, fmt.Errorf("its output %.64q is in the pipeline's per_row, and has shape %v for %d products", name, t.Shape, want)
		}
	}
	return all, nil
}

// hasRows reports whether an output that the caller gets has a row for each product. A plain model's only one ranks them.
func (q *run) hasRows(output string) bool {
	return q.plan == plain || slices.Contains(q.PerRow, output)
}

// keepBest keeps so many of the best rows of the open call's prediction, or with 0, all in the list's order.
func (q *run) keepBest(reply *wire.Reply, all *result, rows int) {
	q.ranked.Shrunk = q.ranked.Shrunk || reply.Short() || q.given < q.due()
	q.ranked.Stages = append(q.ranked.Stages, wire.Scoring{Model: reply.Model, Rows: all.rows})
	q.results[q.stage].take(all, q.best(all, rows), q.givenPositions(), q.hasRows)
}

// answerRows returns the most products that the answer has, or 0 if it has the whole list in its own order.
func (q *run) answerRows() int {
	if len(q.Stages) == 1 {
		return q.top()
	}
	return min(q.Rows(len(q.Stages)-1, wire.MaxProducts), cmp.Or(q.top(), wire.MaxProducts))
}

// best returns the indexes of up to k of the best rows, or nil if k is 0. They are lent until the next call of any run.
func (q *run) best(all *result, k int) []uint16 {
	switch {
	case k == 0:
		return nil
	case len(all.scores.Raw) == 0: // hollow rows, whose scores are all alike
		return inOrder[:min(k, all.rows)]
	}
	return q.runner.selector.Best(&all.scores, q.givenPositions(), k)
}

var inOrder = func() (indexes [wire.MaxProducts]uint16) {
	for i := range indexes {
		indexes[i] = uint16(i)
	}
	return indexes
}()

// read returns all the rows of a prediction, which point into it.
func (q *run) read(reply *wire.Reply) (result, error) {
	rows := reply.Rows(q.counted)
	if format := q.format; !format.IsColumnar() {
		a, err := tensor.JoinRanking(reply.Body, rows, &reply.Model)
		if err == nil && len(a.Scores) != rows*format.ScoreBytes(reply.Model.Scores) {
			err = wire.ErrMalformed
		}
		scores := tensor.Tensor{Datatype: tensor.Float(reply.Model.Scores), Raw: a.Scores, Parameters: a.ScoreParameters}
		return result{rows: rows, scores: scores, parameters: a.Parameters}, err
	}
	a, err := tensor.Join(reply.Body, rows)
	if err != nil {
		return result{}, err
	}
	t, err := q.rankingOutput(a.Outputs)
	if err != nil {
		return result{}, choiceError{err}
	}
	all := result{rows: t.Len(), scores: tensor.Tensor{Datatype: t.Datatype, Raw: t.Raw, Parameters: t.Parameters}, parameters: a.Parameters}
	name := t.Name
	all.outputs = slices.DeleteFunc(a.Outputs, func(t tensor.Tensor) bool {
		return !slices.Contains(q.others, t.Name) && (q.plan != plain || t.Name != name)
	})
	return all, nil
}

// rankingOutput returns the one of the open call's outputs that ranks the products.
func (q *run) rankingOutput(outputs []tensor.Tensor) (_ *tensor.Tensor, err error) {
	name := q.named
	if name == "" {
		var names []string
		for i := range outputs {
			names = append(names, outputs[i].Name)
		}
		name, err = tensor.RankingOutput(names)
	}
	t := tensor.Find(outputs, name)
	switch {
	case err != nil:
		return nil, err
	case t == nil:
		return nil, fmt.Errorf("it gave no output %.64q", name)
	case t.Datatype == tensor.Bytes || t.Rows() != t.Len():
		return nil, fmt.Errorf("output %.64q is %s %v, and to rank by it needs one number in each row", name, t.Datatype, t.Shape)
	case q.plan == plain && name == tensor.Positions:
		return nil, fmt.Errorf("it can't rank by an output %q, since top K adds its own", name)
	}
	return t, nil
}

// take keeps those rows of another result, or all if best is nil. given has that one's positions, or is nil if it has the whole list.
// The outputs may still point where the other's do.
func (r *result) take(all *result, best, given []uint16, hasRows func(output string) bool) {
	raw := r.scores.Raw[:0]
	*r = result{rows: all.rows, positions: r.positions[:0], scores: all.scores, outputs: all.outputs, parameters: all.parameters}
	if best == nil {
		r.scores.Raw = append(raw, all.scores.Raw...)
		return
	}
	r.rows, r.positions = len(best), append(r.positions, best...)
	r.scores.Raw = tensor.TakeRows(raw, all.scores.Raw, len(all.scores.Raw)/all.rows, best)
	for i := 0; given != nil && i < len(best); i++ {
		r.positions[i] = given[best[i]]
	}
	for i, t := range r.outputs {
		if hasRows(t.Name) {
			r.outputs[i] = t.Take(nil, best)
		}
	}
}

// encode makes the reply's body, in the form that a cell gives. An earlier stage's result has more rows than the answer does.
func (q *run) encode(r *result) {
	q.rows = min(r.rows, cmp.Or(q.answerRows(), r.rows))
	q.ranked.Positions = r.positions[:min(q.rows, len(r.positions))]
	scores := r.scores
	scores.Name, scores.Raw = tensor.Scores, scores.Raw[:len(scores.Raw)/r.rows*q.rows]
	outputs := r.outputs
	if !q.asked.Rows.Format.IsColumnar() {
		q.body = append(q.body, scores.Raw...)
		if r.parameters.IsZero() && scores.Parameters.IsZero() {
			return
		}
	} else if q.plan != plain {
		scores.Shape = []int64{int64(q.rows)}
		outputs = append([]tensor.Tensor{scores}, outputs...)
	}
	piece := wire.Piece{Count: q.rows, Table: tensor.AddParameters(wire.NewTable(nil), r.parameters)}
	if !q.asked.Rows.Format.IsColumnar() {
		piece.Table = tensor.AddOutputParameters(piece.Table, tensor.Scores, scores.Parameters)
	}
	for i := range outputs {
		t := &outputs[i]
		piece.Table = tensor.AddOutputParameters(piece.Table.Add(t.Column(false)), t.Name, t.Parameters)
	}
	start := len(q.body)
	q.body = append(q.body, make([]byte, piece.Size())...)
	piece.Put(q.body[start:])
}
