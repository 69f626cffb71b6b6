package shoppers

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawWeights(t *rapid.T, versions int) []int {
	cuts := rapid.SliceOfN(rapid.IntRange(0, PlaceCount), versions-1, versions-1).Draw(t, "cuts")
	slices.Sort(cuts)
	weights, from := []int{}, 0
	for _, to := range append(cuts, PlaceCount) {
		weights, from = append(weights, to-from), to
	}
	return weights
}

// drawSplit returns a split at the start of a rollout, and its weights.
func drawSplit(t *rapid.T) (*Split, []int) {
	versions := rapid.IntRange(2, 8).Draw(t, "versions")
	weights := drawWeights(t, versions)
	held := Held(nil, weights)
	return &Split{Now: held, Before: held, Control: rapid.IntRange(0, versions-1).Draw(t, "control"), Seed: rapid.Uint64().Draw(t, "seed")}, weights
}

// shift moves some weight between two versions.
func shift(t *rapid.T, weights []int, from, to int) []int {
	next, n := slices.Clone(weights), rapid.IntRange(0, weights[from]).Draw(t, "weight")
	next[from] -= n
	next[to] += n
	return next
}

func shared(a, b Places) (n int) {
	for place := range a.All() {
		if b.Has(place) {
			n++
		}
	}
	return n
}

func TestOnlyTheControlAndVersionsThatLoseWeightLosePlaces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, weights := drawSplit(t)
		start, version := weights, rapid.IntRange(0, len(weights)-1)
		for range rapid.IntRange(1, 12).Draw(t, "moves") {
			next := shift(t, weights, version.Draw(t, "from"), version.Draw(t, "to"))
			if rapid.Bool().Draw(t, "another rollout overtakes") {
				next, s.Seed = drawWeights(t, len(weights)), NextSeed(s.Seed, 1)
			}
			held := s.At(next)
			if all := holders(held); !fits(held, next) || slices.Contains(all[:], nobody) {
				t.Fatalf("the weights %v got the places %v", next, all)
			}
			for i := range held {
				kept, back := shared(held[i], s.Now[i]), slices.Equal(next, start)
				if i != s.Control && !back && kept != min(weights[i], next[i]) {
					t.Fatalf("from %v to %v, version %d kept %d places", weights, next, i, kept)
				}
			}
			s.Now, weights = held, next
		}
		if !slices.Equal(weights, start) && !slices.Equal(s.At(start), s.Before) {
			t.Fatal("a rollback didn't return every place")
		}
	})
}

// So the leader can rent for a goal's load before the weight moves, and a canary that shrinks and grows has the same shoppers.
func TestAnArmsPlacesDependOnItsWeightAndNotOnItsSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, start := drawSplit(t)
		direct, arm := *s, (s.Control+1)%len(start)
		for range 6 {
			next := shift(t, start, s.Control, arm)
			s.Now = s.At(next)
			if !slices.Equal(s.Now, direct.At(next)) {
				t.Fatalf("the way to %v changed its places", next)
			}
		}
	})
}

func TestSuccessiveArmsShareOnlyAsManyPlacesAsChanceGives(t *testing.T) {
	const rollouts, weight = 4000, 20
	all := Held(nil, []int{PlaceCount, 0})
	s := Split{Now: all, Before: all}
	var previous Places
	var drawn [PlaceCount]float64
	overlap := 0
	for range rollouts {
		s.Seed = NextSeed(s.Seed, 7) // the same version every time
		arm := s.At([]int{PlaceCount - weight, weight})[1]
		overlap += shared(arm, previous)
		previous = arm
		for place := range arm.All() {
			drawn[place]++
		}
	}
	if mean := float64(overlap) / rollouts; math.Abs(mean-2) > 0.1 {
		t.Errorf("two arms of 20 places share %.2f, and chance gives 2", mean)
	}
	if least, most := slices.Min(drawn[:]), slices.Max(drawn[:]); least < 320 || most > 480 {
		t.Errorf("places were drawn from %v to %v times, and 400 is even", least, most)
	}
}

func TestAnArmThatOvertakesARollbackDoesNotInheritItsShoppers(t *testing.T) {
	all := Held(nil, []int{PlaceCount, 0, 0})
	s := Split{Now: all, Before: all, Seed: 1}
	s.Now = s.At([]int{160, 40, 0})
	s.Seed = NextSeed(s.Seed, 3)
	if n := shared(s.At([]int{160, 0, 40})[2], s.Now[1]); n > 20 {
		t.Errorf("%d of its 40 places were the other arm's", n)
	}
}

func FuzzPlacesAreReadAsWrittenOrRefused(f *testing.F) {
	f.Add(`"ff0000000000000000000000000000000000000000000000a1"`)
	f.Add(`"ff"`)
	f.Fuzz(func(t *testing.T, text string) {
		var read, again Places
		if json.Unmarshal([]byte(text), &read) != nil {
			return
		}
		written, err := json.Marshal(read)
		if err != nil || json.Unmarshal(written, &again) != nil || again != read {
			t.Errorf("%s came back as %s", text, written)
		}
	})
}

func BenchmarkAt(b *testing.B) {
	all := Held(nil, []int{PlaceCount, 0})
	s := Split{Now: all, Before: all}
	for b.Loop() {
		s.At([]int{150, 50})
	}
}
