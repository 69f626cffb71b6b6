// Package mockmodel is a model server for tests, with faults that can be turned on while it runs.
package mockmodel

import (
	"cmp"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/virtual/bubble"
)

// Features is how many features the model takes for each product.
const Features = 2

// The reasons that the server gives.
const (
	Missing = "a feature is missing"
	Lost    = "the device is lost"
)

// HangUp, in place of a status, closes the connection.
const HangUp = -1

// Fatal is a first feature that can bring the server down. See Habits.OnFatal.
const Fatal = -7

// Habits say how the server behaves. With none, it is sound, takes FP32, and names no version.
type Habits struct {
	Precision wire.Precision // of features and scores
	IDs       oip.Datatype   // of the products input, if it has one
	Binary    bool           // it takes raw tensors
	// Version is a number from 0 to 9 that is added to every score. Named and Listed put it in answers and metadata.
	Version       int
	Named, Listed bool

	Delay time.Duration // of every batch
	Cold  time.Duration // of the next batch only
	// ProductTime and QueryTime are added for each product and each query of a batch. With a QueryTime the model declares the inputs
	// request_bytes and request_index, and counts a batch's queries by the entries of the first.
	ProductTime, QueryTime time.Duration
	MaxProducts            int // in a batch, if it has a limit
	// OnMissing is its status for a batch that holds a NaN. With 0 it gives a score of NaN.
	OnMissing int
	// OnFatal is what a batch with a first feature of Fatal does to the server, after Dying. With HangUp the server exits.
	// With a status it becomes Broken. With 0 the batch is scored.
	OnFatal int
	Dying   time.Duration
	Struck  func() // if set, it is called as the dying begins
	// Broken is its status for every batch, or with FailEvery for one batch in so many. It still says that it is ready.
	Broken, FailEvery int
}

// Score is what a version of the model gives a product: its first feature, which may be any value, plus the version.
func Score(version int, first float64) float64 {
	if version == 0 {
		return first // adding 0 would change -0
	}
	return first + float64(version)
}

// Server is a running model server.
type Server struct {
	URL string // of the model

	mu       sync.Mutex
	habits   Habits
	batches  int
	crashed  bool
	listener *httptest.Server
}

// Start runs a server on loopback until the test ends.
func Start(t testing.TB, h Habits) *Server {
	s := &Server{habits: h}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", s.describe)
	mux.HandleFunc("POST /v2/models/m/infer", s.infer)
	s.listener = Serve(t, mux)
	s.URL = s.listener.URL + "/v2/models/m"
	return s
}

// Serve runs any handler until the test ends, at an address that no other test gets afterwards. In a test that package bubble
// has started, that is in its world.
func Serve(t testing.TB, h http.Handler) *httptest.Server {
	socket, err := bubble.Listen(t, "")
	if err != nil {
		t.Fatal(err)
	}
	listener := &httptest.Server{Listener: socket, Config: &http.Server{Handler: h, ReadHeaderTimeout: time.Minute}}
	listener.Start()
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	return listener
}

// Set changes the server's habits.
func (s *Server) Set(h Habits) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.habits = h
}

// Batches is how many batches have reached it.
func (s *Server) Batches() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.batches
}

// Crashed reports whether a batch has brought it down.
func (s *Server) Crashed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crashed
}

func (s *Server) crash(how int) {
	s.mu.Lock()
	s.crashed, s.habits.Broken = true, how
	s.mu.Unlock()
	if how == HangUp {
		_ = s.listener.Listener.Close() // it fails only if it is closed
		s.listener.CloseClientConnections()
	}
}

const requestBytes = "request_bytes"

// timeOf returns how long a batch takes. The features come first.
func (h *Habits) timeOf(inputs []oip.Tensor) time.Duration {
	takes := h.Delay + h.Cold + h.ProductTime*time.Duration(inputs[0].Shape[0])
	for _, in := range inputs {
		if in.Name == requestBytes {
			takes += h.QueryTime * time.Duration(in.Shape[0])
		}
	}
	return takes
}

func (h *Habits) version() string { return string(rune('0' + h.Version)) }

func (s *Server) describe(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	h := s.habits
	s.mu.Unlock()
	tensor := func(name string, datatype oip.Datatype, shape ...int) any {
		return map[string]any{"name": name, "datatype": datatype, "shape": shape}
	}
	inputs := []any{tensor("features", oip.Float(h.Precision), -1, Features)}
	if h.IDs != "" {
		inputs = append(inputs, tensor("products", h.IDs, -1))
	}
	if h.QueryTime > 0 {
		inputs = append(inputs, tensor(requestBytes, "BYTES", -1), tensor("request_index", "INT32", -1))
	}
	metadata := map[string]any{"inputs": inputs, "outputs": []any{tensor("scores", oip.Float(h.Precision), -1)}}
	if h.Listed {
		metadata["versions"] = []string{h.version()}
	}
	if h.Binary {
		metadata["extensions"] = []string{"binary_tensor_data"}
	}
	_ = json.NewEncoder(w).Encode(metadata) // it fails only if the client has gone
}

func (s *Server) infer(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // a short one doesn't parse
	s.mu.Lock()
	s.batches++
	h, batch := s.habits, s.batches
	s.habits.Cold = 0
	s.mu.Unlock()
	refuse := func(status int, why string) {
		if status == HangUp {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(map[string]string{"error": why}) // as above
	}
	request, err := oip.ReadRequest(r.Header, body)
	if err != nil || request.Inputs[0].Datatype != oip.Float(h.Precision) {
		refuse(http.StatusBadRequest, "the request is not as the metadata says")
		return
	}
	scores, missing := oip.Tensor{Name: "scores", Datatype: oip.Float(h.Precision), Shape: request.Inputs[0].Shape[:1]}, false
	fatal := false
	for row := range slices.Chunk(request.Inputs[0].Raw, Features*h.Precision.Bytes()) {
		first := h.Precision.Value(row)
		scores.Raw, missing = h.Precision.Append(scores.Raw, Score(h.Version, first)), missing || math.IsNaN(first)
		fatal = fatal || first == Fatal
	}
	switch {
	case h.Broken != 0 && batch%cmp.Or(h.FailEvery, 1) == 0:
		refuse(h.Broken, Lost)
	case fatal && h.OnFatal != 0:
		if h.Struck != nil {
			h.Struck()
		}
		time.Sleep(h.Dying)
		s.crash(h.OnFatal)
		refuse(h.OnFatal, Lost)
	case h.MaxProducts > 0 && scores.Len() > h.MaxProducts:
		refuse(http.StatusBadRequest, "the batch is too large")
	case missing && h.OnMissing != 0:
		refuse(h.OnMissing, Missing)
	default:
		select {
		case <-r.Context().Done():
		case <-time.After(h.timeOf(request.Inputs)):
		}
		response := oip.Response{Model: "m", Outputs: []oip.Tensor{scores}}
		if h.Named {
			response.Version = h.version()
		}
		_, _ = w.Write(response.Write(w.Header(), request.Binary)) // as above
	}
}
