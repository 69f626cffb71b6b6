package sample

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"larkspur/lab/twotower"
)

const shopper = 42

func drawn(id uint64, s Shape) *Query {
	q := new(Query)
	q.Draw(id, s)
	return q
}

// served returns the scores that a simulated machine gives for the query's rows.
func served(q *Query) []byte {
	rows := q.Rows(shopper)
	return twotower.Append(nil, &rows)
}

func TestAQueryFollowsFromItsID(t *testing.T) {
	odd, even := drawn(1, Shape{3, 3, 5}), drawn(1, Shape{4, 3, 6})
	if len(odd.Products) != 12 || len(odd.Features) != 36 || len(odd.RequestBytes) != 5 {
		t.Fatalf("got %+v", odd)
	}
	other := drawn(2, odd.Shape)
	for name, column := range columns {
		if !bytes.HasPrefix(column(even), column(odd)) || bytes.Equal(column(odd), column(other)) {
			t.Errorf("%s: got %x, %x and %x", name, column(odd), column(even), column(other))
		}
	}
}

func TestFeaturesAreFiniteAndNoQueryRepeatsAnothers(t *testing.T) {
	seen := map[uint64]bool{}
	for id := range uint64(100) {
		for pair := range slices.Chunk(drawn(id, Shape{Products: 10, Features: 32}).Features, 8) {
			word := binary.LittleEndian.Uint64(pair)
			for _, bits := range []uint32{uint32(word), uint32(word >> 32)} {
				if size := math.Abs(float64(math.Float32frombits(bits))); !(size >= 1.0/128 && size < 2) {
					t.Fatalf("a feature has the size %v", size)
				}
			}
			if seen[word] {
				t.Fatalf("query %d repeats %x", id, word)
			}
			seen[word] = true
		}
	}
}

func TestEverySliceGetsItsPartOfTheScores(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Shape{rapid.IntRange(1, 40).Draw(t, "products"), rapid.IntRange(0, 9).Draw(t, "features"), rapid.IntRange(0, 9).Draw(t, "request bytes")}
		q := drawn(rapid.Uint64().Draw(t, "id"), s)
		from := rapid.IntRange(0, s.Products-1).Draw(t, "from")
		count := rapid.IntRange(1, s.Products-from).Draw(t, "count")
		rows := q.Rows(shopper)
		slice := rows.Slice(from, count)
		if got, want := twotower.Append(nil, &slice), q.AppendScores(twotower.Model, nil, shopper)[4*from:][:4*count]; !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}

var columns = map[string]func(*Query) []byte{
	"products":      func(q *Query) []byte { return q.Products },
	"features":      func(q *Query) []byte { return q.Features },
	"request bytes": func(q *Query) []byte { return q.RequestBytes },
}

// Each harm takes two different places, i before j.
var harms = map[string]func(b []byte, i, j int){
	"flipped": func(b []byte, i, j int) { b[i] ^= 1 << (j % 8) },
	"swapped": func(b []byte, i, j int) { b[i], b[j] = b[j], b[i] },
	"moved": func(b []byte, i, j int) {
		first := b[i]
		copy(b[i:], b[i+1:j+1])
		b[j] = first
	},
	"zeroed": func(b []byte, i, j int) { clear(b[i:j]) },
}

// A score takes some 10,000 values, so about one spoiled row in that many keeps its score by chance.
func TestAByteThatIsFlippedSwappedOrMovedGivesAWrongScore(t *testing.T) {
	shape, random := Shape{Products: 12, Features: 37, RequestBytes: 300}, rand.New(rand.NewPCG(1, 1))
	tried, unseen := 0, 0
	for columnName, column := range columns {
		for harmName, harm := range harms {
			size := len(column(drawn(0, shape)))
			for i := range size - 1 {
				q := drawn(uint64(i), shape)
				want, before := q.AppendScores(twotower.Model, nil, shopper), slices.Clone(column(q))
				harm(column(q), i, i+1+random.IntN(size-1-i))
				if bytes.Equal(column(q), before) {
					continue
				}
				tried++
				if bytes.Equal(served(q), want) {
					unseen++
					t.Logf("%s: byte %d was %s, and no score changed", columnName, i, harmName)
				}
			}
		}
	}
	if tried < 8000 || unseen > 2 {
		t.Errorf("%d of %d went unseen", unseen, tried)
	}
}

func TestRowsThatTradeFeaturesGetWrongScores(t *testing.T) {
	q := drawn(7, Shape{Products: 2, Features: 8})
	want := served(q)
	q.Features = slices.Concat(q.Features[32:], q.Features[:32])
	if got := served(q); bytes.Equal(got[:4], want[:4]) || bytes.Equal(got[4:], want[4:]) {
		t.Errorf("got %x for %x", got, want)
	}
}

func TestFeaturesThatAreAllZeroScoreAsNoneDo(t *testing.T) {
	q := drawn(7, Shape{Products: 9, Features: 8})
	before := served(q)
	clear(q.Features)
	if got, want := served(q), served(drawn(7, Shape{Products: 9})); !bytes.Equal(got, want) || bytes.Equal(got, before) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func BenchmarkQuery(b *testing.B) {
	for _, features := range []int{0, 32, 128, 300} {
		shape := Shape{Products: 244, Features: features}
		q := drawn(1, shape)
		rows, scores := q.Rows(shopper), []byte(nil)
		run := func(name string, step func()) {
			b.Run(fmt.Sprintf("%s/%d", name, features), func(b *testing.B) {
				b.SetBytes(int64(len(q.Products) + len(q.Features)))
				for b.Loop() {
					step()
				}
			})
		}
		run("draw", func() { q.Draw(1, shape) })
		run("score", func() { scores = twotower.Append(scores[:0], &rows) })
	}
}

func TestNoWordOfALargeQueryRepeats(t *testing.T) {
	for id := range uint64(8) {
		seen := map[string]bool{}
		for word := range slices.Chunk(drawn(id, Shape{Products: 10_000, Features: 32}).Features, 8) {
			if seen[string(word)] {
				t.Fatalf("query %d repeats %x", id, word)
			}
			seen[string(word)] = true
		}
	}
}
