package dispatch

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"larkspur/internal/base/payload"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A query with a model's own tensors is opaque here. Its answer has no known size, so the dispatcher collects the result
// of each part as it comes, and whoever asked joins them.

// collect moves a part's table from the start of a result's body, which has been checked, to the query's answer.
// The buffer is the result's.
func (q *query) collect(now time.Duration, model *wire.Model, p match.Part, body []byte, buffer payload.Ref) (rest []byte) {
	table, rest, _ := wire.CutTable(body, p.Count)
	if q.ownRows.Format().IsColumnar() && p.Count < q.Size {
		q.recallIfUnlike(now, p, tensor.Form(table, p.Count))
	}
	for from, count := range q.unscoredRuns(p) {
		piece := wire.Piece{From: from, Count: count, Table: table}
		if count < p.Count {
			piece.Table = wire.NewTable(nil)
			for c := range table.Columns(p.Count) {
				piece.Table = piece.Table.Add(c.Slice(p.Count, from-p.From, count))
			}
		}
		q.addPiece(now, model, piece, buffer)
		if q.Ended {
			break
		}
	}
	return rest
}

// recallIfUnlike has a query sent whole if a part's outputs have another form than its earlier parts', so that they can't be joined.
// A server may choose an encoding, a datatype or a width by the rows that it is given.
func (q *query) recallIfUnlike(now time.Duration, p match.Part, form uint64) {
	switch {
	case form == 0 || q.Ended || q.passedOn || superseded(p):
	case len(q.answer.Pieces()) == 0:
		q.answerForm = form
	case form != q.answerForm && !q.undivided:
		q.troubled()
		q.held += p.Count // which its batch is about to let go of
		q.d.policy.Retry(now, q.recall(p))
	}
}

// cutParameters returns what follows that many bytes of scores in a result's body. That is nothing, or else a table for each
// ranking part, which holds the model's parameters.
func cutParameters(parts []match.Part, body []byte, scores int) (tables []byte, err error) {
	if len(body) == scores {
		return nil, nil
	} else if len(body) < scores {
		return nil, errScoreCount
	}
	rest := body[scores:]
	for i := 0; i < len(parts) && err == nil; i++ {
		if !owner(parts[i]).ownRows.Format().IsColumnar() {
			_, rest, err = wire.CutTable(rest, parts[i].Count)
		}
	}
	if err != nil || len(rest) > 0 {
		return nil, errScoreCount
	}
	return body[scores:], nil
}

var errScoreCount = errors.New("a result with the wrong number of scores")

// collectParameters is collect for a ranking part whose scores have just been stored, and for what cutParameters has returned.
func (q *query) collectParameters(now time.Duration, model *wire.Model, p match.Part, tables []byte) (rest []byte) {
	if len(tables) == 0 {
		return nil
	}
	return q.collect(now, model, p, tables, payload.Ref{})
}

// unscoredRuns yields the start and the length of each run of a part's rows that the query still needs. A hedge brings some twice.
func (q *query) unscoredRuns(p match.Part) iter.Seq2[int, int] {
	return func(yield func(from, count int) bool) {
		switch {
		case q.Ended || superseded(p):
		case len(q.hasScore) == 0:
			yield(p.From, p.Count)
		default:
			for from, end := p.From, p.From+p.Count; from < end; from++ {
				start := from
				for from < end && !q.hasScore[from] {
					from++
				}
				if from > start && !yield(start, from-start) {
					return
				}
			}
		}
	}
}

func (q *query) addPiece(now time.Duration, model *wire.Model, piece wire.Piece, buffer payload.Ref) {
	switch {
	case q.Ended:
	case q.answer.Size()+piece.Size() > wire.MaxAnswerBytes+wire.MaxFramingBytes:
		q.reject(now, model, fmt.Appendf(nil, "a query's outputs may take %d bytes, and these take more", wire.MaxAnswerBytes))
	default:
		var refs [2]payload.Ref
		q.extendAnswer(now, model, piece.Keep(refs[:0], buffer)...)
	}
}
