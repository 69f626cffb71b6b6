package pipeline

import (
	"errors"
	"fmt"
	"slices"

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
		return q.readPlainList(&sent)
	}
	for _, name := range sent.Outputs {
		if !isAlwaysGiven(name) && !slices.Contains(q.PerRow, name) && !slices.Contains(q.PerQuery, name) {
			return fmt.Errorf("the pipeline gives no output %.64q, since its per_row and per_query don't list it", name)
		}
	}
	q.listed, err = q.Products(sent.Inputs)
	return err
}

// readPlainList is readList for a model's own tensors. It also sets the output that ranks them, if the query names one.
func (q *run) readPlainList(sent *tensor.Part) (err error) {
	q.listed, err = route.ProductsOf(sent)
	switch {
	case err != nil:
		return err
	case len(sent.Outputs) > 1:
		return fmt.Errorf("top K gives only the output that ranks the products, and the query names %q", sent.Outputs)
	case len(sent.Outputs) == 1 && !tensor.AsksForScores(sent.Outputs):
		q.named = sent.Outputs[0]
	}
	return nil
}

// isAlwaysGiven reports whether an output is one that a pipeline makes itself.
func isAlwaysGiven(output string) bool { return output == tensor.Scores || output == tensor.Positions }
