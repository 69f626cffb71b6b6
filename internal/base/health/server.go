package health

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/auth"
)

// The routes are those of the Open Inference Protocol, so that one probe suits every role and a model server too.
const (
	LivePath  = "/v2/health/live"
	ReadyPath = "/v2/health/ready"
)

// Anyone may connect, so all that a connection can take is small and short.
const (
	// maxConns is how many connections may be open. A new one takes the place of the oldest, so idle ones can't lock a probe out.
	maxConns = 128
	// connLife is how long a connection may last, whatever it does.
	connLife = 5 * time.Second
	// maxBytes bounds all that is read from one connection. A probe sends a few hundred.
	maxBytes = 16 << 10
	// maxCalls bounds the open calls on one HTTP/2 connection.
	maxCalls = 4
)

// Server answers probes by HTTP/1.1 and by gRPC's health service, and gives the dates of the node's certificate.
type Server struct {
	http     http.Server
	arrivals arrivals
	started  sync.Once

	mu       sync.Mutex
	conns    []*conn // oldest first
	listener net.Listener
}

// NewServer returns a server that has no connections until Listen or Take.
func NewServer(m *Monitor, credentials *auth.Credentials) *Server {
	calls := grpc.NewServer(grpc.MaxRecvMsgSize(maxBytes))
	grpc_health_v1.RegisterHealthServer(calls, service{monitor: m})
	registry := prometheus.NewRegistry()
	registry.MustRegister(CertificateGauges(credentials)...)

	routes := http.NewServeMux()
	routes.Handle("GET "+LivePath, answer(m.Live))
	routes.Handle("GET "+ReadyPath, answer(m.Ready))
	routes.Handle("POST "+grpc_health_v1.Health_Check_FullMethodName, calls)
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))

	s := &Server{arrivals: arrivals{conns: make(chan net.Conn), closed: make(chan struct{})}}
	s.http = http.Server{
		Handler: routes, Protocols: new(http.Protocols), ErrorLog: log.New(io.Discard, "", 0),
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxCalls, MaxReadFrameSize: maxBytes},
	}
	s.http.Protocols.SetHTTP1(true)
	s.http.Protocols.SetUnencryptedHTTP2(true)
	return s
}

func answer(yes func() bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 { // or a balancer would send its next probe just as connLife ends
			w.Header().Set("Connection", "close")
		}
		if !yes() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
}

// service answers for readiness, or under the name "liveness" for that.
type service struct {
	grpc_health_v1.UnimplementedHealthServer
	monitor *Monitor
}

func (s service) Check(_ context.Context, r *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	var yes bool
	switch r.GetService() {
	case "", "readiness":
		yes = s.monitor.Ready()
	case "liveness":
		yes = s.monitor.Live()
	default:
		return nil, status.Error(codes.NotFound, "the services are readiness and liveness")
	}
	if yes {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
}

// Listen takes every connection to an address, and returns the bound one. Call it at most once.
func (s *Server) Listen(addr string) (string, error) {
	l, err := new(net.ListenConfig).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return "", fmt.Errorf("the health port: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listener = l
	go func() {
		for {
			socket, err := l.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil: // out of descriptors, most likely
				time.Sleep(publishEvery)
			default:
				s.Take(socket)
			}
		}
	}()
	return l.Addr().String(), nil
}

// Take serves a connection that another listener has accepted, and closes it.
func (s *Server) Take(socket net.Conn) {
	s.started.Do(func() {
		go func() { _ = s.http.Serve(&s.arrivals) }() // it ends only at Close
	})
	c := &conn{Conn: socket, server: s, reader: io.LimitReader(socket, maxBytes)}
	s.mu.Lock()
	c.expiry = time.AfterFunc(connLife, func() { _ = socket.Close() })
	s.conns = append(s.conns, c)
	oldest, crowded := s.conns[0], len(s.conns) > maxConns
	s.mu.Unlock()
	if crowded {
		_ = oldest.Close()
	}
	select {
	case s.arrivals.conns <- c:
	case <-s.arrivals.closed:
		_ = c.Close()
	}
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	s.mu.Lock()
	listener := s.listener
	s.mu.Unlock()
	if listener != nil {
		_ = listener.Close()
	}
	_ = s.arrivals.Close()
	_ = s.http.Close()
}

// conn is a socket that keeps to the limits.
type conn struct {
	net.Conn
	server *Server
	reader io.Reader
	expiry *time.Timer
}

func (c *conn) Read(b []byte) (int, error) { return c.reader.Read(b) }

func (c *conn) Close() error {
	s := c.server
	s.mu.Lock()
	s.conns = slices.DeleteFunc(s.conns, func(other *conn) bool { return other == c })
	s.mu.Unlock()
	c.expiry.Stop()
	return c.Conn.Close()
}

// arrivals is the net.Listener through which Take gives connections to net/http.
type arrivals struct {
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (a *arrivals) Accept() (net.Conn, error) {
	select {
	case c := <-a.conns:
		return c, nil
	case <-a.closed:
		return nil, net.ErrClosed
	}
}

func (a *arrivals) Close() error {
	a.closing.Do(func() { close(a.closed) })
	return nil
}

func (a *arrivals) Addr() net.Addr { return new(net.TCPAddr) }
