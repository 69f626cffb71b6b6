package oipbackend_test

import (
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

func signatureOf(t *testing.T, s script) *tensor.Signature {
	m, err := oipbackend.Connect(t.Context(), serve(t, s).url+"?per_row=*", oipbackend.Names{Version: "1"})
	if err == nil {
		defer m.Close()
		m, err = m.Probe(t.Context(), 100, &oipbackend.Trial{Product: 1, Features: []float64{0, 0}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return tensor.SignatureOf(&wire.Model{Signature: m.Signature()})
}

func TestNoiseInTheLastBitsMakesNoOtherWeights(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := unnamed(1)
		s.model = func(inputs []oip.Tensor) []oip.Tensor {
			values := firsts(inputs)
			for i := range values {
				values[i] *= 1 + 1.2e-7*float32(rand.IntN(2))
			}
			return scoresOf(values)
		}
		exact := signatureOf(t, unnamed(1)).Weights
		if noisy, other := signatureOf(t, s).Weights, signatureOf(t, unnamed(1.001)).Weights; exact == "" || noisy != exact || other == exact {
			t.Errorf("the weights are %q, with noise %q, and 0.1%% greater %q", exact, noisy, other)
		}
	})
}

func TestAnUnnamedModelThatKnowsNoneOfTheProbesIDsIsNotSplit(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for firstKnown, whole := range map[uint64]bool{0: false, 1000: true} {
			s := unnamed(1)
			s.inputs = append(s.inputs, declare("products", oip.Uint64, -1))
			s.model = func(inputs []oip.Tensor) []oip.Tensor {
				values := firsts(inputs)
				ids, _ := client.Values[uint64](inputs, "products")
				for i, id := range ids {
					if id >= firstKnown {
						values[i] += float32(id)
					}
				}
				return scoresOf(values)
			}
			if got := signatureOf(t, s); got.Ranking.Whole != whole || got.Whole != whole {
				t.Errorf("with embeddings from ID %d on, the signature is %s", firstKnown, got.Encode())
			}
		}
	})
}

func TestADeclaredQueryThatKeepsToOneMachineIsStillCutToFitItsServer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := unnamed(0) // whose answers show nothing
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			large := r.Method == http.MethodPost && inputs[0].Rows() > 32
			if large {
				http.Error(w, "too many rows", http.StatusBadRequest)
			}
			return large
		}
		f := newFront(t, serve(t, s).url+"?per_row=*&max_batch_size=32").await(features(1, 1))
		got, err := f.own(features(1, 50))
		f.expect("its own tensors", scoresOf(make([]float32, 50)), got, err)
		got, err = f.rank(features(1, 50))
		f.expect("a ranking query", scoresOf(make([]float32, 50)), got, err)
	})
}

func TestAnUnnamedServerWhoseQueriesGoWholeMayComeBackWithFresherData(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		server, fresher := serve(t, unnamed(1)), unnamed(1.001)
		f := newFront(t, server.url).await(features(1, 1))
		var up atomic.Bool
		fresher.before = func(w http.ResponseWriter, _ *http.Request, _ []oip.Tensor) bool {
			down := !up.Load()
			if down {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return down
		}
		server.Store(&fresher)
		calm.Within(t, excused, "it has left", func() bool { return !f.cluster.Dispatchers[0].Gateway.Ready() })
		up.Store(true)
		f.neverMixes(func(w []float32) bool { return slices.Equal(w, []float32{1.001}) })
	})
}

func TestWithNoNameForTheVersionAQueryKeepsToOneMachine(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		keepsToOneMachine(t, oipbackend.Names{})
	})
}

func TestAVersionThatWasOnlyOrderedKeepsAQueryToOneMachine(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		keepsToOneMachine(t, oipbackend.Names{Version: "1", Basis: oipbackend.Unproven})
	})
}

// keepsToOneMachine checks that no answer mixes three servers that name no version, and agree on every made-up request.
func keepsToOneMachine(t *testing.T, names oipbackend.Names) {
	f := newFront(t)
	for _, weight := range []float32{1, 2, 3} {
		s := unnamed(1)
		s.model = func(inputs []oip.Tensor) []oip.Tensor {
			values := firsts(inputs)
			for i := range values {
				if values[i] == 1 { // which no made-up feature is
					values[i] = weight
				}
			}
			return scoresOf(values)
		}
		f.cluster.AddServerWith(serve(t, s).url+"?per_row=*", names)
	}
	answers := 0
	f.neverMixes(func(w []float32) bool { answers += len(w); return answers > 50 })
}

func TestTheRoutineCheckOfWeightsTakesOneRowAndStillSeesAChange(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		var small, large, joins atomic.Int64
		counted := func(weight float32) script {
			s := unnamed(weight)
			s.before = func(_ http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
				switch {
				case r.URL.Path == "/v2":
					joins.Add(1)
				case r.Method != http.MethodPost:
				case len(slices.Compact(firsts(inputs))) > 1: // the dispatcher's probes have equal rows
					large.Add(1)
				case inputs[0].Rows() == 1:
					small.Add(1)
				}
				return false
			}
			return s
		}
		server := serve(t, counted(1))
		newFront(t, server.url+"?per_row=*").await(features(1, 1))
		small.Store(0)
		large.Store(0)
		tiny.Eventually(t, "the worker has called twice", func() bool { return small.Load()+large.Load() >= 2 })
		if large.Load() > 0 {
			t.Error("a call of many rows took the slot, unknown to the dispatcher")
		}
		before := joins.Load()
		server.Store(new(counted(2)))
		tiny.Eventually(t, "it has seen the change", func() bool { return joins.Load() > before })
	})
}

func TestAServerThatRestartsSoonAfterAChangeOfSomeWeightsRejoins(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var lastRow atomic.Uint32
		var changed, down atomic.Bool
		s := unnamed(1)
		s.model = func(inputs []oip.Tensor) []oip.Tensor {
			values := firsts(inputs)
			if !changed.Load() && len(values) == 16 && values[0] != values[15] {
				lastRow.Store(math.Float32bits(values[15]))
			}
			for i := range values {
				if changed.Load() && math.Float32bits(values[i]) == lastRow.Load() {
					values[i]++
				}
			}
			return scoresOf(values)
		}
		s.before = func(w http.ResponseWriter, _ *http.Request, _ []oip.Tensor) bool {
			refuses := down.Load()
			if refuses {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return refuses
		}
		f := newFront(t, serve(t, s).url+"?per_row=*").await(features(1, 1))
		ready := f.cluster.Dispatchers[0].Gateway.Ready
		changed.Store(true)
		down.Store(true)
		calm.Within(t, excused, "it has left", func() bool { return !ready() })
		down.Store(false)
		if version, _ := f.await(features(1, 1)).namedWeight(); version != wire.UnknownVersion {
			t.Errorf("it answers as %q", version)
		}
	})
}

func TestOtherWeightsDoNotTakeTheNameOfAServerThatNamesItsVersion(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"", "?per_row=*"} {
		runInVirtualTime(t, settings, func(t *testing.T) { onlyTheNamedServerNamesAVersion(t, settings) })
	}
}

func onlyTheNamedServerNamesAVersion(t *testing.T, settings string) {
	f := newFront(t)
	f.cluster.AddServerAs(serve(t, scaled(1)).url+settings, "")
	f.cluster.AddServerAs(serve(t, unnamed(2)).url+settings, "")
	want := map[float64]string{1: scaled(1).version, 2: wire.UnknownVersion}
	var answered [3]atomic.Bool // by weight
	tiny.Eventually(t, "both answer", func() bool {
		together(10, func(int) {
			version, weight := f.namedWeight()
			answered[int(weight)].Store(true)
			if version != want[weight] {
				t.Errorf("weight %v answers as %q", weight, version)
			}
		})
		return answered[1].Load() && answered[2].Load()
	})
}

func TestAReloadThatNoEarlierRequestShowsAnswersUnderNoName(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		for _, settings := range []string{"", "?per_row=*"} {
			server, f := serve(t, unnamed(1)), newFront(t)
			f.cluster.AddServerAs(server.url+settings, "")
			f.await(features(5, 1))
			for i, s := range []script{unnamed(1), otherwiseForOne()} {
				server.Store(&s)
				if version, weight := f.namedWeight(); version != wire.UnknownVersion || weight != float64(i+1) {
					t.Errorf("%q: weight %v answers as %q", settings, weight, version)
				}
			}
		}
	})
}

// otherwiseForOne is unnamed(1), but for a first feature of 1, which no made-up request has.
func otherwiseForOne() script {
	s := unnamed(1)
	s.model = func(in []oip.Tensor) []oip.Tensor {
		if firsts(in)[0] == 1 {
			return unnamed(2).model(in)
		}
		return unnamed(1).model(in)
	}
	return s
}
