package oipbackend_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
)

// script is a model server's behaviour.
type script struct {
	name, version   string // in its metadata and its answers
	inputs, outputs []tensor.Spec
	model           func(inputs []oip.Tensor) []oip.Tensor
	// before may answer a request itself, and reports whether it has.
	before func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool
}

// scripted is a running server, whose script can be changed.
type scripted struct {
	atomic.Pointer[script]
	url   string
	calls atomic.Int64
}

func serve(t *testing.T, s script) *scripted {
	server := new(scripted)
	server.Store(&s)
	server.url = mockmodel.Serve(t, server).URL + "/v2/models/" + s.name
	return server
}

func (server *scripted) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s, request := server.Load(), new(oip.Request)
	if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
		server.calls.Add(1)
		request, _ = oip.ReadRequest(r.Header, body)
	}
	switch {
	case request == nil || (s.before != nil && s.before(w, r, request.Inputs)):
	case r.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(oip.Metadata{Name: s.name, Inputs: s.inputs, Outputs: s.outputs})
	default:
		time.Sleep(2 * time.Millisecond) // so that queries gather
		_, _ = w.Write((&oip.Response{Model: s.name, Version: s.version, Outputs: s.model(request.Inputs)}).Write(w.Header(), false))
	}
}

func declare(name string, d tensor.Datatype, shape ...int64) tensor.Spec {
	return tensor.Spec{Name: name, Datatype: d, Shape: shape}
}

// firsts returns the first of each row's two features.
func firsts(inputs []oip.Tensor) (values []float32) {
	t := tensor.Find(inputs, "features")
	for i := 0; i < t.Len(); i += 2 {
		values = append(values, float32(oip.FloatAt(t, i)))
	}
	return values
}

func scoresOf(values []float32) []oip.Tensor {
	return []oip.Tensor{client.NewTensor("scores", values, len(values))}
}

// scaled is a model that multiplies each product's first feature by a weight.
func scaled(weight float32) script {
	return script{
		name: "m", version: "1", inputs: []tensor.Spec{declare("features", oip.Float32, -1, 2)}, outputs: []tensor.Spec{declare("scores", oip.Float32, -1)},
		model: func(inputs []oip.Tensor) []oip.Tensor {
			values := firsts(inputs)
			for i := range values {
				values[i] *= weight
			}
			return scoresOf(values)
		},
	}
}

// failOn makes a server answer that way to any call with a first feature of -7.
func (s script) failOn(answer func(w http.ResponseWriter)) script {
	s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		for i := 0; r.Method == http.MethodPost && i < inputs[0].Len(); i += 2 {
			if oip.FloatAt(&inputs[0], i) == -7 {
				answer(w)
				return true
			}
		}
		return false
	}
	return s
}

// features returns rows whose first features count up from a value.
func features(from float32, rows int) oip.Tensor {
	values := make([]float32, 2*rows)
	for i := range rows {
		values[2*i] = from + float32(i)
	}
	return client.NewTensor("features", values, rows, 2)
}

func ranking(t oip.Tensor) client.Query {
	values, _ := client.Values[float32]([]oip.Tensor{t}, t.Name)
	return client.Query{Shopper: 5, Products: make([]uint64, t.Rows()), Features: values}
}

// front is a cluster of one cell in front of those models.
type front struct {
	*testing.T
	cluster *tiny.Cluster
	client  *client.Client
}

func newFront(t *testing.T, urls ...string) *front { return newFrontOf(t, tiny.Options{}, urls...) }

func newFrontOf(t *testing.T, o tiny.Options, urls ...string) *front {
	o.Features, o.RealModel, o.Deadline = 2, true, cmp.Or(o.Deadline, patience)
	f := &front{T: t, cluster: tiny.Start(t, o)}
	f.cluster.Dispatchers[1].Kill()
	for _, url := range urls {
		f.cluster.AddServer(url)
	}
	f.client = dial(t, f.cluster.Dispatchers[0].Addr, patience)
	return f
}

// newBriskFront is newFront for a test in which a query runs out of time.
func newBriskFront(t *testing.T, urls ...string) *front {
	f := newFrontOf(t, tiny.Options{Deadline: tiny.Deadline}, urls...)
	f.client = dial(t, f.cluster.Dispatchers[0].Addr, 5*time.Second)
	return f
}

// own returns the outputs for a model's own tensors.
func (f *front) own(inputs ...oip.Tensor) ([]oip.Tensor, error) {
	r, err := f.client.Score(f.Context(), client.Query{Inputs: inputs})
	return r.Outputs, err
}

// once is own with the whole result.
func (f *front) once(inputs ...oip.Tensor) (client.Result, error) {
	return f.client.Score(f.Context(), client.Query{Inputs: inputs})
}

// rank returns a ranking query's scores as a tensor.
func (f *front) rank(t oip.Tensor) ([]oip.Tensor, error) {
	r, err := f.client.Score(f.Context(), ranking(t))
	return scoresOf(r.Scores), err
}

// await waits until a model's own tensors get an answer, or one that it is invalid.
func (f *front) await(inputs ...oip.Tensor) *front {
	f.Helper()
	tiny.Eventually(f, "the model is served", func() bool {
		_, err := f.own(inputs...)
		return f.cluster.Dispatchers[0].Gateway.Ready() && (err == nil || errors.Is(err, client.ErrInvalid))
	})
	return f
}

// together runs that many at once.
func together(n int, do func(i int)) {
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { do(i) })
	}
	wg.Wait()
}

func (f *front) expect(what string, want, got []oip.Tensor, err error) {
	f.Helper()
	if err != nil || !reflect.DeepEqual(got, want) {
		f.Errorf("%s: got %.100v, %v; want %.100v", what, brief(got), err, brief(want))
	}
}

func brief(tensors []oip.Tensor) (list []any) {
	for _, t := range tensors {
		first := math.NaN()
		if t.Datatype.Float() && t.Len() > 0 {
			first = oip.FloatAt(&t, 0)
		}
		list = append(list, t.Name, t.Datatype, t.Shape, first)
	}
	return list
}
