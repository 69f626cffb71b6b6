package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/ranking"
	"larkspur/internal/serve/route"
)

// A model that declares no inputs may read them by place. Its operator then lists them, and its workers put a ranking query's in that
// order. So such a stage gets a ranking query, whatever else the caller has sent for the other stages.

func readsByPlace(m wire.Model) bool {
	s := tensor.SignatureOf(&m)
	return s != nil && len(s.Inputs) == 0 && !s.TakesAnyInputs()
}

func hasRankingQuery(sent []tensor.Tensor) bool {
	return tensor.Find(sent, ranking.Shopper) != nil && tensor.Find(sent, ranking.Products) != nil
}

// namesOthers reports whether a stage names a tensor that a version's ranking queries don't have.
func namesOthers(step config.Stage, s *tensor.Signature) bool {
	scores := cmp.Or(s.Ranking.Roles[len(s.Ranking.Roles)-1], tensor.Scores)
	return step.ScoreInput != "" || cmp.Or(step.Score, scores) != scores
}

// packRanking returns the open call as the ranking query that is among the caller's tensors.
func (q *run) packRanking(s *tensor.Signature, sent *tensor.Part) (route.Query, error) {
	q.others, q.named = q.otherOutputs(sent), ""
	if namesOthers(q.step(), s) || len(q.others) > 0 {
		return route.Query{}, errors.New("its model has ranking_inputs, so it has no tensors but those of a ranking query")
	}
	r := oip.Request{}
	r.Parameters = sent.Parameters
	r.SetOutputParameters(tensor.Scores, sent.OutputParameters[tensor.Scores])
	for _, t := range sent.Inputs {
		hasRow := t.Name == ranking.Products || t.Name == ranking.Features
		if hasRow && q.stage > 0 {
			if t.Rows() != q.listed {
				return route.Query{}, fmt.Errorf("input %w", errRows(&t, q.listed))
			}
			t = t.Take(nil, q.givenPositions())
		}
		if hasRow || slices.Contains([]string{ranking.Shopper, ranking.RequestBytes}, t.Name) {
			r.Inputs = append(r.Inputs, t)
		}
	}
	return ranking.Read(nil, &r, s.Ranking.Width, q.asked.Deadline)
}
