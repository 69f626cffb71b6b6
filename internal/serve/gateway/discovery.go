package gateway

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/memory"
	"larkspur/internal/serve/xds"
)

// discoveryCall is one caller's xDS stream. It needs no token, since a bootstrap file can't carry one, so off loopback it is
// among the strangers' calls. At most one write of it waits to leave.
type discoveryCall struct {
	grpcCall
	session *xds.Session
	message []byte
	writing bool
}

func newDiscoveryCall(call grpcCall) (*discoveryCall, error) {
	front := call.conn.front
	if !call.lodged {
		if f := call.grow(xds.SessionBytes, memory.Bound[int64](maxStreamBytes)); f != nil {
			return nil, f.status()
		}
	}
	session, err := front.g.steering.server.Open()
	if err != nil {
		return nil, err
	}
	c := &discoveryCall{grpcCall: call, session: session}
	front.streams[c] = struct{}{}
	return c, nil
}

func (c *discoveryCall) Body(b []byte) {
	c.split(b, c)
	c.poll(time.Now())
}

func (*discoveryCall) takes() bool      { return true }
func (c *discoveryCall) piece(b []byte) { c.message = append(c.message, b...) }

func (c *discoveryCall) begin(size int64) {
	c.exchange.Expect(true)
	if size > maxOtherBytes {
		c.finish(errOtherTooLarge)
	} else if c.compression() != "" {
		c.finish(status.Error(codes.Unimplemented, "a discovery request can't be compressed"))
	}
}

func (c *discoveryCall) end() {
	c.exchange.Expect(false)
	if err := c.session.Receive(c.message); err != nil {
		c.finish(err)
	}
	c.message = c.message[:0]
}

func (f *front) pollDiscoveries() {
	now := time.Now()
	for s := range f.streams {
		if c, ok := s.(*discoveryCall); ok {
			c.poll(now)
		}
	}
}

// poll sends the responses that are due, in one write.
func (c *discoveryCall) poll(now time.Time) {
	if c.writing || c.exchange.Answered() {
		return
	}
	var out []byte
	for _, response := range c.session.Poll(now) {
		var prefix [prefixBytes]byte
		c.frame(prefix[:], len(response))
		out = append(append(out, prefix[:]...), response...)
	}
	if len(out) > 0 {
		c.writing = true
		c.exchange.Write(out, c)
	}
}

// Left implements httploop.Waiter.
func (c *discoveryCall) Left() { c.writing = false }

func (c *discoveryCall) BodyEnd() { c.finish(nil) }

func (c *discoveryCall) Deaf() {
	c.finish(unavailable.because("the answers on this stream were not read").status())
}

func (c *discoveryCall) drain() { c.finish(unavailable.because("this server is stopping").status()) }

func (c *discoveryCall) Done() {
	delete(c.conn.front.streams, c)
	c.session.Close()
	c.call.Done()
}
