package sets

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnOrderedSetActsLikeAListThoughMembersAreRemovedDuringAVisit(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var set Ordered[int]
	var list []int
	remove := func(v int) {
		set.Remove(v)
		list = slices.DeleteFunc(list, func(member int) bool { return member == v })
	}
	for range 2000 {
		for range r.IntN(8) {
			v := r.IntN(20)
			set.Add(v)
			if !slices.Contains(list, v) {
				list = append(list, v)
			}
		}
		var visited []int
		for v := range set.All {
			if !slices.Contains(list, v) {
				t.Fatalf("%d was visited after its removal", v)
			}
			visited = append(visited, v)
			remove(r.IntN(40))
		}
		visited = slices.DeleteFunc(visited, func(v int) bool { return !set.Has(v) })
		if !slices.Equal(visited, list) || set.Len() != len(list) {
			t.Fatalf("visited %v of %d, want %v", visited, set.Len(), list)
		}
	}
}
