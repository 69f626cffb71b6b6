package tensor

import (
	"math"
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/wire"
)

func TestFlawsAreFoundAnywhereInEveryFloatingType(t *testing.T) {
	// The bits of 1, the largest finite number, a negative NaN, infinity and minus infinity.
	elements := map[Datatype][5]uint64{
		Float16:  {0x3c00, 0x7bff, 0xfe00, 0x7c00, 0xfc00},
		BFloat16: {0x3f80, 0x7f7f, 0xffc0, 0x7f80, 0xff80},
		Float32:  {0x3f800000, 0x7f7fffff, 0xff800001, 0x7f800000, 0xff800000},
		Float64: {
			math.Float64bits(1), math.Float64bits(-math.MaxFloat64), math.Float64bits(math.NaN()),
			math.Float64bits(math.Inf(1)), math.Float64bits(math.Inf(-1)),
		},
	}
	flawOf := [5]Flaws{0, 0, 1 << HasNaN, 1 << HasInfinity, 1 << HasMinusInfinity}
	draw := rand.New(rand.NewPCG(1, 2))
	for datatype, bits := range elements {
		for range 3000 {
			rows, odds := 1+draw.IntN(70), []float64{0, 0.02, 1}[draw.IntN(3)]
			output, want, finite := Tensor{Name: "y", Datatype: datatype, Shape: []int64{int64(rows)}}, Flaws(0), false
			var counts [NumFlaws]int
			for range rows {
				i := draw.IntN(2)
				if draw.Float64() < odds {
					i = 2 + draw.IntN(3)
					counts[i-2]++
				}
				output.Raw = append(output.Raw, le.AppendUint64(nil, bits[i])[:datatype.Size()]...)
				want, finite = want|flawOf[i], finite || i < 2
			}
			if !finite {
				want, counts[NoneFinite] = want|1<<NoneFinite, rows
			}
			allBitsSet := Tensor{Name: "id", Datatype: Int32, Shape: []int64{1}, Raw: []byte{255, 255, 255, 255}}
			table := wire.NewTable(nil).Add(allBitsSet.Column(false)).Add(output.Column(true))
			if got := FlawsOfOutputs(table, rows); got != (Census{want, rows, counts}) {
				t.Fatalf("%s %x has the flaws %04b, of %v values, and not %+v", datatype, output.Raw, want, counts, got)
			}
		}
	}
}

func BenchmarkFlawsOf400Scores(b *testing.B) {
	scores := make([]byte, 4*400)
	b.SetBytes(int64(len(scores)))
	for b.Loop() {
		FlawsOfScores(wire.FP32, scores)
	}
}
