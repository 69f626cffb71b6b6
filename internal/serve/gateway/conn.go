package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/netloop"
	"larkspur/internal/serve/delay"
)

// acceptAgainAfter is the wait after a failure to accept, which is most likely for want of descriptors.
const acceptAgainAfter = 100 * time.Millisecond

// longestSilence is how long a client may stand still and be sure of service. With the time that a request may take to
// arrive and be decoded, it is within what the registrars remember.
const longestSilence = 40 * time.Second

// tcpLongestRetry is TCP_RTO_MAX_MS. At longestRetry, an answer leaves soon after a partition has ended.
const tcpLongestRetry, longestRetry = 44, time.Second

// tcpShortestRetry is TCP_RTO_MIN_US. By default a lost packet of an answer is sent again only after slowestRetry, which is past
// two usual deadlines. So that is lowered to three quarters of the deadline. Much less would resend to every client that delays
// its acknowledgement, which Linux does for 40 ms.
const tcpShortestRetry, slowestRetry = 45, 200 * time.Millisecond

// retrySoon does nothing before Linux 6.15. The kernel refuses less than two of its ticks.
func retrySoon(fd int, deadline time.Duration) {
	for least := deadline * 3 / 4; least > 0 && least < slowestRetry; least *= 2 {
		if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpShortestRetry, int(least.Microseconds())); !errors.Is(err, unix.EINVAL) {
			return
		}
	}
}

// conn is a stock client's connection.
type conn struct {
	socket         net.Conn // until its front has taken it over
	listener       *listener
	host           uint32 // see senderOf
	vouched        bool   // see origin. Its front sets it, under its listener's lock.
	sender         *sender
	tenant         atomic.Pointer[tenant] // that it counts for, if any
	known          atomic.Bool            // its client may be served; see strangers.go
	born, accepted time.Time
	open           atomic.Int32 // queries that have all arrived, and whose answers haven't left
	used           atomic.Int64 // nanoseconds from epoch to when its last answer left, or to when it was accepted
	firstUsed      int64        // that, as it was accepted
	hungUp         atomic.Bool
	endHandshake   atomic.Pointer[context.CancelFunc]
	loop           atomic.Pointer[netloop.Loop] // its front's

	// Only its front uses these.
	front       *front
	served      *httploop.Conn
	trips       delay.Path
	late        bool    // it came during a stop, so it can only probe
	owner       *tenant // of its latest request that was let in
	flooding    flooding
	overhead    overhead
	loneCall    *call    // see front.lodge
	identity    identity // of its latest request
	http1       bool
	nextTiming  time.Time       // of its round trip, by HTTP/1.1
	loadReport  *httploop.Field // the latest that it was sent; see steering.go
	failedInRow int             // gRPC calls; see steering.go
	cancels     cancels
}

// accept gives each new connection to the next front, until the listener is closed.
func (g *Gateway) accept(l *listener) {
	for turn := 0; ; turn++ {
		c, err := l.next()
		switch f := g.fronts[turn%len(g.fronts)]; {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			g.env.Log().Warn("the gateway can't accept a connection", "addr", l.addr(), "error", err)
			time.Sleep(acceptAgainAfter)
		case l.tls == nil:
			f.adopt(c)
		default:
			go f.adopt(c)
		}
	}
}

// adopt runs off the front's loop, since it may have to wait for a TLS handshake.
func (f *front) adopt(c *conn) {
	c.loop.Store(f.loop)
	socket, isGRPC := c.socket.(*net.TCPConn), c.listener == f.g.grpc
	opened, sentOn := c.born, false
	control(socket, func(fd int) { // these fail only once the socket is closed
		sentOn = isGRPC && f.g.steering.sendsOn(fd)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpLongestRetry, int(longestRetry.Milliseconds())) // and before Linux 6.15
		retrySoon(fd, f.g.state.Load().Deadline)
		if c.listener.tls == nil {
			opened = opened.Add(-longestHandshake(fd))
		}
	})
	_ = socket.SetKeepAlive(false) // a failed probe would reset an idle connection, and its client would send a held-up request again
	ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
	defer cancel()
	c.endHandshake.Store(&cancel)
	if f.g.divertProbe(ctx, c) {
		return
	}
	if sentOn {
		c.close()
		return
	}
	err := f.loop.Adopt(ctx, socket, c.listener.tls, func(raw netloop.Raw, alpn string) netloop.RawHandler {
		c.http1 = !isGRPC && alpn != "h2"
		c.front, c.served = f, f.server.Serve(raw, !c.http1, time.Since(opened), c)
		if !isGRPC { // gRPC's libraries answer pings while they are idle
			c.served.KeepQuiet()
		}
		c.sender = f.g.senders.join(c.host)
		c.served.SetHost(c.host)
		c.listener.door.served(c.waitedHere())
		c.late = f.g.draining.Load()
		if !c.late {
			f.g.served.Add(1)
		}
		c.served.SetStranger(!c.known.Load())
		if c.hungUp.Load() || (c.late && isGRPC) {
			c.served.Close()
		}
		return c.served
	})
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis server speaks only HTTPS.\n")
	}
	if err != nil {
		c.listener.door.unanswered(time.Since(c.born))
		c.close()
	}
}

// longestHandshake is how long before a connection's birth its client can have written. A client without TLS writes as soon as
// its own half of TCP's handshake is over. If its last packet is lost, we send our half again after 1, 3, 7 s and so on.
func longestHandshake(fd int) time.Duration {
	info := tcpInfo(fd)
	if info == nil || info.Total_retrans == 0 {
		return 0
	}
	return (2<<min(info.Total_retrans, 8) - 1) * time.Second
}

// waitedHere is how long a new connection has waited for this process. A TLS handshake takes as long as its client likes.
func (c *conn) waitedHere() time.Duration {
	if c.listener.tls != nil {
		return c.accepted.Sub(c.born)
	}
	return time.Since(c.born)
}

// close may be called from any goroutine.
func (c *conn) close() {
	c.listener.remove(c)
	c.hangUp((*httploop.Conn).Close)
}

// hangUp has its front end it that way.
func (c *conn) hangUp(end func(*httploop.Conn)) {
	c.hungUp.Store(true)
	_ = c.socket.Close()                                // it fails if the front has the socket by now
	if cancel := c.endHandshake.Load(); cancel != nil { // or one that has lost its place would go on waiting for its turn
		(*cancel)()
	}
	if loop := c.loop.Load(); loop != nil {
		loop.Post(func() {
			if c.served != nil {
				end(c.served)
			}
		})
	}
}

// Closed implements httploop.Handler.
func (c *conn) Closed() {
	c.settle()
	c.setBetween(false)
	c.overhead.closed = true
	if c.used.Load() == c.firstUsed {
		c.listener.door.unanswered(time.Since(c.born))
	}
	c.listener.remove(c)
	c.front.g.senders.leave(c.sender)
	if !c.late {
		c.front.g.served.Add(-1)
	}
}
