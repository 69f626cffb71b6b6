package oipbackend_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/oip"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

const takes = 7 * time.Second

func TestABatchThatTakesAsLongAsItsProfileSaysKeepsItsMachineInThePool(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		keepsItsMachine(t, takes)
	})
}

func TestABatchThatIsSlowerButWithinItsDeadlineKeepsItsMachineInThePool(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		keepsItsMachine(t, 6*time.Millisecond)
	})
}

func keepsItsMachine(t *testing.T, profile time.Duration) {
	instance := make(chan struct{}, 1)
	var joins atomic.Int64
	s := scaled(1)
	s.before = func(_ http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		if r.URL.Path == "/v2" {
			joins.Add(1)
		} else if r.Method == http.MethodPost {
			instance <- struct{}{}
			defer func() { <-instance }()
			if firsts(inputs)[0] == 77 {
				time.Sleep(takes)
			}
		}
		return false
	}
	curve := catalog.Curve{{Products: 1, Time: 5 * time.Millisecond}, {Products: 200, Time: profile}}
	f := newFrontOf(t, tiny.Options{ServerCurve: curve, Deadline: time.Minute}, serve(t, s).url).await(features(1, 1))
	x, before := features(77, 200), joins.Load()
	r, err := f.client.Score(t.Context(), client.Query{Inputs: []oip.Tensor{x}, Deadline: time.Minute})
	f.expect("the long query", s.model([]oip.Tensor{x}), r.Outputs, err)
	if _, err := f.own(features(1, 1)); err != nil || joins.Load() > before {
		t.Errorf("the next query got %v, and the worker joined %d more times", err, joins.Load()-before)
	}
}
