package codec

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// No experiment can show that a model's rows are independent, but one can show that they aren't. It changes half of a
// request's rows at a time, and sees whether the others' outputs follow. Then it scores some rows alone, and all of them
// in other places. See journal/bugs/w01-merging-needs-a-declaration.md.

// These are the gaps between two answers for one row that disprove nothing, as shares of its value, or of the output's
// usual one if that is larger. Libraries pick their kernels by a batch's size, and some of those round to 16 bits inside.
const rounding, roundingBySize, roundingOfHalves = 1e-4, 2e-3, 2e-2

// experiment tests the declaration for one kind of query.
type experiment struct {
	*Codec
	infer Infer
	fixed int // unless it is 0, the one number of rows that the model takes
	// take returns the outputs that are declared to have rows.
	take taker

	disproof error
	failure  error // of a call
}

// shapeError is a disproof by the outputs' shapes, and not by their values.
type shapeError struct{ error }

// run returns why the declaration is false, or nil if nothing shows that. The model is known to accept the request.
func (e *experiment) run(accepted tensor.Part, largest int) error {
	largest = cmp.Or(e.fixed, min(largest, cmp.Or(e.options.MaxRows, largest)))
	rows := min(probeRows, largest) &^ 1
	if rows == 0 {
		return nil // no two rows ever meet
	}
	e.try(e.varied(accepted, rows), largest)
	if e.disproof != nil || e.failure == nil {
		return e.disproof
	}
	// It may not know those values. Copies of its own rows show less, but it can't refuse them if rows are independent.
	e.unsure, e.failure = true, nil
	e.try(reorder(accepted, cycle(rows, 0, rows)), largest)
	if e.disproof == nil && e.failure != nil {
		return fmt.Errorf("the model fails on copies of a row that it should accept: %w", e.failure)
	}
	return e.disproof
}

func (e *experiment) try(p tensor.Part, largest int) {
	want := e.ask(p)
	for parity := range 2 {
		order := make([]int, p.Rows)
		for i := range order {
			order[i] = i&^1 | parity
		}
		e.regroup(want, p, order, "the other rows, or on its place")
	}
	e.regroup(want, p, cycle(p.Rows, 1, p.Rows), "its place")
	for _, order := range [][]int{{0}, {1}, cycle(min(largest, mostRows(&p)), 1, p.Rows)} {
		e.regroup(want, p, order, "the number of rows")
	}
	// A model that is random, as with dropout, differs from itself as much.
	if e.disproof != nil && want != nil {
		disproof := e.disproof
		e.disproof = nil
		if again := e.ask(p); again == nil || alike(want, again) {
			e.disproof = disproof
		}
	}
}

// ask returns the outputs that are declared to have rows, or nil once the experiment is over.
func (e *experiment) ask(p tensor.Part) []oip.Tensor {
	if e.disproof != nil || e.failure != nil {
		return nil
	}
	response, err := e.infer(request(p.Pad(e.fixed)))
	e.failure = err
	if err != nil {
		return nil
	}
	outputs, err := e.take(response, max(p.Rows, e.fixed))
	if err != nil {
		e.disproof = shapeError{err}
		return nil
	}
	for i := range outputs {
		outputs[i] = outputs[i].Slice(0, p.Rows)
	}
	return outputs
}

// regroup scores those rows of a request, in that order, as a merge or a split might.
func (e *experiment) regroup(want []oip.Tensor, p tensor.Part, order []int, cause string) {
	got := e.ask(reorder(p, order))
	for i := 0; i < len(want) && got != nil; i++ {
		t := &want[i]
		if slices.Max(gaps(t, tensor.Find(got, t.Name), order)) > allowance(t, len(order) == p.Rows || e.fixed > 0) {
			e.disproof = fmt.Errorf("a row of output %.64q depends on %s", t.Name, cause)
		}
	}
}

func allowance(t *oip.Tensor, sameSize bool) float64 {
	switch {
	case t.Datatype.Size() == 2:
		return roundingOfHalves
	case sameSize:
		return rounding
	}
	return roundingBySize
}

// alike reports whether two answers differ in no more than their last bits.
func alike(a, b []oip.Tensor) bool {
	flat := func(t oip.Tensor) *oip.Tensor {
		t.Shape = []int64{1, int64(t.Len())}
		return &t
	}
	return len(a) == len(b) && !slices.ContainsFunc(a, func(t oip.Tensor) bool {
		other := tensor.Find(b, t.Name)
		return other == nil || gaps(flat(t), flat(*other), []int{0})[0] > allowance(&t, true)
	})
}

// gaps compares each row of got with the row of want that order names. A gap is 0 only between equal bytes,
// and infinite unless floating-point numbers make it.
func gaps(want, got *oip.Tensor, order []int) []float64 {
	rows := len(order)
	if got == nil || got.Rows() != rows || !sameRows(want, got) {
		return slices.Repeat([]float64{math.Inf(1)}, rows)
	}
	usual := usualSize(want)
	list, wanted, have := make([]float64, rows), eachRow(want), eachRow(got)
	for row := range list {
		a, b := &wanted[order[row]], &have[row]
		if bytes.Equal(a.Raw, b.Raw) {
			continue
		} else if !a.Datatype.Float() {
			list[row] = math.Inf(1)
			continue
		}
		list[row] = math.SmallestNonzeroFloat64
		for i, size := 0, a.Datatype.Size(); i < a.Len(); i++ {
			switch x, y := oip.FloatAt(a, i), oip.FloatAt(b, i); {
			case x == y || a.Bits(i, size) == b.Bits(i, size):
			case math.IsNaN(x-y) || math.IsInf(x, 0):
				list[row] = math.Inf(1)
			default:
				list[row] = max(list[row], math.Abs(x-y)/max(math.Abs(x), usual))
			}
		}
	}
	return list
}

// usualSize is the median magnitude of a tensor's finite numbers, other than 0. The largest may be a mask, such as -1e9.
func usualSize(t *oip.Tensor) float64 {
	sizes := []float64{0}
	for i := 0; t.Datatype.Float() && i < t.Len(); i++ {
		if v := math.Abs(oip.FloatAt(t, i)); v > 0 && !math.IsInf(v, 1) {
			sizes = append(sizes, v)
		}
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}
