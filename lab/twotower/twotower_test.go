package twotower

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"larkspur/internal/base/wire"
)

func naive(shopper, product uint64) float32 {
	s, p, dot := hash(shopper^shopperSalt), hash(product^productSalt), 0
	for i := range 8 {
		dot += (int(s>>(8*i)&127) - 64) * (int(p>>(8*i)&127) - 64)
	}
	return float32(dot) / 4096
}

func TestAppendMatchesThePlainFormula(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := wire.Rows{
			Shopper: rapid.Uint64().Draw(t, "shopper"),
			Count:   rapid.IntRange(1, 200).Draw(t, "count"),
			Format: wire.Format{
				IDBytes:  rapid.SampledFrom([]uint8{4, 8}).Draw(t, "id bytes"),
				Features: rapid.Uint16Max(2).Draw(t, "features"),
			},
		}
		size := rows.Count * int(rows.Format.IDBytes)
		rows.IDs = rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "IDs")
		size = rows.Count * rows.Format.FeatureBytes()
		rows.Features = rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "values")
		scores := Append([]byte("kept"), &rows)
		if string(scores[:4]) != "kept" || len(scores) != 4+4*rows.Count {
			t.Fatalf("got %d bytes that start %q", len(scores), scores[:4])
		}
		for i := range rows.Count {
			product := rows.Product(i)
			if features := rows.Slice(i, 1).Features; len(features) > 0 {
				product ^= xxhash.Sum64(features)
			}
			got, want := binary.LittleEndian.Uint32(scores[4+4*i:]), naive(rows.Shopper, product)
			if got != math.Float32bits(want) {
				t.Fatalf("row %d: got %v, want %v", i, math.Float32frombits(got), want)
			}
		}
	})
}

func TestHollowRowsHaveNoScores(t *testing.T) {
	if got := Append(nil, &wire.Rows{Count: 5}); len(got) != 0 {
		t.Fatalf("got %d bytes", len(got))
	}
}

// The figures come from the Python in docs/model.md.
func TestDocumentedScores(t *testing.T) {
	for product, want := range map[uint64]float32{1: -0.910400390625, 2: -0.799560546875, 3: -0.8623046875} {
		if got := Score(42, product); got != want {
			t.Errorf("product %d: got %v, want %v", product, got, want)
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	rows := wire.Rows{Shopper: 7, Count: 1000, Format: wire.Format{IDBytes: 4}, IDs: make([]byte, 4000)}
	var scores []byte
	for b.Loop() {
		scores = Append(scores[:0], &rows)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows.Count), "ns/product")
}
