package rig

import "testing"

func TestScoresAreThoseOfTheDocs(t *testing.T) {
	q := &query{shopper: 42, products: []uint64{1, 2, 3}}
	a, b, c := -0.910400390625, -0.799560546875, -0.8623046875
	if !q.right(reply{scores: []float64{a, b, c}}) {
		t.Error("the documented scores are called wrong")
	}
	if q.right(reply{scores: []float64{b, a, c}}) || q.right(reply{scores: []float64{a, b}}) {
		t.Error("misplaced or missing scores are called right")
	}
}
