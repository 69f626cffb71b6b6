package tensor

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// awkward draws an element's bits, often one that has been drawn before, one next to that, or one at the edge of a datatype.
func awkward(r *rand.Rand, d Datatype, earlier []uint64) uint64 {
	sign := uint64(1) << (8*d.Size() - 1)
	switch draw := r.IntN(6); {
	case draw == 0:
		return []uint64{0, 1, d.exponentMask(), d.exponentMask() + 1, sign - 1}[r.IntN(5)] | sign*r.Uint64N(2)
	case draw <= 2 && len(earlier) > 0:
		return earlier[r.IntN(len(earlier))] ^ r.Uint64N(2)
	}
	return r.Uint64()
}

func TestBestIsAStableSortByValueWithNaNLast(t *testing.T) {
	var s Selector
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		scores, n := Tensor{Datatype: Datatypes[r.IntN(len(Datatypes))]}, 1+r.IntN(1<<r.IntN(11))
		if scores.Datatype == Bytes {
			continue
		}
		var drawn []uint64
		var want, positions []uint16
		for i, position := range r.Perm(n) {
			drawn = append(drawn, awkward(r, scores.Datatype, drawn))
			scores.Raw = AppendBits(scores.Raw, drawn[i], scores.Datatype.Size())
			want, positions = append(want, uint16(i)), append(positions, uint16(position))
		}
		if seed%2 == 0 {
			positions = nil
		} else {
			slices.SortFunc(want, func(i, j uint16) int { return cmp.Compare(positions[i], positions[j]) })
		}
		slices.SortStableFunc(want, func(i, j uint16) int {
			switch scores.Datatype {
			case Int64:
				return cmp.Compare(int64(drawn[j]), int64(drawn[i]))
			case Uint64:
				return cmp.Compare(drawn[j], drawn[i])
			default:
				return cmp.Compare(scores.Number(int(j)), scores.Number(int(i))) // which puts NaN below all else
			}
		})
		k := 1 + r.IntN(n+2)
		if got := s.Best(&scores, positions, k); !slices.Equal(got, want[:min(k, n)]) {
			t.Fatalf("seed %d: the best %d of %d %s are %v, and should be %v", seed, k, n, scores.Datatype, got, want[:min(k, n)])
		}
	}
}

func TestNumberReadsHalfPrecision(t *testing.T) {
	for b, want := range map[uint64]float64{0x3c00: 1, 0xc100: -2.5, 1: 0x1p-24, 0x7bff: 65504, 0xfc00: math.Inf(-1)} {
		if half := (Tensor{Datatype: Float16, Raw: AppendBits(nil, b, 2)}); half.Number(0) != want {
			t.Errorf("%#x is %v, and should be %v", b, half.Number(0), want)
		}
	}
}

func TestTakeKeepsRowsOfStringsTogether(t *testing.T) {
	words := func(list ...string) (raw []byte) {
		for _, s := range list {
			raw = AppendString(raw, s)
		}
		return raw
	}
	all := Tensor{Datatype: Bytes, Shape: []int64{3, 2}, Raw: words("a", "bb", "", "ccc", "dddd", "e")}
	if got := all.Take(nil, []uint16{2, 0}); got.Check() != nil || !slices.Equal(got.Raw, words("dddd", "e", "a", "bb")) {
		t.Errorf("got %q with shape %v", got.Raw, got.Shape)
	}
}

func BenchmarkBest100Of1000(b *testing.B) {
	r, lists := rand.New(rand.NewPCG(1, 2)), make([]Tensor, 256)
	for i := range lists {
		lists[i].Datatype = Float32
		for range 1000 {
			lists[i].Raw = le.AppendUint32(lists[i].Raw, math.Float32bits(float32(r.NormFloat64())))
		}
	}
	var s Selector
	for i := 0; b.Loop(); i++ {
		s.Best(&lists[i%len(lists)], nil, 100)
	}
}
