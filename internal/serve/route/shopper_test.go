package route

import (
	"encoding/binary"
	"testing"

	"larkspur/internal/base/tensor"
)

func TestAShopperIsPlacedAlikeInEveryDatatype(t *testing.T) {
	for name, forms := range map[string]map[tensor.Datatype]any{
		"42":  {tensor.Uint8: uint8(42), tensor.Int64: int64(42), tensor.Float32: float32(42), tensor.Float64: 42.0},
		"-5":  {tensor.Int8: int8(-5), tensor.Int32: int32(-5), tensor.Int64: int64(-5), tensor.Float64: -5.0},
		"1.5": {tensor.Float32: float32(1.5), tensor.Float64: 1.5},
	} {
		want := (&Tensors{Shopper: name}).shopper(1)
		for d, v := range forms {
			raw, _ := binary.Append(nil, binary.LittleEndian, v)
			if got := (&Tensors{Inputs: []tensor.Tensor{{Name: "shopper", Datatype: d, Raw: raw}}}).shopper(2); got != want {
				t.Errorf("%s is %d as a parameter, and %d as %s", name, want, got, d)
			}
		}
	}
}
