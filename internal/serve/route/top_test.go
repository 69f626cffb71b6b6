package route

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

func rowSpec(name string, shape ...int64) tensor.Spec {
	return tensor.Spec{Name: name, Datatype: tensor.Int8, Shape: append([]int64{-1}, shape...)}
}

// rowwise returns a version with per_row=*, and the inputs x and u.
func rowwise(version string, perQuery []string, outputs ...tensor.Spec) wire.Model {
	every := []string{tensor.Every}
	s := tensor.Signature{Inputs: []tensor.Spec{rowSpec("x"), rowSpec("u")}, Outputs: outputs, PerQuery: perQuery, Rowwise: tensor.Rowwise{RowInputs: every, RowOutputs: every}}
	return wire.Model{Name: "shop", Version: version, Real: true, Signature: s.Encode()}
}

func topQuery(x, u int, outputs ...string) *Tensors {
	input := func(name string, rows int) tensor.Tensor {
		return tensor.Tensor{Name: name, Datatype: tensor.Int8, Shape: []int64{int64(rows)}, Raw: make([]byte, rows)}
	}
	return &Tensors{Deadline: time.Second, HasTop: true, Inputs: []tensor.Tensor{input("x", x), input("u", u)}, Outputs: outputs}
}

func TestTopKNamesAVersionIfTheVersionsCountOtherProducts(t *testing.T) {
	served := []wire.Model{rowwise("1", nil), rowwise("2", []string{"u"})}
	for _, c := range []struct {
		x, u, products int
		named          string
	}{{1, 1, 1, ""}, {5, 5, 5, ""}, {1, 5, 5, "1"}} {
		q, named, err := PackTensors(topQuery(c.x, c.u), served)
		if err != nil || named != c.named || q.Rows.Count != c.products {
			t.Errorf("%+v: got %d products for version %q, %v", c, q.Rows.Count, named, err)
		}
	}
}

// Such queries count as Diverted, which rolls a canary back. A caller's mistake goes to no version, and so counts against none.
func TestTopKPassesOverAVersionThatCannotRank(t *testing.T) {
	listed := &config.Model{Name: "shop", Versions: []config.ModelVersion{{Version: "1", Weight: 100}, {Version: "2", Weight: 100}}}
	for _, outputs := range [][]tensor.Spec{{rowSpec("scores", 2), rowSpec("wide", 8)}, {rowSpec("click"), rowSpec("wide", 8)}} {
		choice := Choice{Listed: listed, Served: []wire.Model{rowwise("1", nil, rowSpec("scores", 1), rowSpec("wide", 8)), rowwise("2", nil, outputs...)}}
		for shopper := range 20 {
			sound, mistaken := topQuery(5, 5), topQuery(5, 5, "wide")
			sound.Shopper, mistaken.Shopper = fmt.Sprint(shopper), fmt.Sprint(shopper)
			if q, err := choice.Pack(sound); err != nil || q.ModelVersion != wire.Preferred("shop", "1") {
				t.Fatalf("beside %v: got %x, %v", outputs, q.ModelVersion, err)
			}
			if _, err := choice.Pack(mistaken); !errors.Is(err, ErrTop) {
				t.Fatalf("beside %v, a mistake got %v", outputs, err)
			}
		}
	}
}
