package gateway

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// A ranking query keeps only the values of a request, and a worker makes tensors of them again. A model that declares no inputs may
// depend on the order, datatypes and shapes of those, so a request for it always travels as the model's own tensors. If its caller
// expects a ranking query's answer, the gateway gives the model's output that form.

func takesAnyInputs(m wire.Model) bool { return tensor.SignatureOf(&m).TakesAnyInputs() }

// scoresForm says how a model's own outputs become a ranking query's scores. The zero value leaves them as they are.
type scoresForm struct {
	products int
	output   string // empty for the only one, or else Scores
}

// scorers returns the served versions by whose signatures a request is read. If only some take any inputs, those are the ones of the
// shopper's version, or else a canary of the other kind would get every query or none.
func (s *State) scorers(r *oip.Request, served []wire.Model) []wire.Model {
	declares := func(m wire.Model) bool { return !takesAnyInputs(m) }
	if !slices.ContainsFunc(served, takesAnyInputs) || !slices.ContainsFunc(served, declares) || s.listed == nil || !isRanking(r) {
		return served
	}
	shopper, err := tensor.Find(r.Inputs, Shopper).AppendUint64s(nil)
	if err != nil {
		return served
	}
	if v := s.listed.VersionFor(shopper[0]); v != nil {
		if own := route.Candidates(served, nil, v.Version); len(own) > 0 {
			return own
		}
	}
	return served
}

// askForScores returns the form of the answer to a request that goes as the model's own tensors. If that is a ranking query's, it makes
// the request ask for the output that holds the scores.
func askForScores(r *oip.Request, scorers []wire.Model) scoresForm {
	i := slices.IndexFunc(scorers, takesAnyInputs)
	if i < 0 || r.Model != Model || !isRanking(r) {
		return scoresForm{}
	}
	s := tensor.SignatureOf(&scorers[i])
	output := s.Ranking.Roles[len(s.Ranking.Roles)-1]
	isAlias, namedByOperator := scorers[i].Name != Model, len(s.Outputs) == 0 && output != ""
	lacksAskedOutput := len(r.Outputs) > 0 && len(s.Outputs) > 0 && tensor.Lookup(s.Outputs, Scores) == nil
	expectsScores := isAlias || namedByOperator || lacksAskedOutput
	if !s.Ranker || !expectsScores {
		return scoresForm{}
	}
	switch parameters := r.OutputParameters[Scores]; {
	case output != "":
		r.Outputs = []string{output}
		r.SetOutputParameters(output, parameters)
	case parameters.IsZero(): // otherwise they need an output to go with
		r.Outputs = nil
	}
	return scoresForm{products: tensor.Find(r.Inputs, Products).Len(), output: output}
}

// apply returns the outputs in that form. They are for so many of the query's rows, which is fewer than all in a short answer.
func (f scoresForm) apply(outputs []oip.Tensor, scored, all int) ([]oip.Tensor, error) {
	if f.products == 0 {
		return outputs, nil
	}
	name, rows := cmp.Or(f.output, Scores), f.products
	if scored < all {
		rows = scored
	}
	if f.output == "" && len(outputs) == 1 {
		name = outputs[0].Name
	}
	t := tensor.Find(outputs, name)
	if t == nil || t.Len() != rows {
		return nil, fmt.Errorf("its answer has no output %.64q with one score for each of %d products; its own name gives its own outputs", name, rows)
	}
	return []oip.Tensor{{Name: Scores, Datatype: t.Datatype, Shape: []int64{int64(rows)}, Raw: t.Raw, Parameters: t.Parameters}}, nil
}
