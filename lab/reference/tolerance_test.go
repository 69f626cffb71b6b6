package reference

import (
	"encoding/json"
	"io"
	"math"
	"net/http"
	"slices"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/mockmodel"
)

const largest = 100

// connect serves a model whose score is a product's one feature, off by up to wobble in a way that depends on its batch's size.
func connect(t *testing.T, output oip.Datatype, wobble float64) *oipbackend.Model {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(oip.Metadata{
			Name: "m", Versions: []string{"1"}, Inputs: []tensor.Spec{{Name: "x", Datatype: oip.Float32, Shape: []int64{-1, 1}}},
			Outputs: []tensor.Spec{{Name: "y", Datatype: output, Shape: []int64{-1}}},
		})
	})
	mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, err := oip.ReadRequest(r.Header, body)
		if err != nil {
			t.Error(err)
			return
		}
		x := &request.Inputs[0]
		y := oip.Tensor{Name: "y", Datatype: output, Shape: x.Shape[:1]}
		for i := range x.Len() {
			bits := uint64(math.Float32bits(float32(oip.FloatAt(x, i) + wobble*math.Sin(float64(x.Len())))))
			y.Raw = tensor.AppendBits(y.Raw, bits>>(32-8*output.Size()), output.Size()) // BF16 is the upper half
		}
		_, _ = w.Write((&oip.Response{Model: "m", Version: "1", Outputs: []oip.Tensor{y}}).Write(w.Header(), false))
	})
	model, err := oipbackend.Connect(t.Context(), mockmodel.Serve(t, mux).URL+"/v2/models/m?per_row=*", oipbackend.Names{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(model.Close)
	return model
}

func TestRightAnswersPassAndAnotherProductsScoresDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		output oip.Datatype
		wobble float64
		given  *float64
		passes bool
	}{
		"exact":                  {oip.Float32, 0, nil, true},
		"FP32 from BF16 work":    {oip.Float32, 0.004, nil, true},
		"BF16":                   {tensor.BFloat16, 0.001, nil, true},
		"rows that aren't alone": {oip.Float32, 2, nil, false},
		"every bit, on request":  {oip.Float32, 0.004, new(0.0), false},
		"a given tolerance":      {oip.Float32, 0.004, new(0.01), true},
	} {
		t.Run(name, func(t *testing.T) {
			model := connect(t, c.output, c.wobble)
			set, err := Ask(t.Context(), model, 1, []int{20}, largest, 1)
			if err != nil {
				t.Fatal(err)
			}
			if c.given != nil {
				set.Tolerate(*c.given)
			}
			passed := true
			for id := range uint64(20) {
				// As a cluster would, this merges the query with a part of another.
				other := set.Rows(id+1, 20)
				answers, _, err := answer(t.Context(), model, []wire.Rows{set.Rows(id, 20), other.Slice(0, 1+int(id))})
				if err != nil {
					t.Fatal(err)
				}
				got, want := answers[0][0], &set.query(id, 20).outputs[0]
				passed = passed && set.matches(&got, want)
				size := got.Datatype.Size()
				got.Raw = slices.Concat(got.Raw[size:], got.Raw[:size])
				if set.matches(&got, want) {
					t.Error("scores that had each moved by one product passed")
				}
				if c.wobble == 0 {
					got.Raw = slices.Clone(want.Raw)
					got.Raw[0] ^= 1
					if set.matches(&got, want) {
						t.Error("an exact model's score passed with another last bit")
					}
				}
			}
			if passed != c.passes {
				t.Errorf("its answers passed: %v, with the tolerance %v", passed, set.tolerance)
			}
		})
	}
}
