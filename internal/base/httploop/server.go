// Package httploop serves HTTP/1.1 and HTTP/2 on a netloop.Loop, and proves for each request a time before which it can't have
// been sent (earliest.go).
//
// net/http and grpc-go hand each request from thread to thread several times, and those wake-ups cost more than the
// request does. Here one goroutine reads every ready socket, and writes each at most once in a turn. The bytes are still
// parsed by the libraries, but for the usual HTTP/1.1 head and HPACK's table: http.ReadRequest, and x/net's HTTP/2 Framer. This package has the connections'
// states, flow control and timeouts. journal/stock-path.md compares the two designs.
//
// Everything in it belongs to the loop's goroutine.
package httploop

import (
	"bytes"
	"net/http"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/spares"
)

// sweepEvery is how often timeouts are checked, and so how late they may be.
const sweepEvery = 100 * time.Millisecond

// Limits apply to each connection. All are required.
type Limits struct {
	HeaderBytes int
	// Streams is the most requests that are open on an HTTP/2 connection. Window is the bytes that each may have under way,
	// until it shows larger messages. It is at least the protocol's default.
	Streams, Window int
	// Transfer is how long a request may take to arrive, or an answer may make no progress.
	Transfer time.Duration
	// Silence is how long a client may stand still before its requests count as much older than that: by HTTP/2 with no answer to a
	// ping, and by HTTP/1.1 with no request, where its connection ends after half of that or more. Idle is how long an HTTP/2 client
	// that does answer may have no request.
	Silence, Idle time.Duration
	// TimeEvery, unless it is 0, is how often the round trip of an HTTP/2 connection with open requests is timed.
	TimeEvery time.Duration
}

// Handler takes one connection's events.
type Handler interface {
	// RoundTrip gives the time that the client took to answer a ping.
	RoundTrip(time.Duration)
	// Request is called once a request's headers have come. It may answer at once.
	Request(*Exchange) Receiver
	// Cancelled says that the client has given up an HTTP/2 request, whose answer may be on its way.
	Cancelled()
	// Closed is called once, whoever closed the connection.
	Closed()
}

// Server is the connections of one loop.
type Server struct {
	loop       Loop
	limits     Limits
	conns      sets.Ordered[*Conn]
	unsent     []*Conn // those with bytes that the host has not taken
	parsers    []*parser
	heavy      []*Conn       // see weigh
	stalled    int           // connections; see Conn.stall
	now        time.Duration // the time of the last sweep, or of the last read since
	turn       int64         // counts from 1
	sweeps     node.Timer
	pause      pause
	arrears    arrears
	warnedUsed time.Duration // when an HTTP/1.1 connection that Warn has warned was last used

	block          block
	spareExchanges spares.List[Exchange]

	date  string // for the Date header
	head  bytes.Buffer
	frame []byte         // of HTTP/2, as it is written
	body  [32 << 10]byte // a piece of an HTTP/1.1 body
}

// pause is the last time that the loop has missed its sweeps for slowSpan.
type pause struct{ awake, began, ended time.Duration }

func (p *pause) notice(now time.Duration) {
	if now-p.awake > sweepEvery+slowSpan {
		p.began, p.ended = p.awake, now
	}
	p.awake = now
}

// arrival returns when an HTTP/2 connection's bytes count as having come, if the kernel gave them that stamp. It merges the
// segments that queue up in a pause, and keeps the newest stamp, so an old request would get a whole new deadline.
func (p *pause) arrival(stamp time.Duration) time.Duration {
	if p.ended > 0 && stamp < p.ended+sweepEvery {
		return min(stamp, p.began)
	}
	return stamp
}

// New returns a server with no connections. Its EachTurn hook writes, so add those that answer first.
func New(loop Loop, limits Limits) *Server {
	s := &Server{loop: loop, limits: limits, turn: 1}
	s.sweeps = loop.NewTimer(s.sweep)
	loop.EachTurn(s.flush)
	return s
}

// Serve starts to serve a connection, which its client has had for that long at most. The result must be given its bytes.
func (s *Server) Serve(raw Socket, http2 bool, age time.Duration, h Handler) *Conn {
	s.now = s.loop.Now()
	if s.conns.Len() == 0 {
		s.pause.awake = s.now // the loop has only slept
		s.prepareSweep()
	}
	s.wake()
	c := &Conn{server: s, raw: raw, handler: h, heard: s.now, used: s.now, inArrears: inArrears{pauseSeen: s.pause.ended}}
	c.delivery = delivery{advanced: s.now, looked: s.now, retriesFor: longestPartition}
	c.earliest = Earliest{Written: s.now - age, Sent: s.now - age, Likely: s.now - age}
	s.conns.Add(c)
	raw.RetryFor(longestPartition)
	if http2 {
		c.protocol = newHTTP2(c)
	} else {
		c.protocol = &http1{Conn: c, lifetime: s.drawLifetime()}
	}
	return c
}

// Retire has each HTTP/1.1 connection that is open now end with an answer, from a moment within that time. Call it ahead of Drain.
// HTTP/1.1 can announce an end only in an answer, so a request that crosses Drain's close of an idle connection is lost.
func (s *Server) Retire(within time.Duration) {
	for c := range s.conns.All {
		if h, ok := c.protocol.(*http1); ok {
			age := s.loop.Now() - h.earliest.Sent
			h.lifetime = min(h.lifetime, age+time.Duration(s.loop.Rand().Float64()*float64(within)))
		}
	}
}

// Drain has every connection close once it has answered its open requests.
func (s *Server) Drain() {
	for c := range s.conns.All {
		c.dismissed = true
		c.Drain()
	}
}

// Close drops every connection.
func (s *Server) Close() {
	for c := range s.conns.All {
		c.Close()
	}
	for _, p := range s.parsers {
		p.stop()
	}
	s.parsers = nil
}

func (s *Server) sweep() {
	s.wake()
	if s.conns.Len() > 0 { // or else the loop is left asleep
		s.prepareSweep()
	}
	for c := range s.conns.All {
		c.sweep()
	}
}

func (s *Server) prepareSweep() {
	s.date = time.Unix(0, int64(s.loop.WallClock())).UTC().Format(http.TimeFormat)
	s.sweeps.Set(s.now + sweepEvery)
}

func (s *Server) flush() {
	s.turn++
	kept := 0
	for i := 0; i < len(s.unsent); i++ { // a flush may add to them
		c := s.unsent[i]
		c.flush()
		if c.listed {
			s.unsent[kept] = c
			kept++
		}
	}
	clear(s.unsent[kept:])
	s.unsent = s.unsent[:kept]
}
