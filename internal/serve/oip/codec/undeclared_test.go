package codec

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

func TestWhatARankingQueryGivesAModelThatDeclaresNoInputs(t *testing.T) {
	for features, want := range map[string][]string{"": {"features", "shopper", "products"}, "x": {"x"}} {
		var got []string
		infer := func(r *oip.Request) (*oip.Response, error) {
			got = nil
			for _, in := range r.Inputs {
				got = append(got, in.Name)
			}
			last := r.Inputs[len(r.Inputs)-1]
			return &oip.Response{Outputs: []oip.Tensor{{Name: tensor.Scores, Datatype: oip.Float32, Shape: last.Shape[:1], Raw: make([]byte, 4*last.Rows())}}}, nil
		}
		var o Options
		o.Features = features
		c := probed(t, oip.Metadata{}, o, infer)
		if _, err := c.Run([]wire.Rows{trialRow}, infer); err != nil || !slices.Equal(got, want) {
			t.Errorf("with --features-input %q it got %v: %v", features, got, err)
		}
		if c.signature.Ranking.AsSent && features != "" {
			t.Error("a stock caller's features would keep their name")
		}
	}
}

// byPlace is a model that reads its first or last input, whatever that is called. It notes the names that it gets.
func byPlace(last bool, got *[]string) Infer {
	return func(r *oip.Request) (*oip.Response, error) {
		*got = nil
		for _, in := range r.Inputs {
			*got = append(*got, in.Name)
		}
		read, rows := r.Inputs[0], tensor.Find(r.Inputs, "features").Rows()
		if last {
			read = r.Inputs[len(r.Inputs)-1]
		}
		scores := oip.Tensor{Name: tensor.Scores, Datatype: oip.Float32, Shape: []int64{int64(rows)}}
		for range rows {
			scores.Raw = wire.FP32.Append(scores.Raw, float64(read.Name[0]))
		}
		return &oip.Response{Outputs: []oip.Tensor{scores}}, nil
	}
}

// namesGiven returns the inputs that a ranking query gives such a model.
func namesGiven(t *testing.T, o Options, last bool) (got []string) {
	infer := byPlace(last, &got)
	if _, err := probed(t, oip.Metadata{}, o, infer).Run([]wire.Rows{trialRow}, infer); err != nil {
		t.Fatal(err)
	}
	return got
}

func TestAModelOfAnyNameThatReadsByPlaceGetsTheFeaturesThereAndTheIDsToo(t *testing.T) {
	for last, want := range map[bool][]string{false: {"features", "shopper", "products"}, true: {"shopper", "products", "features"}} {
		for _, o := range []Options{{PerRow: []string{tensor.Every}}, {}} {
			if got := namesGiven(t, o, last); !slices.Equal(got, want) {
				t.Errorf("per_row=%v: it got %v, want %v", o.PerRow, got, want)
			}
		}
	}
}

func TestUnderPerRowAModelOfAnyNameGetsTheIDs(t *testing.T) {
	if got := namesGiven(t, Options{PerRow: []string{tensor.Every}}, false); len(got) != 3 {
		t.Errorf("it got %v", got)
	}
}

func TestAModelThatNeedsIDsOrRefusesTheTrialsGetsItsCallers(t *testing.T) {
	const known = 1001
	for _, needsIDs := range []bool{true, false} {
		infer := func(r *oip.Request) (*oip.Response, error) {
			var id uint64
			products := tensor.Find(r.Inputs, "products")
			if products != nil {
				id = products.Bits(0, 8)
			}
			if id != known && needsIDs == (products == nil) {
				return nil, errors.New("refused")
			}
			rows := tensor.Find(r.Inputs, "features").Rows()
			raw := slices.Repeat(wire.FP32.Append(nil, float64(id)), rows)
			return &oip.Response{Outputs: []oip.Tensor{{Name: tensor.Scores, Datatype: oip.Float32, Shape: []int64{int64(rows)}, Raw: raw}}}, nil
		}
		query := trialRow
		query.IDs = tensor.AppendBits(nil, known, int(query.Format.IDBytes))
		for _, o := range []Options{{PerRow: []string{tensor.Every}}, {}} {
			if got, err := probed(t, oip.Metadata{}, o, infer).Run([]wire.Rows{query}, infer); err != nil || wire.FP32.Value(got) != known {
				t.Errorf("it needs IDs: %v; per_row=%v: it got %v: %v", needsIDs, o.PerRow, got, err)
			}
		}
	}
}

func TestAStrictModelLosesTheIDsOnlyIfItTakesNoSecondInput(t *testing.T) {
	calls := 0
	for name, c := range map[string]struct {
		refusal func(id *oip.Tensor) error
		inputs  int
	}{
		"it has no UINT64": {func(id *oip.Tensor) error {
			return map[oip.Datatype]error{oip.Uint64: errors.New("no such type")}[id.Datatype]
		}, 3},
		"it knows its names and its IDs": {func(id *oip.Tensor) error {
			if id.Name != "shopper" && id.Name != "products" {
				return errors.New("no such input")
			}
			return map[bool]error{true: errors.New("no such ID")}[id.Bits(0, 8) != 1001]
		}, 3},
		"it names the input":    {func(id *oip.Tensor) error { return errors.New("no input " + id.Name) }, 1},
		"it numbers its errors": {func(*oip.Tensor) error { calls++; return fmt.Errorf("error %d", calls) }, 1},
	} {
		var got []string
		infer := func(r *oip.Request) (*oip.Response, error) {
			for i := range r.Inputs {
				if id := &r.Inputs[i]; id.Name != "features" && c.refusal(id) != nil {
					return nil, c.refusal(id)
				}
			}
			return byPlace(false, &got)(r)
		}
		query := trialRow
		query.Shopper, query.IDs = 1001, tensor.AppendBits(nil, 1001, int(query.Format.IDBytes))
		if _, err := probed(t, oip.Metadata{}, Options{}, infer).Run([]wire.Rows{query}, infer); err != nil || len(got) != c.inputs {
			t.Errorf("%s, and got %v: %v", name, got, err)
		}
	}
}
