package codec

import (
	"math/rand/v2"
	"slices"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// MLServer's scikit-learn runtime gives predict_proba only if it is named, and then nothing that isn't.
func TestAnOutputThatIsGivenOnlyOnRequestFailsNoBatch(t *testing.T) {
	infer := func(r *oip.Request) (*oip.Response, error) {
		response, err := formula(func(x, _ []float64, i int) float64 { return x[i] }).infer(r)
		scores := response.Outputs[0]
		for i, name := range r.Outputs {
			scores.Name = name
			response.Outputs = append(response.Outputs[:i], scores)
		}
		return response, err
	}
	c, random := probed(t, oip.Metadata{Inputs: formulaMetadata.Inputs}, Options{PerRow: []string{"shopper", tensor.Every}}, infer), rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var parts []wire.Rows
		var asked [][]string
		for range 1 + random.IntN(6) {
			outputs := [][]string{nil, {"scores"}, {"chances"}, {"chances", "scores"}}[random.IntN(4)]
			p, _ := c.signature.Query(formulaQuery(random, 2, 2).Inputs, outputs)
			parts, asked = append(parts, p.Pack()), append(asked, outputs)
		}
		calls := 0
		body, err := c.Run(parts, func(r *oip.Request) (*oip.Response, error) { calls++; return infer(r) })
		if err != nil || calls > 2 {
			t.Fatalf("%q took %d calls: %v", asked, calls, err)
		}
		for _, outputs := range asked {
			var table wire.Table
			table, body, _ = wire.CutTable(body, 2)
			if got := len(slices.Collect(table.Columns(2))); got != max(1, len(outputs)) {
				t.Errorf("among %q, %q got %d outputs", asked, outputs, got)
			}
		}
	}
}
