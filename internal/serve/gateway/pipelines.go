package gateway

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/ranking"
	"larkspur/internal/serve/route"
)

// A dispatcher runs pipelines, and selects a query's best products: see package pipeline. This file has only their form in the protocol.

// pipelineVersion is the one version that a pipeline is described as having, since clients expect every model to have some.
const pipelineVersion = "1"

func (s *State) isPipeline() bool { return s.models != nil }

// addPipeline gives a pipeline a part like a model's. It is served while its first stage or its fallback is.
func (s *State) addPipeline(p *config.Pipeline) {
	part := &State{
		Deadline: p.Deadline, Models: map[string][]wire.Model{}, key: p.Name, pipeline: p,
		listed: &config.Model{Name: p.Name, Versions: []config.ModelVersion{{Version: pipelineVersion, Weight: config.WholeWeight}}},
	}
	for _, stage := range p.Stages {
		part.models = append(part.models, s.of(stage.Model))
	}
	if p.Fallback != "" {
		part.models = append(part.models, s.of(p.Fallback))
	}
	for _, m := range part.models {
		part.Features = max(part.Features, m.Features)
	}
	if slices.ContainsFunc(part.models, func(m *State) bool { return len(m.candidates("")) > 0 }) {
		part.known = []wire.Model{{Name: p.Name, Version: pipelineVersion, Signature: part.pipelineSignature(p).Encode()}}
	}
	if part.models[0].runs("") || s.of(p.Fallback).runs("") {
		part.Models[p.Name] = part.known
	}
	s.byName[p.Name] = part
}

// pipelineSignature lists a pipeline's inputs, as its models declare them, and the outputs that each of its answers has.
func (s *State) pipelineSignature(p *config.Pipeline) *tensor.Signature {
	all := &tensor.Signature{Platform: platform, Outputs: []tensor.Spec{{Name: Scores, Datatype: tensor.Float32, Shape: []int64{tensor.Any}}}}
	for i, m := range s.models {
		if len(m.candidates("")) == 0 {
			continue
		}
		stage, declared := config.Stage{}, cmp.Or(tensor.SignatureOf(m.described("")), new(tensor.Signature))
		if i < len(p.Stages) {
			stage = p.Stages[i]
		}
		own := declared
		if !p.TakesTensors() {
			own = m.rankingSignature()
		}
		for _, in := range own.Inputs {
			isSent := slices.Contains(p.PerRow, in.Name) || slices.Contains(p.PerQuery, in.Name) || (!p.TakesTensors() && !in.Optional)
			if isSent && tensor.Lookup(all.Inputs, in.Name) == nil {
				all.Inputs = append(all.Inputs, in)
			}
		}
		if i == len(p.Stages)-1 && len(own.Outputs) > 0 {
			all.Habits = declared.Habits
			all.Outputs[0].Datatype = cmp.Or(tensor.Lookup(own.Outputs, cmp.Or(stage.Score, Scores)), &own.Outputs[0]).Datatype
		}
	}
	if len(p.Stages) > 1 || p.TopK > 0 {
		all.Outputs = append(all.Outputs, tensor.Spec{Name: tensor.Positions, Datatype: tensor.Int32, Shape: []int64{tensor.Any}})
	}
	return all
}

// readForPipeline is readQuery for a pipeline, whose definition alone says in which form it takes its requests.
func (s *State) readForPipeline(ids []byte, r *oip.Request, deadline time.Duration) (q route.Query, f *failure) {
	r.Outputs = slices.DeleteFunc(r.Outputs, func(name string) bool { return name == tensor.Positions })
	var err error
	if s.pipeline.TakesTensors() {
		t := route.Tensors{ID: r.ID, Inputs: r.Inputs, Outputs: r.Outputs, Options: r.Options, Shopper: r.Shopper, Deadline: deadline}
		q, err = (&route.Choice{Pipeline: s.pipeline}).Pack(&t)
		if err == nil { // a dispatcher would say so only once the ID has been spent
			_, err = s.pipeline.Read(r.Inputs, r.Outputs)
		}
	} else {
		q, err = ranking.Read(ids, r, s.Features, deadline)
		if err != nil {
			err = fmt.Errorf("the pipeline has no per_row, so it takes only ranking queries: %w", err)
		}
	}
	if err != nil {
		return q, &failure{kind: invalid, cause: err.Error(), id: r.ID}
	}
	q.ModelVersion = wire.Target(s.listed.Name, "")
	return q, nil
}

// dropPositions takes the output that the cluster adds off those that a request asks its model for.
func dropPositions(r *oip.Request) *oip.Request {
	if r.Top > 0 {
		r.Outputs = slices.DeleteFunc(r.Outputs, func(name string) bool { return name == tensor.Positions })
	}
	return r
}

// takeClassification turns Triton's parameter into the request's Top, and reports whether it has. It does so only where no model server
// could answer it: for a pipeline, a ranking query or a simulated model. A model's own request reaches its server unchanged.
func (s *State) takeClassification(r *oip.Request) bool {
	if len(r.OutputParameters) != 1 || len(r.Outputs) != 1 || r.Outputs[0] != Scores {
		return false
	}
	count, others := r.OutputParameters[Scores].Classes()
	if count == 0 || (!s.isPipeline() && s.isModelsOwn(r)) {
		return false
	}
	r.Top = min(count, cmp.Or(r.Top, wire.MaxProducts))
	delete(r.OutputParameters, Scores)
	r.SetOutputParameters(Scores, others)
	return true
}

// isModelsOwn reports whether a request is meant for a real model as it is, and is no ranking query.
func (s *State) isModelsOwn(r *oip.Request) bool {
	served := s.candidates(s.versionFor(r))
	isReal := slices.ContainsFunc(served, func(m wire.Model) bool { return m.Signature != "" })
	return isReal && (!slices.ContainsFunc(served, takesRanking) || s.meantAsOwn(r, served))
}

// withPositions returns the outputs of an answer whose rows were at those places in the list. Triton's classes take the place of
// the only output, each as "score:position".
func withPositions(outputs []oip.Tensor, positions []uint16, classifies bool) []oip.Tensor {
	if len(positions) == 0 {
		return outputs
	}
	t := oip.Tensor{Name: tensor.Positions, Datatype: tensor.Int32, Shape: []int64{int64(len(positions))}, Raw: make([]byte, 0, 4*len(positions))}
	if !classifies {
		for _, position := range positions {
			t.Raw = tensor.AppendBits(t.Raw, uint64(position), 4)
		}
		return append(slices.Clip(outputs), t)
	}
	t.Name, t.Datatype = outputs[0].Name, tensor.Bytes
	for i, position := range positions {
		t.Raw = tensor.AppendString(t.Raw, classScore(&outputs[0], i)+":"+strconv.Itoa(int(position)))
	}
	return []oip.Tensor{t}
}

// classScore writes an element as Triton does, which is as C's printf.
func classScore(t *oip.Tensor, i int) string {
	size, value := t.Datatype.Size(), t.Number(i)
	switch unused := 64 - 8*size; {
	case t.Datatype.Signed():
		return strconv.FormatInt(int64(t.Bits(i, size)<<unused)>>unused, 10)
	case !t.Datatype.Float():
		return strconv.FormatUint(t.Bits(i, size), 10)
	case math.IsNaN(value) || math.IsInf(value, 0):
		return strings.ToLower(strings.TrimPrefix(fmt.Sprint(value), "+"))
	}
	return strconv.FormatFloat(value, 'f', 6, 64)
}

// appendStages adds the response parameters that say how an answer was reached.
func appendStages(own []oip.Parameter, r *wire.Ranked, takesShort bool) []oip.Parameter {
	stages := make([]byte, 0, 64)
	for _, s := range r.Stages {
		stages = append(append(append(append(stages, s.Model.Name...), '/'), s.Model.Version...), ':')
		stages = append(strconv.AppendInt(stages, int64(s.Rows), 10), ',')
	}
	own = append(slices.Grow(own, 4),
		oip.Parameter{Name: "stages", Value: string(stages[:len(stages)-1])},
		oip.Parameter{Name: "shrunk", Kind: tensor.KindBool, Value: strconv.FormatBool(r.Shrunk)},
		oip.Parameter{Name: "fallback", Kind: tensor.KindBool, Value: strconv.FormatBool(r.FellBack)})
	if takesShort {
		own = append(own, oip.Parameter{Name: "scored_products", Kind: tensor.KindInt64, Value: strconv.Itoa(r.Stages[0].Rows)})
	}
	return own
}
