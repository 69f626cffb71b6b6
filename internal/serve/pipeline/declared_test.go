package pipeline_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker/oipbackend"
	"larkspur/lab/known"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
)

// startCluster starts one with one pipeline and some of its models.
func startCluster(t *testing.T, p config.Pipeline, models ...*model) *tiny.Cluster {
	c := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Deadline: longDeadline, Pipelines: []config.Pipeline{p}})
	for _, m := range models {
		c.AddServerWith(mockmodel.Serve(t, m).URL+"/v2/models/"+m.name+"?"+m.settings, oipbackend.Names{Version: "1", Features: m.featuresInput})
	}
	return c
}

// startOne returns the callers of such a cluster.
func startOne(t *testing.T, p config.Pipeline, models ...*model) map[string]caller {
	callers := callersOf(t, startCluster(t, p, models...))
	time.Sleep(3 * time.Second) // until every node has heard of the others
	return callers
}

func TestAnOutputOfTheWholeQueryIsNeverCutToTheBestRows(t *testing.T) {
	for name, c := range map[string]struct {
		settings string
		rows     int64
	}{"a fixed shape": {"", 8}, "per_query": {"per_query=vector", -1}} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				m, vector := newModels(), rowsOf("vector", 8, func(i int) float32 { return float32(i) })
				last, rank := m["listwise"], m["listwise"].infer
				last.settings, last.outputs = c.settings, append(last.outputs, spec("vector", tensor.Float32, c.rows))
				last.infer = func(in []oip.Tensor) []oip.Tensor { return append(rank(in), vector) }
				p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 8, Score: "rank"}}}
				for by, call := range startOne(t, p, m["light"], last) {
					for _, products := range []int{8, 9} {
						l := draw(rand.New(rand.NewPCG(1, 1)), products)
						for _, request := range []oip.Request{
							{Model: "p", Inputs: l.own(), Outputs: []string{"vector"}},
							{Model: "listwise", Inputs: l.own()[1:2], Outputs: []string{"rank", "vector"}, Top: 3},
						} {
							r, err := call(request)
							if err != nil {
								t.Fatalf("%s by %s: %v", request.Model, by, err)
							}
							if got := values[float32](r.Outputs, "vector"); !slices.Equal(got, values[float32]([]oip.Tensor{vector}, "vector")) {
								t.Errorf("%s by %s, for %d products: the vector is %v", request.Model, by, products, got)
							}
						}
					}
				}
			})
		})
	}
}

func TestAVersionThatDeclaresNoScoreInputIsNotGivenOne(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9, ScoreInput: "prior"}}}
		e := expected{oip.Request{Model: "p", Inputs: l.own()}, "scores", "light/1:30,listwise/1:9", l.byHand(m["listwise"], l.byHand(m["light"], l.all(), 9), 9), false}
		for by, call := range startOne(t, p, m["light"], m["listwise"]) {
			e.check(t, by, call)
		}
	})
}

func TestAFallbackThatCannotTakeAQueryLeavesItAsItsStageDid(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "absent"}, {Model: "heavy", Best: 9, Score: "click", ScoreInput: "prior"}}, Fallback: "heavy"}
		for by, call := range startOne(t, p, m["heavy"]) {
			if _, err := call(oip.Request{Model: "p", Inputs: l.own()}); !strings.Contains(fmt.Sprint(err), "overloaded") {
				t.Errorf("by %s: got %v", by, err)
			}
		}
	})
}

func TestScoresThatCannotRankAreTheModelsFailure(t *testing.T) {
	for _, fallback := range []string{"light", ""} {
		t.Run("fallback "+fallback, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
				m["listwise"].infer = func([]oip.Tensor) []oip.Tensor { return []oip.Tensor{client.NewTensor("rank", make([]int64, 8), 8)} }
				p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9}}, Fallback: fallback}
				e := expected{oip.Request{Model: "p", Inputs: l.own()}, "scores", "light/1:30", l.byHand(m["light"], l.all(), 9), true}
				for by, call := range startOne(t, p, m["light"], m["listwise"]) {
					if fallback != "" {
						e.check(t, by, call)
					} else if _, err := call(e.request); !strings.Contains(fmt.Sprint(err), "model error") || !strings.Contains(err.Error(), "8 scores for 9") {
						t.Errorf("by %s: got %v", by, err)
					}
				}
			})
		})
	}
}

func TestAPipelineTakesTheNegativeIDsThatItsModelsTake(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		byID := &model{
			name: "byid", inputs: []tensor.Spec{spec("shopper", tensor.Int64, 1), spec("products", tensor.Int64, -1)}, outputs: []tensor.Spec{spec("scores", tensor.Float32, -1)},
			infer: func(in []oip.Tensor) []oip.Tensor {
				ids := values[int64](in, "products")
				return []oip.Tensor{rowsOf("scores", len(ids), func(i int) float32 { return float32(ids[i]) })}
			},
		}
		inputs := []oip.Tensor{client.NewTensor("shopper", []int64{5}, 1), client.NewTensor("products", []int64{1, -2, 3}, 3)}
		e := expected{oip.Request{Model: "p", Inputs: inputs}, "scores", "byid/1:3", []scored{{2, 3}, {0, 1}, {1, -2}}, false}
		for by, call := range startOne(t, config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "byid"}}, TopK: 3}, byID) {
			e.check(t, by, call)
		}
	})
}

// byPlace declares no inputs, and scores by its first, whatever its name.
func byPlace(name, settings string) *model {
	return &model{name: name, settings: settings, infer: func(in []oip.Tensor) []oip.Tensor {
		return []oip.Tensor{rowsOf("scores", max(in[0].Rows(), in[len(in)-1].Rows()), func(i int) float32 { return float32(in[0].Number(2 * i % in[0].Len())) })}
	}}
}

func TestAStageThatReadsByPlaceGetsNoRankingQueryUnconverted(t *testing.T) {
	l := list{cheap: make([]float32, 4), dear: []float32{1, 9, 4, 1, 2, 9, 3, 2}}
	for name, c := range map[string]struct {
		first, second *model
		inputs        []oip.Tensor
		want          []scored
	}{
		"before one that takes any inputs": {byPlace("first", "ranking_inputs=features"), byPlace("second", ""), l.ranking(), []scored{{1, 7}, {3, 7}}},
		"beside another input":             {byPlace("first", "ranking_inputs=features"), newModels()["large"], append(l.ranking(), l.own()[0]), []scored{{3, 2}, {1, 1}}},
		"after one with its own tensors":   {newModels()["light"], byPlace("second", "ranking_inputs=features"), append(l.ranking(), l.own()[0]), []scored{{1, 4}, {0, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: c.first.name}, {Model: c.second.name, Best: 2}}}
				e := expected{oip.Request{Model: "p", Inputs: c.inputs}, "scores", c.first.name + "/1:4," + c.second.name + "/1:2", c.want, false}
				for by, call := range startOne(t, p, c.first, c.second) {
					if by != "the Go client" { // which would send only the ranking query
						e.check(t, by, call)
					}
				}
			})
		})
	}
}

// byShopper declares its inputs, and needs a shopper for each row.
func byShopper(name string) *model {
	return &model{
		name: name, inputs: []tensor.Spec{spec("shopper", tensor.Int64, -1), spec("products", tensor.Int64, -1)}, outputs: []tensor.Spec{spec("scores", tensor.Float32, -1)},
		infer: func(in []oip.Tensor) []oip.Tensor {
			shoppers, products := values[int64](in, "shopper"), values[int64](in, "products")
			return []oip.Tensor{rowsOf("scores", min(len(shoppers), len(products)), func(i int) float32 { return float32(shoppers[i] + products[i]) })}
		},
	}
}

func TestAStageGetsItsRankingQueryWhateverIsSentOrNamedForOthers(t *testing.T) {
	l := list{cheap: []float32{0, 3, 6, 9}, dear: []float32{1, 9, 4, 1, 2, 9, 3, 2}}
	named := byPlace("named", "")
	named.featuresInput = "x"
	x := client.NewTensor("x", []float32{9, 0, 1, 0, 8, 0, 2, 0}, 4, 2)
	named.infer = func(in []oip.Tensor) []oip.Tensor {
		x := values[float32](in, "x")
		return []oip.Tensor{rowsOf("scores", len(x)/2, func(i int) float32 { return x[2*i] })}
	}
	for name, c := range map[string]struct {
		first  *model
		fed    string
		inputs []oip.Tensor
		want   []scored
	}{
		"an input that no stage declares":    {newModels()["small"], "", append(l.ranking(), l.own()[0]), []scored{{3, 10}, {1, 8}}},
		"a score_input for the next version": {newModels()["small"], "prior", l.ranking(), []scored{{3, 10}, {1, 8}}},
		"the first stage's own name":         {named, "", append(l.ranking(), x), []scored{{2, 9}, {0, 7}}},
	} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: c.first.name}, {Model: "last", Best: 2, ScoreInput: c.fed}}}
				e := expected{oip.Request{Model: "p", Inputs: c.inputs}, "scores", c.first.name + "/1:4,last/1:2", c.want, false}
				e.check(t, "REST", startOne(t, p, c.first, byShopper("last"))["REST"])
			})
		})
	}
}

// summing scores each of its products by the sum of its other input.
func summing(products tensor.Spec, other string) *model {
	return &model{
		name: "summing", inputs: []tensor.Spec{spec(other, tensor.Int64, -1), products}, outputs: []tensor.Spec{spec("scores", tensor.Float32, -1)},
		infer: func(in []oip.Tensor) []oip.Tensor {
			ids, sum := values[int64](in, "products"), int64(0)
			for _, n := range values[int64](in, other) {
				sum += n
			}
			return []oip.Tensor{rowsOf("scores", len(ids), func(i int) float32 { return float32(sum + ids[i]) })}
		},
	}
}

func TestAStageGetsTheTensorsThatItDeclaresAsTheyWereSent(t *testing.T) {
	ids, history := []int64{1, 3, 2}, client.NewTensor("history", []int64{20, 30, 40, 10}, 4)
	for name, c := range map[string]struct {
		*model
		inputs []oip.Tensor
	}{
		"a single shopper": {summing(spec("products", tensor.Int64, -1), "shopper"), []oip.Tensor{client.NewTensor("shopper", []int64{100}, 1), client.NewTensor("products", ids, 3), history}},
		"a list across":    {summing(spec("products", tensor.Int64, 1, -1), "history"), []oip.Tensor{client.NewTensor("products", ids, 1, 3), history}},
	} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				e := expected{oip.Request{Model: "p", Inputs: c.inputs}, "scores", "summing/1:3", []scored{{1, 103}, {2, 102}}, false}
				e.check(t, "REST", startOne(t, config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "summing"}}, TopK: 2}, c.model)["REST"])
			})
		})
	}
}

func TestKnownIssueAFirstStageThatGivesOneScoreForTheListHasFailed(t *testing.T) {
	known.Issue(t, "an input with a single row may be a list of one product, so the count passes")
	withModelServers(t, func(t *testing.T) {
		m := summing(spec("products", tensor.Int64, -1), "device")
		m.infer = func([]oip.Tensor) []oip.Tensor { return []oip.Tensor{client.NewTensor("scores", []float32{1}, 1)} }
		inputs := []oip.Tensor{client.NewTensor("device", []int64{2}, 1), client.NewTensor("products", []int64{1, 3, 2}, 3)}
		callers := startOne(t, config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "summing"}}, TopK: 2}, m)
		if r, err := callers["REST"](oip.Request{Model: "p", Inputs: inputs}); err == nil {
			t.Errorf("the best products are %v", read(r, "scores"))
		}
	})
}

func TestALastStageWhoseOtherOutputLacksARowHasFailed(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
		last, rank := m["listwise"], m["listwise"].infer
		last.outputs = append(last.outputs, spec("other", tensor.Float32, -1))
		last.infer = func(in []oip.Tensor) []oip.Tensor {
			return append(rank(in), client.NewTensor("other", make([]float32, 8), 8))
		}
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9, Score: "rank"}}, Fallback: "light"}
		e := expected{oip.Request{Model: "p", Inputs: l.own(), Outputs: []string{"other"}}, "scores", "light/1:30", l.byHand(m["light"], l.all(), 9), true}
		for by, call := range startOne(t, p, m["light"], last) {
			e.check(t, by, call)
		}
	})
}

func TestAFirstStageThatLacksAScoreHasFailed(t *testing.T) {
	for _, later := range [][]config.Stage{nil, {{Model: "listwise", Best: 9}}} {
		t.Run(fmt.Sprint(len(later), " later stages"), func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
				m["light"].settings = ""
				m["light"].infer = func([]oip.Tensor) []oip.Tensor {
					return []oip.Tensor{client.NewTensor("logit", make([]float64, 29), 29, 1)}
				}
				l.history = make([]int64, 29)
				p := config.Pipeline{Name: "p", Stages: append([]config.Stage{{Model: "light"}}, later...), TopK: 5, Fallback: "light"}
				for by, call := range startOne(t, p, m["light"], m["listwise"]) {
					_, err := call(oip.Request{Model: "p", Inputs: l.own()})
					if text := fmt.Sprint(err); !strings.Contains(text, "model error") || !strings.Contains(text, "stage 1 (light): it gave 29 scores") {
						t.Errorf("by %s: got %v", by, err)
					}
				}
			})
		})
	}
}

func TestAnOutputOfTheWholeQueryIsNotCutOnceItsVersionHasLeft(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m, vector := newModels(), rowsOf("vector", 8, func(i int) float32 { return float32(i) })
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 8, Score: "rank"}}}
		c, last, rank := startCluster(t, p, m["light"]), m["listwise"], m["listwise"].infer
		var stop atomic.Pointer[func()]
		last.outputs = append(last.outputs, spec("vector", tensor.Float32, 8))
		last.infer = func(in []oip.Tensor) []oip.Tensor {
			if stop := stop.Swap(nil); stop != nil {
				(*stop)()
				time.Sleep(500 * time.Millisecond)
			}
			return append(rank(in), vector)
		}
		server, err := oipbackend.Connect(t.Context(), mockmodel.Serve(t, last).URL+"/v2/models/listwise", oipbackend.Names{Version: "1"})
		if err != nil {
			t.Fatal(err)
		}
		stopWorker, call := c.AddModel(server), byREST(t, c.Dispatchers[0].HTTP)
		time.Sleep(3 * time.Second)
		stop.Store(&stopWorker)
		l := draw(rand.New(rand.NewPCG(1, 1)), 20)
		r, err := call(oip.Request{Model: "p", Inputs: l.own(), Outputs: []string{"vector"}})
		if err != nil || !slices.Equal(values[float32](r.Outputs, "vector"), values[float32]([]oip.Tensor{vector}, "vector")) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestANegativeIDReachesNoStageThatReadsByPlace(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		inputs := []oip.Tensor{client.NewTensor("shopper", []int64{5}, 1), client.NewTensor("products", []int64{1, -2}, 2), client.NewTensor("features", make([]float32, 4), 2, 2)}
		callers := startOne(t, config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "first"}}, TopK: 2}, byPlace("first", "ranking_inputs=features"))
		if r, err := callers["REST"](oip.Request{Model: "p", Inputs: inputs}); !strings.Contains(fmt.Sprint(err), "negative") {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestKnownIssueALateFirstStageLeavesTheNextTheRestOfTheTime(t *testing.T) {
	known.Issue(t, "the first call ends a little after its own share of the deadline, and the query with it")
	withModelServers(t, func(t *testing.T) {
		m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
		var isSlow atomic.Bool
		infer := m["light"].infer
		m["light"].infer = func(in []oip.Tensor) []oip.Tensor {
			if isSlow.Swap(false) {
				time.Sleep(800 * time.Millisecond)
			}
			return infer(in)
		}
		callers := startOne(t, config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9}}}, m["light"], m["listwise"])
		isSlow.Store(true)
		if _, err := callers["REST"](oip.Request{Model: "p", Inputs: l.own(), Timeout: time.Second}); err != nil {
			t.Error(err)
		}
	})
}
