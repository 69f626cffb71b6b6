package oipbackend_test

import (
	"errors"
	"testing"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

func TestADispatcherRefusesTensorsForAModelThatNoMachineRuns(t *testing.T) {
	t.Parallel()
	for model, o := range map[string]tiny.Options{"": {RealModel: true}, "idle": {Models: true}} {
		runInVirtualTime(t, model, func(t *testing.T) {
			c := dial(t, tiny.Start(t, o).Dispatchers[0].Addr, patience)
			for _, step := range []struct {
				id   string
				want error
			}{{"", client.ErrOverloaded}, {"a", client.ErrOverloaded}, {"a", client.ErrDuplicate}} {
				_, err := c.Score(t.Context(), client.Query{ID: step.id, Model: model, Inputs: []oip.Tensor{features(1, 1)}})
				if e, _ := errors.AsType[*client.Error](err); !errors.Is(err, step.want) || e.Local {
					t.Errorf("model %q, ID %q: got %#v, want %v from a dispatcher", model, step.id, err, step.want)
				}
			}
		})
	}
}
