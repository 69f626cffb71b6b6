package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/process"
	"larkspur/internal/serve/delay"
)

// acceptAgainAfter is the wait after a failure to accept, which is most likely for want of descriptors.
const acceptAgainAfter = 100 * time.Millisecond

// longestSilence is how long a client may stand still and be sure of service. With the time that a request may take to
// arrive and be decoded, it is within what the registrars remember.
const longestSilence = 40 * time.Second

// longestRetry bounds TCP's wait before it sends a lost packet again, so that an answer leaves soon after a partition has ended.
const longestRetry = time.Second

// shortestRetry returns the least such wait. The default of 200 ms is past two usual deadlines. Much less than this would resend to
// every client that delays its acknowledgement, which Linux does for 40 ms.
func shortestRetry(deadline time.Duration) time.Duration { return deadline * 3 / 4 }

// conn is a stock client's connection.
type conn struct {
	socket         process.Incoming // until its front has taken it over
	remote         netip.AddrPort
	listener       *listener
	host           uint32 // see senderOf
	vouched        bool   // see origin. Its front sets it, under its listener's lock.
	sender         *sender
	tenant         atomic.Pointer[tenant] // that it counts for, if any
	known          atomic.Bool            // its client may be served; see strangers.go
	born, accepted time.Time
	open           atomic.Int32 // queries that have all arrived, and whose answers haven't left
	used           atomic.Int64 // the gateway's uptime when its last answer left, or when it was accepted
	firstUsed      int64        // that, as it was accepted
	hungUp         atomic.Bool
	endHandshake   atomic.Pointer[context.CancelFunc]
	adopter        atomic.Pointer[front] // its front, for other goroutines

	// Only its front uses these.
	front          *front
	served         *httploop.Conn
	trips          delay.Path
	late           bool    // it came during a stop, so it can only probe
	owner          *tenant // of its latest request that was let in
	flooding       flooding
	overhead       overhead
	loneCall       *call    // see front.lodge
	identity       identity // of its latest request
	http1          bool
	nextTiming     time.Time       // of its round trip, by HTTP/1.1
	loadReport     *httploop.Field // the latest that it was sent; see steering.go
	failedInRow    int             // gRPC calls; see steering.go
	cancels        cancels
	unacknowledged *unacknowledged // nil while no answer is; see outbound.go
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
			process.Sleep(g.process, acceptAgainAfter)
		case l.tls == nil:
			f.adopt(c)
		default:
			g.process.Go(func() { f.adopt(c) })
		}
	}
}

// adopt runs off the front's loop, since it may have to wait for a TLS handshake.
func (f *front) adopt(c *conn) {
	c.adopter.Store(f)
	g, isGRPC := f.g, c.listener == f.g.grpc
	opened, sentOn := c.born, isGRPC && g.steering.sendsOn(c.remote.Addr(), g.now())
	// Without keep-alive probes, too: a failed one would reset an idle connection, and its client would send a held-up request again.
	c.socket.SetRetries(shortestRetry(g.state.Load().Deadline), longestRetry)
	if c.listener.tls == nil {
		opened = opened.Add(-longestHandshake(c.socket))
	}
	until := g.now().Add(transferTimeout)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	c.endHandshake.Store(&cancel)
	if g.divertProbe(c, until) {
		return
	}
	if sentOn {
		c.close()
		return
	}
	err := f.loop.Adopt(ctx, c.socket, c.listener.tls, until, func(raw process.Socket, alpn string) netloop.RawHandler {
		c.http1 = !isGRPC && alpn != "h2"
		c.front, c.served = f, f.server.Serve(raw, !c.http1, g.since(opened), c)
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
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis server speaks only HTTPS.\n")
	}
	if err != nil {
		c.listener.door.unanswered(c.listener.g.since(c.born))
		c.close()
	}
}

// longestHandshake is how long before a connection's birth its client can have written. A client without TLS writes as soon as
// its own half of TCP's handshake is over. If its last packet is lost, we send our half again after 1, 3, 7 s and so on.
func longestHandshake(socket process.Incoming) time.Duration {
	state, _ := socket.State()
	if state.Retransmits == 0 {
		return 0
	}
	return (2<<min(state.Retransmits, 8) - 1) * time.Second
}

// waitedHere is how long a new connection has waited for this process. A TLS handshake takes as long as its client likes.
func (c *conn) waitedHere() time.Duration {
	if c.listener.tls != nil {
		return c.accepted.Sub(c.born)
	}
	return c.listener.g.since(c.born)
}

// close may be called from any goroutine.
func (c *conn) close() {
	c.listener.remove(c)
	c.hangUp((*httploop.Conn).Close)
}

// hangUp has its front end it that way.
func (c *conn) hangUp(end func(*httploop.Conn)) {
	c.hungUp.Store(true)
	c.socket.Close()
	if cancel := c.endHandshake.Load(); cancel != nil { // or one that has lost its place would go on waiting for its turn
		(*cancel)()
	}
	if f := c.adopter.Load(); f != nil {
		f.loop.Post(func() {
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
		c.listener.door.unanswered(c.listener.g.since(c.born))
	}
	c.listener.remove(c)
	c.front.g.senders.leave(c.sender)
	if !c.late {
		c.front.g.served.Add(-1)
	}
}
