package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// unfitError says why a version can't score a stage, whatever its caller sends. Another version may, or the fallback.
type unfitError struct{ error }

func unfit(format string, args ...any) error { return unfitError{fmt.Errorf(format, args...)} }

func (e unfitError) Unwrap() error { return e.error }

// errOtherScores is wrapped where the stage before may be at fault instead.
var errOtherScores = errors.New("the scores before it")

// errWouldSplit depends on a query's shapes, and so says nothing certain of the version.
var errWouldSplit = errors.New("which is in the pipeline's per_query; give the version that per_query too")

func isUnfit(err error) bool { return errors.As(err, new(unfitError)) }

// pack returns the open call's Rows and ModelVersion, and sets goesWhole. The rows are lent until the next pack of any run.
func (q *run) pack() (route.Query, error) {
	r := q.runner
	choice := r.served.Choice(r.router, q.calledModel(), "")
	q.goesWhole, q.packedFor = false, ""
	switch {
	case q.asked.Unpacked || (choice.Listed == nil && q.TakesTensors()):
		return route.Query{}, route.ErrNotServing
	case q.TakesTensors():
		return q.packTensors(&choice)
	}
	return q.packRanking(&choice)
}

// packRanking returns the open call as a ranking query, from which any version's workers make its inputs.
func (q *run) packRanking(choice *route.Choice) (route.Query, error) {
	r, rows, ranks := q.runner, q.asked.Rows, len(choice.Served) == 0
	for i := range choice.Served {
		s := tensor.SignatureOf(&choice.Served[i])
		q.goesWhole, ranks = q.goesWhole || (s != nil && s.Ranking.Whole), ranks || s == nil || s.Ranker
	}
	if !ranks {
		return route.Query{}, unfit("it takes no ranking query; list its inputs in the pipeline's per_row and per_query")
	}
	if q.stage > 0 {
		r.ids = tensor.TakeRows(r.ids[:0], rows.IDs, int(rows.Format.IDBytes), q.givenPositions())
		r.features = tensor.TakeRows(r.features[:0], rows.Features, rows.Format.FeatureBytes(), q.givenPositions())
		rows.Count, rows.IDs, rows.Features = q.given, r.ids, r.features
	}
	return route.Query{Rows: rows, ModelVersion: choice.RankingTarget(&rows)}, nil
}

// givenPositions returns the places in the list of the open call's rows, or nil if it has the whole list.
func (q *run) givenPositions() []uint16 {
	if q.stage == 0 {
		return nil
	}
	return q.results[q.stage-1].positions[:q.given]
}

// step returns what is declared of the open call's tensors. A fallback has only what a stage with its model declares of its scores.
func (q *run) step() config.Stage {
	if !q.isFallback {
		return q.Stages[q.stage]
	}
	if i := slices.IndexFunc(q.Stages, func(s config.Stage) bool { return s.Model == q.Fallback }); i >= 0 {
		return config.Stage{Score: q.Stages[i].Score}
	}
	return config.Stage{}
}

// packTensors packs the open call for the shopper's version, or if that can't take it, for another. Only that version may then score it.
func (q *run) packTensors(choice *route.Choice) (route.Query, error) {
	sent, err := tensor.ReadPart(&q.asked.Rows)
	if err != nil {
		return route.Query{}, err
	}
	var t route.Tensors
	var call route.Query
	var misfits []wire.Model
	target, err := choice.Prefer(q.asked.Rows.Shopper, func(served []wire.Model) (err error) {
		t, err = q.requestFor(served, &sent)
		if err == nil {
			call, _, err = route.PackTensors(&t, served)
		}
		if isUnfit(err) && !errors.Is(err, errWouldSplit) {
			misfits = append(misfits, served[0])
		}
		q.packedFor = served[0].Version
		return err
	})
	if errors.Is(err, errOtherScores) {
		q.runner.faultsOf(q.ranked.Stages[q.stage-1].Model).Unusable++
	}
	if err != nil {
		return route.Query{}, err
	}
	for _, m := range misfits {
		q.runner.faultsOf(m).Misfit++
	}
	q.named, q.others = "", q.otherOutputs(&sent)
	if len(t.Outputs) > 0 {
		q.named = t.Outputs[0]
	}
	q.goesWhole, call.Rows.Shopper = !call.Rows.HasRowColumns(), q.asked.Rows.Shopper
	tensor.MarkLeftOut(&call.Rows, q.forShadow(choice, &sent, t.Inputs))
	return route.Query{Rows: call.Rows, ModelVersion: target}, nil
}

// forShadow returns what the open call would be for its model's shadow version, if that gets a copy.
func (q *run) forShadow(choice *route.Choice, sent *tensor.Part, given []tensor.Tensor) tensor.ForShadow {
	shadow, r := choice.Listed.Shadow(), q.runner
	if !shadow.Copies(q.asked.Key) {
		return nil
	}
	served := r.served.Choice(r.router, choice.Model, shadow.Version).Served
	if len(served) == 0 {
		return nil
	}
	t, err := q.requestFor(served, sent)
	if err != nil {
		return tensor.RefusalForShadow(err)
	}
	if fed := q.step().ScoreInput; fed != "" { // which each version gets in its own precision
		given = slices.DeleteFunc(slices.Clone(given), func(t tensor.Tensor) bool { return t.Name == fed })
	}
	return tensor.RequestForShadow(t.Inputs, t.Outputs, t.OutputParameters, given)
}

// requestFor returns the open call for the machines of one version. They may declare what they like, if each would get the same call.
func (q *run) requestFor(served []wire.Model, sent *tensor.Part) (route.Tensors, error) {
	t, err := q.requestBy(tensor.SignatureOf(&served[0]), sent)
	for i := 1; i < len(served) && err == nil; i++ {
		if served[i].Signature == served[0].Signature {
			continue
		}
		var other route.Tensors
		other, err = q.requestBy(tensor.SignatureOf(&served[i]), sent)
		if err == nil && (!slices.EqualFunc(t.Inputs, other.Inputs, isAlike) || !slices.Equal(t.Outputs, other.Outputs)) {
			err = unfit("its machines declare different inputs or outputs")
		}
	}
	return t, err
}

func isAlike(a, b tensor.Tensor) bool {
	return a.Name == b.Name && a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape)
}

// requestBy returns the open call for a machine with a signature, which is nil if it is simulated.
func (q *run) requestBy(s *tensor.Signature, sent *tensor.Part) (t route.Tensors, err error) {
	if s == nil {
		return t, unfit("simulated machines take only ranking queries, so the pipeline can have no per_row")
	}
	t = route.Tensors{Options: tensor.Options{Parameters: sent.Parameters}, Deadline: q.asked.Deadline, Buffer: q.asked.Rows.Buffer}
	if err := q.checkFit(s); err != nil {
		return t, err
	}
	t.Inputs, err = q.inputsFor(s, sent.Inputs)
	if err == nil {
		err = q.askForOutputs(&t, s, sent)
	}
	return t, err
}

// checkFit says why a version's declarations don't fit the pipeline's.
func (q *run) checkFit(s *tensor.Signature) error {
	if len(s.Inputs) == 0 {
		return unfit("its server declares no inputs, so it isn't known which of the pipeline's it takes. " +
			"Declare them there, or send ranking queries to a pipeline with no per_row")
	}
	hasRows := false
	for _, in := range s.Inputs {
		isRows := slices.Contains(q.PerRow, in.Name) || in.Name == q.step().ScoreInput
		if !isRows && !in.Optional && !slices.Contains(q.PerQuery, in.Name) {
			return unfit("it needs the input %.64q, which the pipeline's per_row and per_query don't list", in.Name)
		}
		hasRows = hasRows || isRows
	}
	if !hasRows {
		return unfit("it takes none of the inputs in the pipeline's per_row, %q", q.PerRow)
	}
	for _, name := range s.PerQuery {
		if slices.Contains(q.PerRow, name) {
			return unfit("its per_query has %.64q, which is in the pipeline's per_row", name)
		}
	}
	return nil
}

// inputsFor returns those of the caller's inputs that a version declares, in the caller's order, with only the open call's rows.
func (q *run) inputsFor(s *tensor.Signature, sent []tensor.Tensor) (inputs []tensor.Tensor, err error) {
	hasRows := false
	for _, t := range sent {
		switch {
		case tensor.Lookup(s.Inputs, t.Name) == nil:
			continue
		case slices.Contains(q.PerRow, t.Name):
			hasRows = true
			if q.stage > 0 {
				t = t.Take(nil, q.givenPositions())
			}
		case t.Rows() != 1 && s.UseOf(&t) == tensor.PerRow: // so its workers would split it, at the length of the list
			return nil, unfit("its per_row covers %.64q, %w", t.Name, errWouldSplit)
		}
		inputs = append(inputs, t)
	}
	if spec := tensor.Lookup(s.Inputs, q.step().ScoreInput); spec != nil && spec.Name != "" {
		fed := q.previousScores(spec)
		if fed.Datatype != spec.Datatype {
			return nil, unfit("its score_input %.64q is %s, and %w are %s", spec.Name, spec.Datatype, errOtherScores, fed.Datatype)
		}
		return append(inputs, fed), nil
	}
	if !hasRows {
		return nil, cmp.Or(s.Check(inputs, nil), fmt.Errorf("the query has none of its inputs that are in per_row, %q", q.PerRow))
	}
	return inputs, nil
}

// previousScores returns the previous stage's scores as an input, in its precision and with its number of dimensions.
func (q *run) previousScores(spec *tensor.Spec) tensor.Tensor {
	scores := &q.results[q.stage-1].scores
	t := tensor.Tensor{Name: spec.Name, Datatype: scores.Datatype, Shape: []int64{int64(q.given)}, Raw: scores.Raw[:q.given*scores.Datatype.Size()]}
	for len(t.Shape) < len(spec.Shape) {
		t.Shape = append(t.Shape, 1)
	}
	if precision, err := (&tensor.Tensor{Datatype: spec.Datatype}).Precision(); err == nil && spec.Datatype != t.Datatype {
		t.Datatype, t.Raw = spec.Datatype, nil
		for i := range q.given {
			t.Raw = precision.Append(t.Raw, scores.Number(i))
		}
	}
	return t
}

// otherOutputs returns those that the caller gets of the open call, beside the scores.
func (q *run) otherOutputs(sent *tensor.Part) []string {
	if q.isFallback || q.stage < len(q.Stages)-1 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(sent.Outputs), config.IsAlwaysGiven)
}

// askForOutputs asks first for the one that ranks the products, and in the last stage, for the others that the caller names too.
func (q *run) askForOutputs(t *route.Tensors, s *tensor.Signature, sent *tensor.Part) (err error) {
	others, named := q.otherOutputs(sent), q.step().Score
	switch {
	case len(s.Outputs) == 0 && named == "" && len(others) == 0: // its answer will show which there are
		return nil
	case len(s.Outputs) == 0:
		named = cmp.Or(named, tensor.Scores)
	case named == "":
		named, err = tensor.RankingOutput(tensor.Names(s.Outputs))
		if err != nil {
			return unfit("%w, in the stage's score", err)
		}
	case tensor.Lookup(s.Outputs, named) == nil:
		return unfit("it has no output %.64q, which is the stage's score", named)
	}
	t.Outputs = []string{named}
	t.SetOutputParameters(named, sent.OutputParameters[tensor.Scores])
	for _, name := range others {
		if name != named {
			t.Outputs = append(t.Outputs, name)
			t.SetOutputParameters(name, sent.OutputParameters[name])
		}
	}
	return nil
}
