package admin

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/health"
	"larkspur/internal/base/node"
	"larkspur/internal/control/dashboard"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/metrics"
)

const (
	healthPath   = "/healthz"
	statusPath   = "/v1/status"
	versionsPath = "/v1/versions"
	machinesPath = "/v1/machines"
	backupPath   = "/v1/backup"
	basePath     = "/v1/base"
	changesPath  = "/v1/changes"

	// These bound what a caller can make a controller hold: the bytes of one request's body and header, and the
	// connections.
	maxBody        = 8 << 20
	maxHeader      = 16 << 10
	maxConnections = 256
	// maxChanges is how many changes over smallBody are read or waited for at once, which bounds the memory that their bodies
	// take. A small one, such as a budget cut, never waits for those.
	maxChanges, smallBody = 2, 1 << 10
	// readTimeout is how long a caller may take to send its request, so that a slow one can't keep its place for long.
	readTimeout = 10 * time.Second
	// requestTimeout leaves room to plan for a new catalog, which can take many seconds on a busy host.
	requestTimeout = time.Minute
)

// Server is the HTTP side of a Service.
type Server struct {
	service     *Service
	credentials *auth.Credentials
	addr        string
	http        http.Server
	changing    chan struct{} // holds a token for each change in hand
}

// Listen serves the API, the metrics and the dashboard. On loopback, changes and backups need the operator's token.
// Elsewhere it speaks TLS, and everything but the health check needs a token.
func Listen(addr string, credentials *auth.Credentials, service *Service) (*Server, error) {
	l, tlsConfig, err := credentials.Listen(addr)
	if err != nil {
		return nil, err
	}
	s := &Server{service: service, credentials: credentials, addr: l.Addr().String(), changing: make(chan struct{}, maxChanges)}
	s.http = http.Server{
		Handler: s.routes(tlsConfig == nil), ReadTimeout: readTimeout, WriteTimeout: 2 * requestTimeout, MaxHeaderBytes: maxHeader,
		ErrorLog: slog.NewLogLogger(service.env.Log().Handler(), slog.LevelDebug),
	}
	l = netutil.LimitListener(l, maxConnections)
	if tlsConfig != nil {
		l = tls.NewListener(l, tlsConfig)
	}
	go s.serve(l)
	return s, nil
}

func (s *Server) serve(l net.Listener) {
	if err := s.http.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		s.service.env.Log().Error("the operator API has stopped", "err", err)
	}
}

// Addr is the bound address.
func (s *Server) Addr() string { return s.addr }

// Close stops serving.
func (s *Server) Close() error { return s.http.Close() }

func (s *Server) routes(loopback bool) http.Handler {
	read := func(h http.Handler, role node.Role) http.Handler {
		if loopback {
			return h
		}
		return s.guard(h, role)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+healthPath, s.health)
	mux.Handle("GET /", read(dashboard.Handler(), node.Operator))
	// A scraper shouldn't have to hold the token that changes the budget.
	mux.Handle("GET /metrics", read(metrics.Handler(s.reading, health.CertificateGauges(s.credentials)...), node.Client))
	for _, path := range []string{statusPath, versionsPath, machinesPath, membersPath, basePath} {
		mux.Handle("GET "+path, read(http.HandlerFunc(s.get), node.Operator))
	}
	mux.Handle("GET "+workersPath, read(http.HandlerFunc(s.workers), node.Operator))
	mux.Handle("GET "+slowestPath, read(http.HandlerFunc(s.slowest), node.Operator))
	mux.Handle("GET "+backupPath, s.guard(http.HandlerFunc(s.get), node.Operator))
	mux.Handle("GET "+exportPath, s.guard(http.HandlerFunc(s.get), node.Operator))
	mux.Handle("GET "+ticketPath, s.guard(http.HandlerFunc(s.get), node.Operator))
	mux.Handle("POST "+changesPath, s.guard(http.HandlerFunc(s.change), node.Operator))
	return mux
}

// guard wants a role's token. A browser can give it as a password, but only to read: it would also attach that
// password to a form that another site posts here.
func (s *Server) guard(h http.Handler, role node.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := s.credentials.CheckBearer(role, r.Header.Get("Authorization"))
		if _, password, ok := r.BasicAuth(); ok && r.Method == http.MethodGet {
			err = s.credentials.CheckToken(role, password)
		}
		if err != nil {
			w.Header().Set("WWW-Authenticate", `Basic realm="larkspur: the password is the `+string(role)+` token"`)
			write(w, reply{Error: errorf(http.StatusUnauthorized, "%v", err)})
			return
		}
		h.ServeHTTP(w, r)
	})
}

func (s *Server) health(w http.ResponseWriter, _ *http.Request) {
	r, err := await(s.service, func(done func(reply)) { done(s.service.health()) })
	if err != nil {
		r.Error = err
	}
	write(w, r)
}

func (s *Server) reading() (metrics.Reading, error) {
	r, err := await(s.service, func(done func(metrics.Reading)) { done(s.service.reading()) })
	if err != nil {
		return r, err
	}
	return r, nil
}

func (s *Server) get(w http.ResponseWriter, r *http.Request) {
	s.pass(w, request{Path: r.URL.Path, History: r.URL.Query().Get("history") == "true"})
}

func (s *Server) change(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 || r.ContentLength > smallBody {
		select {
		case s.changing <- struct{}{}:
			defer func() { <-s.changing }()
		case <-time.After(readTimeout / 2):
			write(w, reply{Error: errorf(http.StatusServiceUnavailable, "too many changes at once; nothing was saved")})
			return
		}
	}
	change, err := readChange(w, r)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		write(w, reply{Error: errorf(http.StatusRequestEntityTooLarge, "the body is over %d MiB", maxBody>>20)})
	} else if err != nil {
		write(w, reply{Error: errorf(http.StatusBadRequest, "reading the change: %v", err)})
	} else if _, err := change.Edit(); err != nil { // here, so that a bad catalog takes none of a controller's time
		write(w, reply{Error: errorf(http.StatusBadRequest, "%v: %v", edits.ErrInvalid, err)})
	} else {
		s.pass(w, request{Path: changesPath, Change: change, Resent: r.Header.Get(resentHeader) != "", Ticket: r.Header.Get(ticketHeader), callerErr: r.Context().Err})
	}
}

func readChange(w http.ResponseWriter, r *http.Request) (change Change, err error) {
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
	if err == nil {
		err = checkDigest(r.Header, data)
	}
	if err != nil {
		return change, err
	}
	body := json.NewDecoder(bytes.NewReader(data))
	body.DisallowUnknownFields() // a misspelt dry_run must not be a real change
	err = body.Decode(&change)
	if err == nil && !errors.Is(body.Decode(new(any)), io.EOF) {
		err = errors.New("something follows the first JSON value")
	}
	return change, err
}

func (s *Server) pass(w http.ResponseWriter, q request) {
	r, err := await(s.service, func(done func(reply)) { s.service.pass(q, done) })
	if err != nil {
		r.Error = err
	}
	write(w, r)
}

func write(w http.ResponseWriter, r reply) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	code, body := http.StatusOK, r.Value
	if r.Error != nil {
		code, body = r.Error.Code, value(r.Error).Value
	}
	body = append(body, '\n')
	w.Header().Set(digestHeader, digest(body))
	w.WriteHeader(code)
	_, _ = w.Write(body) // the caller has gone
}
