package gateway

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/xds"
)

// discoveryCall is one caller's xDS stream. A library sends no token on it, so off loopback it is among the strangers' calls. At most
// one write of it waits to leave.
type discoveryCall struct {
	grpcCall
	session *xds.Session
	message []byte
	writing bool
}

func newDiscoveryCall(call grpcCall) (*discoveryCall, error) {
	front := call.conn.front
	if call.payer != nil {
		if f := call.grow(xds.SessionBytes); f != nil {
			return nil, f.status()
		}
	}
	l := call.conn.listener
	caller := xds.Caller{Trusted: l.tls == nil || call.denied == nil, Key: l.creds.DiscoveryKey()}
	caller.Reached, caller.Host = call.conn.socket.Local().Addr(), call.conn.hostBits()
	session, err := front.g.steering.server.Open(caller)
	if err != nil {
		if front.g.steering.sendOn(call.conn.remote.Addr(), front.g.now()) {
			call.conn.served.Drain()
		}
		return nil, err
	}
	c := &discoveryCall{grpcCall: call, session: session}
	front.streams.Add(c)
	call.conn.served.KeepForListener()
	return c, nil
}

func (c *discoveryCall) Body(b []byte) {
	c.split(b, c)
	c.conn.spend(c.poll(c.conn.front.g.now()))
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
	c.conn.spend(time.Duration(len(c.message)) * slowestDecoding)
	err := c.session.Receive(c.message)
	if c.session.Trusted() {
		c.conn.vouch()
	}
	if err == nil && !c.findRoom() {
		err = unavailable.because("too many xDS streams are open that ask for several targets").status()
	}
	if err != nil {
		c.finish(err)
	}
	c.message = c.message[:0]
}

// findRoom moves a connection's one call in with the others, once its session is no longer small.
func (c *discoveryCall) findRoom() bool {
	if c.conn.loneCall != c.call || c.session.Small() {
		return true
	}
	front := c.conn.front
	front.dislodge(c.call)
	return !front.wouldDisplaceAnEqual(c.conn) && front.lodgeWithOthers(c.call)
}

// discoveries is a front's round of its xDS streams. A change may give thousands of them work, so a round can take many turns.
type discoveries struct {
	unpolled []*discoveryCall
	next     node.Timer
}

// pollDiscoveries begins a round, unless one is under way.
func (f *front) pollDiscoveries() {
	d := &f.discoveries
	if len(d.unpolled) > 0 {
		return
	}
	for s := range f.streams.All {
		if c, ok := s.(*discoveryCall); ok {
			d.unpolled = append(d.unpolled, c)
		}
	}
	f.pollSome()
}

func (f *front) pollSome() {
	d, now := &f.discoveries, f.g.now()
	for work := time.Duration(0); len(d.unpolled) > 0; d.unpolled = d.unpolled[1:] {
		if work > 2*frontPace {
			d.next.Set(f.loop.Now() + frontPace/2)
			return
		}
		work += d.unpolled[0].poll(now)
	}
	d.unpolled = nil
}

// poll sends the responses that are due, in one write. It returns an estimate of the CPU that it took.
func (c *discoveryCall) poll(now time.Time) time.Duration {
	if c.writing || c.exchange.Answered() {
		return 0
	}
	if !c.session.Steered() && c.conn.hostHasToken() {
		c.session.Vouch()
	}
	c.write(c.session.Poll(now))
	return c.session.TakeWork()
}

func (c *discoveryCall) write(responses [][]byte) {
	var out []byte
	for _, response := range responses {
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

func (c *discoveryCall) drain() {
	c.write(c.session.Farewell())
	c.finish(unavailable.because("this server is stopping").status())
}

func (c *discoveryCall) Done() {
	c.conn.front.streams.Remove(c)
	c.session.Close()
	c.call.Done()
}
