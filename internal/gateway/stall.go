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

// Stock requests carry no time, so one that waited in a socket while this process was frozen looks new, and another
// copy of it may have been answered and forgotten since. A backlog can take any time to drain, so after a stall no
// query is accepted on a connection from before it. Shorter stalls come out of the time allowed for a claim.
const (
	lookEvery     = 50 * time.Millisecond
	longestStall  = 400 * time.Millisecond
	claimPatience = registrar.Patience - longestStall
	// afterStall is how long new connections are refused as well, since a client may bring its own backlog on one.
	// It is also how long an old connection gets to write its last answer.
	afterStall = 250 * time.Millisecond
)

// guardREST sets the REST server's timeouts for silent connections.
func guardREST(s *http.Server) *http.Server {
	s.IdleTimeout = 2 * time.Minute
	return s
}

// guardGRPC is guardREST for the gRPC server.
func guardGRPC() grpc.ServerOption {
	return grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: idleTimeout})
}

// stalls notices when the loop has stood still, and retires the connections that were open then.
type stalls struct {
	env              node.Env
	conns            func() []*conn
	looked, waryTill time.Duration
	woke             time.Time // from the last stall
	retiring         []*conn
}

func (s *stalls) notice() {
	now := s.env.Now()
	if now-s.looked > longestStall {
		s.waryTill, s.woke = now+afterStall, time.Now()
		for _, c := range s.conns() {
			s.spoiled(c)
		}
	}
	s.looked = now
}

func (s *stalls) wary() bool { return s.looked < s.waryTill }

// spoiled reports whether the connection is older than the last stall, and if so retires it.
func (s *stalls) spoiled(c *conn) bool {
	if !c.retiring && c.born.Before(s.woke) {
		c.retiring, c.answered = true, s.env.Now()
		s.retiring = append(s.retiring, c)
	}
	return c.retiring
}

// sweep closes the retired connections whose accepted queries have all been answered.
func (s *stalls) sweep() {
	s.retiring = slices.DeleteFunc(s.retiring, func(c *conn) bool {
		done := c.open == 0 && !s.wary() && s.looked-c.answered >= afterStall
		if done {
			go c.Close() // which waits for its reader
		}
		return done
	})
}
