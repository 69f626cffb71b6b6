package oipbackend_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// named returns a model called "ranker" that takes the tensors of a ranking query, and gives a column called "output0".
func named(broadcasts bool) script {
	return script{
		name: "ranker", version: "1", outputs: []tensor.Spec{declare("output0", oip.Float32, -1, 1)},
		inputs: []tensor.Spec{declare("shopper", oip.Uint64, -1), declare("products", oip.Uint64, -1), declare("features", oip.Float32, -1, 2)},
		model: func(in []oip.Tensor) []oip.Tensor {
			return []oip.Tensor{client.NewTensor("output0", firsts(in), len(firsts(in)), 1)}
		},
		before: func(w http.ResponseWriter, r *http.Request, in []oip.Tensor) bool {
			uneven := r.Method == http.MethodPost && !broadcasts && in[0].Rows() != in[1].Rows()
			if uneven {
				w.WriteHeader(http.StatusBadRequest)
			}
			return uneven
		},
	}
}

func rankingForm(shopper uint64, products int) []oip.Tensor {
	return []oip.Tensor{client.NewTensor("shopper", []uint64{shopper}, 1), client.NewTensor("products", make([]uint64, products), products), features(1, products)}
}

func (f *front) awaitGateway() {
	tiny.Eventually(f, "the gateway answers", func() bool { _, err := f.post("ranker", rankingForm(1, 2)...); return err == nil })
}

func TestAModelNamedRankerAnswersAsItsMetadataSaysAtEverySize(t *testing.T) {
	t.Parallel()
	for output, broadcasts := range map[string]bool{"output0": true, "scores": false} {
		runInVirtualTime(t, output, func(t *testing.T) {
			f := newFront(t, serve(t, named(broadcasts)).url).await(rankingForm(1, 1)...)
			f.awaitGateway()
			response, err := bubble.HTTP(t).Get("http://" + f.cluster.Dispatchers[0].HTTP + "/v2/models/ranker")
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			var m oip.Metadata
			if err := json.NewDecoder(response.Body).Decode(&m); err != nil || m.Outputs[0].Name != output {
				t.Fatalf("the metadata is %+v, %v", m, err)
			}
			for products := 1; products <= 3; products++ {
				if got, err := f.post("ranker", rankingForm(1, products)...); err != nil || got[0].Name != output || len(got[0].Shape) != len(m.Outputs[0].Shape) {
					t.Errorf("%d products got %v, %v", products, brief(got), err)
				}
			}
		})
	}
}

func TestDifferentShoppersShareCallsToAModelNamedRanker(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		server := serve(t, named(true))
		f := newFront(t, server.url+"?per_row=shopper,*").await(rankingForm(1, 1)...)
		const queries = 100
		before := server.calls.Load()
		together(queries, func(i int) {
			got, err := f.own(rankingForm(uint64(i), 2)...)
			f.expect("a query", []oip.Tensor{client.NewTensor("output0", []float32{1, 2}, 2, 1)}, got, err)
		})
		if calls := server.calls.Load() - before; calls > queries*3/4 {
			t.Errorf("%d queries took %d calls", queries, calls)
		}
	})
}

func TestARankerThatDeclaresNothingGetsItsOwnRequestsIfItWouldLoseAnOutput(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := script{name: "ranker", version: "1", model: func(in []oip.Tensor) []oip.Tensor {
			values := firsts(in)
			return []oip.Tensor{client.NewTensor("scores", values, len(values), 1), client.NewTensor("inputs", []int32{int32(len(in))}, 1)}
		}}
		f := newFront(t, serve(t, s).url).await(features(1, 1))
		f.awaitGateway()
		got, err := f.post("ranker", rankingForm(1, 2)...)
		f.expect("the answer", s.model(rankingForm(1, 2)), got, err)
	})
}

func TestRequestsThatComeWithARankersFirstMachineAreNotTakenForRankingQueries(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for range 3 { // the gateway may look at the machines just as this one joins
			f := newFront(t)
			f.cluster.AddServer(serve(t, named(true)).url)
			for began := time.Now(); ; {
				if got, err := f.post("ranker", rankingForm(1, 2)...); err == nil {
					f.expect("the first answer", []oip.Tensor{client.NewTensor("output0", []float32{1, 2}, 2, 1)}, got, err)
					break
				} else if time.Since(began) > time.Minute {
					t.Fatal(err)
				}
			}
		}
	})
}
