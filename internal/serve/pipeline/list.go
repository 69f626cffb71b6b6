package pipeline

import (
	"errors"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

var (
	errRankingQuery = errors.New("the pipeline has per_row, so it takes the tensors that it lists, and no ranking query")
	errOwnTensors   = errors.New("the pipeline has no per_row, so it takes only ranking queries")
)

// readList sets how many products the query has, or says why that isn't known.
func (q *run) readList() error {
	rows := &q.asked.Rows
	q.listed = rows.Count
	switch isColumnar := rows.Format.IsColumnar(); {
	case q.asked.Unpacked || q.asked.KeptBack != wire.NoShortage: // it has no rows, and is only to be refused
		return nil
	case !isColumnar && q.TakesTensors():
		return errRankingQuery
	case !isColumnar:
		return nil
	case q.plan != plain && !q.TakesTensors():
		return errOwnTensors
	}
	sent, err := tensor.ReadPart(rows)
	if err != nil {
		return err
	} else if q.plan == plain {
		q.readPlainList(&sent)
		return nil
	}
	q.listed, err = q.Read(sent.Inputs, sent.Outputs)
	return err
}

// readPlainList is readList for a model's own tensors, which their sender has checked. It also sets the output that ranks them, if the query names one.
func (q *run) readPlainList(sent *tensor.Part) {
	q.listed = route.ProductsOf(sent)
	if len(sent.Outputs) == 1 && !tensor.AsksForScores(sent.Outputs) {
		q.named = sent.Outputs[0]
	}
}
