package pipeline

import (
	"cmp"
	"errors"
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
	// ranking is the output that those are from, if the model's own tensors were sent.
	ranking string
	// outputs are those that the caller gets under their own names.
	outputs    []tensor.Tensor
	parameters tensor.Parameters
}

// scoreOutput returns which of a model's outputs ranks the products, where nobody has named one.
func scoreOutput(outputs []string) (string, error) {
	if slices.Contains(outputs, tensor.Scores) {
		return tensor.Scores, nil
	} else if len(outputs) == 1 {
		return outputs[0], nil
	}
	return "", fmt.Errorf("it has the outputs %q; name the one that ranks the products", outputs)
}

// readScores returns the open call's prediction, or why the products can't be ranked by it.
func (q *run) readScores(reply *wire.Reply) (result, error) {
	all, err := q.read(reply)
	fits := func(shape []int64) bool { return mayHoldList(shape, int64(all.rows)) }
	if want := reply.Rows(q.given); err == nil && q.stage > 0 && all.rows != want {
		err = fmt.Errorf("it gave %d scores for %d products", all.rows, want)
	} else if err == nil && q.stage == 0 && q.goesWhole && q.shapes != nil && !slices.ContainsFunc(q.shapes, fits) {
		err = fmt.Errorf("it gave %d scores, and its inputs have the shapes %v", all.rows, q.shapes)
	}
	return all, err
}

// keepBest keeps what the next stage needs of the open call's prediction, or if it answers the query, what the caller does.
func (q *run) keepBest(reply *wire.Reply, all *result, answers bool) error {
	if q.stage == 0 {
		q.listed = all.rows
		if reply.Short() {
			q.listed = q.counted
		}
	}
	q.ranked.Shrunk = q.ranked.Shrunk || reply.Short() || q.given < q.due()
	q.ranked.Stages = append(q.ranked.Stages, wire.Scoring{Model: reply.Model, Rows: all.rows})
	keep := q.answerRows()
	if !answers {
		keep = q.Stages[q.stage+1].Best
	}
	isWhole := func(output string) (bool, error) {
		if output == all.ranking {
			return false, nil
		}
		return q.isOfWholeQuery(reply.Model, output)
	}
	return q.results[q.stage].take(all, q.best(all, keep), q.givenPositions(), isWhole)
}

var errVersionLeft = errors.New("its version has left, so it isn't known which of its outputs have a row for each product")

// isOfWholeQuery reports whether a version declares that an output has no row for each product, whatever its length.
func (q *run) isOfWholeQuery(by wire.Model, output string) (isWhole bool, err error) {
	var models []wire.Model
	if r := q.runner; q.plan == plain {
		models = r.host.Models()
	} else { // a version that is stopping is no longer announced, and one that has just come may have taken the call
		models = slices.Concat(q.servedThen, r.served.Choice(r.router, by.Name, "").Served)
	}
	err = errVersionLeft
	for _, m := range models {
		if m.Name == by.Name && (m.Version == by.Version || by.Version == wire.UnknownVersion) {
			s := tensor.SignatureOf(&m)
			isWhole, err = isWhole || (s != nil && !s.MayHaveRows(s.Outputs, output)), nil
		}
	}
	return isWhole, err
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
	name := q.named
	if err == nil && name == "" {
		var names []string
		for i := range a.Outputs {
			names = append(names, a.Outputs[i].Name)
		}
		name, err = scoreOutput(names)
	}
	if err != nil {
		return result{}, err
	}
	t := tensor.Find(a.Outputs, name)
	switch {
	case t == nil:
		return result{}, fmt.Errorf("it gave no output %.64q", name)
	case t.Datatype == tensor.Bytes || t.Rows() != t.Len() || t.Len() < 1 || t.Len() > wire.MaxProducts:
		return result{}, fmt.Errorf("output %.64q is %s %v, and to rank by it needs one number in each of 1 to %d rows", name, t.Datatype, t.Shape, wire.MaxProducts)
	}
	all := result{rows: t.Len(), ranking: name, scores: tensor.Tensor{Datatype: t.Datatype, Raw: t.Raw, Parameters: t.Parameters}, outputs: a.Outputs, parameters: a.Parameters}
	if q.plan != plain {
		all.outputs = slices.DeleteFunc(a.Outputs, func(t tensor.Tensor) bool { return !slices.Contains(q.others, t.Name) })
	}
	return all, nil
}

// take keeps those rows of another result, or all if best is nil. given has that one's positions, or is nil if it has the whole list.
// The outputs may still point where the other's do.
func (r *result) take(all *result, best, given []uint16, isWhole func(output string) (bool, error)) error {
	raw := r.scores.Raw[:0]
	*r = result{rows: all.rows, positions: r.positions[:0], scores: all.scores, outputs: all.outputs, parameters: all.parameters}
	if best == nil {
		r.scores.Raw = append(raw, all.scores.Raw...)
		return nil
	}
	r.rows, r.positions = len(best), append(r.positions, best...)
	r.scores.Raw = tensor.TakeRows(raw, all.scores.Raw, len(all.scores.Raw)/all.rows, best)
	for i := 0; given != nil && i < len(best); i++ {
		r.positions[i] = given[best[i]]
	}
	for i := range r.outputs {
		t := &r.outputs[i]
		cut, err := hasRows(t, all.rows)
		if cut || err != nil {
			if whole, unknown := isWhole(t.Name); whole || unknown != nil {
				cut, err = false, unknown
			}
		}
		switch {
		case errors.Is(err, errVersionLeft):
			return err
		case t.Name == tensor.Positions:
			return fmt.Errorf("it has an output %q of its own; ask only for the others", t.Name)
		case err != nil:
			return fmt.Errorf("output %w; if it belongs to the whole query, declare it per_query", err)
		case cut:
			*t = t.Take(nil, best)
		}
	}
	return nil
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
