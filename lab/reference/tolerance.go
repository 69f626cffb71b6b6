package reference

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
)

// Many models round differently in batches of different sizes, so a right answer needn't equal the direct call's. How much it may differ
// is measured, by direct calls that merge and split the same queries. For each floating-point output:
//
//	tolerance = min(margin × the largest difference seen, spreadShare × the standard deviation of its values)
//
// A model that never differs is thus still held to every bit. The second term keeps another product's score from passing, however much
// the model's own answers differ. An FP16 or BF16 value may also be off by halfSteps of its own last place.
const (
	margin, spreadShare, halfSteps = 4, 0.25, 2
	// calibrationProducts bounds the queries that are asked again.
	calibrationProducts = 30_000
)

// lastPlace is the most that one step of a 16-bit number can be, as a share of its value.
var lastPlace = map[tensor.Datatype]float64{tensor.Float16: 0x1p-10, tensor.BFloat16: 0x1p-7}

// Tolerate replaces the measured tolerance of every floating-point output. With 0, answers must be equal in every bit.
func (s *Set) Tolerate(most float64) { s.given = &most }

// matches reports whether an output is the one wanted, within its tolerance.
func (s *Set) matches(got, want *tensor.Tensor) bool {
	if got == nil || got.Datatype != want.Datatype || !slices.Equal(got.Shape, want.Shape) {
		return false
	} else if bytes.Equal(got.Raw, want.Raw) {
		return true
	}
	absolute, relative := s.tolerance[want.Name], halfSteps*lastPlace[want.Datatype]
	if s.given != nil {
		absolute, relative = *s.given, 0
	}
	if !want.Datatype.Float() || absolute+relative == 0 || len(got.Raw) != len(want.Raw) {
		return false
	}
	for i := range want.Len() {
		a, b := oip.FloatAt(got, i), oip.FloatAt(want, i)
		if d := difference(a, b); math.IsInf(d, 0) || (d > absolute && d > relative*math.Abs(b)) {
			return false
		}
	}
	return true
}

// difference is infinite if either number isn't finite, and the other isn't the same.
func difference(a, b float64) float64 {
	switch d := math.Abs(a - b); {
	case a == b || (math.IsNaN(a) && math.IsNaN(b)):
		return 0
	case math.IsNaN(d):
		return math.Inf(1)
	default:
		return d
	}
}

// calibrate sets each output's tolerance. It asks for some queries again, as a cluster might: merged into batches of up to largest
// products, and cut in half. Queries that go whole are only repeated.
func (s *Set) calibrate(ctx context.Context, model *oipbackend.Model, queries []*query, largest int) error {
	differs, values := map[string]float64{}, map[string][]float64{}
	ask := func(group []*query, parts []wire.Rows) error {
		answers, _, err := answer(ctx, model, parts)
		if err != nil {
			return fmt.Errorf("a direct call with parts of %d queries: %w", len(parts), err)
		}
		for k, q := range group {
			for _, want := range q.outputs {
				want = firstRows(want, q.rows.Count, parts[k].Count)
				got := tensor.Find(answers[k], want.Name)
				for i := 0; got != nil && want.Datatype.Float() && got.Datatype == want.Datatype && i < min(want.Len(), got.Len()); i++ {
					v := oip.FloatAt(&want, i)
					if d := difference(oip.FloatAt(got, i), v); !math.IsInf(d+v, 0) && !math.IsNaN(v) {
						differs[want.Name], values[want.Name] = max(differs[want.Name], d), append(values[want.Name], v)
					}
				}
			}
		}
		return nil
	}
	var group []*query
	var parts []wire.Rows
	asked, merged := 0, 0
	for i, q := range queries {
		rows := q.rows
		if !model.Whole() {
			rows = q.rows.Slice(0, min((rows.Count+1)/2, largest))
		}
		if err := ask([]*query{q}, []wire.Rows{rows}); err != nil {
			return err
		}
		asked += q.rows.Count
		if !model.Whole() {
			group, parts = append(group, q), append(parts, q.rows.Slice(0, min(q.rows.Count, largest-merged)))
			merged += parts[len(parts)-1].Count
		}
		isLast := i == len(queries)-1 || asked >= calibrationProducts
		if merged > 0 && (merged == largest || isLast) {
			if err := ask(group, parts); err != nil {
				return err
			}
			group, parts, merged = nil, nil, 0
		}
		if isLast {
			break
		}
	}
	for name, most := range differs {
		s.tolerance[name] = min(margin*most, spreadShare*stat.PopStdDev(values[name], nil))
	}
	return nil
}
