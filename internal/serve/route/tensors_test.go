package route

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

func TestAQueryNamesAVersionOnlyIfOthersCannotTakeIt(t *testing.T) {
	version := func(name string, width int64, output string) wire.Model {
		s := tensor.Signature{
			Inputs:  []tensor.Spec{{Name: "x", Datatype: tensor.Int8, Shape: []int64{-1, width}}},
			Outputs: []tensor.Spec{{Name: output, Datatype: tensor.Int8, Shape: []int64{-1}}},
		}
		return wire.Model{Name: "m", Version: name, Signature: s.Encode()}
	}
	query := &Tensors{Deadline: time.Second, Inputs: []tensor.Tensor{{Name: "x", Datatype: tensor.Int8, Shape: []int64{3, 2}, Raw: make([]byte, 6)}}}
	for _, c := range []struct {
		served       []wire.Model
		named, cause string
	}{
		{served: []wire.Model{version("1", 2, "y"), version("2", 2, "y")}},
		{served: []wire.Model{version("1", 2, "y"), version("2", -1, "z")}},
		{served: []wire.Model{version("1", 4, "y"), version("2", 2, "y")}, named: "2"},
		{served: []wire.Model{version("2", 5, "y"), version("1", 4, "y")}, cause: `version "1": input "x" must have shape [-1 4]`},
		{served: []wire.Model{{Name: "m", Version: "1"}}, cause: "simulated"},
		{cause: ErrNotServing.Error()},
	} {
		q, named, err := PackTensors(query, c.served)
		if named != c.named || (err == nil) != (c.cause == "") || (err != nil && !strings.Contains(err.Error(), c.cause)) || (err == nil && q.Rows.Count != 3) {
			t.Errorf("%v: got %d rows for version %q, %v", c.served, q.Rows.Count, named, err)
		}
	}
}

func TestAQueryGoesWholeIfItsVersionsWouldDivideItDifferently(t *testing.T) {
	version := func(name string, rows ...string) wire.Model {
		s := tensor.Signature{Rowwise: tensor.Rowwise{RowInputs: rows, RowOutputs: []string{tensor.Every}}}
		return wire.Model{Name: "m", Version: name, Signature: s.Encode()}
	}
	query := &Tensors{Deadline: time.Second, Inputs: []tensor.Tensor{{Name: "x", Datatype: tensor.Int8, Shape: []int64{3}, Raw: make([]byte, 3)}}}
	for _, second := range [][]string{{"x"}, {"other"}, nil} {
		q, named, err := PackTensors(query, []wire.Model{version("1", "x"), version("2", second...)})
		if p, _ := tensor.ReadPart(&q.Rows); err != nil || named != "" || p.ByRow[0] == slices.Contains(second, "other") {
			t.Errorf("with the rows %q: got %+v for version %q, %v", second, p, named, err)
		}
	}
}

func TestAShopperIsTheSameHoweverItIsGiven(t *testing.T) {
	input := func(d tensor.Datatype, raw []byte) []tensor.Tensor {
		return []tensor.Tensor{{Name: "shopper", Datatype: d, Shape: []int64{1}, Raw: raw}}
	}
	for _, c := range []struct {
		query Tensors
		want  uint64
	}{
		{Tensors{Shopper: "42", Inputs: input(tensor.Int8, []byte{7})}, 42},
		{Tensors{Inputs: input(tensor.Int16, []byte{42, 0})}, 42},
		{Tensors{Inputs: input(tensor.Bytes, tensor.AppendString(nil, "42"))}, 42},
		{Tensors{Shopper: "ann"}, wire.Key("ann")},
		{Tensors{Inputs: input(tensor.Bytes, tensor.AppendString(nil, "ann"))}, wire.Key("ann")},
		{Tensors{}, 99},
	} {
		if got := c.query.shopper(99); got != c.want {
			t.Errorf("%+v: got %d, want %d", c.query, got, c.want)
		}
	}
}
