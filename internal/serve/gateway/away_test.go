package gateway

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// taking returns a version of "shop" that takes one input.
func taking(version, input string) wire.Model {
	s := tensor.Signature{Inputs: []tensor.Spec{{Name: input, Datatype: tensor.Int8, Shape: []int64{1}}}}
	return wire.Model{Name: "shop", Version: version, Real: true, Signature: s.Encode()}
}

// failureAfter returns what a request with one input gets, once the model's machines have run those versions in turn.
func failureAfter(listed config.Model, input string, turns ...[]wire.Model) *failure {
	var s *State
	for _, served := range turns {
		old := s
		s = &State{Models: map[string][]wire.Model{"d": served}, Routes: &config.Routes{Models: []config.Model{listed}}}
		s.remember(old)
		s.divide(old)
	}
	r := &oip.Request{ID: "q", Model: "shop", Inputs: []oip.Tensor{{Name: input, Datatype: tensor.Int8, Shape: []int64{1}, Raw: []byte{1}}}}
	_, f := s.of("shop").readQuery(nil, r, time.Second)
	return f
}

func TestAQueryIsNotInvalidWhileTheOnlyVersionThatTakesItIsAway(t *testing.T) {
	open, one, two := config.OpenModel("shop", new(catalog.Catalog)), taking("1", "x"), taking("2", "y")
	turns := [][]wire.Model{{one, two}, {one}, {}, {one}}
	if f := failureAfter(open, "y", turns...); f == nil || f.kind == invalid {
		t.Errorf("its query got %+v", f)
	}
	if f := failureAfter(open, "z", turns...); f == nil || f.kind != invalid {
		t.Errorf("a query that no version takes got %+v", f)
	}
}

func TestAQueryIsStillReadWhileOnlyAShadowHasMachines(t *testing.T) {
	listed := config.Model{Name: "shop", Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2", Shadow: 1, Apart: true}}}
	serving, shadow := taking("1", "x"), taking("2", "x")
	if f := failureAfter(listed, "x", []wire.Model{serving, shadow}, []wire.Model{shadow}, []wire.Model{}, []wire.Model{shadow}); f != nil {
		t.Errorf("it got %+v, so no dispatcher refuses it or counts it", f)
	}
}
