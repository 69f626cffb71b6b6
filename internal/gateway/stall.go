package gateway

import (
	"net/http"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"larkspur/internal/node"
	"larkspur/internal/registrar"
)

// Stock requests carry no time, so one that waited out a partition or a pause looks new, and another copy of it may have
// been answered and forgotten since. Bytes arrive in order, so no request has waited for longer than its connection has
// been silent. A connection is therefore spoiled once it has been silent for maxSilence, or once this process has stood
// still for longestStall. A backlog can take any time to drain, so a spoiled connection never brings another ID.
const (
	lookEvery    = 50 * time.Millisecond
	longestStall = 400 * time.Millisecond
	// maxSilence and longestStall, with claimPatience for the claim, fit in what registrar.Keep has over the ID window.
	maxSilence    = 1900 * time.Millisecond
	claimPatience = registrar.Patience - longestStall
	// pingAfter is the silence after which HTTP/2 and gRPC connections are pinged. grpc-go allows no less.
	pingAfter = time.Second
	// keepAlive is how long an idle HTTP/1.1 connection is kept, since it can't be pinged. Clients are told of 1 s.
	keepAlive = 1250 * time.Millisecond
	// closeAfter is how long a spoiled connection gets to write its last answer.
	closeAfter = 250 * time.Millisecond
)

// guardREST keeps the server's healthy connections from being silent for maxSilence, by pinging or closing them.
func guardREST(s *http.Server) *http.Server {
	s.HTTP2.SendPingTimeout, s.IdleTimeout, s.ReadHeaderTimeout = pingAfter, keepAlive, maxSilence
	next := s.Handler
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 {
			w = &closingWriter{ResponseWriter: w, conn: connOf(r.Context())}
		}
		next.ServeHTTP(w, r)
	})
	return s
}

// guardGRPC is guardREST for the gRPC server.
func guardGRPC() grpc.ServerOption {
	return grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: pingAfter})
}

// closingWriter closes an HTTP/1.1 connection after a slow answer, since the next request might come too late.
type closingWriter struct {
	http.ResponseWriter
	conn    *conn
	started bool
}

func (w *closingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *closingWriter) WriteHeader(code int) {
	if w.started = true; w.conn.silence() > maxSilence-keepAlive {
		w.Header().Set("Connection", "close")
	} else {
		w.Header().Set("Keep-Alive", "timeout=1")
	}
	w.ResponseWriter.WriteHeader(code)
}

func (w *closingWriter) Write(b []byte) (int, error) {
	if !w.started {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(b)
}

// Read notes how long the connection was silent.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		if age := time.Since(c.born); age-time.Duration(c.heard.Swap(int64(age))) > maxSilence {
			c.wasSilent.Store(true)
		}
	}
	return n, err
}

func (c *conn) silence() time.Duration { return time.Since(c.born) - time.Duration(c.heard.Load()) }

// stalls notices when the loop has stood still, and closes spoiled connections.
type stalls struct {
	env      node.Env
	conns    func() []*conn
	looked   time.Duration
	woke     time.Time // from the last stall
	retiring []*conn
}

func (s *stalls) notice() {
	now := s.env.Now()
	if now-s.looked > longestStall {
		s.woke = time.Now()
		for _, c := range s.conns() {
			s.spoiled(c)
		}
	}
	s.looked = now
}

// spoiled reports whether the connection's requests may have waited unseen, and if so retires it.
func (s *stalls) spoiled(c *conn) bool {
	if !c.retiring && (c.born.Before(s.woke) || c.wasSilent.Load()) {
		c.retiring, c.answered = true, s.env.Now()
		s.retiring = append(s.retiring, c)
	}
	return c.retiring
}

// sweep closes the retired connections whose accepted queries have all been answered.
func (s *stalls) sweep() {
	s.retiring = slices.DeleteFunc(s.retiring, func(c *conn) bool {
		done := c.open == 0 && s.looked-c.answered >= closeAfter
		if done {
			go c.Close() // which waits for its reader
		}
		return done
	})
}
