package oip

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larkspur/internal/base/tensor"
)

// Numbers on or beside a tie between two FP32 values are the ones that rounding twice gets wrong.
func TestLongDecimalsBesideATieAreRoundedOnce(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		tie := math.Float64bits(float64(float32(math.Ldexp(r.Float64(), r.IntN(64))))) + 1<<28
		word := strconv.FormatFloat(math.Float64frombits(tie+r.Uint64N(9)-4), 'f', 20, 64)
		word = strings.TrimSuffix(word[:16+r.IntN(5)], ".")
		want, _ := strconv.ParseFloat(word, 32)
		if raw, err := parseNumbers([]byte("["+word+"]"), Float32); err != nil || le.Uint32(raw) != math.Float32bits(float32(want)) {
			t.Fatalf("%s is read as %x, %v", word, raw, err)
		}
	}
}

func FuzzUsualContents(f *testing.F) {
	f.Add(appendField(nil, contentsField(Float32), "12345678"))
	f.Add(appendField(appendField(nil, contentsField(Float64), "12345678"), contentsField(Float64), "abcdefgh"))
	f.Add(appendField(appendField(nil, contentsField(tensor.Bytes), "a"), contentsField(tensor.Bytes), ""))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, d := range []Datatype{Float32, Float64, tensor.Bytes} {
			raw, usual := usualContents(encoded, d)
			want, err := readContents([][]byte{encoded, nil}, d) // by the library
			if usual && (err != nil || !slices.Equal(raw, want)) {
				t.Errorf("as %s it is %x, and by the library %x, %v", d, raw, want, err)
			}
		}
	})
}

// BenchmarkForms weighs and reads one tensor of features, in each form that stock libraries send.
func BenchmarkForms(b *testing.B) {
	const rows, width = 244, 128
	r := rand.New(rand.NewPCG(1, 2))
	for _, d := range []Datatype{Float32, Float64, Int64, tensor.Int8, tensor.Bytes} {
		t := Tensor{Name: "x", Datatype: d, Shape: []int64{rows, width}}
		for range rows * width {
			if d == tensor.Bytes {
				t.Raw = tensor.AppendString(t.Raw, fmt.Append(nil, r.IntN(1e6)))
			} else {
				t.Raw = tensor.AppendBits(t.Raw, r.Uint64N(1e6), d.Size())
			}
		}
		head := appendField(appendField(nil, fieldName, t.Name), fieldDatatype, string(d))
		head = appendField(head, fieldShape, []byte{rows, 1, width, 1})
		for form, message := range map[string][]byte{
			"raw":   appendField(appendField(nil, fieldInputs, head), fieldRawInputs, t.Raw),
			"typed": appendField(nil, fieldInputs, appendField(head, fieldContents, contentsOf(&t).append(nil))),
		} {
			b.Run(form+"/"+string(d), func(b *testing.B) {
				for b.Loop() {
					_, _ = WeighProto(message)
					if _, err := ReadProto(message); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
	for _, c := range []struct {
		name     string
		datatype Datatype
		draw     func() float64
	}{
		{"short", Float32, func() float64 { return math.Round(r.NormFloat64()*1e4) / 1e4 }},
		{"whole", Float32, func() float64 { return float64(r.IntN(3)) }},
		{"numpy", Float32, func() float64 { return float64(float32(r.NormFloat64())) }},
		{"numpy", Float64, r.NormFloat64},
		{"numpy", tensor.Float16, func() float64 { return float64(r.IntN(2048)) / 1024 }},
		{"whole", Int64, func() float64 { return float64(r.IntN(2e6) - 1e6) }},
	} {
		values := make([]float64, rows*width)
		for i := range values {
			values[i] = c.draw()
		}
		for form, data := range map[string]any{"flat": values, "nested": slices.Collect(slices.Chunk(values, width))} {
			body, _ := json.Marshal(map[string]any{"inputs": []any{map[string]any{"name": "x", "datatype": c.datatype, "shape": []int{rows, width}, "data": data}}})
			b.Run("json/"+c.name+"/"+string(c.datatype)+"/"+form, func(b *testing.B) {
				b.SetBytes(int64(len(body)))
				for b.Loop() {
					_, _ = WeighJSON("", body)
					if _, err := ReadRequestBody("", body); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
