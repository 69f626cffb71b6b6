package oipbackend_test

import (
	"errors"
	"testing"

	"larkspur/client"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

func TestTensorsForAModelThatDoesNotExistAreInvalid(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := dial(t, tiny.Start(t, tiny.Options{Models: true}).Dispatchers[0].Addr, client.DefaultDeadline)
		tiny.Eventually(t, "a wrong name is invalid", func() bool {
			_, err := c.Score(t.Context(), client.Query{Model: "typo", Inputs: []oip.Tensor{features(1, 1)}})
			return errors.Is(err, client.ErrInvalid)
		})
		if _, err := c.Score(t.Context(), client.Query{Model: "idle", Inputs: []oip.Tensor{features(1, 1)}}); errors.Is(err, client.ErrInvalid) {
			t.Errorf("a model with no machine got %v", err)
		}
		if _, err := c.Score(t.Context(), client.Query{Model: "idle", Inputs: []oip.Tensor{features(1, 1)}, Deadline: -1}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("with a bad deadline, it got %v", err)
		}
	})
}
