package oip_test

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

func TestAResponseInPiecesIsTheSameAsWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.SampledFrom([]string{"a", "b", `"data":[`, `],"data":[]`, "", `\`})
		r := oip.Response{Model: text.Draw(t, "model"), ID: text.Draw(t, "id")}
		for range rapid.IntRange(0, 4).Draw(t, "outputs") {
			n := rapid.IntRange(0, 40).Draw(t, "elements")
			out := oip.Tensor{Name: text.Draw(t, "name"), Shape: []int64{int64(n)}}
			out.Datatype = rapid.SampledFrom([]tensor.Datatype{"BOOL", "INT8", "UINT64", "FP16", "FP32", "FP64", "BYTES"}).Draw(t, "datatype")
			out.Raw = rapid.SliceOfN(rapid.Byte(), n*out.Datatype.Size(), n*out.Datatype.Size()).Draw(t, "raw")
			for ; out.Datatype == tensor.Bytes && n > 0; n-- {
				out.Raw = tensor.AppendString(out.Raw, text.Draw(t, "string"))
			}
			r.Outputs = append(r.Outputs, out)
		}
		r.Plain = rapid.SliceOfN(text, 0, 2).Draw(t, "plain")
		binary, whole, pieced := rapid.Bool().Draw(t, "binary"), http.Header{}, http.Header{}
		want := r.Append(nil, whole, binary)
		pieces, raw := r.Pieces(pieced, binary, rapid.IntRange(1, 500).Draw(t, "size"))
		for range 2 {
			var got []byte
			for piece := range pieces {
				got = append(got, piece...)
			}
			if binary && strconv.Itoa(len(got)) != whole[oip.LengthHeader][0] {
				t.Fatalf("%d bytes of text, want %s", len(got), whole[oip.LengthHeader])
			}
			got = append(got, slices.Concat(raw...)...)
			if !bytes.Equal(got, want) || pieced.Get("Content-Type") != whole.Get("Content-Type") {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
	})
}
