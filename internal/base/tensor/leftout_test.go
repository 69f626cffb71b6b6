package tensor

import (
	"reflect"
	"testing"

	"larkspur/internal/base/wire"
)

func markedQuery(carried ...Tensor) (plain, marked wire.Rows) {
	p := Part{Rows: 2, Inputs: []Tensor{zeros("price", Float32, 2)}, ByRow: []bool{true}}
	marked = p.Pack()
	MarkLeftOut(&marked, carried)
	return p.Pack(), marked
}

func TestTheMarkOfLeftOutInputsCarriesThemAndComesOff(t *testing.T) {
	others := []Tensor{zeros("stock", Int8, 2, 3), zeros("hour", Float64, 1)}
	plain, marked := markedQuery(others...)
	if p, err := ReadPart(&marked); err != nil || len(p.Inputs) != 1 {
		t.Errorf("the marked query is read as %+v, %v", p, err)
	}
	carried, found := CutLeftOut(&marked)
	if got, err := ReadLeftOut(carried); !found || err != nil || !reflect.DeepEqual(got, others) || !reflect.DeepEqual(marked, plain) {
		t.Errorf("it has carried %+v, %v, and left %+v", got, err, marked)
	}
	if _, found := CutLeftOut(&plain); found {
		t.Error("a plain query has the mark")
	}
}

func TestWhatAMarkCarriesNeverMakesAQueryTooLarge(t *testing.T) {
	_, marked := markedQuery(zeros("image", Int8, wire.MaxRowBytes))
	if carried, found := CutLeftOut(&marked); !found || len(carried) > 0 {
		t.Errorf("it carries %d bytes", len(carried))
	}
}

func FuzzReadLeftOut(f *testing.F) {
	_, marked := markedQuery(zeros("stock", Int8, 2, 3))
	carried, _ := CutLeftOut(&marked)
	f.Add(carried)
	f.Fuzz(func(t *testing.T, carried []byte) {
		inputs, err := ReadLeftOut(carried)
		for i := 0; err == nil && i < len(inputs); i++ {
			if err := inputs[i].Check(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
