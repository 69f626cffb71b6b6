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
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
)

// startCluster starts one with one pipeline and some of its models.
func startCluster(t *testing.T, p config.Pipeline, models ...*model) *tiny.Cluster {
	c := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Deadline: longDeadline, Pipelines: []config.Pipeline{p}})
	for _, m := range models {
		c.AddServerWith(mockmodel.Serve(t, m).URL+"/v2/models/"+m.name+"?"+m.settings, oipbackend.Names{Version: "1"})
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
				p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 8, Score: "rank"}}})
				for by, call := range startOne(t, p, m["light"], last) {
					for _, products := range []int{8, 9} {
						l := draw(rand.New(rand.NewPCG(1, 1)), products)
						r, err := call(oip.Request{Model: "p", Inputs: l.own(), Outputs: []string{"vector"}})
						if err != nil {
							t.Fatalf("by %s: %v", by, err)
						}
						if got := values[float32](r.Outputs, "vector"); !slices.Equal(got, values[float32]([]oip.Tensor{vector}, "vector")) {
							t.Errorf("by %s, for %d products: the vector is %v", by, products, got)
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
		p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9, ScoreInput: "prior"}}})
		e := expected{oip.Request{Model: "p", Inputs: l.own()}, "scores", "light/1:30,listwise/1:9", l.byHand(m["listwise"], l.byHand(m["light"], l.all(), 9), 9), false}
		for by, call := range startOne(t, p, m["light"], m["listwise"]) {
			e.check(t, by, call)
		}
	})
}

func TestAFallbackThatCannotTakeAQueryLeavesItAsItsStageDid(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m, l := newModels(), draw(rand.New(rand.NewPCG(1, 1)), 30)
		p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "absent"}, {Model: "heavy", Best: 9, Score: "click", ScoreInput: "prior"}}, Fallback: "heavy"})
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
				p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9}}, Fallback: fallback})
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
		e := expected{oip.Request{Model: "p", Inputs: inputs}, "scores", "byid/1:3", []scored{{2, 3}, {0, 1}}, false}
		for by, call := range startOne(t, alone("byid", "shopper"), byID) {
			e.check(t, by, call)
		}
	})
}

// alone is a pipeline that gives the best two of one model's products.
func alone(model string, perQuery ...string) config.Pipeline {
	return config.Pipeline{Name: "p", Stages: []config.Stage{{Model: model}}, TopK: 2, PerRow: []string{"products"}, PerQuery: perQuery}
}

// byPlace declares no inputs, and scores by its first, whatever its name.
func byPlace(name, settings string) *model {
	return &model{name: name, settings: settings, infer: func(in []oip.Tensor) []oip.Tensor {
		return []oip.Tensor{rowsOf("scores", max(in[0].Rows(), in[len(in)-1].Rows()), func(i int) float32 { return float32(in[0].Number(2 * i % in[0].Len())) })}
	}}
}

func TestEachStageOfARankingQueryGetsTheInputsThatItsWorkersMake(t *testing.T) {
	l := list{cheap: make([]float32, 4), dear: []float32{1, 9, 4, 1, 2, 9, 3, 2}}
	for name, c := range map[string]struct {
		first, second *model
		want          []scored
	}{
		"one that reads by place":         {byPlace("first", "ranking_inputs=features"), newModels()["large"], []scored{{3, 2}, {1, 1}}},
		"one that pads a single shopper":  {newModels()["small"], byShopper("last"), []scored{{3, 10}, {1, 8}}},
		"a later one that reads by place": {newModels()["large"], byPlace("second", "ranking_inputs=features"), []scored{{2, 2}, {0, 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: c.first.name}, {Model: c.second.name, Best: 2}}}
				e := expected{oip.Request{Model: "p", Inputs: l.ranking()}, "scores", c.first.name + "/1:4," + c.second.name + "/1:2", c.want, false}
				callers := startOne(t, p, c.first, c.second)
				e.check(t, "REST", callers["REST"])
				e.check(t, "gRPC", callers["gRPC"])
				if _, err := callers["REST"](oip.Request{Model: "p", Inputs: append(l.ranking(), l.own()[0])}); !strings.Contains(fmt.Sprint(err), "no per_row") {
					t.Errorf("with another input: got %v", err)
				}
			})
		})
	}
}

func TestAVersionThatDoesNotFitItsPipelineIsNeverCalled(t *testing.T) {
	listwise := func(settings string, inputs ...tensor.Spec) *model {
		m := newModels()["listwise"]
		m.name, m.settings, m.inputs = "unfit", settings, append(m.inputs, inputs...)
		return m
	}
	wholeQuery := listwise("")
	wholeQuery.inputs = []tensor.Spec{spec("history", tensor.Int64, -1)}
	for want, c := range map[string]struct {
		*model
		score string
	}{
		"its server declares no inputs":                  {byPlace("unfit", "ranking_inputs=features"), ""},
		`it needs the input "stock"`:                     {listwise("", spec("stock", tensor.Float32, -1)), ""},
		"it takes none of the inputs in the pipeline's":  {wholeQuery, ""},
		`its per_query has "title"`:                      {listwise("per_query=title", spec("title", tensor.Bytes, -1)), ""},
		`it has no output "click", which is the stage's`: {listwise(""), "click"},
		`its per_row covers "history", which is in the pipe`: {&model{
			name: "unfit", settings: "per_row=*", inputs: []tensor.Spec{spec("cheap", tensor.Float32, -1), spec("history", tensor.Int64, -1)},
			outputs: newModels()["light"].outputs, infer: newModels()["light"].infer,
		}, ""},
	} {
		for _, stages := range [][]config.Stage{{{Model: "unfit", Score: c.score}}, {{Model: "light"}, {Model: "unfit", Best: 9, Score: c.score}}} {
			for _, fallback := range []string{"", "light"} {
				t.Run(fmt.Sprint(want, len(stages), fallback), func(t *testing.T) {
					withModelServers(t, func(t *testing.T) {
						light, l := newModels()["light"], draw(rand.New(rand.NewPCG(1, 1)), 30)
						l.history = make([]int64, 30)
						p := ofList(config.Pipeline{Name: "p", Stages: stages, Fallback: fallback, TopK: 5})
						models := []*model{c.model, light}
						if len(stages) == 1 && fallback == "" {
							models = models[:1]
						}
						cluster := startCluster(t, p, models...)
						time.Sleep(3 * time.Second)
						e, call := expected{oip.Request{Model: "p", Inputs: l.own()}, "scores", "light/1:30", l.byHand(light, l.all(), 5), true}, byREST(t, cluster.Dispatchers[0].HTTP)
						if fallback != "" {
							e.check(t, "REST", call)
						} else if _, err := call(e.request); !strings.Contains(fmt.Sprint(err), "model error") || !strings.Contains(err.Error(), want) {
							t.Errorf("got %v", err)
						}
					})
				})
			}
		}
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
	withModelServers(t, func(t *testing.T) {
		inputs := []oip.Tensor{client.NewTensor("shopper", []int64{100}, 1), client.NewTensor("products", []int64{1, 3, 2}, 3), client.NewTensor("history", []int64{20, 30, 40}, 3)}
		e := expected{oip.Request{Model: "p", Inputs: inputs}, "scores", "summing/1:3", []scored{{1, 103}, {2, 102}}, false}
		e.check(t, "REST", startOne(t, alone("summing", "shopper", "history"), summing(spec("products", tensor.Int64, -1), "shopper"))["REST"])
	})
}

func TestAFirstStageThatGivesOneScoreForTheListHasFailed(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m := summing(spec("products", tensor.Int64, -1), "device")
		m.infer = func([]oip.Tensor) []oip.Tensor { return []oip.Tensor{client.NewTensor("scores", []float32{1}, 1)} }
		inputs := []oip.Tensor{client.NewTensor("device", []int64{2}, 1), client.NewTensor("products", []int64{1, 3, 2}, 3)}
		for by, call := range startOne(t, alone("summing", "device"), m) {
			for model, want := range map[string]string{"p": "it gave 1 scores for 3 products", "summing": "top K needs to know"} {
				if r, err := call(oip.Request{Model: model, Inputs: inputs, Top: 2}); !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("%s by %s: got %+v, %v", model, by, r, err)
				}
			}
		}
	})
}

// As a ranking query, it could reach the model in another order or shape, and be ranked by another output.
func TestTopKNeverMakesARankingQueryOfAModelsOwnTensors(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		inputs := []oip.Tensor{client.NewTensor("shopper", []int64{100}, 1), client.NewTensor("products", []int64{1, 3, 2}, 3)}
		callers := startOne(t, alone("summing", "shopper"), summing(spec("products", tensor.Int64, -1), "shopper"))
		if r, err := callers["REST"](oip.Request{Model: "summing", Inputs: inputs, Top: 2}); !strings.Contains(fmt.Sprint(err), "top K needs to know") {
			t.Errorf("got %+v, %v", r, err)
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
		p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9, Score: "rank"}}, Fallback: "light"})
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
				p := ofList(config.Pipeline{Name: "p", Stages: append([]config.Stage{{Model: "light"}}, later...), TopK: 5, Fallback: "light"})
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
		p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 8, Score: "rank"}}})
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

func TestALateFirstStageLeavesTheNextTheRestOfTheTime(t *testing.T) {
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
		callers := startOne(t, ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9}}}), m["light"], m["listwise"])
		isSlow.Store(true)
		if _, err := callers["REST"](oip.Request{Model: "p", Inputs: l.own(), Timeout: time.Second}); err != nil {
			t.Error(err)
		}
	})
}

func TestMachinesOfAVersionMayDeclareDifferentlyIfTheyWouldGetTheSameCall(t *testing.T) {
	for name, change := range map[string]func(*model){
		"no settings":   func(m *model) { m.settings = "" },
		"another order": func(m *model) { slices.Reverse(m.inputs) },
	} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				m, other, l := newModels(), newModels()["heavy"], draw(rand.New(rand.NewPCG(1, 1)), 30)
				change(other)
				p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: 9, Score: "click", ScoreInput: "prior"}}})
				for by, call := range startOne(t, p, m["light"], m["heavy"], other) {
					r, err := call(oip.Request{Model: "p", Inputs: l.own()})
					if err != nil {
						t.Fatalf("by %s: %v", by, err)
					}
					if got := values[float32](r.Outputs, "scores"); len(got) != 9 {
						t.Errorf("by %s: the scores are %v", by, got)
					}
				}
			})
		})
	}
}
