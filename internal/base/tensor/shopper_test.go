package tensor_test

import (
	"testing"

	"larkspur/internal/base/tensor"
)

// A model may read only the first shopper, however many it is sent.
func TestAShopperForEachProductIsARowOnlyWhereItIsNamed(t *testing.T) {
	var inputs []tensor.Tensor
	var specs []tensor.Spec
	for _, name := range []string{"shopper", "products"} {
		inputs = append(inputs, tensor.Tensor{Name: name, Datatype: tensor.Int64, Shape: []int64{3}, Raw: make([]byte, 3*8)})
		specs = append(specs, tensor.Spec{Name: name, Datatype: tensor.Int64, Shape: []int64{tensor.Any}})
	}
	for _, perRow := range [][]string{{tensor.Every}, {"shopper", tensor.Every}} {
		s := tensor.Signature{Inputs: specs, Rowwise: tensor.Rowwise{RowInputs: perRow, RowOutputs: []string{tensor.Every}}}
		if got, want := s.Divisible(inputs, nil), len(perRow) == 2; got != want {
			t.Errorf("under per_row=%v, it is divisible: %t", perRow, got)
		}
	}
}
