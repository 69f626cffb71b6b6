package codec

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// formula is a model that takes a feature and a second input, and gives a score for each feature.
type formula func(x, second []float64, row int) float64

var formulaMetadata = oip.Metadata{
	Inputs:  []tensor.Spec{spec("features", oip.Float32, -1, 1), spec("shopper", oip.Int64, -1)},
	Outputs: []tensor.Spec{spec("scores", oip.Float32, -1)},
}

func (f formula) infer(r *oip.Request) (*oip.Response, error) {
	var x, second []float64
	for i := range r.Inputs[0].Len() {
		x = append(x, oip.FloatAt(&r.Inputs[0], i))
	}
	for i := range r.Inputs[1].Len() {
		second = append(second, float64(r.Inputs[1].Bits(i, 8)))
	}
	scores := oip.Tensor{Name: "scores", Datatype: oip.Float32, Shape: []int64{int64(len(x))}}
	for row := range x {
		scores.Raw = wire.FP32.Append(scores.Raw, f(x, second, row))
	}
	return &oip.Response{Outputs: []oip.Tensor{scores}}, nil
}

func formulaQuery(random *rand.Rand, products, second int) *oip.Request {
	r := &oip.Request{Inputs: []oip.Tensor{
		{Name: "features", Datatype: oip.Float32, Shape: []int64{int64(products), 1}}, {Name: "shopper", Datatype: oip.Int64, Shape: []int64{int64(second)}},
	}}
	for range products {
		r.Inputs[0].Raw = wire.FP32.Append(r.Inputs[0].Raw, random.Float64())
	}
	for range second {
		r.Inputs[1].Raw = tensor.AppendBits(r.Inputs[1].Raw, random.Uint64N(9), 8)
	}
	return r
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

var trialRow = wire.Rows{Shopper: 1, Count: 1, Format: wire.Format{IDBytes: 4, Features: 1}, IDs: make([]byte, 4), Features: make([]byte, 4)}

func probed(t *testing.T, m oip.Metadata, o Options, infer Infer) *Codec {
	t.Helper()
	c, err := New(m, o)
	if err == nil {
		c, err = c.Probe(1000, trialRow, infer)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestOnlyADeclarationThatNoProbeDisprovesDividesQueries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	at := func(s []float64, i int) float64 { return s[min(i, len(s)-1)] }
	plain := func(x, s []float64, i int) float64 { return x[i] + at(s, i) }
	for name, c := range map[string]struct {
		formula
		independent bool // as far as anything shows
	}{
		"rows":                    {plain, true},
		"last bits by batch size": {func(x, s []float64, i int) float64 { return plain(x, s, i) * (1 + 3e-7*float64(len(x)%7)) }, true},
		"last bits at random":     {func(x, s []float64, i int) float64 { return plain(x, s, i) * (1 + 3e-7*random.Float64()) }, true},
		"noise":                   {func(x, s []float64, i int) float64 { return plain(x, s, i) + random.Float64() }, true},
		"values that it ignores":  {func(x, s []float64, i int) float64 { return x[i] + max(0, at(s, i)-1) }, true},
		"a constant":              {func([]float64, []float64, int) float64 { return 1 }, true},
		"a history":               {func(x, s []float64, i int) float64 { return x[i] * (1 + sum(s)) }, false},
		"a history's last item":   {func(x, s []float64, i int) float64 { return x[i] + s[len(s)-1] }, false},
		"a history's length":      {func(x, s []float64, i int) float64 { return x[i] + float64(len(s)) }, false},
		"shares of a total":       {func(x, s []float64, i int) float64 { return x[i]/sum(x) + at(s, i) }, false},
		"the same, with noise":    {func(x, _ []float64, i int) float64 { return x[i] / sum(x) * (1 + 3e-7*random.Float64()) }, false},
		"less the best":           {func(x, s []float64, i int) float64 { return x[i] + at(s, i) - slices.Max(s) }, false},
		"a discount by place":     {func(x, s []float64, i int) float64 { return plain(x, s, i) / math.Log2(float64(2+i)) }, false},
		"a faint one":             {func(x, s []float64, i int) float64 { return plain(x, s, i) * (1 - 0.03*float64(i)/float64(i+20)) }, false},
		"only the first hundred":  {func(x, s []float64, i int) float64 { return plain(x, s, i) * float64(1-min(1, i/100)) }, false},
	} {
		for perRow, declared := range map[string]bool{"": false, "features,scores": false, "features,shopper": false, "features,shopper,scores": true, "*": true} {
			o := Options{MaxRows: 500, PerRow: strings.FieldsFunc(perRow, func(r rune) bool { return r == ',' })}
			codec, divides, whyWhole := probed(t, formulaMetadata, o, c.infer), declared && c.independent, "doesn't declare"
			if declared {
				whyWhole = "a probe disproves per_row"
			}
			if got := codec.WhyWhole(); (got == nil) != divides || (got != nil && !strings.Contains(got.Error(), whyWhole)) {
				t.Errorf("%s, per_row=%s: the doubt is %v", name, perRow, got)
			}
			rows := codec.pack(t, formulaQuery(random, 5, 5))
			mayReadOneShopper := perRow == "*" && slices.Contains([]string{"noise", "values that it ignores", "a constant"}, name)
			if p, _ := tensor.ReadPart(&rows); p.ByRow[0] != (divides && !mayReadOneShopper) || p.Rows != 5 {
				t.Errorf("%s, per_row=%s: %d rows, by row: %v", name, perRow, p.Rows, p.ByRow)
			}
			calls, ranking := 0, []wire.Rows{trialRow, trialRow}
			_, err := codec.Run(ranking, func(r *oip.Request) (*oip.Response, error) { calls++; return c.infer(r) })
			if err != nil || codec.Check(ranking) != nil || (calls == 1) != divides || codec.signature.Ranking.Whole == divides {
				t.Errorf("%s, per_row=%s: two ranking queries took %d calls, %v", name, perRow, calls, err)
			}
		}
	}
}

func TestAModelThatRefusesTheProbesValuesIsProbedWithItsTrial(t *testing.T) {
	for name, c := range map[string]struct {
		formula
		whole bool
	}{
		"rows":    {func(x, _ []float64, i int) float64 { return x[i] + 1 }, false},
		"softmax": {func(x, _ []float64, _ int) float64 { return 1 / float64(len(x)) }, true},
	} {
		codec := probed(t, formulaMetadata, Options{PerRow: []string{tensor.Every}}, func(r *oip.Request) (*oip.Response, error) {
			if slices.ContainsFunc(r.Inputs[0].Raw, func(b byte) bool { return b != 0 }) {
				return nil, errors.New("no such feature")
			}
			return c.infer(r)
		})
		if codec.Whole() != c.whole || codec.Divides() == c.whole {
			t.Errorf("%s: whole: %v, for %v", name, codec.Whole(), codec.WhyWhole())
		}
	}
}

func TestWithoutADeclarationEveryQueryGoesWhole(t *testing.T) {
	for _, metadata := range []oip.Metadata{formulaMetadata, {}} {
		codec := probed(t, metadata, Options{}, func(*oip.Request) (*oip.Response, error) { return nil, errors.New("no such ID") })
		for _, history := range []int{0, 1, 3, 5} {
			rows := codec.pack(t, formulaQuery(rand.New(rand.NewPCG(1, 1)), 5, history))
			if p, _ := tensor.ReadPart(&rows); p.Rows != 5 || slices.Contains(p.ByRow, true) {
				t.Errorf("a history of %d: %d rows, by row: %v", history, p.Rows, p.ByRow)
			}
		}
	}
}

func TestASqueezedRankerKeepsItsDeclarationForRankingQueriesAlone(t *testing.T) {
	codec := probed(t, formulaMetadata, Options{PerRow: []string{tensor.Every}}, func(r *oip.Request) (*oip.Response, error) {
		response, err := formula(func(x, _ []float64, i int) float64 { return x[i] }).infer(r)
		if o := &response.Outputs[0]; o.Len() == 1 {
			o.Shape = nil
		}
		return response, err
	})
	if rows := codec.pack(t, formulaQuery(rand.New(rand.NewPCG(1, 1)), 1, 1)); codec.Whole() || rows.HasRowColumns() {
		t.Errorf("the signature is %s", codec.Signature())
	}
}
