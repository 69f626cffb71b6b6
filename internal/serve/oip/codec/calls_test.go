package codec

import (
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

func TestTheSignatureForeseesWhichShoppersShareACall(t *testing.T) {
	for _, perQuery := range [][]string{nil, {"shopper"}} {
		model := formula(func(x, _ []float64, i int) float64 { return x[i] })
		c := probed(t, formulaMetadata, Options{PerRow: []string{tensor.Every}, PerQuery: perQuery}, model.infer)
		other, calls := trialRow, 0
		other.Shopper++
		_, err := c.Run([]wire.Rows{trialRow, other}, func(r *oip.Request) (*oip.Response, error) { calls++; return model.infer(r) })
		apart := c.signature.CallForm(&trialRow) != c.signature.CallForm(&other)
		if err != nil || apart != (calls > 1) || apart != c.signature.SeldomShares() {
			t.Errorf("with per_query=%v, two took %d calls, and were foreseen to go apart: %v. %v", perQuery, calls, apart, err)
		}
	}
}

func TestTheLimitOnRequestBytesIsForEachCall(t *testing.T) {
	m := oip.Metadata{
		Inputs:  []tensor.Spec{{Name: "products", Datatype: oip.Uint64, Shape: []int64{-1}}, {Name: requestBytesName, Datatype: tensor.Bytes, Shape: []int64{-1, 1}}},
		Outputs: []tensor.Spec{{Name: tensor.Scores, Datatype: oip.Float32, Shape: []int64{-1}}},
	}
	c, err := New(m, Options{PerRow: []string{tensor.Every}, MaxRows: 300})
	if err != nil {
		t.Fatal(err)
	}
	products, want := make([]uint64, 700), []byte(nil)
	for i := range products {
		products[i], want = uint64(i), wire.FP32.Append(want, float64(i))
	}
	q, _ := (&route.Ranking[float32]{Products: products, Extras: &tensor.Extras{RequestBytes: make([]byte, 100_000)}, Deadline: wire.MaxDeadline}).Pack(nil)
	got, err := c.Run([]wire.Rows{q.Rows}, func(r *oip.Request) (*oip.Response, error) {
		scores := oip.Tensor{Name: tensor.Scores, Datatype: oip.Float32, Shape: r.Inputs[0].Shape}
		for i := range r.Inputs[0].Rows() {
			scores.Raw = wire.FP32.Append(scores.Raw, float64(r.Inputs[0].Bits(i, 8)))
		}
		return &oip.Response{Outputs: []oip.Tensor{scores}}, nil
	})
	if err != nil || string(got) != string(want) {
		t.Errorf("it got %d bytes of scores, and %v", len(got), err)
	}
}
