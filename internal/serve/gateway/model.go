package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larkspur/internal/base/sets"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/ranking"
)

// The name that stands for whatever model the cluster serves, and the tensors of a ranking query.
const (
	Model    = "ranker"
	platform = "larkspur"

	Shopper      = ranking.Shopper
	Products     = ranking.Products
	Features     = ranking.Features
	RequestBytes = ranking.RequestBytes
	Scores       = tensor.Scores
)

// checkServed checks the model's name, and the version if one is given.
func (g *Gateway) checkServed(name, version string) *failure {
	_, f := g.state.Load().resolve(name, version)
	return f
}

// resolve returns the state of the one model that a request names, or why there is none.
func (s *State) resolve(name, version string) (*State, *failure) {
	part := s.byName[name]
	switch {
	case part != nil && part.listed.Open():
		return part, part.checkVersion(name, version)
	case part != nil:
		return part, part.checkListed(name, version)
	case !s.Routes.Models[0].Open():
		return nil, s.unknownModel(name)
	case len(s.known) == 0 && s.byName[Model].listed.Unnamed:
		return nil, unavailable.because("no machine has said yet which model the cluster serves")
	}
	return nil, s.unknownModel(name)
}

// standsForTriton reports whether the default model runs on Triton. Its callers may then test for Triton's own words.
func (s *State) standsForTriton() bool {
	part := s.byName[Model]
	return part != nil && slices.ContainsFunc(part.served(), runsOnTriton)
}

func (s *State) unknownModel(name string) *failure {
	const mostNamed = 16
	others := "POST /v2/repository/index lists the names"
	if s.Routes.Models[0].Open() {
		others = fmt.Sprintf("the names are %q", slices.Sorted(maps.Keys(s.byName)))
	} else if len(s.Routes.Models) <= mostNamed {
		others = fmt.Sprintf("the cluster has %q", s.Routes.IDs())
	}
	f := notFound.because(fmt.Sprintf("there is no model %.64q; %s", name, others))
	if s.standsForTriton() {
		f.mark = "Request for unknown model"
	}
	return f
}

// served lists the versions of the model that some machine runs.
func (s *State) served() (all []wire.Model) {
	for _, dispatcher := range sets.Sorted(s.Models) {
		all = append(all, s.Models[dispatcher]...)
	}
	return all
}

func (s *State) versions() (versions []string) {
	for _, m := range s.served() {
		versions = append(versions, m.Version)
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// checkVersion can't fault any version while no machine is serving.
func (s *State) checkVersion(name, version string) *failure {
	if version == "" {
		return nil
	}
	if versions := s.versions(); len(versions) > 0 && !slices.Contains(versions, version) {
		return notFound.because(fmt.Sprintf("no machine runs version %.64q of %q; the versions are %q", version, name, versions))
	}
	return nil
}

// datatypes returns that of features which every served version takes whole, and that which holds any version's scores.
func (s *State) datatypes() (features, scores wire.Precision) {
	served := s.served()
	if len(served) > 0 && !slices.ContainsFunc(served, func(m wire.Model) bool { return m.Features == wire.FP32 }) {
		features = wire.FP64
	}
	if slices.ContainsFunc(served, func(m wire.Model) bool { return m.Scores == wire.FP64 }) {
		scores = wire.FP64
	}
	return features, scores
}

func (g *Gateway) serverMetadata() *pb.ServerMetadataResponse {
	name := platform
	if g.state.Load().standsForTriton() {
		name = "triton"
	}
	return &pb.ServerMetadataResponse{Name: name, Version: g.opts.Version, Extensions: []string{"binary_tensor_data", "model_configuration", "parameters", "statistics"}}
}

// rankingSignature describes a ranking query.
func (s *State) rankingSignature() *tensor.Signature {
	width := int64(s.Features)
	features, scores := s.datatypes()
	return &tensor.Signature{
		Platform: platform,
		Inputs: []tensor.Spec{
			{Name: Shopper, Datatype: oip.Uint64, Shape: []int64{1}},
			{Name: Products, Datatype: oip.Uint64, Shape: []int64{-1}},
			{Name: Features, Datatype: oip.Float(features), Shape: []int64{-1, cmp.Or(width, -1)}, Optional: width == 0},
			{Name: RequestBytes, Datatype: tensor.Uint8, Shape: []int64{-1}, Optional: true},
		},
		Outputs: []tensor.Spec{{Name: Scores, Datatype: oip.Float(scores), Shape: []int64{-1}}},
	}
}

// modelMetadata has no way to mark an input as optional, so for a ranking query it lists only those that are needed.
func (g *Gateway) modelMetadata(name, version string) (*pb.ModelMetadataResponse, *failure) {
	s := g.state.Load().of(name)
	signature := s.ownSignature(name, version)
	if signature == nil {
		signature = s.rankingSignature()
		signature.Inputs = slices.DeleteFunc(signature.Inputs, func(t tensor.Spec) bool { return t.Optional })
	}
	describe := func(specs []tensor.Spec) (list []*pb.ModelMetadataResponse_TensorMetadata) {
		for _, t := range specs {
			list = append(list, &pb.ModelMetadataResponse_TensorMetadata{Name: t.Name, Datatype: string(t.Datatype), Shape: t.Shape})
		}
		return list
	}
	return &pb.ModelMetadataResponse{
		Name: name, Versions: s.versions(), Platform: signature.Platform, Inputs: describe(signature.Inputs), Outputs: describe(signature.Outputs),
	}, s.checkDescribed(version)
}
