package oipbackend

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/worker"
	"larkspur/lab/virtual"
)

type (
	metadata = oip.Metadata
	declared = tensor.Spec
)

// server scores a product as the sum of everything in its row.
type server struct {
	metadata
	binary        bool
	down, clipped atomic.Bool
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch path := r.URL.Path; {
	case s.down.Load():
		http.Error(w, "out of memory", http.StatusServiceUnavailable)
	case path == "/v2" && s.binary:
		_, _ = io.WriteString(w, `{"extensions": ["binary_tensor_data"]}`)
	case r.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(s.metadata)
	default:
		body, _ := io.ReadAll(r.Body)
		request, err := oip.ReadRequest(r.Header, body)
		if err != nil || request.Binary != s.binary {
			http.Error(w, "bad request", http.StatusBadRequest)
			return
		}
		scores := sumRows(request.Inputs)
		if s.clipped.Load() {
			scores = scores[1:]
		}
		out := oip.Tensor{Name: append(request.Outputs, "predict")[0], Datatype: oip.Float32, Shape: []int64{int64(len(scores))}, Raw: floats(nil, scores...)}
		_, _ = w.Write((&oip.Response{Outputs: []oip.Tensor{out}}).Write(w.Header(), s.binary))
	}
}

func sumRows(inputs []oip.Tensor) []float32 {
	sums := make([]float32, inputs[0].Shape[0])
	for _, t := range inputs {
		var values []float32
		if p, err := t.Precision(); err == nil {
			for v := range slices.Chunk(t.Raw, p.Bytes()) {
				values = append(values, float32(p.Value(v)))
			}
		}
		ids, _ := t.AppendUint64s(nil)
		for _, id := range ids {
			values = append(values, float32(id))
		}
		for i, v := range values {
			sums[i*len(sums)/len(values)] += v
		}
	}
	return sums
}

func floats(b []byte, values ...float32) []byte {
	for _, v := range values {
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(v))
	}
	return b
}

// merged holds two shoppers' products, with IDs of both widths.
var merged = []wire.Rows{
	{Shopper: 100, Count: 2, Format: wire.Format{IDBytes: 4, Features: 2}, IDs: []byte{10, 0, 0, 0, 20, 0, 0, 0}, Features: floats(nil, 1, 0.5, 2, 0.25)},
	{Shopper: 200, Count: 1, Format: wire.Format{IDBytes: 8, Features: 2}, IDs: []byte{30, 0, 0, 0, 0, 0, 0, 0}, Features: floats(nil, 3, 0.125)},
}

func connect(t *testing.T, s *server, names Names) (*Model, error) {
	t.Helper()
	listener := httptest.NewServer(s)
	t.Cleanup(listener.Close)
	return Connect(t.Context(), listener.URL+"/v2/models/m?per_row=*", names)
}

func TestMergedBatchReachesTheModelRowByRow(t *testing.T) {
	everything := metadata{
		Inputs:  []declared{{Name: "user", Datatype: oip.Int64, Shape: []int64{-1, 1}}, {Name: "products", Datatype: oip.Uint32, Shape: []int64{-1}}, {Name: "input__0", Datatype: oip.Float64, Shape: []int64{-1, 2}}},
		Outputs: []declared{{Name: "output__0"}},
	}
	for name, c := range map[string]struct {
		server *server
		names  Names
		want   []float32
	}{
		"binary":      {&server{metadata: everything, binary: true}, Names{Shopper: "user"}, []float32{111.5, 122.25, 233.125}},
		"JSON":        {&server{metadata: everything}, Names{Shopper: "user"}, []float32{111.5, 122.25, 233.125}},
		"no metadata": {&server{}, Names{Features: "x"}, []float32{1.5, 2.25, 3.125}},
		"an order":    {&server{}, Names{Order: "features,shopper,products"}, []float32{111.5, 22.25, 233.125}}, // each call has its shopper once
	} {
		t.Run(name, func(t *testing.T) {
			m, err := connect(t, c.server, c.names)
			if err == nil {
				m, err = m.Probe(t.Context(), 100, &Trial{Features: []float64{0, 0}})
			}
			if err != nil {
				t.Fatal(err)
			}
			got, _, err := m.Score(t.Context(), merged)
			if err != nil || m.Check(merged) != nil || !slices.Equal(got, floats(nil, c.want...)) {
				t.Fatalf("got %x, %v; want %v", got, err, c.want)
			}
		})
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	expect := func(err error, cause string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	for cause, inputs := range map[string][]declared{
		`"age" is none of`:  {{Name: "age", Datatype: oip.Int32, Shape: []int64{-1}}},
		"not BYTES":         {{Name: "products", Datatype: "BYTES", Shape: []int64{-1}}},
		"not FP32 [-1 2 2]": {{Name: "x", Datatype: oip.Float32, Shape: []int64{-1, 2, 2}}},
	} {
		_, err := connect(t, &server{metadata: metadata{Inputs: inputs}}, Names{Scores: "scores"})
		expect(err, cause)
	}
	_, err := Connect(t.Context(), "ranker", Names{})
	expect(err, "not a model's URL")

	s := &server{metadata: metadata{Inputs: []declared{{Name: "shopper", Datatype: oip.Int32, Shape: []int64{-1}}, {Name: "x", Datatype: oip.Float32, Shape: []int64{-1, 2}}}}}
	m, err := connect(t, s, Names{})
	if err != nil {
		t.Fatal(err)
	}
	expect(m.Check([]wire.Rows{{Count: 1, Format: wire.Format{IDBytes: 4, Features: 3}}}), "these have 3 features")
	huge := merged[1]
	huge.Shopper = 1 << 31
	_, _, err = m.Score(t.Context(), []wire.Rows{huge})
	expect(err, "doesn't fit")
	s.clipped.Store(true)
	_, _, err = m.Score(t.Context(), merged)
	expect(err, "each of 3 products")
	s.down.Store(true)
	_, _, err = m.Score(t.Context(), merged)
	expect(err, "out of memory")
}

// caller is a dispatcher that sends one batch at each Attach. It never beats, so a live worker keeps attaching anew.
type caller struct {
	attached bool
	scores   [][]byte
}

func (*caller) Opened(node.Conn)          {}
func (d *caller) Closed(node.Conn, error) { d.attached = false }

func (d *caller) Frame(c node.Conn, kind byte, body []byte) {
	var r wire.Result
	switch {
	case kind == wire.KindHello:
		wire.SendHeartbeat(c, wire.KindWelcome, 0)
	case kind == wire.KindAttach:
		d.attached = true
		(&wire.Batch{StartBy: node.Never, Parts: merged}).Send(c)
	case kind == wire.KindResult && r.Parse(body) == nil:
		d.scores = append(d.scores, slices.Clone(r.Body))
	}
}

func TestMachineIsInThePoolOnlyWhileItsModelIsReady(t *testing.T) {
	s, d, w := &server{}, &caller{}, virtual.NewWorld(1)
	model, err := connect(t, s, Names{Features: "x"})
	if err != nil {
		t.Fatal(err)
	}
	addr, err := w.Start(node.Peer{Role: node.Dispatcher, Name: "d"}).Listen("", func(node.Conn) node.Handler { return d })
	if err != nil {
		t.Fatal(err)
	}
	env := w.Start(node.Peer{Role: node.Worker, Name: "m"})
	profile := &catalog.Type{Name: "box", Slots: 1, Curve: catalog.Curve{{Products: 10, Time: time.Millisecond}}}
	m := Serve(env, model, profile, Trial{Features: []float64{0, 0}}, worker.Options{Membership: config.Membership{Dispatchers: []config.Dispatcher{{Name: "d", Addr: addr}}}})
	for _, down := range []bool{false, true, false} {
		s.down.Store(down)
		w.RunFor(2 * pollEvery)
		d.scores = nil
		if served := w.RunUntil(2*time.Second, func() bool { return len(d.scores) > 0 }); served == down {
			t.Fatalf("down: %v; served: %v", down, served)
		}
		if !down && !slices.Equal(d.scores[0], floats(nil, 1.5, 2.25, 3.125)) {
			t.Fatalf("scores: %x", d.scores[0])
		}
	}
	m.Stop(env.Exit)
	w.RunFor(time.Second)
	if env.Alive() || d.attached {
		t.Fatalf("after Stop, alive: %v; attached: %v", env.Alive(), d.attached)
	}
}
