package codec

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// scoring returns a model that gives each of that many rows a score. It notes the names and datatypes that it gets.
func scoring(got *string, score func(inputs []oip.Tensor) (rows int, value float64, err error)) Infer {
	return func(r *oip.Request) (*oip.Response, error) {
		var list []string
		for _, in := range r.Inputs {
			list = append(list, fmt.Sprint(in.Name, ":", in.Datatype))
		}
		*got = strings.Join(list, ",")
		rows, value, err := score(r.Inputs)
		scores := oip.Tensor{Name: "predict", Datatype: oip.Float32, Shape: []int64{int64(rows)}, Raw: slices.Repeat(wire.FP32.Append(nil, value), rows)}
		return &oip.Response{Outputs: []oip.Tensor{scores}}, err
	}
}

func mostRowsOf(inputs []oip.Tensor) (rows int) {
	for _, in := range inputs {
		rows = max(rows, in.Rows())
	}
	return rows
}

func TestNothingThatAModelAnswersChangesWhatARankingQuerySendsIt(t *testing.T) {
	const usual = "shopper:UINT64,products:UINT64,features:FP32"
	random, refused := rand.New(rand.NewPCG(5, 5)), errors.New("refused")
	refusing := func(bad func(oip.Tensor) bool) func([]oip.Tensor) (int, float64, error) {
		return func(in []oip.Tensor) (int, float64, error) {
			if slices.ContainsFunc(in, bad) {
				return 0, 0, refused
			}
			return mostRowsOf(in), 1, nil
		}
	}
	models := map[string]func(in []oip.Tensor) (int, float64, error){
		"is constant":     func(in []oip.Tensor) (int, float64, error) { return mostRowsOf(in), 0, nil },
		"is random":       func(in []oip.Tensor) (int, float64, error) { return mostRowsOf(in), random.Float64(), nil },
		"reads the first": func(in []oip.Tensor) (int, float64, error) { return mostRowsOf(in), float64(in[0].Name[0]), nil },
		"reads the last": func(in []oip.Tensor) (int, float64, error) {
			return mostRowsOf(in), float64(in[len(in)-1].Name[0]), nil
		},
		"takes no IDs":    refusing(func(in oip.Tensor) bool { return !in.Datatype.Float() }),
		"has no UINT64":   refusing(func(in oip.Tensor) bool { return in.Datatype == oip.Uint64 }),
		"fails at random": refusing(func(oip.Tensor) bool { return random.IntN(4) == 0 }),
	}
	for names, want := range map[Names]string{
		{}:                              usual,
		{Scores: "predict"}:             usual,
		{Features: "x"}:                 "x:FP32",
		{Features: "x", Products: "id"}: "id:UINT64,x:FP32",
		{Order: "features"}:             "features:FP32",
		{Order: "shopper,products"}:     "shopper:UINT64,products:UINT64",
		{Order: "features:FP64, products:int32,shopper:INT64", Shopper: "user"}: "features:FP64,products:INT32,user:INT64",
	} {
		for habit, model := range models {
			for _, perRow := range [][]string{nil, {tensor.Every}} {
				var got string
				infer := scoring(&got, model)
				c := probed(t, oip.Metadata{}, Options{Names: names, PerRow: perRow}, infer)
				got = ""
				if _, err := c.Run([]wire.Rows{trialRow}, infer); got != want {
					t.Errorf("with %+v and per_row=%v, a model that %s got %s, want %s: %v", names, perRow, habit, got, want, err)
				}
				if declared := want != usual; c.signature.TakesAnyInputs() == declared {
					t.Errorf("with %+v, a model that %s has the signature %s", names, habit, c.Signature())
				}
			}
		}
	}
}

func TestAModelThatGivesNoScoreForEachProductIsSentNoRankingQuery(t *testing.T) {
	var got string
	c := probed(t, oip.Metadata{}, Options{}, scoring(&got, func(in []oip.Tensor) (int, float64, error) { return in[0].Rows(), 1, nil }))
	if err := c.Check([]wire.Rows{trialRow}); err == nil || !strings.Contains(err.Error(), "--ranking-inputs") || c.Untried() == nil {
		t.Errorf("a ranking query gets %v", err)
	}
}

func TestABadListOfRankingInputsIsRefusedWithItsCause(t *testing.T) {
	for order, cause := range map[string]string{
		"features,ids": `"ids"`, "features,": `""`, "features,features": "twice", "products:FP32": "IDs must be", "features:INT64": "must be FP32",
		"shopper": "needs products or features",
	} {
		if _, err := New(oip.Metadata{}, Options{Names: Names{Order: order}}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gets %v", order, err)
		}
	}
	declaring := oip.Metadata{Inputs: []tensor.Spec{{Name: "x", Datatype: oip.Float32, Shape: []int64{-1, 1}}}}
	if _, err := New(declaring, Options{Names: Names{Order: "features"}}); err == nil || !strings.Contains(err.Error(), "declares") {
		t.Errorf("a model that declares its inputs gets %v", err)
	}
}

func TestAModelWhoseInputsAreAllOptionalIsTriedWithTheFirst(t *testing.T) {
	var got string
	infer := scoring(&got, func(in []oip.Tensor) (int, float64, error) { return mostRowsOf(in), 1, nil })
	m := oip.Metadata{Inputs: []tensor.Spec{{Name: "ids", Datatype: oip.Int64, Shape: []int64{-1, 1}}, {Name: "codes", Datatype: oip.Int32, Shape: []int64{-1, 1}}}}
	c := probed(t, m, Options{Optional: []string{"ids", "codes"}}, infer)
	if _, err := c.Run(c.Sample(1, 1), infer); err != nil || got != "ids:INT64" {
		t.Errorf("its trial has %q: %v", got, err)
	}
	if advice := c.Advice(c.Sample(1, 1)); !strings.Contains(advice, "sample_file") {
		t.Errorf("if it refuses that, the advice is %q", advice)
	}
}
