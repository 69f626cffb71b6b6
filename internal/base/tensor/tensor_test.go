package tensor

import (
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/wire"
)

func zeros(name string, d Datatype, shape ...int64) Tensor {
	n := int64(max(d.Size(), 1))
	if d == Bytes {
		n = 4
	}
	for _, dimension := range shape {
		n *= dimension
	}
	return Tensor{Name: name, Datatype: d, Shape: shape, Raw: make([]byte, n)}
}

func TestMismatchesNameTheirCause(t *testing.T) {
	s := Signature{
		Inputs:  []Spec{{"dense", Float32, []int64{-1, 13}, false}, {"ids", Int64, []int64{-1, -1}, false}, {"hint", Bytes, nil, true}},
		Outputs: []Spec{{"click", Float32, []int64{-1}, false}},
		Rowwise: Rowwise{RowInputs: []string{"dense", "ids"}, RowOutputs: []string{"click"}},
	}
	dense, ids := zeros("dense", Float32, 5, 13), zeros("ids", Int64, 5, 2)
	for cause, c := range map[string]struct {
		inputs  []Tensor
		outputs []string
	}{
		`input "dense" must be FP32, and is FP64`:                        {inputs: []Tensor{zeros("dense", Float64, 5, 13), ids}},
		`input "dense" must have shape [-1 13], and has [5 12]`:          {inputs: []Tensor{zeros("dense", Float32, 5, 12), ids}},
		`input "ids" must have shape [-1 -1], and has [5]`:               {inputs: []Tensor{dense, zeros("ids", Int64, 5)}},
		`input "ids" is missing`:                                         {inputs: []Tensor{dense}},
		`input "ids" is given twice`:                                     {inputs: []Tensor{dense, ids, ids}},
		`there is no input "age"; the inputs are ["dense" "ids" "hint"]`: {inputs: []Tensor{dense, ids, zeros("age", Int8)}},
		`there is no output "buy"; the outputs are ["click"]`:            {[]Tensor{dense, ids}, []string{"buy"}},
		`output "click" is asked for twice`:                              {[]Tensor{dense, ids}, []string{"click", "click"}},
	} {
		if _, err := s.Query(c.inputs, c.outputs); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
	p, err := s.Query([]Tensor{zeros("ids", Int64, 1, 7), dense, zeros("hint", Bytes)}, nil)
	if err != nil || p.Rows != 5 || !slices.Equal(p.ByRow, []bool{false, true, false}) {
		t.Errorf("got %d rows in %v, %v", p.Rows, p.ByRow, err)
	}
	if err := (&Tensor{Name: "s", Datatype: Bytes, Shape: []int64{1}, Raw: []byte{9, 0, 0, 0, 'a'}}).Check(); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("got %v", err)
	}
}

func piece(from int, t Tensor) []byte {
	p := wire.Piece{From: from, Count: t.Rows(), Table: wire.NewTable(nil).Add(t.Column(true))}
	b := make([]byte, p.Size())
	p.Put(b)
	return b
}

func TestJoinGivesNoPartialOrMixedAnswer(t *testing.T) {
	first := piece(0, zeros("y", Int8, 2, 3))
	for cause, second := range map[string][]byte{
		"doesn't cover":     piece(3, zeros("y", Int8, 1, 3)),
		"cover every row":   nil,
		`"y" has another`:   piece(2, zeros("y", Int8, 2, 4)),
		"shape or datatype": piece(2, zeros("y", Uint8, 2, 3)),
		"malformed":         piece(2, zeros("y", Int8, 3, 3)),
	} {
		if _, err := Join(slices.Concat(first, second), 4); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
}

func FuzzJoin(f *testing.F) {
	f.Add(slices.Concat(piece(1, zeros("y", Bytes, 2, 2)), piece(0, zeros("y", Bytes, 2, 2))), uint8(3))
	f.Add(piece(0, zeros("y", Float16, 3)), uint8(3))
	f.Fuzz(func(t *testing.T, body []byte, rows uint8) {
		before := slices.Clone(body)
		answer, _ := Join(body, int(rows))
		for _, o := range answer.Outputs {
			if err := o.Check(); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(body, before) {
			t.Fatal("the reply was changed")
		}
	})
}
