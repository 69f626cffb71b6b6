package oipbackend_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/tiny"
)

// usualOrder is the setting that lets a model which declares no inputs take ranking queries.
const usualOrder = "ranking_inputs=shopper,products,features"

// predicting is a model that declares nothing, calls its output "predict", and adds 10 for the one product that it knows.
func predicting(name string) script {
	return script{name: name, version: "1", model: func(in []oip.Tensor) []oip.Tensor {
		values := firsts(in)
		for i, products := 0, tensor.Find(in, "products"); products != nil && i < len(values); i++ {
			if products.Bits(i, products.Datatype.Size()) == 1001 {
				values[i] += 10
			}
		}
		return []oip.Tensor{client.NewTensor("predict", values, len(values), 1)}
	}}
}

// anyRankingForm returns a request that has a ranking query's tensors, in a random order and with random datatypes and shapes.
func anyRankingForm(random *rand.Rand, first float32) []oip.Tensor {
	ids := func(name string, values []int32, shape ...int) oip.Tensor {
		if random.IntN(2) == 0 {
			shape = append(shape, 1)
		}
		t := client.NewTensor(name, values, shape...)
		if random.IntN(2) == 0 {
			t.Datatype = oip.Uint32
		}
		return t
	}
	request := []oip.Tensor{ids("shopper", []int32{42}, 1), ids("products", []int32{1001, 1002}, 2), features(first, 2)}
	random.Shuffle(len(request), func(i, j int) { request[i], request[j] = request[j], request[i] })
	return request
}

func TestAStockRequestReachesAModelThatDeclaresNoInputsUnchanged(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ranker", "shop"} {
		for _, settings := range []string{"", "?per_row=*"} {
			runInVirtualTime(t, name+settings, func(t *testing.T) {
				var received sync.Map // by the first feature
				s := predicting(name).refusing(func(in []oip.Tensor) bool {
					received.Store(firsts(in)[0], in)
					return false
				})
				f, random := newFront(t, serve(t, s).url+settings), rand.New(rand.NewPCG(1, 2))
				f.awaitGateway()
				for i := range 30 {
					first := float32(100 + i)
					request, called := anyRankingForm(random, first), []string{"ranker", name}[i%2]
					want := s.model(request)
					if called != name { // only the cluster knows this name, so the caller expects a ranking query's answer
						want = scoresOf([]float32{first + 10, first + 1})
					}
					got, err := f.post(called, request...)
					f.expect("the answer of "+called, want, got, err)
					if in, _ := received.Load(first); !reflect.DeepEqual(in, request) {
						t.Fatalf("a caller of %s sent %v, and the model got %v", called, request, in)
					}
				}
			})
		}
	}
}

func TestTheGoClientsIDsReachAModelThatDeclaresNothing(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for _, settings := range []string{"?", "?per_row=*&"} {
			f := newFront(t, serve(t, predicting("shop")).url+settings+usualOrder).await(features(1, 1))
			r, err := f.client.Score(t.Context(), client.Query{Shopper: 1, Products: []uint64{1001, 1002}, Features: []float32{1, 0, 2, 0}})
			if err != nil || !slices.Equal(r.Scores, []float32{11, 2}) {
				t.Errorf("%q: got %v, %v", settings, r.Scores, err)
			}
		}
	})
}

func TestShoppersShareNoCallToAModelThatDeclaresNothing(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m, err := oipbackend.Connect(t.Context(), serve(t, predicting("shop")).url+"?per_row=*&"+usualOrder, oipbackend.Names{})
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		m, err = m.Probe(t.Context(), 100, &oipbackend.Trial{Product: 1, Features: []float64{0, 0}})
		if err != nil {
			t.Fatal(err)
		}
		if s := tensor.SignatureOf(&wire.Model{Signature: m.Signature()}); s.Ranking.Whole || !s.Ranking.OneShopper {
			t.Errorf("it has the signature %s", s.Encode())
		}
	})
}

func TestARankingQueryIsRefusedUntilTheOrderOfTheInputsIsGiven(t *testing.T) {
	t.Parallel()
	sample := filepath.Join(t.TempDir(), "sample.json")
	if err := os.WriteFile(sample, []byte(`{"inputs":[{"name":"features","datatype":"FP32","shape":[1,2],"data":[1,2]}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		settings string
		names    oipbackend.Names
		scored   bool
	}{
		"nothing":               {"", oipbackend.Names{}, false},
		"per_row":               {"?per_row=*&max_batch_size=1", oipbackend.Names{}, false},
		"the output":            {"", oipbackend.Names{Scores: "predict"}, false},
		"an input's name":       {"", oipbackend.Names{Shopper: "user"}, false},
		"a sample":              {"?sample_file=" + sample, oipbackend.Names{}, false},
		"the only input":        {"", oipbackend.Names{Features: "features"}, true},
		"a sample and an order": {"?sample_file=" + sample, oipbackend.Names{Order: "features,products"}, true},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			f := newFront(t)
			f.cluster.AddServerWith(serve(t, predicting("shop")).url+c.settings, c.names)
			got, err := f.await(features(1, 1)).rank(features(1, 1))
			if c.scored {
				f.expect("a ranking query", scoresOf([]float32{1}), got, err)
			} else if !errors.Is(err, client.ErrModel) || !strings.Contains(err.Error(), "--ranking-inputs") {
				t.Errorf("a ranking query got %v, %v", got, err)
			}
		})
	}
}

// takesOnlyFeatures is a model that declares nothing, and refuses a second input.
var takesOnlyFeatures = predicting("ranker").refusing(func(in []oip.Tensor) bool { return len(in) > 1 })

func TestARankingQueryThatTheModelRejectsNamesTheFlag(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f := newFront(t, serve(t, takesOnlyFeatures).url).await(features(1, 1))
		got, err := f.own(features(1, 2))
		f.expect("its own tensors", takesOnlyFeatures.model([]oip.Tensor{features(1, 2)}), got, err)
		_, err = f.rank(features(1, 2))
		if blamed := errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrModel); !blamed || !strings.Contains(fmt.Sprint(err), "--ranking-inputs") {
			t.Errorf("a ranking query got %v", err)
		}
	})
}

func TestTheOperatorsFlagsDecideTheInputsAndTheScores(t *testing.T) {
	t.Parallel()
	for what, c := range map[string]struct {
		script
		names oipbackend.Names
		want  []float32
	}{
		"the inputs": {takesOnlyFeatures, oipbackend.Names{Order: "features"}, []float32{1, 2}},
		"the scores": {predicting("ranker"), oipbackend.Names{Scores: "predict"}, []float32{11, 2}},
	} {
		runInVirtualTime(t, what, func(t *testing.T) {
			f := newFront(t)
			f.cluster.AddServerWith(serve(t, c.script).url, c.names)
			f.awaitGateway()
			got, err := f.post("ranker", anyRankingForm(rand.New(rand.NewPCG(1, 1)), 1)...)
			f.expect("the answer", scoresOf(c.want), got, err)
		})
	}
}

func TestARankerThatReadsByPlaceGetsItsCallersOrder(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := script{name: "ranker", version: "1", model: func(in []oip.Tensor) []oip.Tensor {
			if in[0].Datatype.Float() {
				return scoresOf(firsts(in))
			}
			return scoresOf(make([]float32, in[0].Rows()))
		}}
		for _, settings := range []string{"", "?max_batch_size=1", "?per_row=*&max_batch_size=1"} {
			f, request := newFront(t, serve(t, s).url+settings), rankingForm(42, 1)
			slices.Reverse(request)
			tiny.Eventually(t, "the gateway answers", func() bool { _, err := f.post("ranker", request...); return err == nil })
			got, err := f.post("ranker", request...)
			f.expect(settings, scoresOf([]float32{1}), got, err)
		}
	})
}

// The gateway takes such an answer only if the dispatcher's reply says that the model declares no inputs.
func TestAModelThatDeclaresNoInputsAndNamesNoVersionAnswersAStockRankingQuery(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f, undeclared := newFront(t), predicting("m")
		undeclared.version = ""
		f.cluster.AddServerWith(serve(t, undeclared).url, oipbackend.Names{})
		f.awaitGateway()
		got, err := f.post("ranker", stockRanking(1, 1)...)
		f.expect("a ranking query", scoresOf([]float32{1}), got, err)
	})
}
