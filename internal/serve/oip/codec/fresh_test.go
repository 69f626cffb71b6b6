package codec

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// watcher is a model that keeps every request, and the integers in them.
type watcher struct {
	requests map[string]int
	integers map[uint64]bool
	entries  int // of request bytes, in the last request
}

func (w *watcher) infer(r *oip.Request) (*oip.Response, error) {
	w.requests[fmt.Sprint(r.Inputs)]++
	for _, t := range r.Inputs {
		if t.Name == requestBytesName {
			w.entries = t.Rows()
		}
		for i := 0; t.Datatype == oip.Int64 && i < t.Len(); i++ {
			w.integers[t.Bits(i, 8)] = true
		}
	}
	rows := r.Inputs[0].Rows()
	return &oip.Response{Outputs: []oip.Tensor{{Name: "scores", Datatype: oip.Float32, Shape: []int64{int64(rows)}, Raw: make([]byte, 4*rows)}}}, nil
}

func TestTimedBatchesAreNewAndHoldNoInventedIndex(t *testing.T) {
	spec := func(name string, d oip.Datatype, shape ...int64) tensor.Spec {
		return tensor.Spec{Name: name, Datatype: d, Shape: shape}
	}
	ids := func(name string, values ...uint64) oip.Tensor {
		t := oip.Tensor{Name: name, Datatype: oip.Int64, Shape: []int64{int64(len(values))}}
		for _, v := range values {
			t.Raw = binary.LittleEndian.AppendUint64(t.Raw, v)
		}
		return t
	}
	products, items := spec("products", oip.Int64, -1), spec("items", oip.Int64, -1)
	history := []tensor.Spec{products, spec(requestBytesName, tensor.Uint8, -1, -1), spec(requestIndexName, oip.Int32, -1)}
	historySample := []oip.Tensor{
		ids("products", 70, 90), {Name: requestBytesName, Datatype: tensor.Uint8, Shape: []int64{1, 3}, Raw: []byte("abc")},
		{Name: requestIndexName, Datatype: oip.Int32, Shape: []int64{2}, Raw: make([]byte, 8)},
	}
	for name, c := range map[string]struct {
		inputs           []tensor.Spec
		sample           []oip.Tensor
		whole            bool
		below            uint64 // the operator's word
		known            []uint64
		newFrom, entries int
	}{
		"ranking, with features": {inputs: []tensor.Spec{products, spec("features", oip.Float32, -1, 1)}, known: []uint64{0, 1}, newFrom: 1},
		"ranking, by IDs":        {inputs: []tensor.Spec{products}, known: []uint64{0, 1}, newFrom: unrepeatedRows},
		"with --ids":             {inputs: []tensor.Spec{products}, below: 4, known: []uint64{0, 1, 2, 3}, newFrom: unrepeatedRows},
		"own tensors":            {inputs: []tensor.Spec{items, spec("x", tensor.Float16, -1, 4)}, known: []uint64{0, 1}, newFrom: 1},
		"own tensors, whole":     {inputs: []tensor.Spec{items, spec("x", oip.Float64, -1, 1)}, whole: true, known: []uint64{0}, newFrom: 1},
		"own IDs, whole":         {inputs: []tensor.Spec{items}, whole: true, known: []uint64{0}},
		"a sample":               {inputs: []tensor.Spec{items}, sample: []oip.Tensor{ids("items", 70, 90)}, known: []uint64{70, 90}, newFrom: unrepeatedRows},
		"a sample's history":     {inputs: history, sample: historySample, known: []uint64{70, 90}, newFrom: unrepeatedRows, entries: 3},
	} {
		t.Run(name, func(t *testing.T) {
			w, o := &watcher{requests: map[string]int{}, integers: map[uint64]bool{}}, Options{}
			if !c.whole {
				o.PerRow = []string{tensor.Every}
			}
			if c.sample != nil {
				o.Sample = &oip.Request{Inputs: c.sample}
			}
			trial := wire.Rows{Shopper: 1, Count: 1, Format: wire.Format{IDBytes: 8, Features: 1}, IDs: ids("", 1).Raw, Features: make([]byte, 4)}
			codec, err := New(oip.Metadata{Inputs: c.inputs, Outputs: []tensor.Spec{spec("scores", oip.Float32, -1)}}, o)
			if err == nil {
				codec, err = codec.Probe(100, trial, w.infer)
			}
			if err != nil || codec.Whole() != c.whole {
				t.Fatal(err, codec.WhyWhole())
			}
			clear(w.requests)
			clear(w.integers)
			fresh := codec.Fresh(trial)
			fresh.IDs = c.below
			const calls = 20
			for range calls {
				if _, err := codec.Run(fresh.Batch(max(3, 2*c.newFrom), 3), w.infer); err != nil {
					t.Fatal(err)
				}
			}
			if fresh.NewFrom() != c.newFrom || (c.newFrom > 0 && len(w.requests) != calls) || w.entries != c.entries {
				t.Errorf("batches are new from %d products, %d of %d were, and the last had %d entries", fresh.NewFrom(), len(w.requests), calls, w.entries)
			}
			hasFloats := slices.ContainsFunc(c.inputs, func(in tensor.Spec) bool { return in.Datatype.Float() })
			if fresh.GuessesFloats() != (hasFloats && c.sample == nil) {
				t.Errorf("it says that it makes numbers up: %v", fresh.GuessesFloats())
			}
			sent := len(w.integers)
			for _, id := range c.known {
				delete(w.integers, id)
			}
			if sent != len(c.known) || len(w.integers) > 0 {
				t.Errorf("it sent %d different IDs, and the model doesn't know %v", sent, w.integers)
			}
		})
	}
}
