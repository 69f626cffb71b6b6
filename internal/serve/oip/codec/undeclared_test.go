package codec

import (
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
		o := Options{NamedRanker: true}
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
