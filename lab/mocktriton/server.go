package mocktriton

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/loopback"
)

// Dialect says whose habits a server has.
type Dialect string

// The dialects. Only Triton states configurations, and goes on unloading after it has answered.
const (
	Triton Dialect = ""
	// KServe serves no index, and its gRPC load and unload have the model in field 1. Both raise an error once they have worked.
	KServe Dialect = "kserve"
	// MLServer loads every version in a model's folder, again at each load, and lists no extensions.
	MLServer Dialect = "mlserver"
)

var extensions = map[Dialect][]string{
	Triton: {"model_repository", "model_configuration", "binary_tensor_data"},
	KServe: {"model_repository_extension"},
}

func (d Dialect) name() string { return cmp.Or(string(d), "triton") }

// Options describe a server.
type Options struct {
	Repository Repository
	Dialect    Dialect
	// Blocks makes every call wait while a model loads, as on a server that loads on its only thread.
	Blocks bool
	// Download, if it is set, is called as each version is read. It may take its time, or fail the load.
	Download func(model string, version int) error
	// UnloadTakes is how long a version keeps its memory after its unload has been answered.
	UnloadTakes time.Duration
	// Fixed refuses its clients' loads and unloads, as Triton does without --model-control-mode=explicit.
	Fixed bool
	// Statistics has a Triton count its REST calls, and say so.
	Statistics bool
	// Crash is what a fault does to the server. By default the server closes.
	Crash func()
	// Wrap, if it is set, stands between the REST port and its handler.
	Wrap func(http.Handler) http.Handler
	// HTTP and GRPC are its addresses. By default they are free ports on loopback.
	HTTP, GRPC string
	// Listen, if it is set, binds those in place of the host. It gets an empty address for a free one.
	Listen func(addr string) (net.Listener, error)
}

// Server is a running server. It starts with nothing loaded, and its Options have the addresses that it has got.
type Server struct {
	Options
	// Close ends the server at once, and may be called again.
	Close func()
	// Poisoned fails every call for scores, as after a CUDA assert. The server still says that it is live and ready.
	Poisoned atomic.Bool

	closed chan struct{}
	dying  atomic.Bool

	thread lock // see Blocks

	mu     sync.Mutex
	models map[string]*model
	peak   int
}

// lock is a mutex that may be held for long. Virtual time stands still while a goroutine waits for a sync.Mutex.
type lock chan struct{}

func newLock() lock    { return make(lock, 1) }
func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

// Start runs a server.
func Start(o Options) (*Server, error) {
	if anyPort := loopback.AnyPort(); o.Listen == nil {
		o.Listen = func(addr string) (net.Listener, error) { return net.Listen("tcp", cmp.Or(addr, anyPort)) }
	}
	forHTTP, err := o.Listen(o.HTTP)
	if err != nil {
		return nil, err
	}
	forGRPC, err := o.Listen(o.GRPC)
	if err != nil {
		return nil, errors.Join(err, forHTTP.Close())
	}
	o.HTTP, o.GRPC = forHTTP.Addr().String(), forGRPC.Addr().String()
	s := &Server{Options: o, closed: make(chan struct{}), thread: newLock(), models: map[string]*model{}}
	rest := &http.Server{Handler: s.routes(), ReadHeaderTimeout: time.Minute}
	if o.Wrap != nil {
		rest.Handler = o.Wrap(rest.Handler)
	}
	rpc := grpc.NewServer(grpc.UnknownServiceHandler(s.serveGRPC), grpc.MaxRecvMsgSize(wire.MaxRowBytes))
	s.Close = func() {
		if !s.dying.Swap(true) {
			_ = rest.Close() // it fails only if the listener is closed already
			rpc.Stop()
			close(s.closed)
		}
		<-s.closed
	}
	go func() { _ = rest.Serve(forHTTP) }() // each ends with Close
	go func() { _ = rpc.Serve(forGRPC) }()
	return s, nil
}

// Closed is closed once the server has ended.
func (s *Server) Closed() <-chan struct{} { return s.closed }

// awaitThread returns once no load blocks the server.
func (s *Server) awaitThread() {
	s.thread.Lock()
	defer s.thread.Unlock()
}

func (s *Server) crash() {
	if s.Crash != nil {
		s.Crash()
	}
	s.Close()
}

// served is one version that is ready.
type served struct {
	Weights
	name, version string
	config        Config
	versions      []string // that the metadata lists
}

var errUnknown = errors.New("request for unknown model")

// find returns a version of a model, or the newest if version is empty.
func (s *Server) find(name, version string) (served, error) {
	m := s.model(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	found := served{name: name, config: m.given}
	found.config.Backend = "mock" // it completes the configuration
	for _, n := range slices.Sorted(maps.Keys(m.ready)) {
		if v := strconv.Itoa(n); version == "" || version == v {
			found.Weights, found.version, found.versions = m.ready[n], v, append(found.versions, v)
		}
	}
	if found.version == "" {
		return found, fmt.Errorf("%w: '%s' version %q is not found", errUnknown, name, version)
	}
	found.Input, found.Width = cmp.Or(found.Input, "features"), cmp.Or(found.Width, 2)
	return found, nil
}

func (s *Server) infer(v *served, r *oip.Request) (*oip.Response, error) {
	hasInput := len(r.Inputs) == 1 && r.Inputs[0].Name == v.Input && r.Inputs[0].Datatype == oip.Float32
	if !hasInput || !slices.Equal(r.Inputs[0].Shape[1:], []int64{int64(v.Width)}) {
		return nil, errors.New("the request is not as the metadata says")
	}
	const leastReal = 100
	scores := oip.Tensor{Name: "scores", Datatype: oip.Float32, Shape: r.Inputs[0].Shape[:1]}
	for row := range slices.Chunk(r.Inputs[0].Raw, v.Width*wire.FP32.Bytes()) {
		first := float32(wire.FP32.Value(row))
		if first < -leastReal && v.Fault == AssertsOnBadQueries {
			s.Poisoned.Store(true)
		}
		if s.Poisoned.Load() {
			return nil, errors.New("CUDA error: device-side assert triggered")
		}
		if first > leastReal && v.Fault == CrashesOnQueries {
			s.crash()
		}
		if first > leastReal && v.Fault == HangsOnQueries {
			<-s.closed
		}
		scores.Raw = wire.FP32.Append(scores.Raw, float64(first+v.Offset+v.config.Bias))
	}
	time.Sleep(v.PerCall + time.Duration(scores.Shape[0])*v.PerProduct)
	if s.dying.Load() { // a process that dies loses all of its connections at once
		<-s.closed
	}
	return &oip.Response{ID: r.ID, Model: v.name, Version: v.version, Outputs: []oip.Tensor{scores}}, nil
}
