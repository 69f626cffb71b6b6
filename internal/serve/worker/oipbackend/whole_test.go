package oipbackend_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestAModelWhoseRowsDependOnEachOtherGetsEachQueryWholeAndAlone(t *testing.T) {
	t.Parallel()
	// Only values that no probe has bring this dependence out.
	hidden := func(inputs []oip.Tensor) []oip.Tensor {
		values := firsts(inputs)
		if best := slices.Max(values); best > 50 {
			for i := range values {
				values[i] -= best
			}
		}
		return scoresOf(values)
	}
	centred := func(inputs []oip.Tensor) []oip.Tensor {
		values := firsts(inputs)
		best := slices.Max(values)
		for i := range values {
			values[i] -= best
		}
		return scoresOf(values)
	}
	for name, c := range map[string]struct {
		model    func([]oip.Tensor) []oip.Tensor
		settings string
		bare     bool // it declares no tensors
	}{
		"no declaration":      {hidden, "", false},
		"no tensors":          {centred, "?" + usualOrder, true},
		"a limit on batches":  {hidden, "?max_batch_size=1000", false},
		"a false declaration": {centred, "?per_row=*", false},
		"false, no tensors":   {centred, "?per_row=*&" + usualOrder, true},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := scaled(1)
			s.model = c.model
			if c.bare {
				s.inputs, s.outputs = nil, nil
			}
			f := newFront(t, serve(t, s).url+c.settings, serve(t, s).url+c.settings).await(features(1, 1))
			together(40, func(i int) {
				x, ask := features(float32(100+i), []int{1, 3, 20, 700}[i/2%4]), f.rank // the last is over the largest batch
				if i%2 == 0 {
					ask = func(x oip.Tensor) ([]oip.Tensor, error) { return f.own(x) }
				}
				got, err := ask(x)
				f.expect(fmt.Sprint("query ", i), c.model([]oip.Tensor{x}), got, err)
			})
		})
	}
}

func TestDeclaredRowsShareCalls(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		server := serve(t, scaled(2))
		f := newFront(t, server.url+"?per_row=features,scores").await(features(1, 1))
		const queries = 100
		before := server.calls.Load()
		together(queries, func(i int) {
			got, err := f.rank(features(float32(i), 1))
			f.expect("a query", scoresOf([]float32{2 * float32(i)}), got, err)
		})
		if calls := server.calls.Load() - before; calls > queries*3/4 {
			t.Errorf("%d queries took %d calls", queries, calls)
		}
	})
}

// post sends a request by REST.
func (f *front) post(model string, inputs ...oip.Tensor) ([]oip.Tensor, error) {
	return f.postFor(model, inputs)
}

// postFor is post for some of the outputs.
func (f *front) postFor(model string, inputs []oip.Tensor, outputs ...string) ([]oip.Tensor, error) {
	header := http.Header{}
	body := (&oip.Request{Inputs: inputs, Outputs: outputs}).Write(header)
	response, err := bubble.HTTP(f.T).Post("http://"+f.cluster.Dispatchers[0].HTTP+"/v2/models/"+model+"/infer", "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%d %s", response.StatusCode, body)
	}
	answer, err := oip.ReadResponse(response.Header, body)
	if err != nil {
		return nil, err
	}
	return answer.Outputs, nil
}

func TestAModelNamedRankerGetsItsOwnRequestsAsTheyWereSent(t *testing.T) {
	t.Parallel()
	shopper, perProduct := client.NewTensor("shopper", []int64{5}, 1), []tensor.Spec{declare("shopper", oip.Int64, -1), declare("products", oip.Int64, -1)}
	// Each score is the product's ID plus the number of values in a row of the input.
	score := func(inputs []oip.Tensor, shape ...int) oip.Tensor {
		products := tensor.Find(inputs, "products")
		ids, _ := client.Values[int64](inputs, "products")
		values := make([]float32, len(ids))
		for i, id := range ids {
			values[i] = float32(id) + float32(len(ids)/products.Rows())
		}
		return client.NewTensor("scores", values, append([]int{products.Rows()}, shape...)...)
	}
	for name, c := range map[string]struct {
		script
		products oip.Tensor
	}{
		"a list for each shopper": {script{
			inputs: []tensor.Spec{perProduct[0], declare("products", oip.Int64, -1, -1)}, outputs: []tensor.Spec{declare("scores", oip.Float32, -1, -1)},
			model: func(in []oip.Tensor) []oip.Tensor {
				return []oip.Tensor{score(in, int(tensor.Find(in, "products").Shape[1]))}
			},
		}, client.NewTensor("products", []int64{1, 2, 3}, 1, 3)},
		"a column of scores and a second output": {script{
			inputs: perProduct, outputs: []tensor.Spec{declare("scores", oip.Float32, -1, 1), declare("more", oip.Float32, -1)},
			model: func(in []oip.Tensor) []oip.Tensor {
				more := score(in)
				more.Name = "more"
				return []oip.Tensor{score(in, 1), more}
			},
		}, client.NewTensor("products", []int64{1, 2, 3}, 3)},
		"hashed IDs": {script{
			inputs: perProduct, outputs: []tensor.Spec{declare("scores", oip.Float32, -1)},
			model: func(in []oip.Tensor) []oip.Tensor { return []oip.Tensor{score(in)} },
		}, client.NewTensor("products", []int64{-77, 2, 3}, 3)},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			c.name, c.version = "ranker", "1"
			f := newFront(t, serve(t, c.script).url).await(shopper, c.products)
			var got []oip.Tensor
			var err error
			tiny.Eventually(t, "the gateway knows the model", func() bool { got, err = f.post("ranker", shopper, c.products); return err == nil })
			f.expect(name, c.model([]oip.Tensor{shopper, c.products}), got, err)
		})
	}
}

func TestAModelThatNeedsTheShopperInEveryRowStillGetsIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := script{
			name: "ranker", version: "1",
			inputs:  []tensor.Spec{declare("shopper", oip.Uint64, -1), declare("products", oip.Uint64, -1), declare("features", oip.Float32, -1, 2)},
			outputs: []tensor.Spec{declare("scores", oip.Float32, -1)},
			model:   func(in []oip.Tensor) []oip.Tensor { return scoresOf(make([]float32, min(in[0].Rows(), in[1].Rows()))) },
		}
		shopper, products := client.NewTensor("shopper", []uint64{5}, 1), client.NewTensor("products", []uint64{1, 2, 3}, 3)
		f := newFront(t, serve(t, s).url).await(shopper, products, features(1, 3))
		tiny.Eventually(t, "a ranking query gets three scores", func() bool {
			got, err := f.post("ranker", shopper, products, features(1, 3))
			return err == nil && got[0].Len() == 3
		})
	})
}

func TestInputsOfAnyLengthsReachTheModel(t *testing.T) {
	t.Parallel()
	lengths := script{
		name: "m", version: "1", inputs: []tensor.Spec{declare("a", oip.Int32, -1), declare("b", oip.Int32, -1)},
		outputs: []tensor.Spec{declare("x", oip.Int32, -1), declare("y", oip.Int32, -1)},
		model: func(in []oip.Tensor) []oip.Tensor {
			x, y := in[0], in[1]
			x.Name, y.Name = "x", "y"
			return []oip.Tensor{x, y}
		},
	}
	for _, settings := range []string{"", "?per_row=*"} {
		runInVirtualTime(t, settings, func(t *testing.T) {
			query := func(a, b int) []oip.Tensor {
				return []oip.Tensor{client.NewTensor("a", slices.Repeat([]int32{1}, a), a), client.NewTensor("b", slices.Repeat([]int32{2}, b), b)}
			}
			f := newFront(t, serve(t, lengths).url+settings).await(query(2, 2)...)
			for _, n := range [][2]int{{3, 5}, {400, 10400}, {4, 0}} {
				got, err := f.own(query(n[0], n[1])...)
				if err != nil || len(got) != 2 || got[0].Len() != n[0] || got[1].Len() != n[1] {
					t.Errorf("%v rows: got %v, %v", n, brief(got), err)
				}
			}
		})
	}
}

func TestAModelWhoseOutputHasAFreeWidthJoins(t *testing.T) {
	t.Parallel()
	for name, declared := range map[string]bool{"declared": true, "undeclared": false} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := scaled(1)
			s.outputs = []tensor.Spec{declare("probabilities", oip.Float32, -1, -1)}
			s.model = func(in []oip.Tensor) []oip.Tensor {
				both := in[0]
				both.Name = "probabilities"
				return []oip.Tensor{both}
			}
			if !declared {
				s.inputs, s.outputs = nil, nil
			}
			x := features(1, 3)
			f := newFront(t, serve(t, s).url).await(x)
			got, err := f.own(x)
			f.expect(name, s.model([]oip.Tensor{x}), got, err)
		})
	}
}

func TestEachRankingQueryKeepsItsOwnPrecision(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		// As NumPy does, it computes in the type of its input. The score is that type's size.
		s := script{name: "m", version: "1", model: func(in []oip.Tensor) []oip.Tensor {
			in = in[len(in)-1:]
			if rows := in[0].Rows(); in[0].Datatype == oip.Float64 {
				return []oip.Tensor{client.NewTensor("predict", slices.Repeat([]float64{8}, rows), rows, 1)}
			}
			return []oip.Tensor{client.NewTensor("predict", slices.Repeat([]float32{4}, in[0].Rows()), in[0].Rows(), 1)}
		}}
		f := newFront(t, serve(t, s).url+"?per_row=*&"+usualOrder).await(features(1, 1))
		together(60, func(i int) {
			q := ranking(features(1, 2))
			if i%3 == 0 {
				q.Features, q.Features64 = nil, []float64{0.1, 0, 0.2, 0}
			}
			r, err := f.client.Score(t.Context(), q)
			if wide := i%3 == 0; err != nil || (wide && !slices.Equal(r.Scores64, []float64{8, 8})) || (!wide && !slices.Equal(r.Scores, []float32{4, 4})) {
				t.Errorf("query %d got %v, %v", i, r, err)
			}
		})
	})
}
