package tensor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/wire"
)

// Answer is what the model has said of one query.
//
// If the query was split, the answer has a parameter only if each of its parts has it, with the same value. Workers give
// a part only those parameters that are declared not to depend on the rows.
type Answer struct {
	Parameters Parameters
	Outputs    []Tensor
}

// Scores is the name of a ranking query's one output.
const Scores = "scores"

// AddParameters appends the column for the parameters of a response, if it has any.
func AddParameters(table wire.Table, s Parameters) wire.Table { return s.addTo(table, ofMessage, "") }

// AddOutputParameters appends the column for the parameters of a response's output, if it has any.
func AddOutputParameters(table wire.Table, output string, s Parameters) wire.Table {
	return s.addTo(table, ofTensor, output)
}

var errGap = errors.New("the answer doesn't cover every row")

// Join returns the answer in the reply to a Columnar query with that many rows. Its outputs may point into the body.
func Join(body []byte, rows int) (Answer, error) {
	pieces, err := coveringPieces(body, rows)
	if err != nil {
		return Answer{}, err
	}
	const usualOutputs = 4
	joined, hasParameters := make([]wire.Column, 0, usualOutputs), false
	for c := range pieces[0].Table.Columns(pieces[0].Count) {
		if holdsParameters(c) {
			hasParameters = true
		} else {
			joined = append(joined, c)
		}
	}
	done := pieces[0].Count
	for _, p := range pieces[1:] {
		if err := extend(joined, p, done); err != nil {
			return Answer{}, err
		}
		if form := Form(p.Table, p.Count); form != 0 && form != Form(pieces[0].Table, pieces[0].Count) {
			return Answer{}, errors.New("the query was split, and the model's outputs or their content_type differ between the parts")
		}
		done = p.From + p.Count
	}
	a := Answer{Outputs: make([]Tensor, len(joined))}
	for i, c := range joined {
		a.Outputs[i], err = fromColumn(c, rows)
		if err != nil || a.Outputs[i].Datatype == "" {
			return Answer{}, cmp.Or(err, wire.ErrMalformed)
		}
	}
	if hasParameters {
		err = a.joinParameters(pieces)
	}
	return a, err
}

// RankingAnswer is what the model has said of one ranking query.
type RankingAnswer struct {
	Scores                      []byte
	Parameters, ScoreParameters Parameters
}

// JoinRanking reads the reply to a ranking query with that many rows. Its body is the scores. A real model's has a
// piece after them for each part that came with parameters. So pieces that leave out some rows have no parameter in common with those.
func JoinRanking(body []byte, rows int, by *wire.Model) (RankingAnswer, error) {
	size := rows * by.Scores.Bytes()
	if !by.Real || len(body) <= size {
		return RankingAnswer{Scores: body}, nil
	}
	pieces, err := coveringPieces(body[size:], rows)
	if errors.Is(err, errGap) {
		return RankingAnswer{Scores: body[:size]}, nil
	} else if err != nil {
		return RankingAnswer{}, err
	}
	a := Answer{Outputs: []Tensor{{Name: Scores}}}
	err = a.joinParameters(pieces)
	return RankingAnswer{body[:size], a.Parameters, a.Outputs[0].Parameters}, err
}

// coveringPieces returns at least one piece, in order of row. Each adds some rows to those before it, and together they have all.
func coveringPieces(body []byte, rows int) ([]wire.Piece, error) {
	var pieces []wire.Piece
	for len(body) > 0 {
		p, rest, err := wire.CutPiece(body)
		if err != nil || p.From+p.Count > rows {
			return nil, wire.ErrMalformed
		}
		pieces, body = append(pieces, p), rest
	}
	slices.SortStableFunc(pieces, func(a, b wire.Piece) int { return cmp.Compare(a.From, b.From) })
	needed, done := pieces[:0], 0
	for _, p := range pieces {
		if p.From > done {
			return nil, errGap
		}
		if p.From+p.Count > done {
			needed, done = append(needed, p), p.From+p.Count
		}
	}
	if done != rows || rows == 0 {
		return nil, errGap
	}
	return needed, nil
}

// extend adds a piece's rows to columns that hold the rows before done. Whole columns come in the first piece alone.
func extend(joined []wire.Column, p wire.Piece, done int) error {
	columns := slices.Collect(p.Table.Columns(p.Count))
	for i := range joined {
		to := &joined[i]
		if to.Layout == wire.Whole {
			continue
		}
		k := slices.IndexFunc(columns, func(c wire.Column) bool { return c.Layout == to.Layout && bytes.Equal(c.Label, to.Label) })
		if k < 0 {
			t, _ := fromColumn(*to, done) // for its name
			return fmt.Errorf("the query was split, and the model's output %.64q has another shape or datatype in each part", t.Name)
		}
		to.Data = append(to.Data, columns[k].Slice(p.Count, done-p.From, p.From+p.Count-done).Data...)
	}
	return nil
}

// joinParameters gives the answer and its outputs the parameters that all pieces have in common.
func (a *Answer) joinParameters(pieces []wire.Piece) error {
	for c := range pieces[0].Table.Columns(pieces[0].Count) {
		if !holdsParameters(c) {
			continue
		}
		common, err := commonParameters(c, pieces[1:])
		if err != nil {
			return err
		}
		if c.Label[0] == ofMessage {
			a.Parameters = common
		} else if output := Find(a.Outputs, string(c.Label[1:])); output != nil {
			output.Parameters = common
		}
	}
	return nil
}

// commonParameters returns those of a column's parameters that the column with its label has in each of the other pieces.
func commonParameters(first wire.Column, others []wire.Piece) (Parameters, error) {
	common, err := parseParameters(first.Data)
	for i := 0; i < len(others) && err == nil; i++ {
		var theirs Parameters
		for c := range others[i].Table.Columns(others[i].Count) {
			if bytes.Equal(c.Label, first.Label) {
				theirs, err = parseParameters(c.Data)
			}
		}
		common = common.Common(theirs)
	}
	return common, err
}
