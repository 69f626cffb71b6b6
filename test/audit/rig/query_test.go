package rig

import "testing"

func TestScoresAreThoseOfTheDocs(t *testing.T) {
	q := &query{shopper: 42, products: []uint64{1, 2, 3}}
	a, b, c := float32(-0.910400390625), float32(-0.799560546875), float32(-0.8623046875)
	if !q.right([]float32{a, b, c}) {
		t.Error("the documented scores are called wrong")
	}
	if q.right([]float32{b, a, c}) || q.right([]float32{a, b}) {
		t.Error("misplaced or missing scores are called right")
	}
}
