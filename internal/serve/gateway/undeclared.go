package gateway

import (
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// A ranking query keeps only the values of a request, and a worker makes tensors of them again. A model that declares no inputs may
// depend on the order, datatypes and shapes of those, so a request for it always travels as the model's own tensors. If its caller
// expects a ranking query's answer, the worker gives the model's output that form.

func takesAnyInputs(m wire.Model) bool { return tensor.SignatureOf(&m).TakesAnyInputs() }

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

// askForScores makes a request that goes as the model's own tensors ask for a ranking query's scores, if its caller expects those.
func askForScores(r *oip.Request, scorers []wire.Model) {
	expectsScores := func(m wire.Model) bool {
		s := tensor.SignatureOf(&m)
		if !s.TakesAnyInputs() || !s.Ranker {
			return false
		}
		isAlias, namedByOperator := m.Name != Model, len(s.Outputs) == 0 && s.Ranking.Roles[len(s.Ranking.Roles)-1] != ""
		lacksAskedOutput := len(r.Outputs) > 0 && len(s.Outputs) > 0 && tensor.Lookup(s.Outputs, Scores) == nil
		return isAlias || namedByOperator || lacksAskedOutput
	}
	if r.Model == Model && isRanking(r) && slices.ContainsFunc(scorers, expectsScores) {
		r.Outputs = []string{tensor.WorkersScores}
		r.SetOutputParameters(tensor.WorkersScores, r.OutputParameters[Scores])
	}
}

// unchangedFor returns the version for whose sake a ranking query goes as the model's own tensors, or "" if there is none.
func unchangedFor(r *oip.Request, scorers []wire.Model) string {
	if i := slices.IndexFunc(scorers, takesAnyInputs); i >= 0 && r.Model == Model && isRanking(r) {
		return scorers[i].Version
	}
	return ""
}

// convertsByFlags reports whether the operator has declared what a ranking query sends a model that declares no inputs.
func convertsByFlags(m wire.Model) bool {
	s := tensor.SignatureOf(&m)
	return s != nil && len(s.Inputs) == 0 && !s.TakesAnyInputs()
}
