package logfile_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/predlog/logfile"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
	"larkspur/lab/virtual/kernel"
)

// These tests run in virtual time. As in every test, a buffer is overwritten once it is released.

// keepVariable names a folder in which to leave a log, and what its callers saw, for other readers of Parquet.
const keepVariable = "LARKSPUR_KEEP_LOG"

const deadline = 500 * time.Millisecond

// shop is a cluster whose dispatchers log to one folder, and its callers.
type shop struct {
	*tiny.Cluster
	t       *testing.T
	dir     string
	share   float64
	logs    []*predlog.Log
	writers []*logfile.Writer
	callers []caller

	mu      sync.Mutex
	counted config.Logged // by the leader
	want    map[string]logfile.Row
}

func openShop(t *testing.T, o tiny.Options, share float64, through func(io.Writer) io.Writer) *shop {
	s := &shop{t: t, dir: t.TempDir(), share: share, want: map[string]logfile.Row{}}
	o.Log = func(dispatcher string) *predlog.Log {
		log, w := start(t, share, logfile.Options{Dir: s.dir, Dispatcher: dispatcher, Through: through})
		s.logs, s.writers = append(s.logs, log), append(s.writers, w)
		return log
	}
	o.Summarized = func(summary *config.Summary) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.counted.Add(summary.Logged)
	}
	s.Cluster = tiny.Start(t, o)
	s.callers = callersOf(t, s.Cluster)
	return s
}

// each has every caller send so many requests, all at once. It notes the row that each should have.
func (s *shop) each(requests int, draw func(r *rand.Rand) (request oip.Request, model, arm string)) {
	time.Sleep(5 * time.Second) // for every way in to learn of every machine
	var all sync.WaitGroup
	for i, c := range s.callers {
		all.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for n := range requests {
				r, model, arm := draw(random)
				r.ID, r.Timeout = fmt.Sprintf("qüery-%d-%d", i, n), deadline
				if n%10 == 9 && model == "ranker" {
					r.ID = ""
				}
				sent := time.Now()
				response, err := c.call(r)
				if err == nil {
					r.ID = response.ID // which may have been generated
				}
				want := rowFor(&r, response, err)
				want.Time, want.LatencyUS = sent.UnixMicro(), time.Since(sent).Microseconds()
				want.Model, want.Arm, want.Protocol, want.SampleShare = model, arm, c.protocol, s.share
				if c.protocol == predlog.Native || c.protocol == predlog.Proxy {
					want.ID = ""
				}
				s.note(want)
				if n%10 == 0 && want.Outcome != "" {
					if _, err := s.callers[1].call(r); err == nil {
						s.t.Errorf("%s got a second response", r.ID)
					}
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	all.Wait()
}

func (s *shop) note(want logfile.Row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// This is the rule that the manual gives callers.
	if start, _ := strconv.ParseUint(want.IDHash[:16], 16, 64); want.Outcome != "" && float64(start) < s.share*(1<<64) {
		s.want[want.IDHash] = want
	}
}

func tensorsOf(list []oip.Tensor, but ...string) (logged []logfile.Tensor) {
	for _, t := range list {
		if !slices.Contains(but, t.Name) {
			logged = append(logged, logfile.Tensor{Name: t.Name, Datatype: string(t.Datatype), Shape: t.Shape, Data: slices.Clone(t.Raw)})
		}
	}
	return logged
}

// rowFor describes a query as its caller saw it. The outcome is empty if it got no response.
func rowFor(r *oip.Request, response *oip.Response, err error) logfile.Row {
	hash := sha256.Sum256([]byte(r.ID))
	row := logfile.Row{ID: r.ID, IDHash: hex.EncodeToString(hash[:12]), DeadlineUS: deadline.Microseconds(), Shopper: wire.Key(r.ID)}
	row.Inputs, row.Size = tensorsOf(r.Inputs, "shopper", "products"), int32(r.Inputs[0].Rows())
	if isRanking(r) {
		row.Shopper, row.Products = values[uint64](r.Inputs, "shopper")[0], values[uint64](r.Inputs, "products")
	}
	for p := range r.Parameters.All() {
		row.Parameters = append(row.Parameters, logfile.Parameter{Of: "request", Name: p.Name, Value: p.Value})
	}
	if err != nil {
		for text, outcome := range map[string]string{"overloaded": "overloaded", "deadline exceeded": "deadline_exceeded", "model error": "model_error"} {
			if strings.Contains(err.Error(), text) {
				row.Outcome = outcome
			}
		}
		return row
	}
	row.Outcome, row.ScoredBy = "predicted", parameter(response, "scored_by")
	row.Shrunk, row.Fallback = parameter(response, "shrunk") == "true", parameter(response, "fallback") == "true"
	for stage := range strings.SplitSeq(cmp.Or(parameter(response, "stages"), fmt.Sprint(row.ScoredBy, ":", row.Size)), ",") {
		words := strings.FieldsFunc(stage, func(c rune) bool { return c == '/' || c == ':' })
		products, _ := strconv.Atoi(words[2])
		row.Stages = append(row.Stages, logfile.Stage{Model: words[0], Version: words[1], Products: int32(products)})
	}
	scores := values[float32](response.Outputs, tensor.Scores)
	row.Scores, row.Positions = listOf(len(scores), func(i int) float64 { return float64(scores[i]) }), values[int32](response.Outputs, tensor.Positions)
	if !isRanking(r) {
		row.Outputs = tensorsOf(response.Outputs, tensor.Positions)
	}
	if value := parameter(response, "trained"); value != "" {
		row.Parameters = append(row.Parameters, logfile.Parameter{Of: "response", Name: "trained", Value: value})
	}
	return row
}

// close stops the writers, and returns the rows.
func (s *shop) close() []logfile.Row {
	time.Sleep(time.Second)
	for i, w := range s.writers {
		w.Close()
		if held := s.logs[i].Held(); held != 0 {
			s.t.Errorf("a log still holds %d bytes", held)
		}
	}
	time.Sleep(time.Second) // for the last summary
	return readRows(s.t, s.dir)
}

// check requires the log to have the wanted rows, and no others. It returns how many there are of each kind.
func (s *shop) check() (kinds map[string]int) {
	rows, seen := s.close(), map[string]bool{}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(rows) != len(s.want) || s.counted != (config.Logged{Written: uint64(len(rows))}) {
		s.t.Errorf("the log has %d rows and should have %d, and the leader has counted %+v", len(rows), len(s.want), s.counted)
	}
	kinds = map[string]int{}
	for _, got := range rows {
		want, near := s.want[got.IDHash], (20 * time.Millisecond).Microseconds()
		arrived := got.Time
		if got.Protocol == predlog.Native || got.Protocol == predlog.Proxy { // a virtual node's calendar starts in 1970, and its gateway's doesn't
			arrived += kernel.Epoch.UnixMicro()
		}
		inOrder := arrived > want.Time-near && arrived < want.Time+near && got.LatencyUS >= 0 && got.LatencyUS < want.LatencyUS+near
		if !inOrder || !strings.HasPrefix(got.Dispatcher, "dispatcher-") || seen[got.IDHash] {
			s.t.Fatalf("%s, sent at %d for %d µs, is logged at %d for %d by %q; logged before: %v", got.IDHash, want.Time, want.LatencyUS, got.Time, got.LatencyUS, got.Dispatcher, seen[got.IDHash])
		}
		want.Time, want.LatencyUS, want.Dispatcher, seen[got.IDHash] = got.Time, got.LatencyUS, got.Dispatcher, true
		s.want[got.IDHash] = want
		if a, b := describe(got), describe(want); a != b {
			s.t.Fatalf("the log has\n%.2000s\nand its caller saw\n%.2000s", a, b)
		}
		for _, kind := range []string{got.Protocol + " " + got.Outcome, got.Model, got.ScoredBy, fmt.Sprint("fallback ", got.Fallback)} {
			kinds[kind]++
		}
	}
	return kinds
}

func describe(r logfile.Row) string { return fmt.Sprintf("%+v", r) }

func (s *shop) requireKinds(kinds map[string]int, outcomes []string, others ...string) {
	for _, c := range s.callers {
		for _, outcome := range outcomes {
			others = append(others, c.protocol+" "+outcome)
		}
	}
	for _, kind := range others {
		if kinds[kind] == 0 {
			s.t.Errorf("no row has %q: %v", kind, kinds)
		}
	}
}

// drawSize is mostly small, and now and then large enough for its buffers to be shared, and for it to be split.
func drawSize(r *rand.Rand) int { return 1 + r.IntN([]int{5, 60, 60, 3000}[r.IntN(4)]) }

func drawFloats(r *rand.Rand, name string, rows, width int) oip.Tensor {
	return client.NewTensor(name, listOf(rows*width, func(int) float32 { return float32(r.IntN(1000)) / 8 }), rows, width)
}

func drawRanking(r *rand.Rand, model string, width int) oip.Request {
	n, idBits := drawSize(r), []int{20, 64}[r.IntN(2)]
	inputs := []oip.Tensor{
		client.NewTensor("products", listOf(n, func(int) uint64 { return r.Uint64() >> (64 - idBits) }), n), client.NewTensor("shopper", []uint64{r.Uint64()}, 1),
	}
	if width > 0 {
		inputs = append(inputs, drawFloats(r, "features", n, width))
	}
	return oip.Request{Model: model, Inputs: inputs, Top: r.IntN(2) * r.IntN(20)}
}

// drawSimulated is for tiny.Options.Models.
func drawSimulated(s *shop) func(*rand.Rand) (oip.Request, string, string) {
	var ranker *config.Model
	bubble.Of(s.t).Do(func() { ranker = &s.Dispatchers[0].Role.ConfigSnapshot().Models[0] })
	return func(r *rand.Rand) (oip.Request, string, string) {
		if r.IntN(4) == 0 {
			request := drawRanking(r, "ads", 1)
			history := listOf(1+r.IntN(9000), func(int) uint8 { return uint8(r.Uint32()) })
			request.Inputs = append(request.Inputs, client.NewTensor("request_bytes", history, len(history)))
			return request, "ads", "ads/1"
		}
		request := drawRanking(r, []string{"ranker", "two-tower"}[r.IntN(2)], 0)
		request.Version = []string{"", "", "2"}[r.IntN(3)]
		return request, "ranker", "ranker/" + ranker.VersionFor(values[uint64](request.Inputs, "shopper")[0]).Version
	}
}

func TestEachSampledQueryIsLoggedOnceWithItsVersionAndArm(t *testing.T) {
	for _, share := range []float64{1, 0.3} {
		bubble.Test(t, func(t *testing.T) {
			s := openShop(t, tiny.Options{Models: true}, share, nil)
			s.each(40, drawSimulated(s))
			s.requireKinds(s.check(), []string{"predicted"}, "two-tower/1", "ranker/2", "ads/1")
			if got := float64(len(s.want)) / float64(40*len(s.callers)); got < 0.7*share || got > 1.3*share {
				t.Errorf("%v of the queries are logged, and %v should be", got, share)
			}
		})
	}
}

func TestARefusalIsLoggedAsOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openShop(t, tiny.Options{Models: true, BatchTime: 2 * deadline}, 1, nil)
		s.each(5, func(r *rand.Rand) (oip.Request, string, string) { return drawRanking(r, "ads", 1), "ads", "ads/1" })
		if kinds := s.check(); kinds["ads"] != 5*len(s.callers) || kinds["ads/1"] > 0 {
			t.Errorf("the rows are %v, and each should be a refusal", kinds)
		}
	})
}

// server is a model server. It scores a product by its first input, and fails on any batch that has brokenBy there if it is fragile.
type server struct {
	name    string
	inputs  []tensor.Spec
	fragile bool
}

const brokenBy = 12345

func (m *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	outputs := []tensor.Spec{{Name: tensor.Scores, Datatype: tensor.Float32, Shape: []int64{-1}}}
	if len(m.inputs) > 1 {
		outputs = append(outputs, tensor.Spec{Name: "echo", Datatype: tensor.Bytes, Shape: []int64{-1}})
	}
	if r.Method == http.MethodGet {
		_ = json.NewEncoder(w).Encode(map[string]any{"name": m.name, "inputs": m.inputs, "outputs": outputs, "extensions": []string{"binary_tensor_data"}})
		return
	}
	body, _ := io.ReadAll(r.Body) // a short one doesn't parse
	request, err := oip.ReadRequest(r.Header, body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	features := values[float32](request.Inputs, m.inputs[0].Name)
	if m.fragile && slices.Contains(features, brokenBy) {
		http.Error(w, "the device is lost", http.StatusInternalServerError)
		return
	}
	n := len(features) / 2
	response := oip.Response{Model: m.name, Version: "1", Parameters: []oip.Parameter{{Name: "trained", Value: "on Monday"}}}
	response.Outputs = []oip.Tensor{client.NewTensor(tensor.Scores, listOf(n, func(i int) float32 { return features[2*i+len(m.name)%2] / 3 }), n)}
	if titles := values[string](request.Inputs, "title"); titles != nil && !slices.Equal(request.Outputs, []string{tensor.Scores}) {
		response.Outputs = append(response.Outputs, client.NewTensor("echo", titles, n))
	}
	_, _ = w.Write(response.Write(w.Header(), request.Binary)) // it fails only if the worker has gone
}

func TestARowHasWhatItsCallerSentAndGotFromRealModels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openShop(t, tiny.Options{RealModel: true, Features: 2, Deadline: deadline, Pipelines: []config.Pipeline{
			{Name: "search", Stages: []config.Stage{{Model: "light"}, {Model: "dear", Best: 30}}, Fallback: "light", PerRow: []string{"x", "title"}},
			{Name: "ranked", Stages: []config.Stage{{Model: "small"}, {Model: "huge", Best: 30}}},
		}}, 1, nil)
		pair := func(name string) tensor.Spec {
			return tensor.Spec{Name: name, Datatype: tensor.Float32, Shape: []int64{-1, 2}}
		}
		for _, m := range []*server{
			{name: "light", inputs: []tensor.Spec{pair("x")}}, {name: "small", inputs: []tensor.Spec{pair("features")}}, {name: "huge", inputs: []tensor.Spec{pair("features")}},
			{name: "dear", inputs: []tensor.Spec{pair("x"), {Name: "title", Datatype: tensor.Bytes, Shape: []int64{-1}}}, fragile: true},
		} {
			s.AddServer(mockmodel.Serve(t, m).URL + "/v2/models/" + m.name + "?per_row=*")
		}
		parameters, _ := client.NewParameters(map[string]any{"page": "söka", "boost": 1.5})
		s.each(40, func(r *rand.Rand) (request oip.Request, model, arm string) {
			model = []string{"small", "ranked", "dear", "search"}[r.IntN(4)]
			request = drawRanking(r, model, 2)
			if n := request.Inputs[0].Rows(); model == "dear" || model == "search" {
				titles := listOf(n, func(int) string { return strings.Repeat("é", r.IntN(30)) })
				request.Inputs = []oip.Tensor{drawFloats(r, "x", n, 2), client.NewTensor("title", titles, n)}
				if n < 5 && r.IntN(2) == 0 {
					request.Inputs[0] = client.NewTensor("x", slices.Repeat([]float32{brokenBy, float32(r.Uint32())}, n), n, 2)
				}
			}
			if r.IntN(2) == 0 {
				request.Parameters = parameters
			}
			return request, model, cmp.Or(map[string]string{"search": "light/1,dear/1", "ranked": "small/1,huge/1"}[model], model+"/1")
		})
		s.requireKinds(s.check(), []string{"predicted"}, "small/1", "huge/1", "dear/1", "search", "ranked", "fallback true")
		if dir := os.Getenv(keepVariable); dir != "" {
			s.keep(dir)
		}
	})
}

// keep copies the log to a folder, beside a draft that was cut short, and writes what the callers saw as JSON.
func (s *shop) keep(dir string) {
	want, err := json.Marshal(s.want)
	must(s.t, err, os.CopyFS(filepath.Join(dir, "log"), os.DirFS(s.dir)), os.WriteFile(filepath.Join(dir, "callers.json"), want, 0o600))
	must(s.t, os.WriteFile(filepath.Join(dir, "log", abandonedDraft), []byte("PAR1 and no more"), 0o600))
}

func TestADiskThatHangsDelaysNoQuery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const requests, batchTime = 55, 5 * time.Millisecond // with a megabyte each, they are more than both logs hold
		disk := &disk{hung: make(chan struct{})}
		s := openShop(t, tiny.Options{Features: 500, BatchTime: batchTime}, 1, disk.through)
		s.callers = slices.DeleteFunc(s.callers, func(c caller) bool { return c.protocol == predlog.REST || c.protocol == predlog.Proxy })
		inputs := []oip.Tensor{
			client.NewTensor("products", make([]uint64, 500), 500), client.NewTensor("shopper", []uint64{7}, 1), client.NewTensor("features", make([]float32, 500*500), 500, 500),
		}
		s.each(requests, func(*rand.Rand) (oip.Request, string, string) {
			return oip.Request{Model: "ranker", Inputs: inputs}, "", ""
		})
		for _, log := range s.logs {
			if log.Held() > predlog.MaxHeldBytes {
				t.Errorf("a log holds %d bytes", log.Held())
			}
		}
		close(disk.hung)
		rows := s.close()
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, want := range s.want {
			if want.Outcome != "predicted" || want.LatencyUS > (deadline/5).Microseconds() {
				t.Fatalf("a query was %s after %d µs", want.Outcome, want.LatencyUS)
			}
		}
		c, queries := s.counted, requests*len(s.callers)
		repeats := int(c.Written+c.NoMemory) - queries // a query that finds no room is counted before it turns out to be one
		if len(s.want) != queries || c.Written != uint64(len(rows)) || repeats < 0 || repeats > 6*len(s.callers) || c.NoMemory == 0 {
			t.Errorf("of %d answers the log has %d, and the leader has counted %+v", len(s.want), len(rows), c)
		}
	})
}
