package codec

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

func texts(namesAndValues ...string) tensor.Parameters {
	var list []oip.Parameter
	for pair := range slices.Chunk(namesAndValues, 2) {
		list = append(list, oip.Parameter{Name: pair[0], Value: pair[1]})
	}
	set, _ := tensor.NewParameters(list...)
	return set
}

func twoColumns() *model {
	return &model{Signature: tensor.Signature{
		Inputs: []tensor.Spec{spec("a", tensor.Int8, -1), spec("b", tensor.Int8, -1)}, Outputs: []tensor.Spec{spec("y", tensor.Int8, -1)},
	}}
}

func twoColumnsRequest(rows int) *oip.Request {
	column := func(name string) oip.Tensor {
		return oip.Tensor{Name: name, Datatype: tensor.Int8, Shape: []int64{int64(rows)}, Raw: make([]byte, rows)}
	}
	return &oip.Request{Inputs: []oip.Tensor{column("a"), column("b")}, Outputs: []string{"y"}}
}

func TestOnlyEqualRequestsShareACall(t *testing.T) {
	set := texts("content_type", "pd")
	for name, change := range map[string]func(*oip.Request){
		"a request's parameter":   func(r *oip.Request) { r.Parameters = set },
		"an input's parameter":    func(r *oip.Request) { r.Inputs[1].Parameters = set },
		"an output's parameter":   func(r *oip.Request) { r.SetOutputParameters("y", set) },
		"the order of the inputs": func(r *oip.Request) { slices.Reverse(r.Inputs) },
	} {
		m, plain, changed := twoColumns(), twoColumnsRequest(2), twoColumnsRequest(3)
		c := m.codec(t, Options{})
		change(changed)
		var rows []int
		_, err := c.Run([]wire.Rows{c.pack(t, plain), c.pack(t, changed), c.pack(t, changed), c.pack(t, plain)}, func(r *oip.Request) (*oip.Response, error) {
			rows = append(rows, r.Inputs[0].Rows())
			return m.infer(r)
		})
		if err != nil || !slices.Equal(rows, []int{4, 6}) {
			t.Errorf("%s: the calls had %v rows: %v", name, rows, err)
		}
	}
}

func TestOnlyAQueryThatIsAloneInItsCallGetsUndeclaredParameters(t *testing.T) {
	all, declared := texts("content_type", "np", "build", "7", "best", "row 1"), texts("content_type", "np", "build", "7")
	for name, c := range map[string]struct {
		queries, maxRows int
		unsplit          bool
		perRow           []string
		want             tensor.Parameters
	}{
		"alone":                    {1, 0, true, nil, all},
		"merged":                   {2, 0, true, nil, declared},
		"perhaps a part":           {1, 0, false, nil, declared},
		"cut to fit the server":    {1, 2, true, nil, declared},
		"whole, in a shared batch": {2, 0, false, []string{}, all},
	} {
		m := twoColumns()
		codec := m.codec(t, Options{KeepParameters: []string{"build"}, MaxRows: c.maxRows, PerRow: c.perRow})
		body, err := codec.run(slices.Repeat([]wire.Rows{codec.pack(t, twoColumnsRequest(4))}, c.queries), c.unsplit, func(r *oip.Request) (*oip.Response, error) {
			response, err := m.infer(r)
			response.Parameters, response.Outputs[0].Parameters = slices.Collect(all.All()), all
			return response, err
		})
		if err != nil {
			t.Fatal(err)
		}
		piece := wire.Piece{Count: 4}
		piece.Table, _, _ = wire.CutTable(body, 4)
		reply := make([]byte, piece.Size())
		piece.Put(reply)
		if got, err := tensor.Join(reply, 4); err != nil || got.Parameters != c.want || got.Outputs[0].Parameters != c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestEveryProbeAndTrialHasTheSamplesParameters(t *testing.T) {
	set := texts("content_type", "pd")
	ranker := &model{Signature: tensor.Signature{
		Inputs: []tensor.Spec{spec("shopper", tensor.Uint64, -1), spec("products", tensor.Uint64, -1)}, Outputs: []tensor.Spec{spec("y", tensor.Float32, -1)},
	}}
	for _, m := range []*model{twoColumns(), ranker} {
		sample := new(oip.Request)
		for _, in := range m.Inputs {
			sample.Inputs = append(sample.Inputs, oip.Tensor{Name: in.Name, Datatype: in.Datatype, Shape: []int64{3}, Raw: fill(in, []int64{3}, 1), Parameters: set})
		}
		sample.Parameters = set
		infer := func(r *oip.Request) (*oip.Response, error) {
			if r.Parameters != set || slices.ContainsFunc(r.Inputs, func(in oip.Tensor) bool { return in.Parameters != set }) {
				t.Errorf("a call has %v and %v", r.Parameters, r.Inputs)
			}
			return m.infer(r)
		}
		c, err := New(oip.Metadata{Inputs: m.Inputs, Outputs: m.Outputs}, Options{Sample: sample, PerRow: []string{m.Inputs[0].Name, tensor.Every}})
		if err == nil {
			c, err = c.Probe(20, c.anyTrial(), infer)
		}
		if err == nil {
			c.Weigh(20, infer)
			_, err = c.Run(c.Sample(10, 5), infer)
		}
		if err != nil || c.Whole() {
			t.Errorf("got %v", err)
		}
	}
}

func withRequestBytes(rows wire.Rows, b []byte) wire.Rows {
	(&tensor.Extras{RequestBytes: b}).AppendTo(&rows)
	return rows
}

func TestRequestBytesThatTheModelCannotTakeNameTheCause(t *testing.T) {
	for cause, c := range map[string]struct {
		input      tensor.Spec
		rows, size int
	}{
		`"request_bytes" takes 8 bytes, and the query has 7`: {spec(requestBytesName, tensor.Uint8, -1, 8), 1, 7},
		`a model with the input "request_index"`:             {spec(requestBytesName, tensor.Bytes, -1), 100, 1 << 20},
	} {
		codec, err := New(oip.Metadata{Inputs: []tensor.Spec{spec("products", tensor.Uint32, -1), c.input}}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		rows := wire.Rows{Count: c.rows, Format: wire.Format{IDBytes: 4}, IDs: make([]byte, 4*c.rows)}
		_, err = codec.Run([]wire.Rows{withRequestBytes(rows, make([]byte, c.size))}, nil)
		if _, refused := errors.AsType[InputError](err); !refused || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
	}
}

func TestAModelThatDeclaresNoInputsGetsRequestBytesOnlyIfThereAreAny(t *testing.T) {
	c, err := New(oip.Metadata{}, Options{PerRow: []string{tensor.Every}, Names: Names{Order: "shopper,products,features"}})
	if err != nil {
		t.Fatal(err)
	}
	row := func() wire.Rows {
		return wire.Rows{Count: 1, Format: wire.Format{IDBytes: 4, Features: 1}, IDs: make([]byte, 4), Features: make([]byte, 4)}
	}
	var got []string
	parts := []wire.Rows{row(), withRequestBytes(row(), []byte("a")), withRequestBytes(row(), []byte("b")), withRequestBytes(row(), []byte("a"))}
	_, err = c.Run(parts, func(r *oip.Request) (*oip.Response, error) {
		got = append(got, "none")
		if in := tensor.Find(r.Inputs, requestBytesName); in != nil {
			got[len(got)-1] = string(in.Raw[4:])
		}
		return &oip.Response{Outputs: []oip.Tensor{*tensor.Find(r.Inputs, "features")}}, nil
	})
	if err != nil || !slices.Equal(got, []string{"none", "a", "b"}) {
		t.Errorf("the calls had %q: %v", got, err)
	}
}
