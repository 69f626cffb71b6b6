package bulletin

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"larkspur/internal/base/wire"
)

// reader is a client's copy of a board.
type reader struct {
	edition Edition
	shares  map[uint64]wire.Share
}

// read returns how many shares it was sent.
func (r *reader) read(b *Board) int {
	news := b.News(&r.edition)
	if news == nil {
		return 0
	}
	if news.Whole {
		r.shares = map[uint64]wire.Share{}
	}
	for _, s := range news.List {
		r.shares[s.Target] = s
	}
	return len(news.List)
}

func TestAReaderKnowsEveryWeightHoweverSeldomItReads(t *testing.T) {
	share := rapid.Custom(func(t *rapid.T) wire.Share {
		weight := rapid.SampledFrom([]float64{0, 1e-6, 1e-3, 1000, 1010, 1030, 5000}).Draw(t, "weight")
		return wire.Share{Target: rapid.Uint64Range(0, 2).Draw(t, "target"), Weight: weight, Demand: rapid.Float64Range(0, 2000).Draw(t, "demand")}
	})
	rapid.Check(t, func(t *rapid.T) {
		var b Board
		var r reader
		var shares []wire.Share
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				shares = rapid.SliceOfDistinct(share, func(s wire.Share) uint64 { return s.Target }).Draw(t, "shares")
				b.Set(shares)
			},
			"refresh": func(*rapid.T) { b.Refresh() },
			"restart": func(*rapid.T) { b, shares, r.edition = Board{}, nil, 0 },
			"read": func(t *rapid.T) {
				r.read(&b)
				if len(r.shares) != len(shares) {
					t.Fatalf("it has %v for %v", r.shares, shares)
				}
				for _, want := range shares {
					if got, ok := r.shares[want.Target]; !ok || math.Abs(got.Weight-want.Weight) > tolerance*got.Weight {
						t.Fatalf("it has %v for %v", got, want)
					}
				}
			},
		})
	})
}

func TestDemandsAreToldAFewAtATimeAndTheLargestChangeFirst(t *testing.T) {
	var b Board
	var r reader
	shares := make([]wire.Share, 10*perRefresh)
	for i := range shares {
		shares[i] = wire.Share{Target: uint64(i), Weight: 100}
	}
	b.Set(shares)
	r.read(&b)
	for i := range shares {
		shares[i].Demand = float64(1 + i)
	}
	b.Set(shares)
	for told := perRefresh; told <= len(shares); told += perRefresh {
		b.Refresh()
		least := shares[len(shares)-told]
		if sent := r.read(&b); sent != perRefresh || r.shares[least.Target] != least {
			t.Fatalf("it was sent %d shares, and has %v for %v", sent, r.shares[least.Target], least)
		}
	}
	b.Refresh()
	if sent := r.read(&b); sent != 0 {
		t.Errorf("it was sent %d shares, though none has changed", sent)
	}
}
