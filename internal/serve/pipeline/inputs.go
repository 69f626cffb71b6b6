package pipeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ranking"
	"larkspur/internal/serve/route"
)

// pack returns the open call's Rows and ModelVersion, and sets goesWhole. The rows are lent until the next pack of any run.
func (q *run) pack() (route.Query, error) {
	r := q.runner
	choice := r.served.Choice(r.router, q.calledModel(), "")
	q.goesWhole, q.servedThen, q.shapes = false, choice.Served, nil
	if q.asked.Rows.Format.IsColumnar() {
		return q.packTensors(&choice)
	}
	if q.asked.Unpacked {
		return route.Query{}, route.ErrNotServing
	}
	rows := q.asked.Rows
	for i := range choice.Served {
		s := tensor.SignatureOf(&choice.Served[i])
		q.goesWhole = q.goesWhole || (s != nil && s.Ranking.Whole)
	}
	if q.stage > 0 {
		r.ids = tensor.TakeRows(r.ids[:0], rows.IDs, int(rows.Format.IDBytes), q.givenPositions())
		r.features = tensor.TakeRows(r.features[:0], rows.Features, rows.Format.FeatureBytes(), q.givenPositions())
		rows.Count, rows.IDs, rows.Features = q.given, r.ids, r.features
	}
	target, err := q.rankingTarget(&choice, &rows)
	return route.Query{Rows: rows, ModelVersion: target}, err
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

// packTensors gives the shopper's version the inputs that it declares. If it lacks one, another version may take the call.
func (q *run) packTensors(choice *route.Choice) (call route.Query, err error) {
	sent, err := tensor.ReadPart(&q.asked.Rows)
	if err != nil {
		return call, err
	} else if choice.Listed == nil {
		return call, route.ErrNotServing
	}
	var version string
	target, err := choice.Prefer(q.asked.Rows.Shopper, func(served []wire.Model) (err error) {
		version = served[0].Version
		t := route.Tensors{Options: tensor.Options{Parameters: sent.Parameters}, Deadline: q.asked.Deadline, Buffer: q.asked.Rows.Buffer}
		s := cmp.Or(tensor.SignatureOf(&served[0]), new(tensor.Signature))
		if q.converts(s, &sent) {
			call, err = q.packRanking(s, &sent)
			q.goesWhole = s.Ranking.Whole
			if err == nil || readsByPlace(served[0]) { // any other may take values that no ranking query has
				return err
			}
		}
		t.Inputs, err = q.inputsFor(s, sent.Inputs)
		if err == nil {
			err = q.askForOutputs(&t, s, &sent)
		}
		if err == nil {
			call, _, err = route.PackTensors(&t, served)
		}
		if err == nil {
			q.markLeftOut(&call.Rows, choice, t.Inputs, sent.Inputs)
			q.shapes = shapesOf(s, t.Inputs)
			q.goesWhole, call.Rows.Shopper = !call.Rows.HasRowColumns(), q.asked.Rows.Shopper
		}
		return err
	})
	if err != nil {
		return route.Query{}, err
	}
	needsOwn := func(m wire.Model) bool { return isSentItsOwn(tensor.SignatureOf(&m), sent.Inputs) }
	if !call.Rows.Format.IsColumnar() && slices.ContainsFunc(choice.Served, needsOwn) {
		// a version that stood in would lack its input, and might take another for it
		target = wire.Target(choice.Model, version)
	}
	return route.Query{Rows: call.Rows, ModelVersion: target}, nil
}

// markLeftOut keeps a call from versions that would have been given other inputs, and has it carry those that only a shadow version takes.
func (q *run) markLeftOut(rows *wire.Rows, choice *route.Choice, given, sent []tensor.Tensor) {
	var carried []tensor.Tensor
	if shadow := choice.Listed.Shadow(); shadow.Copies(q.asked.Key) {
		if served := q.runner.served.Choice(q.runner.router, choice.Model, shadow.Version).Served; len(served) > 0 {
			carried, _ = q.inputsFor(cmp.Or(tensor.SignatureOf(&served[0]), new(tensor.Signature)), sent) // the shadow says what it lacks
			carried = slices.DeleteFunc(carried, func(t tensor.Tensor) bool { return tensor.Find(given, t.Name) != nil })
		}
	}
	differs := func(m wire.Model) bool { return m.Signature != choice.Served[0].Signature }
	hasOthers := len(choice.Listed.Versions) > 1 || slices.ContainsFunc(choice.Served, differs) // one that is listed may join at any moment
	isLeftOut := func(t tensor.Tensor) bool { return tensor.Find(given, t.Name) == nil }
	fed := tensor.Tensor{Name: q.step().ScoreInput}
	isConvertedForOthers := hasRankingQuery(sent) && slices.ContainsFunc(choice.Served, readsByPlace)
	if len(carried) > 0 || isConvertedForOthers || (hasOthers && (slices.ContainsFunc(sent, isLeftOut) || (fed.Name != "" && isLeftOut(fed)))) {
		tensor.MarkLeftOut(rows, carried)
	}
}

// inputsFor returns those of the caller's inputs that a model declares, or all if it declares none, with only the open call's rows.
func (q *run) inputsFor(s *tensor.Signature, sent []tensor.Tensor) (inputs []tensor.Tensor, err error) {
	fed, anyCut := q.step().ScoreInput, false
	for _, t := range sent {
		if t.Name == fed || !takes(s, t.Name) {
			continue
		}
		if q.stage > 0 && s.MayHaveRows(s.Inputs, t.Name) {
			cut, err := hasRows(&t, q.listed)
			if err != nil {
				return nil, fmt.Errorf("input %w; if it belongs to the whole query, declare it per_query", err)
			} else if cut {
				t, anyCut = t.Take(nil, q.givenPositions()), true
			}
		}
		inputs = append(inputs, t)
	}
	if q.stage == 0 {
		return inputs, nil
	} else if fed != "" && takes(s, fed) {
		return append(inputs, q.previousScores(fed, tensor.Lookup(s.Inputs, fed))), nil
	} else if !anyCut && len(inputs) > 0 && q.listed > 1 {
		return nil, fmt.Errorf("none of the inputs that it takes has a row for each of the %d products", q.listed)
	}
	return inputs, nil
}

// takes reports whether a model declares that input, or declares none.
func takes(s *tensor.Signature, input string) bool {
	return len(s.Inputs) == 0 || tensor.Lookup(s.Inputs, input) != nil
}

// errOtherRows ends the text of errRows.
var errOtherRows = errors.New("products")

func errRows(t *tensor.Tensor, products int) error {
	return fmt.Errorf("%.64q has %d rows, and there are %d %w", t.Name, t.Rows(), products, errOtherRows)
}

// hasRows reports whether a tensor has a row for each product. One with a single row belongs to the whole query. Any other is an error,
// since a query of another length would have it taken for the products' rows.
func hasRows(t *tensor.Tensor, products int) (bool, error) {
	if rows := t.Rows(); rows != products && rows != 1 && rows >= 0 {
		return false, errRows(t, products)
	}
	return t.Rows() == products, nil
}

// shapesOf returns those of the inputs that may hold the list.
func shapesOf(s *tensor.Signature, inputs []tensor.Tensor) (shapes [][]int64) {
	for i := range inputs {
		t := &inputs[i]
		isSingle := t.Name == ranking.Shopper || (t.Len() == 1 && !s.MayHaveRows(s.Inputs, t.Name))
		if t.Rows() > 0 && !isSingle {
			shapes = append(shapes, slices.Clone(t.Shape))
		}
	}
	return shapes
}

// mayHoldList reports whether an input of that shape may be for so many products: in its rows, along another dimension, or flattened.
func mayHoldList(shape []int64, products int64) bool {
	if products == 1 {
		return shape[0] == 1
	}
	return slices.Contains(shape, products) || (len(shape) == 1 && shape[0]%products == 0)
}

// previousScores returns the previous stage's scores as an input. They take the precision and the rank of its spec, which may be nil.
func (q *run) previousScores(name string, spec *tensor.Spec) tensor.Tensor {
	scores := &q.results[q.stage-1].scores
	t := tensor.Tensor{Name: name, Datatype: scores.Datatype, Shape: []int64{int64(q.given)}, Raw: scores.Raw[:q.given*scores.Datatype.Size()]}
	if spec == nil {
		return t
	}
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
	return slices.DeleteFunc(slices.Clone(sent.Outputs), func(name string) bool { return name == tensor.Scores || name == tensor.Positions })
}

// askForOutputs asks for the one that ranks the products, and in the last stage, for the others that the caller names too.
func (q *run) askForOutputs(t *route.Tensors, s *tensor.Signature, sent *tensor.Part) (err error) {
	q.others, q.named = q.otherOutputs(sent), q.step().Score
	if len(s.Outputs) == 0 && q.named == "" && len(q.others) == 0 { // its answer will show which there are
		return nil
	} else if q.named == "" && len(s.Outputs) == 0 {
		q.named = tensor.Scores
	} else if q.named == "" {
		q.named, err = scoreOutput(tensor.Names(s.Outputs))
	}
	t.Outputs = []string{q.named}
	t.SetOutputParameters(q.named, sent.OutputParameters[tensor.Scores])
	for _, name := range q.others {
		if name != q.named {
			t.Outputs = append(t.Outputs, name)
			t.SetOutputParameters(name, sent.OutputParameters[name])
		}
	}
	return err
}

// firstOutput returns the first output that a query with a model's own tensors asks for, unless it asks for all or for the scores.
func firstOutput(rows *wire.Rows) string {
	if !rows.Format.IsColumnar() {
		return ""
	}
	p, err := tensor.ReadPart(rows)
	if err != nil || len(p.Outputs) == 0 || tensor.AsksForScores(p.Outputs) || slices.Contains(p.Outputs, tensor.Scores) {
		return ""
	}
	return p.Outputs[0]
}
