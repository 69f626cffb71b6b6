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

// Workers make a model's inputs from a ranking query: in their order, for one that reads by place, or in their types and shapes. So a stage
// that needs that gets the ranking query which is among the caller's tensors, whatever else has been sent for the other stages.

var (
	rankingInputs   = []string{ranking.Shopper, ranking.Products, ranking.Features, ranking.RequestBytes}
	errNamesTensors = errors.New("it names tensors that a ranking query doesn't have; send the models' own tensors")
)

// converts reports whether a version is given the open call as a ranking query.
func (q *run) converts(s *tensor.Signature, sent *tensor.Part) bool {
	if !s.Ranker || s.TakesAnyInputs() || !hasRankingQuery(sent.Inputs) {
		return false
	}
	if isSentItsOwn(s, sent.Inputs) {
		return false
	} else if len(s.Inputs) == 0 {
		return true
	}
	taken, _ := s.Declared(sent.Inputs)
	return !s.TakesAsSent(taken, nil) && !namesOthers(q.step(), s) && len(q.otherOutputs(sent)) == 0
}

// isSentItsOwn reports whether the caller has sent a version an input that no ranking query has. The signature may be nil.
func isSentItsOwn(s *tensor.Signature, sent []tensor.Tensor) bool {
	return s != nil && slices.ContainsFunc(sent, func(t tensor.Tensor) bool {
		isNamed := tensor.Lookup(s.Inputs, t.Name) != nil || slices.Contains(s.Ranking.Roles[:len(s.Ranking.Roles)-1], t.Name)
		return isNamed && !slices.Contains(rankingInputs, t.Name)
	})
}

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
	return tensor.Lookup(s.Inputs, step.ScoreInput) != nil || cmp.Or(step.Score, scores) != scores
}

// rankingTarget returns the ModelVersion of a ranking query's call. A version whose scores the stage can't name is passed over.
func (q *run) rankingTarget(choice *route.Choice, rows *wire.Rows) (uint64, error) {
	isUnfit := func(m wire.Model) bool {
		s := tensor.SignatureOf(&m)
		return s != nil && namesOthers(q.step(), s)
	}
	if !slices.ContainsFunc(choice.Served, isUnfit) {
		return choice.RankingTarget(rows), nil
	} else if choice.Listed == nil {
		return 0, errNamesTensors
	}
	var chosen wire.Model
	_, err := choice.Prefer(rows.Shopper, func(served []wire.Model) error {
		chosen = served[0]
		if slices.ContainsFunc(served, isUnfit) {
			return errNamesTensors
		}
		return nil
	})
	return wire.Target(choice.Model, chosen.Version), err // which no other version may stand in for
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
		if slices.Contains(rankingInputs, t.Name) {
			r.Inputs = append(r.Inputs, t)
		}
	}
	return ranking.Read(nil, &r, s.Ranking.Width, q.asked.Deadline)
}
