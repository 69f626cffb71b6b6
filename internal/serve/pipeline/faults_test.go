package pipeline_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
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

func TestTopKNeedsOnlyTheDeclarationWhereQueriesGoWhole(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		light, l := newModels()["light"], draw(rand.New(rand.NewPCG(1, 1)), 30)
		light.unnamed = true
		c := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Deadline: longDeadline})
		c.AddServerAs(mockmodel.Serve(t, light).URL+"/v2/models/light?per_row=*", "")
		callers := callersOf(t, c)
		time.Sleep(3 * time.Second)
		for by, call := range callers {
			r, err := call(oip.Request{Model: "light", Inputs: l.own()[:1], Top: 3})
			if err != nil {
				t.Fatalf("by %s: %v", by, err)
			}
			if got, want := fmt.Sprint(read(r, "logit")), fmt.Sprint(l.byHand(light, l.all(), 3)); got != want {
				t.Errorf("by %s: got %s, want %s", by, got, want)
			}
		}
	})
}

func TestASlowCallIsNotPassedToACellThatLacksItsModel(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m := newModels()
		score := m["light"].infer
		m["light"].infer = func(in []oip.Tensor) []oip.Tensor {
			if slices.Contains(values[float32](in, "cheap"), 777) {
				time.Sleep(tiny.Deadline * 3 / 4)
			}
			return score(in)
		}
		p := ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9}}})
		c := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Pipelines: []config.Pipeline{p}})
		for _, name := range []string{"light", "listwise"} {
			c.AddServer(mockmodel.Serve(t, m[name]).URL + "/v2/models/" + name + "?" + m[name].settings)
		}
		for _, d := range c.Dispatchers {
			for _, cheap := range append(make([]float32, 50), 777) {
				time.Sleep(time.Second / 10)
				_, err := byREST(t, d.HTTP)(oip.Request{Model: "light", Inputs: []oip.Tensor{client.NewTensor("cheap", []float32{cheap}, 1)}})
				if err != nil && cheap == 777 {
					t.Error(err)
				}
			}
		}
	})
}

// faultsAfter returns what the leader is told of each version, once a pipeline has had queries from 20 shoppers.
func faultsAfter(t *testing.T, p config.Pipeline, halved string, versions map[string]*model) map[string]config.VersionUsage {
	var mu sync.Mutex
	all := map[string]config.VersionUsage{}
	options := tiny.Options{RealModel: true, Features: 2, Pipelines: []config.Pipeline{ofList(p)}, Halved: halved}
	options.Summarized = func(s *config.Summary) {
		mu.Lock()
		defer mu.Unlock()
		for _, u := range s.Versions {
			sum := all[u.String()]
			sum.Add(&u)
			all[u.String()] = sum
		}
	}
	c := tiny.Start(t, options)
	for id, m := range versions {
		m.name, m.version, _ = strings.Cut(id, "/")
		c.AddServerWith(mockmodel.Serve(t, m).URL+"/v2/models/"+m.name+"?"+m.settings, oipbackend.Names{Version: m.version})
	}
	time.Sleep(3 * time.Second)
	l := draw(rand.New(rand.NewPCG(1, 1)), 30)
	for shopper := range 20 {
		_, _ = byREST(t, c.Dispatchers[0].HTTP)(oip.Request{Model: p.Name, Inputs: l.own(), Shopper: fmt.Sprint(shopper)}) // the counts show how it ended
	}
	time.Sleep(time.Second)
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(all)
}

func TestScoresThatTheNextStageCannotTakeCountAgainstTheirVersion(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		m := newModels()
		m["listwise"].inputs = append(m["listwise"].inputs, spec("prior", tensor.Int64, -1))
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}, {Model: "listwise", Best: 9, ScoreInput: "prior"}}}
		if got := faultsAfter(t, p, "", map[string]*model{"light/1": m["light"], "listwise/1": m["listwise"]}); got["light/1"].Unusable != 20 {
			t.Errorf("got %#v", got)
		}
	})
}

func TestAVersionThatIsPassedOverAsUnfitIsReported(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		sound, unfit := newModels()["light"], newModels()["light"]
		unfit.inputs = append(unfit.inputs, spec("stock", tensor.Float32, -1))
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}}}
		got := faultsAfter(t, p, "light", map[string]*model{"light/1": sound, "light/2": unfit})
		if got["light/1"].InTime != 20 || got["light/1"].Misfit > 0 || got["light/2"].Misfit == 0 {
			t.Errorf("got %#v", got)
		}
	})
}

func TestAVersionThatIsPassedOverForOneCallersShapesIsNoMisfit(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		sound, wider := newModels()["light"], newModels()["light"]
		wider.inputs = append(wider.inputs, spec("history", tensor.Int64, -1))
		p := config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}}}
		got := faultsAfter(t, p, "light", map[string]*model{"light/1": sound, "light/2": wider})
		if got["light/1"].InTime != 20 || got["light/2"].Misfit > 0 {
			t.Errorf("got %#v", got)
		}
	})
}

// expectIDUnspent sends a pipeline a mistake, and then the corrected query under its ID.
func expectIDUnspent(t *testing.T, mistaken oip.Request) {
	withModelServers(t, func(t *testing.T) {
		callers := startOne(t, ofList(config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "light"}}}), newModels()["light"])
		mistaken.Model, mistaken.ID = "p", "q"
		if _, err := callers["REST"](mistaken); !strings.Contains(fmt.Sprint(err), "invalid") {
			t.Fatalf("the mistake got %v", err)
		}
		if _, err := callers["REST"](oip.Request{Model: "p", ID: "q", Inputs: oneProduct}); err != nil {
			t.Error(err)
		}
	})
}

var oneProduct = []oip.Tensor{client.NewTensor("cheap", []float32{1}, 1)}

func TestAQueryThatBreaksAPipelinesDefinitionSpendsNoID(t *testing.T) {
	for name, r := range map[string]oip.Request{
		"an input":  {Inputs: []oip.Tensor{client.NewTensor("chaep", []float32{1}, 1)}},
		"an output": {Inputs: oneProduct, Outputs: []string{"nope"}},
	} {
		t.Run(name, func(t *testing.T) { expectIDUnspent(t, r) })
	}
}

func TestKnownIssueAQueryThatAStageDoesNotTakeSpendsNoID(t *testing.T) {
	known.Issue(t, "only the dispatcher checks a stage's inputs, once the gateway has taken the ID")
	expectIDUnspent(t, oip.Request{Inputs: []oip.Tensor{client.NewTensor("cheap", []float64{1}, 1)}})
}

func TestKnownIssueUndeclaredScoresThatTopKCannotRankAreTheModelsFailure(t *testing.T) {
	known.Issue(t, "nothing tells the version's fault from a caller's choice of the wrong output")
	withModelServers(t, func(t *testing.T) {
		small, l := newModels()["small"], draw(rand.New(rand.NewPCG(1, 1)), 30)
		small.outputs[0].Shape = []int64{-1, -1}
		small.infer = func(in []oip.Tensor) []oip.Tensor {
			return []oip.Tensor{client.NewTensor("scores", values[float32](in, "features"), in[0].Rows(), 2)}
		}
		callers := startOne(t, config.Pipeline{Name: "p", Stages: []config.Stage{{Model: "small"}}}, small)
		if _, err := callers["REST"](oip.Request{Model: "small", Inputs: l.ranking()[2:], Top: 3}); !strings.Contains(fmt.Sprint(err), "model error") {
			t.Errorf("got %v", err)
		}
	})
}
