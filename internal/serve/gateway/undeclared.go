package gateway

import (
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

// A ranking query keeps only the values of a request, and a worker makes tensors of them again. A model that declares no inputs may
// depend on the order, datatypes and shapes of those, so a request for it always travels as the model's own tensors. If its caller
// expects a ranking query's answer, the worker gives the model's output that form.

func takesAnyInputs(m wire.Model) bool { return tensor.SignatureOf(&m).TakesAnyInputs() }

// versionFor returns the version that a request must name, which is usually the one that its caller named, or none.
//
// If some served versions take a ranking query unchanged and others convert it, the query is read for one of them and names it. No version
// of the other kind may then stand in, since it would score tensors in a form that nobody chose for it. That version is the shopper's, or
// else the heaviest that may take its place. With no rollout there are no weights, so the versions get equal shares of the shoppers.
func (s *State) versionFor(r *oip.Request) string {
	served := s.candidates(r.Version)
	if len(served) < 2 || r.Model != Model || !slices.ContainsFunc(served, takesAnyInputs) || !isRanking(r) {
		return r.Version
	}
	width := 0
	if features := tensor.Find(r.Inputs, Features); features != nil {
		width = features.Len() / max(1, tensor.Find(r.Inputs, Products).Len())
	}
	converts := func(m wire.Model) bool {
		signature := tensor.SignatureOf(&m)
		return signature != nil && !signature.TakesAnyInputs() && signature.Ranks(width)
	}
	if !slices.ContainsFunc(served, converts) {
		return r.Version
	}
	able := slices.DeleteFunc(slices.Clone(served), func(m wire.Model) bool { return !converts(m) && !takesAnyInputs(m) })
	shopper := uint64(0)
	if ids, err := tensor.Find(r.Inputs, Shopper).AppendUint64s(nil); err == nil {
		shopper = ids[0]
	}
	if s.listed.Open() {
		return able[shoppers.Place(shopper, 0)%len(able)].Version
	}
	if own := s.listed.VersionFor(shopper); own != nil {
		if len(route.Candidates(served, nil, own.Version)) == 0 {
			able = slices.DeleteFunc(able, func(m wire.Model) bool {
				return !slices.ContainsFunc(s.listed.Versions, func(v config.ModelVersion) bool { return v.Version == m.Version && v.MayStandIn() })
			})
		}
		if len(able) == 0 || len(route.Candidates(able, nil, own.Version)) > 0 {
			return own.Version
		}
	}
	return s.heaviest(able).Version
}

// askForScores makes a request that goes as the model's own tensors ask for a ranking query's scores, if its caller expects those.
func askForScores(r *oip.Request, served []wire.Model) {
	expectsScores := func(m wire.Model) bool {
		s := tensor.SignatureOf(&m)
		if !s.TakesAnyInputs() || !s.Ranker {
			return false
		}
		isAlias, namedByOperator := m.Name != Model, len(s.Outputs) == 0 && s.Ranking.Roles[len(s.Ranking.Roles)-1] != ""
		lacksAskedOutput := len(r.Outputs) > 0 && len(s.Outputs) > 0 && tensor.Lookup(s.Outputs, Scores) == nil
		return isAlias || namedByOperator || lacksAskedOutput
	}
	if r.Model == Model && isRanking(r) && slices.ContainsFunc(served, expectsScores) {
		r.Outputs = []string{tensor.WorkersScores}
		r.SetOutputParameters(tensor.WorkersScores, r.OutputParameters[Scores])
	}
}

// readFor returns the versions that were serving when a request was read, if a version of the other kind would have it read otherwise.
func (s *State) readFor(r *oip.Request, q *route.Query) []wire.Model {
	if s.isPipeline() { // its dispatcher reads the request for each version
		return nil
	}
	served := s.candidates(r.Version)
	if !q.Rows.Format.IsColumnar() || (r.Model == Model && slices.ContainsFunc(served, takesAnyInputs)) {
		return served
	}
	return nil
}

// readForOthers reports whether a request has been scored by a version that joined, or came back, after it was read, and that isn't
// known to take it in that form. A reply has no signature, so a named version is looked up in the gateway's present state. An answer
// that names none says itself whether its model declares inputs.
func (j *Job) readForOthers(by *wire.Model, state func() *State) bool {
	readFor := j.request.readFor
	if readFor == nil {
		return false
	}
	if by.Version == wire.UnknownVersion {
		isOfItsKind := func(m wire.Model) bool { return takesAnyInputs(m) == by.AnyInputs }
		return by.AnyInputs != j.request.unchanged && (by.AnyInputs || !slices.ContainsFunc(readFor, isOfItsKind))
	}
	if slices.ContainsFunc(readFor, func(m wire.Model) bool { return m.Version == by.Version }) {
		return false
	}
	s, f := state().resolve(j.request.model, by.Version)
	if f != nil {
		return true
	}
	served := s.candidates(by.Version)
	return len(served) == 0 || slices.ContainsFunc(served, func(m wire.Model) bool { return takesAnyInputs(m) != j.request.unchanged })
}
