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

func TestARequestIsResolvedToOneModelOrRefused(t *testing.T) {
	running := func(names ...string) map[string][]wire.Model {
		cells := map[string][]wire.Model{}
		for _, name := range names {
			s := tensor.Signature{Inputs: []tensor.Spec{{Name: Products, Datatype: tensor.Int8, Shape: []int64{-1}}}}
			cells[name] = []wire.Model{{Name: name, Version: "1", Real: true, Signature: s.Encode()}}
		}
		return cells
	}
	open := func(name string) *config.Routes {
		return &config.Routes{Models: []config.Model{config.OpenModel(name, new(catalog.Catalog))}}
	}
	listed := &config.Routes{Models: []config.Model{{Name: Model, Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2"}}}}}
	for name, c := range map[string]struct {
		state          State
		model, version string
		scorer         string
		fails          kind
	}{
		"one of two names":         {state: State{Models: running("clicks", "returns")}, model: "clicks", scorer: "clicks"},
		"the sole model":           {state: State{Models: running("clicks", Model), Routes: open("clicks")}, model: Model, scorer: "clicks"},
		"not the sole model":       {state: State{Models: running("clicks", "returns"), Routes: open("clicks")}, model: "returns", fails: notFound},
		"nor its version":          {state: State{Models: running(Model, "ads"), Routes: open(Model)}, model: "ads", version: "1", fails: notFound},
		"a retired model":          {state: State{Models: running(Model, "ads"), Routes: listed}, model: "ads", fails: notFound},
		"nothing is known yet":     {model: "ads", fails: unavailable},
		"a version has no machine": {state: State{Models: running(Model), Routes: listed}, model: Model, version: "2", fails: unavailable},
	} {
		c.state.remember(nil)
		c.state.divide(nil)
		part, f := c.state.resolve(c.model, c.version)
		if f == nil {
			r := &oip.Request{Model: c.model, Version: c.version, Inputs: []oip.Tensor{{Name: Products, Datatype: tensor.Int8, Shape: []int64{1}, Raw: []byte{1}}}}
			q, unread := part.readQuery(nil, r, time.Second)
			f = unread
			if f == nil && q.ModelVersion != wire.Target(c.scorer, "") {
				t.Errorf("%s: the query isn't for %q", name, c.scorer)
			}
		}
		if (f == nil) != (c.scorer != "") || (f != nil && f.kind != c.fails) {
			t.Errorf("%s: got %+v", name, f)
		}
	}
}
