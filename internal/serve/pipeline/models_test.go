package pipeline_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// model is a model server that takes exactly the inputs which it declares.
type model struct {
	name, settings  string
	version         string // if not 1
	unnamed         bool   // its answers have none
	inputs, outputs []tensor.Spec
	infer           func(inputs []oip.Tensor) []oip.Tensor
	broken          atomic.Bool // it fails on every query that has a feature of brokenBy
}

const brokenBy = 12345

func spec(name string, datatype tensor.Datatype, shape ...int64) tensor.Spec {
	return tensor.Spec{Name: name, Datatype: datatype, Shape: shape}
}

func values[T client.Element](tensors []oip.Tensor, name string) []T {
	list, _ := client.Values[T](tensors, name) // nil if there is none
	return list
}

func rowsOf[T client.Element](name string, rows int, of func(row int) T) oip.Tensor {
	list := make([]T, rows)
	for i := range list {
		list[i] = of(i)
	}
	return client.NewTensor(name, list, rows)
}

// newModels returns light and heavy, which have their own tensors; listwise, whose rows depend on each other; and small and large,
// which take ranking queries. Scores are coarse, so that many are equal.
func newModels() map[string]*model {
	byFeature := func(name string, feature int) *model {
		return &model{
			name: name, settings: "per_row=*", inputs: []tensor.Spec{spec("features", tensor.Float32, -1, 2)}, outputs: []tensor.Spec{spec("scores", tensor.Float32, -1)},
			infer: func(in []oip.Tensor) []oip.Tensor {
				f := values[float32](in, "features")
				return []oip.Tensor{rowsOf("scores", len(f)/2, func(i int) float32 { return f[2*i+feature] })}
			},
		}
	}
	return map[string]*model{
		"small": byFeature("small", 0), "large": byFeature("large", 1),
		"light": {
			name: "light", settings: "per_row=*", inputs: []tensor.Spec{spec("cheap", tensor.Float32, -1)}, outputs: []tensor.Spec{spec("logit", tensor.Float64, -1, 1)},
			infer: func(in []oip.Tensor) []oip.Tensor {
				cheap := values[float32](in, "cheap")
				logit := rowsOf("logit", len(cheap), func(i int) float64 { return float64(cheap[i]) / 3 })
				logit.Shape = append(logit.Shape, 1)
				return []oip.Tensor{logit}
			},
		},
		"heavy": {
			name: "heavy", settings: "per_row=*&per_query=history",
			inputs:  []tensor.Spec{spec("dear", tensor.Float32, -1, 2), spec("title", tensor.Bytes, -1), spec("history", tensor.Int64, -1), spec("prior", tensor.Float32, -1, 1)},
			outputs: []tensor.Spec{spec("echo", tensor.Bytes, -1), spec("click", tensor.Float32, -1)},
			infer: func(in []oip.Tensor) []oip.Tensor {
				dear, title, history, prior := values[float32](in, "dear"), values[string](in, "title"), values[int64](in, "history"), values[float32](in, "prior")
				return []oip.Tensor{
					rowsOf("echo", len(title), func(i int) string { return title[i] }),
					rowsOf("click", len(title), func(i int) float32 {
						return dear[2*i+1] + float32(len(title[i])+len(history)) + float32(math.Round(float64(prior[i])))
					}),
				}
			},
		},
		"listwise": {
			name: "listwise", inputs: []tensor.Spec{spec("dear", tensor.Float32, -1, 2)}, outputs: []tensor.Spec{spec("rank", tensor.Int64, -1)},
			infer: func(in []oip.Tensor) []oip.Tensor {
				dear := values[float32](in, "dear")
				return []oip.Tensor{rowsOf("rank", len(dear)/2, func(i int) int64 { return int64((i*7 + len(dear)) % 5) })}
			},
		},
	}
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		_ = json.NewEncoder(w).Encode(map[string]any{"name": m.name, "inputs": m.inputs, "outputs": m.outputs, "extensions": []string{"binary_tensor_data"}})
		return
	}
	body, _ := io.ReadAll(r.Body) // a short one doesn't parse
	request, err := oip.ReadRequest(r.Header, body)
	if err == nil {
		err = (&tensor.Signature{Inputs: m.inputs, Outputs: m.outputs}).Check(request.Inputs, request.Outputs)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if m.broken.Load() && slices.Contains(slices.Concat(values[float32](request.Inputs, "dear"), values[float32](request.Inputs, "features")), brokenBy) {
		http.Error(w, "the device is lost", http.StatusInternalServerError)
		return
	}
	unasked := func(t oip.Tensor) bool { return len(request.Outputs) > 0 && !slices.Contains(request.Outputs, t.Name) }
	response := oip.Response{Model: m.name, Version: cmp.Or(m.version, "1"), Outputs: slices.DeleteFunc(m.infer(request.Inputs), unasked)}
	if m.unnamed {
		response.Version = ""
	}
	_, _ = w.Write(response.Write(w.Header(), request.Binary)) // it fails only if the worker has gone
}

// ofList has a pipeline take a list's own tensors.
func ofList(p config.Pipeline) config.Pipeline {
	p.PerRow, p.PerQuery = []string{"cheap", "dear", "title", "echo", "other"}, []string{"history", "vector"}
	return p
}

var realPipelines = []config.Pipeline{
	ofList(config.Pipeline{Name: "search", Stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: 40, Score: "click", ScoreInput: "prior"}}, Fallback: "light"}),
	ofList(config.Pipeline{Name: "three", Stages: []config.Stage{{Model: "light"}, {Model: "heavy", Best: 40, Score: "click", ScoreInput: "prior"}, {Model: "listwise", Best: 9}}, TopK: 7}),
	{Name: "ranked", Stages: []config.Stage{{Model: "small"}, {Model: "large", Best: 40}}},
	{Name: "guarded", Stages: []config.Stage{{Model: "large"}}, Fallback: "small"},
	ofList(config.Pipeline{Name: "only-light", Stages: []config.Stage{{Model: "light"}}}),
	ofList(config.Pipeline{Name: "only-listwise", Stages: []config.Stage{{Model: "listwise"}}}),
	ofList(config.Pipeline{Name: "unserved", Stages: []config.Stage{{Model: "absent"}, {Model: "heavy", Best: 5}}, Fallback: "light"}),
}

// startReal returns once every way into the cluster leads to every model. Machines take 200 products at a time, so longer lists are split.
func startReal(t *testing.T) (*tiny.Cluster, map[string]*model, map[string]caller) {
	c, models := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Deadline: longDeadline, Pipelines: realPipelines}), newModels()
	for _, m := range models {
		c.AddServer(mockmodel.Serve(t, m).URL + "/v2/models/" + m.name + "?" + m.settings)
	}
	callers, l := callersOf(t, c), draw(rand.New(rand.NewPCG(0, 0)), 3)
	for name, call := range callers {
		for _, r := range []oip.Request{{Model: "three", Inputs: l.own()}, {Model: "ranked", Inputs: l.ranking()}, {Model: "light", Inputs: l.own()[:1]}} {
			tiny.Eventually(t, name+" reaches "+r.Model, func() bool {
				_, err := call(r)
				return err == nil
			})
		}
	}
	return c, models, callers
}

// list is the products of one query.
type list struct {
	cheap, dear []float32
	title       []string
	history     []int64
}

func draw(r *rand.Rand, products int) (l list) {
	coarse := func() float32 {
		odd := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1)}
		if r.IntN(10) == 0 {
			return float32(odd[r.IntN(len(odd))])
		}
		return float32(r.IntN(30) - 15)
	}
	for range products {
		l.cheap, l.dear, l.title = append(l.cheap, coarse()), append(l.dear, coarse(), coarse()), append(l.title, strings.Repeat("x", r.IntN(4)))
	}
	l.history = make([]int64, []int{products, 1 + r.IntN(60)}[r.IntN(2)])
	return l
}

func (l *list) own() []oip.Tensor {
	n := len(l.cheap)
	return []oip.Tensor{
		client.NewTensor("cheap", l.cheap, n), client.NewTensor("dear", l.dear, n, 2), client.NewTensor("title", l.title, n), client.NewTensor("history", l.history, len(l.history)),
	}
}

func (l *list) ranking() []oip.Tensor {
	n := len(l.cheap)
	return []oip.Tensor{
		client.NewTensor("shopper", []uint64{7}, 1), rowsOf("products", n, func(i int) uint64 { return uint64(i) }), client.NewTensor("features", l.dear, n, 2),
	}
}

// scored is a product as a caller who ranks for itself keeps it.
type scored struct {
	position int
	score    float64
}

// byHand scores some products with a direct call, and returns the best k.
func (l *list) byHand(m *model, products []scored, k int) []scored {
	n := len(products)
	dear := make([]float32, 0, 2*n)
	for _, p := range products {
		dear = append(dear, l.dear[2*p.position:][:2]...)
	}
	outputs := m.infer([]oip.Tensor{
		client.NewTensor("dear", dear, n, 2), client.NewTensor("features", dear, n, 2), client.NewTensor("history", l.history, len(l.history)),
		rowsOf("cheap", n, func(i int) float32 { return l.cheap[products[i].position] }),
		rowsOf("title", n, func(i int) string { return l.title[products[i].position] }),
		rowsOf("prior", n, func(i int) float32 { return float32(products[i].score) }),
	})
	products = slices.Clone(products)
	for i := range products {
		products[i].score = outputs[len(outputs)-1].Number(i)
	}
	if k == 0 {
		return products
	}
	slices.SortFunc(products, func(a, b scored) int { return cmp.Or(cmp.Compare(b.score, a.score), a.position-b.position) })
	return products[:min(k, n)]
}

func (l *list) all() (products []scored) {
	for i := range l.cheap {
		products = append(products, scored{position: i})
	}
	return products
}

// read returns the products in a response, whose scores are in that output.
func read(r *oip.Response, output string) (products []scored) {
	positions, scores := values[int32](r.Outputs, tensor.Positions), cmp.Or(tensor.Find(r.Outputs, output), new(oip.Tensor))
	for i := range scores.Len() {
		products = append(products, scored{i, scores.Number(i)})
		if positions != nil {
			products[i].position = int(positions[i])
		}
	}
	return products
}

type expected struct {
	request        oip.Request
	output, stages string
	products       []scored
	fellBack       bool
}

func (e *expected) check(t *testing.T, name string, call caller) *oip.Response {
	t.Helper()
	r, err := call(e.request)
	if err != nil {
		t.Fatalf("%s by %s: %v", e.request.Model, name, err)
	}
	got := fmt.Sprint(parameter(r, "stages"), " ", parameter(r, "fallback"), read(r, e.output))
	if want := fmt.Sprint(e.stages, " ", fmt.Sprint(e.fellBack), e.products); got != want {
		t.Fatalf("%s by %s, top %d:\n got %s\nwant %s", e.request.Model, name, e.request.Top, got, want)
	}
	if last := e.stages[strings.LastIndex(e.stages, ",")+1:]; !strings.HasPrefix(last, parameter(r, "scored_by")+":") {
		t.Errorf("%s by %s: it is scored by %s, and its stages are %s", e.request.Model, name, parameter(r, "scored_by"), e.stages)
	}
	return r
}

func TestEveryAnswerEqualsWhatDirectCallsGive(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		_, m, callers := startReal(t)
		for seed := range uint64(15) {
			r := rand.New(rand.NewPCG(seed, 1))
			n := []int{1, 2, 40, 41, 1 + r.IntN(900)}[seed%5]
			l, top := draw(r, n), []int{0, 1, 1 + r.IntN(60)}[r.IntN(3)]
			light, k := l.byHand(m["light"], l.all(), 40), min(cmp.Or(top, 40), 40)
			for _, e := range []expected{
				{oip.Request{Model: "search", Inputs: l.own(), Top: top}, "scores", fmt.Sprintf("light/1:%d,heavy/1:%d", n, min(n, 40)), l.byHand(m["heavy"], light, k), false},
				{
					oip.Request{Model: "three", Inputs: l.own(), Top: top}, "scores", fmt.Sprintf("light/1:%d,heavy/1:%d,listwise/1:%d", n, min(n, 40), min(n, 9)),
					l.byHand(m["listwise"], l.byHand(m["heavy"], light, 9), cmp.Or(top, 7)), false,
				},
				{
					oip.Request{Model: "ranked", Inputs: l.ranking(), Top: top}, "scores", fmt.Sprintf("small/1:%d,large/1:%d", n, min(n, 40)),
					l.byHand(m["large"], l.byHand(m["small"], l.all(), 40), k), false,
				},
				{oip.Request{Model: "guarded", Inputs: l.ranking(), Top: top}, "scores", fmt.Sprint("large/1:", n), l.byHand(m["large"], l.all(), top), false},
				{oip.Request{Model: "unserved", Inputs: l.own(), Top: top}, "scores", fmt.Sprint("light/1:", n), light[:min(n, k, 5)], true},
				{oip.Request{Model: "light", Inputs: l.own()[:1], Top: top + 1}, "logit", fmt.Sprint("light/1:", n), l.byHand(m["light"], l.all(), top+1), false},
				{oip.Request{Model: "only-listwise", Inputs: l.own()[1:2], Top: top + 1}, "scores", fmt.Sprint("listwise/1:", n), l.byHand(m["listwise"], l.all(), top+1), false},
				{oip.Request{Model: "large", Inputs: l.ranking(), Top: top + 1}, "scores", fmt.Sprint("large/1:", n), l.byHand(m["large"], l.all(), top+1), false},
			} {
				for name, call := range callers {
					e.check(t, name, call)
				}
			}
		}
	})
}

func TestWhatACallerCanAskOfAPipeline(t *testing.T) {
	t.Parallel()
	var c *tiny.Cluster
	var m map[string]*model
	var callers map[string]caller
	l := draw(rand.New(rand.NewPCG(3, 3)), 300)
	light := l.byHand(newModels()["light"], l.all(), 40)
	run := func(name string, play func(*testing.T)) { // each in a cluster of its own
		t.Run(name, func(t *testing.T) {
			bubble.TestProcesses(t, func(t *testing.T) {
				c, m, callers = startReal(t)
				play(t)
			})
		})
	}

	run("other outputs have the best rows", func(t *testing.T) {
		e := expected{
			oip.Request{Model: "search", Inputs: l.own(), Outputs: []string{"echo", "positions"}, Top: 5}, "scores", "light/1:300,heavy/1:40", l.byHand(m["heavy"], light, 5), false,
		}
		want := rowsOf("echo", 5, func(i int) string { return l.title[e.products[i].position] })
		for name, call := range callers {
			if got := tensor.Find(e.check(t, name, call).Outputs, "echo"); got == nil || !reflect.DeepEqual(got.Raw, want.Raw) {
				t.Errorf("by %s: got %v, want %v", name, got, want)
			}
		}
	})

	run("classes are as Triton writes them", func(t *testing.T) {
		few := list{cheap: []float32{1.5, float32(math.NaN()), 30, float32(math.Inf(-1))}, dear: []float32{0, 1, 1, 2.5, 2, 2.5, 3, -1}}
		for want, r := range map[string]oip.Request{
			"[10.000000:2 0.500000:0 -inf:3 nan:1]":          {Model: "only-light", Inputs: few.own()[:1], Outputs: []string{"scores"}},
			"[2.500000:1 2.500000:2 1.000000:0 -1.000000:3]": {Model: "ranked", Inputs: few.ranking(), Outputs: []string{"scores"}},
			"[4:3 3:0 2:2 0:1]":                              {Model: "only-listwise", Inputs: few.own()[1:2], Outputs: []string{"scores"}},
		} {
			classes, _ := client.NewParameters(map[string]any{"classification": 9})
			r.SetOutputParameters(r.Outputs[0], classes)
			for _, name := range []string{"REST", "gRPC", "the proxy's gRPC"} {
				response, err := callers[name](r)
				if err != nil || len(response.Outputs) != 1 || fmt.Sprint(values[string](response.Outputs, r.Outputs[0])) != want {
					t.Errorf("%s by %s: got %+v, %v; want %s", r.Model, name, response, err, want)
				}
			}
		}
	})

	run("a mistake is named, and no fallback hides it", func(t *testing.T) {
		with := func(i int, other oip.Tensor) []oip.Tensor { return slices.Replace(l.own(), i, i+1, other) }
		for want, r := range map[string]oip.Request{
			`stage 1 (light): input "cheap" is missing`:                               {Model: "search", Inputs: l.own()[1:]},
			`stage 2 (heavy): input "history" is missing`:                             {Model: "search", Inputs: l.own()[:3]},
			`"cheap" and "title" are in the pipeline's per_row, and have 300 and 2`:   {Model: "search", Inputs: with(2, client.NewTensor("title", []string{"a", "b"}, 2))},
			`stage 2 (heavy): there is no output "other"`:                             {Model: "search", Inputs: l.own(), Outputs: []string{"other"}},
			`output "echo" is BYTES [-1], and to rank by it needs one number in each`: {Model: "heavy", Inputs: append(l.own()[1:], client.NewTensor("prior", l.cheap, 300, 1)), Top: 3, Outputs: []string{"echo"}},
			`it has the outputs ["echo" "click"]; name the one`:                       {Model: "heavy", Inputs: append(l.own()[1:], client.NewTensor("prior", l.cheap, 300, 1)), Top: 3},
			`there is no input "stock"; the pipeline's per_row has`:                   {Model: "search", Inputs: append(l.own(), client.NewTensor("stock", l.cheap, 300))},
			`the pipeline gives no output "click"`:                                    {Model: "search", Inputs: l.own(), Outputs: []string{"click"}},
			`none of the inputs in the pipeline's per_row`:                            {Model: "search", Inputs: l.own()[3:]},
			`the pipeline has no per_row, so it takes only ranking queries`:           {Model: "ranked", Inputs: l.own()},
			`top K needs to know which inputs have a row for each product`:            {Model: "listwise", Inputs: l.own()[1:2], Top: 3},
			`top K gives only the output that ranks`:                                  {Model: "heavy", Inputs: append(l.own()[1:], client.NewTensor("prior", l.cheap, 300, 1)), Top: 3, Outputs: []string{"click", "echo"}},
			"10000":                                                                   {Model: "search", Inputs: l.own(), Top: 10_001},
		} {
			for name, call := range callers {
				if _, err := call(r); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "invalid") {
					t.Errorf("by %s: got %v, want %s", name, err, want)
				}
			}
		}
	})

	run("it is described like a model", func(t *testing.T) {
		for path, want := range map[string]string{
			"search": `"name":"cheap" "name":"history" "name":"scores" "name":"positions"`, "search/config": `"dear" "positions"`, "search/ready": "", "unserved/ready": "",
		} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Dispatchers[0].HTTP+"/v2/models/"+path, nil)
			response, err := bubble.HTTP(t).Do(request)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(response.Body) // a short one lacks what is wanted
			response.Body.Close()
			lacks := func(word string) bool { return !strings.Contains(string(body), word) }
			if response.StatusCode != http.StatusOK || slices.ContainsFunc(strings.Fields(want), lacks) || !lacks("prior") {
				t.Errorf("%s: got %s %s", path, response.Status, body)
			}
		}
	})

	run("the fallback answers for a model that fails", func(t *testing.T) {
		m["heavy"].broken.Store(true)
		m["large"].broken.Store(true)
		l.dear[2*light[0].position] = brokenBy
		for _, e := range []expected{
			{oip.Request{Model: "search", Inputs: l.own(), Top: 5}, "scores", "light/1:300", light[:5], true},
			{oip.Request{Model: "guarded", Inputs: l.ranking()}, "scores", "small/1:300", l.byHand(m["small"], l.all(), 0), true},
		} {
			e.check(t, "gRPC", callers["gRPC"])
		}
	})
}
