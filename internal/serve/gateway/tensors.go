package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/ranking"
	"larkspur/internal/serve/route"
)

// A request holds either the model's own tensors, as its server would take them, or a ranking query, from which a worker
// makes those. This file tells the two apart, and has what only the first needs.

// remember sets what the state knows of the models. While no machine serves callers it keeps what the old state knew, so that
// a request is still read, and is refused for the true cause. An open model also keeps the versions that are away.
func (s *State) remember(old *State) {
	s.known = s.served()
	slices.SortFunc(s.known, func(a, b wire.Model) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version), cmp.Compare(a.Signature, b.Signature))
	})
	s.known = slices.Compact(s.known)
	if old == nil {
		return
	}
	if len(s.candidates("")) == 0 {
		s.known = append(s.known, route.ForCallers(old.known, s.listed, "")...)
	}
	if s.listed != nil && s.listed.Open() {
		s.away = route.Away(s.known, old.known, old.away)
	}
}

// candidates returns the versions of the state's model that may score a request for that version, which may be empty.
func (s *State) candidates(version string) []wire.Model {
	return route.ForCallers(s.known, s.listed, version)
}

func takesRanking(m wire.Model) bool {
	signature := tensor.SignatureOf(&m)
	return signature == nil || signature.Ranker
}

// isRanking reports whether a request has the tensors of a ranking query, and no others.
func isRanking(r *oip.Request) bool {
	shopper := tensor.Find(r.Inputs, Shopper)
	hasBoth := shopper != nil && shopper.Len() == 1 && tensor.Find(r.Inputs, Products) != nil
	return hasBoth && !slices.ContainsFunc(r.Inputs, isOtherInput) &&
		!slices.ContainsFunc(r.Outputs, func(name string) bool { return name != Scores })
}

func isOtherInput(t oip.Tensor) bool {
	if t.Name == RequestBytes {
		_, err := ranking.BytesOf(&t)
		return err != nil
	}
	return t.Name != Shopper && t.Name != Products && t.Name != Features
}

// readQuery returns a query that points at the request's tensors, and at ids. A request that could be of either kind is a ranking query if it names
// "ranker", unless that is the model's own name.
func (s *State) readQuery(ids []byte, r *oip.Request, deadline time.Duration) (q route.Query, f *failure) {
	version := s.versionFor(r)
	served := s.candidates(version)
	ranks := len(served) == 0 || slices.ContainsFunc(served, takesRanking)
	simulated := len(served) > 0 && !slices.ContainsFunc(served, func(m wire.Model) bool { return m.Signature != "" })
	choice := route.Choice{Model: s.model(), Version: version, Listed: s.listed, Served: served, Away: s.away}
	var err error
	if !simulated && (!ranks || s.meantAsOwn(r, served)) {
		askForScores(r, served)
		choice.AllInputs = ranks && isRanking(r) // or else it is converted
		q, err = choice.Pack(&route.Tensors{ID: r.ID, Inputs: r.Inputs, Outputs: r.Outputs, Options: r.Options, Shopper: r.Shopper, Deadline: deadline, HasTop: r.Top > 0})
		takesAsSent := err == nil || errors.Is(err, route.ErrTop) // top K never changes how a request is read
		ranks = ranks && !takesAsSent && resemblesRanking(r) && !slices.ContainsFunc(served, takesAnyInputs)
	}
	if ranks {
		mayBeOwn := len(served) == 0 || errors.Is(err, route.ErrNotServing)
		q, err = ranking.Read(ids, r, s.Features, deadline)
		if err != nil && mayBeOwn {
			err = route.ErrNotServing
		}
		q.ModelVersion = choice.RankingTarget(&q.Rows)
	}
	if version != r.Version {
		q.Narrow(s.model(), version)
	}
	switch {
	case errors.Is(err, route.ErrNotServing):
		return q, unavailable.because(err.Error())
	case err != nil:
		return q, &failure{kind: invalid, cause: err.Error(), id: r.ID}
	}
	return q, nil
}

// resemblesRanking reports whether a request is a ranking query, or is for "ranker" and has one of such a query's inputs.
func resemblesRanking(r *oip.Request) bool {
	if isRanking(r) {
		return true
	}
	return r.Model == Model && (tensor.Find(r.Inputs, Shopper) != nil || tensor.Find(r.Inputs, Products) != nil)
}

var causeUnknownModel = []byte("no machine had said what the model takes when the request came")

// misread reports whether a real model's result may be for other tensors than the caller meant. A request that is read before
// any signature is known goes as a ranking query, so that it counts as demand, and a machine may have joined by then.
func (j *Job) misread(r *route.Result) bool {
	if r.Outcome == wire.ModelError {
		return j.request.guessed
	} else if !r.Model.Real || (r.Outcome != wire.Predicted && r.Outcome != wire.Invalid) {
		return false
	}
	return j.request.guessed || j.readForOthers(&r.Model, func() *State { return j.conn.front.g.state.Load() })
}

// meantAsOwn reports whether a request for a model that takes ranking queries is tried as the model's own first.
func (s *State) meantAsOwn(r *oip.Request, served []wire.Model) bool {
	return r.Model != Model || !isRanking(r) || s.goesAsSent(r, served)
}

// goesAsSent reports whether a request for "ranker" that has a ranking query's tensors is meant as the model's own: if the model
// takes any inputs, or if it is what the model declares, and either that is the model's own name, or its values are none of a ranking query's.
func (s *State) goesAsSent(r *oip.Request, served []wire.Model) bool {
	return slices.ContainsFunc(served, func(m wire.Model) bool {
		switch signature := tensor.SignatureOf(&m); {
		case signature.TakesAnyInputs(), m.Name == Model && signature.TakesAsSent(r.Inputs, r.Outputs):
			return true
		case signature == nil || len(signature.Inputs) == 0 || signature.Check(r.Inputs, r.Outputs) != nil:
			return false
		}
		_, err := ranking.Read(nil, r, s.Features, wire.MaxDeadline)
		return err != nil
	})
}

// modelsAnswer returns what the model has said of a job that was predicted. The outputs point into the job's buffer.
func (j *Job) modelsAnswer() (answer tensor.Answer, f *failure) {
	r, rows := &j.result, j.result.Rows(j.Query.Rows.Count)
	var err error
	if j.Query.Rows.Format.IsColumnar() {
		answer, err = tensor.Join(r.Body, rows)
	} else {
		var ranked tensor.RankingAnswer
		ranked, err = tensor.JoinRanking(r.Body, rows, &r.Model)
		p := &j.conn.front.parts
		p.shape[0] = int64(rows)
		p.scores[0] = oip.Tensor{Name: Scores, Datatype: oip.Float(r.Model.Scores), Shape: p.shape[:], Raw: ranked.Scores, Parameters: ranked.ScoreParameters}
		answer = tensor.Answer{Parameters: ranked.Parameters, Outputs: p.scores[:]}
	}
	if err != nil {
		return answer, &failure{kind: modelError, cause: err.Error(), tallied: true}
	}
	if r.Ranked != nil {
		answer.Outputs = withPositions(answer.Outputs, r.Ranked.Positions, j.request.classifies)
	}
	if j.request.rest {
		if err := oip.CheckJSON(answer.Outputs, j.request.binary, j.request.plain); err != nil {
			return answer, &failure{kind: invalid, cause: err.Error(), tallied: true}
		}
	}
	return answer, nil
}

// withModels returns the cluster's own response parameters, and then those of the model that have other names.
func withModels(own []oip.Parameter, models tensor.Parameters) []oip.Parameter {
	all := slices.Clip(own)
	for p := range models.All() {
		if !slices.ContainsFunc(own, func(o oip.Parameter) bool { return o.Name == p.Name }) {
			all = append(all, p)
		}
	}
	return all
}

// ownSignature returns what the model's server declares, or nil if the model is described as taking ranking queries.
func (s *State) ownSignature(name, version string) *tensor.Signature {
	served := s.candidates(version)
	// A model that would get a request of the ranking form as its own must be described by its own outputs.
	var form []oip.Tensor
	for _, in := range s.rankingSignature().Inputs {
		if shape := slices.Clone(in.Shape); !in.Optional {
			if shape[0] == tensor.Any {
				shape[0] = 2
			}
			form = append(form, oip.Tensor{Name: in.Name, Datatype: in.Datatype, Shape: shape})
		}
	}
	ranks := func(m wire.Model) bool {
		return takesRanking(m) && (m.Name != Model || !tensor.SignatureOf(&m).TakesAsSent(form, nil))
	}
	if len(served) == 0 || (name == Model && slices.ContainsFunc(served, ranks)) {
		return nil
	}
	return tensor.SignatureOf(s.described(version))
}

// described returns the version whose metadata a caller gets. Of several, that is the one which scores most of the queries, or
// else the last in order of name. There must be a candidate.
func (s *State) described(version string) *wire.Model { return s.heaviest(s.candidates(version)) }

func (s *State) heaviest(served []wire.Model) *wire.Model {
	best, weight := &served[len(served)-1], 0
	for _, v := range s.listed.Versions {
		if i := slices.IndexFunc(served, func(m wire.Model) bool { return m.Version == v.Version }); i >= 0 && v.Weight > weight {
			best, weight = &served[i], v.Weight
		}
	}
	return best
}

// answersRaw reports whether a gRPC request with typed contents gets raw tensors, as it does from Triton. It doesn't if the model's
// server would answer in kind, since that server's callers may read only the contents.
func (s *State) answersRaw(version string) bool {
	if len(s.candidates(version)) == 0 {
		return true
	}
	signature := tensor.SignatureOf(s.described(version))
	return signature == nil || !signature.TypedAnswers
}

func runsOnTriton(m wire.Model) bool {
	signature := tensor.SignatureOf(&m)
	return signature != nil && signature.Triton
}
