package oipbackend_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/tiny"
)

// personal is a model that declares nothing. A score is the sum of the row's first feature, its product, the call's first shopper and
// the number of request bytes. Shoppers below first count as 0, like those with no embedding.
func personal(name string, first uint64) script {
	return script{name: name, version: "1", model: func(in []oip.Tensor) []oip.Tensor {
		shoppers, _ := client.Values[uint64](in, "shopper")
		products, _ := client.Values[uint64](in, "products")
		values := firsts(in)
		for i := range values {
			values[i] += float32(products[i] % 1000)
			if shoppers[0] >= first {
				values[i] += float32(shoppers[0] % 1000)
			}
			if entry := tensor.Find(in, "request_bytes"); entry != nil {
				values[i] += float32(len(entry.Raw))
			}
		}
		return scoresOf(values)
	}}
}

// stockRanking returns a ranking query's tensors, with products of that shape.
func stockRanking(shopper uint64, shape ...int) []oip.Tensor {
	products := make([]uint64, slices.Max(shape))
	for i := range products {
		products[i] = uint64(i)
	}
	return []oip.Tensor{client.NewTensor("shopper", []uint64{shopper}, 1), client.NewTensor("products", products, shape...), features(1, len(products))}
}

func TestPerRowCutsAndMergesOnlyTheProductsOfAStockRankingQuery(t *testing.T) {
	t.Parallel()
	const embedded = 1 << 62 // so that no probe sees that the shopper matters
	for _, name := range []string{"ranker", "shop"} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := personal(name, embedded)
			f := newFront(t, serve(t, s).url+"?per_row=products,features,*&max_batch_size=8")
			f.awaitGateway()
			check := func(what string, request []oip.Tensor) {
				got, err := f.post("ranker", request...)
				f.expect(what, s.model(request), got, err)
			}
			together(40, func(i int) { check("one product", stockRanking(embedded+uint64(i), 1)) })
			check("products in one row", stockRanking(embedded, 1, 20))
			check("a request byte for each product", append(stockRanking(embedded, 20), client.NewTensor("request_bytes", bytes.Repeat([]byte{1}, 20), 20)))
		})
	}
}

func TestAStockRankingQueryIsDividedWhereverTheGoClientsIs(t *testing.T) {
	t.Parallel()
	const most = 8
	for _, settings := range []string{"per_row=features,*", "per_row=features,scores"} {
		runInVirtualTime(t, settings, func(t *testing.T) {
			s := personal("shop", 0).refusing(func(in []oip.Tensor) bool { return len(firsts(in)) > most })
			f, request := newFront(t), stockRanking(42, 3*most)
			f.cluster.AddServerWith(serve(t, s).url+fmt.Sprintf("?%s&max_batch_size=%d", settings, most), oipbackend.Names{Scores: "scores"})
			f.awaitGateway()
			got, err := f.post("ranker", request...)
			f.expect("the answer", s.model(request), got, err)
		})
	}
}

func TestEachVersionThatDeclaresNoInputsScoresByItsOwnOutput(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f := newFront(t)
		var asked [2]atomic.Int64
		for i, output := range []string{"clicks", "sales"} {
			s := script{name: "shop", version: fmt.Sprint(i + 1), model: func(in []oip.Tensor) []oip.Tensor {
				values := firsts(in)
				if values[0] == 77 {
					asked[i].Add(1)
				}
				other := map[string]string{"clicks": "sales", "sales": "clicks"}[output]
				return []oip.Tensor{client.NewTensor(output, values, len(values)), client.NewTensor(other, make([]float32, len(values)), len(values))}
			}}
			f.cluster.AddServerWith(serve(t, s).url, oipbackend.Names{Scores: output})
		}
		f.awaitGateway()
		tiny.Eventually(t, "both versions score", func() bool {
			together(10, func(int) {
				got, err := f.post("ranker", append(stockRanking(42, 1)[:2], features(77, 1))...)
				f.expect("the answer", scoresOf([]float32{77}), got, err)
			})
			return t.Failed() || min(asked[0].Load(), asked[1].Load()) > 10
		})
	})
}

func TestARankerWithNoOutputOfThatNameIsAskedForScores(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		declared := predicting("ranker")
		declared.inputs = []tensor.Spec{declare("shopper", oip.Uint64, 1), declare("products", oip.Uint64, -1), declare("features", oip.Float32, -1, 2)}
		for what, s := range map[string]script{"declared": declared, "undeclared": predicting("ranker")} {
			f := newFront(t, serve(t, s).url)
			f.awaitGateway()
			got, err := f.postFor("ranker", stockRanking(42, 2), "scores")
			if len(s.inputs) > 0 {
				f.expect(what, scoresOf([]float32{1, 2}), got, err)
			} else if !strings.Contains(fmt.Sprint(err), "--scores-output") {
				t.Errorf("%s: got %v, %v", what, got, err)
			}
		}
	})
}

func TestVersionsThatReadByPlaceEachGetTheirOwnOrderWithNoRollout(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ranker", "shop"} {
		runInVirtualTime(t, name, func(t *testing.T) {
			f := newFront(t)
			var scored [2]atomic.Int64
			// The first version is told to get the features first. The second has no flag, and its callers send them second.
			for place, order := range []string{"features,products,shopper", ""} {
				s := script{name: name, version: fmt.Sprint(place + 1), model: func(in []oip.Tensor) []oip.Tensor {
					values := make([]float32, len(firsts(in)))
					if in[place].Name == "features" {
						values = firsts(in)
					}
					if values[0] == 77 {
						scored[place].Add(1)
					}
					return scoresOf(values)
				}}
				f.cluster.AddServerWith(serve(t, s).url, oipbackend.Names{Order: order})
			}
			f.awaitVersions("1", "2")
			together(60, func(i int) {
				request := stockRanking(uint64(i), 1)
				got, err := f.post("ranker", request[0], features(77, 1), request[1])
				f.expect("the answer", scoresOf([]float32{77}), got, err)
			})
			if a, b := scored[0].Load(), scored[1].Load(); a == 0 || b == 0 {
				t.Errorf("the versions scored %d and %d queries", a, b)
			}
		})
	}
}

// awaitVersions waits until the gateway knows what each of the default model's versions takes.
func (f *front) awaitVersions(versions ...string) {
	for _, version := range versions {
		tiny.Eventually(f.T, "the gateway knows version "+version, func() bool {
			_, err := f.post("ranker/versions/"+version, stockRanking(1, 1)...)
			return err == nil
		})
	}
}

func TestAModelsURLMayDeclareItsRankingInputs(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f := newFront(t, serve(t, takesOnlyFeatures).url+"?ranking_inputs=features").await(features(1, 1))
		got, err := f.rank(features(1, 2))
		f.expect("a ranking query", scoresOf([]float32{1, 2}), got, err)
	})
}

func TestRankingInputsLeaveADeclaredModelAloneOnAMachineThatRunsWhatIsOrdered(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		url := serve(t, scaled(1)).url
		for basis, refused := range map[oipbackend.Basis]bool{oipbackend.OperatorsWord: true, oipbackend.LoadedByName: false, oipbackend.Unproven: false} {
			m, err := oipbackend.Connect(t.Context(), url, oipbackend.Names{Order: "features", Version: "1", Basis: basis})
			if err == nil {
				m.Close()
			}
			if (err != nil) != refused {
				t.Errorf("on the basis %d, it says %v", basis, err)
			}
		}
	})
}

func TestAStockRankingQueryThatTheModelRejectsNamesTheFlag(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := takesOnlyFeatures
		s.name = "shop"
		f := newFront(t, serve(t, s).url).await(features(1, 1))
		tiny.Eventually(t, "the gateway answers", func() bool { _, err := f.post(s.name, features(1, 1)); return err == nil })
		if _, err := f.post("ranker", stockRanking(42, 2)...); !strings.Contains(fmt.Sprint(err), "--ranking-inputs") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAServerWhoseVersionIsUnknownAnswersAllButThoseWhoNameOne(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f, undeclared := newFront(t), predicting("m")
		undeclared.version = ""
		f.cluster.AddServerWith(serve(t, unnamed(1)).url, oipbackend.Names{Version: "1", Basis: oipbackend.Unproven})
		f.cluster.AddServerWith(serve(t, undeclared).url, oipbackend.Names{Version: "2", Basis: oipbackend.Unproven})
		for _, version := range []string{"1", "2"} {
			tiny.Eventually(t, "a request for version "+version+" is told why it is refused", func() bool {
				_, err := f.post("m/versions/"+version, features(1, 1))
				return strings.Contains(fmt.Sprint(err), "--model-version")
			})
		}
		together(20, func(i int) { // the gateway picks a version for each of these
			got, err := f.post("ranker", stockRanking(uint64(i), 1)...)
			f.expect("a ranking query", scoresOf([]float32{1}), got, err)
			if _, err := f.post("m", stockRanking(uint64(i), 1)...); err != nil {
				t.Errorf("tensors that only one version takes got %v", err)
			}
		})
	})
}
