package tensor

import (
	"errors"
	"reflect"
	"testing"

	"larkspur/internal/base/wire"
)

// markedQuery has the input price, and carries a request with those inputs around it.
func markedQuery(before, after Tensor) (own Part, marked wire.Rows) {
	own = Part{Rows: 2, Inputs: []Tensor{zeros("price", Float32, 2)}, ByRow: []bool{true}}
	marked = own.Pack()
	MarkLeftOut(&marked, RequestForShadow([]Tensor{before, own.Inputs[0], after}, []string{"click"}, nil, own.Inputs))
	return own, marked
}

func TestTheMarkOfLeftOutInputsCarriesThemInOrderAndComesOff(t *testing.T) {
	want := []Tensor{zeros("stock", Int8, 2, 3), zeros("price", Float32, 2), zeros("hour", Float64, 1)}
	own, marked := markedQuery(want[0], want[2])
	if p, err := ReadPart(&marked); err != nil || len(p.Inputs) != 1 {
		t.Errorf("the marked query is read as %+v, %v", p, err)
	}
	carried, found := CutLeftOut(&marked)
	got, err := carried.Request(own)
	if !found || err != nil || !reflect.DeepEqual(got.Inputs, want) || len(got.Outputs) != 1 || !reflect.DeepEqual(marked, own.Pack()) {
		t.Errorf("it has carried %+v, %v, and left %+v", got, err, marked)
	}
	if _, found := CutLeftOut(&marked); found {
		t.Error("a plain query has the mark")
	}
}

func TestWhatAMarkCarriesNeverMakesAQueryTooLarge(t *testing.T) {
	own, marked := markedQuery(zeros("image", Int8, wire.MaxRowBytes), zeros("hour", Float64, 1))
	carried, found := CutLeftOut(&marked)
	if _, err := carried.Request(own); !found || len(carried) > 1 || !errors.Is(err, ErrNotCarried) {
		t.Errorf("it carries %d bytes: %v", len(carried), err)
	}
}

func FuzzReadLeftOut(f *testing.F) {
	own, marked := markedQuery(zeros("stock", Int8, 2, 3), zeros("hour", Float64, 1))
	carried, _ := CutLeftOut(&marked)
	f.Add([]byte(carried))
	f.Fuzz(func(t *testing.T, carried []byte) {
		p, err := ForShadow(carried).Request(own)
		for i := 0; err == nil && i < len(p.Inputs); i++ {
			if err := p.Inputs[i].Check(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
