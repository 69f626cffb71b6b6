package shadow

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

func scoresOf(values ...float64) *tensor.Tensor {
	t := &tensor.Tensor{Datatype: tensor.Float64, Shape: []int64{int64(len(values))}}
	for _, v := range values {
		t.Raw = wire.FP64.Append(t.Raw, v)
	}
	return t
}

func TestWhatAComparisonCounts(t *testing.T) {
	nan, inf := math.NaN(), math.Inf(1)
	for name, c := range map[string]struct {
		callers, shadows *tensor.Tensor
		want             config.ShadowUsage
	}{
		"one pair of three is swapped": {scoresOf(1, 2, 3), scoresOf(2, 1, 6), config.ShadowUsage{Compared: 1, Averaged: 1, CallersScore: 2, Score: 3, Difference: 5.0 / 3, Ranked: 1, Agreement: 2.0 / 3, SameBest: 1}},
		"the shadow has no order":      {scoresOf(1, 3), scoresOf(2, 2), config.ShadowUsage{Compared: 1, Averaged: 1, CallersScore: 2, Score: 2, Difference: 1, Ranked: 1, SameBest: 1}},
		"the caller has none":          {scoresOf(2, 2), scoresOf(1, 3), config.ShadowUsage{Compared: 1, Averaged: 1, CallersScore: 2, Score: 2, Difference: 1}},
		"both mask a product":          {scoresOf(-inf, nan, 1), scoresOf(-inf, nan, 1), config.ShadowUsage{Compared: 1, Averaged: 1, CallersScore: 1, Score: 1, Ranked: 1, Agreement: 1, SameBest: 1}},
		"only the shadow has NaN":      {scoresOf(1, 2), scoresOf(nan, nan), config.ShadowUsage{Compared: 1, NotFinite: 1, Ranked: 1, SameBest: 1}},
		"another number of scores":     {scoresOf(1, 2), scoresOf(1), config.ShadowUsage{}},
		"no scores":                    {scoresOf(1, 2), nil, config.ShadowUsage{}},
	} {
		var got config.ShadowUsage
		new(comparer).add(&got, c.callers, c.shadows, 0)
		if !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTheLargestScoresLeaveASummaryThatCanBeSent(t *testing.T) {
	var u config.ShadowUsage
	new(comparer).add(&u, scoresOf(math.MaxFloat64, math.MaxFloat64), scoresOf(-math.MaxFloat64, -math.MaxFloat64), 0)
	if _, err := json.Marshal(u); err != nil {
		t.Error(err)
	}
}

// The lists come in the order of the callers' scores, which would mislead a sample of neighbours.
func TestASampleOfPairsHasTheAgreementOfAllPairs(t *testing.T) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		n, noise := 24+r.IntN(1000), r.Float64()
		callers, shadows := make([]float64, n), make([]float64, n)
		same := 0.0
		for i := range n {
			callers[i], shadows[i] = float64(i), float64(i)+noise*float64(n)*r.NormFloat64()
			for j := range i {
				if shadows[j] < shadows[i] {
					same++
				}
			}
		}
		var u config.ShadowUsage
		for query := range uint64(100) {
			new(comparer).add(&u, scoresOf(callers...), scoresOf(shadows...), query)
		}
		if got, want := u.Agreement/100, same/float64(n*(n-1)/2); math.Abs(got-want) > 0.01 {
			t.Errorf("seed %d: the agreement is %.3f, and that of all pairs %.3f", seed, got, want)
		}
	}
}
