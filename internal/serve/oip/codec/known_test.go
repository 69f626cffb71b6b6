package codec

import (
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/known"
)

func TestKnownIssueQueriesThatCannotShareACallAreNotRatedAsMerged(t *testing.T) {
	known.Issue(t, "a batch is timed and rated as one call, though it takes one for each shopper, width or order of inputs")
	model := formula(func(x, _ []float64, i int) float64 { return x[i] })
	c := probed(t, formulaMetadata, Options{PerRow: []string{tensor.Every}, PerQuery: []string{"shopper"}}, model.infer)
	other, calls := trialRow, 0
	other.Shopper++
	_, err := c.Run([]wire.Rows{trialRow, other}, func(r *oip.Request) (*oip.Response, error) { calls++; return model.infer(r) })
	if err != nil || (calls > 1 && !c.Whole()) {
		t.Errorf("the model is rated as merging its queries, and two took %d calls: %v", calls, err)
	}
}
