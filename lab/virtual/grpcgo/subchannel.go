package grpcgo

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"larkspur/internal/base/node"
)

// state is gRPC's connectivity state. Where several are combined, the lowest counts.
type state int

const (
	ready state = iota
	connecting
	failing // TRANSIENT_FAILURE, which lasts until a connection is ready
)

// subchannel keeps a connection to one address.
type subchannel struct {
	channel   *Channel
	addr      netip.AddrPort
	params    grpc.ConnectParams
	window    int
	changed   func()
	state     state
	transport *transport // nil between two tries
	failures  int        // in a row
	timer     node.Timer // ends a try, or the wait after one
	stopped   bool
}

// connect starts a subchannel. changed is never called from inside it.
func (ch *Channel) connect(addr netip.AddrPort, params grpc.ConnectParams, window int, changed func()) *subchannel {
	s := &subchannel{channel: ch, addr: addr, params: params, window: window, changed: changed, state: connecting}
	s.timer = ch.loop.NewTimer(func() {
		if s.transport != nil {
			s.transport.close()
		} else {
			s.dial()
		}
	})
	s.dial()
	return s
}

func (s *subchannel) dial() {
	loop := s.channel.loop
	wait := backOff(s.params.Backoff, s.failures, loop.Rand())
	s.timer.Set(loop.Now() + max(s.params.MinConnectTimeout, wait))
	s.transport = s.channel.dial(s.addr, s.window, func() {
		s.state, s.failures = ready, 0
		s.timer.Set(node.Never)
		s.changed()
	}, func() {
		s.transport = nil
		switch {
		case s.stopped:
			return
		case s.state == ready:
			s.state = connecting
			s.dial()
		default:
			s.state, s.failures = failing, s.failures+1
			s.timer.Set(loop.Now() + wait)
		}
		s.changed()
	})
}

// stop lets the open calls end.
func (s *subchannel) stop() {
	s.stopped = true
	s.timer.Set(node.Never)
	if s.transport != nil {
		s.transport.drain()
	}
}

// backOff returns the wait after that many earlier failures: min(base × multiplier^failures, max) ± jitter.
func backOff(c backoff.Config, failures int, r *rand.Rand) time.Duration {
	if failures == 0 {
		return c.BaseDelay
	}
	wait := min(float64(c.BaseDelay)*math.Pow(c.Multiplier, float64(failures)), float64(c.MaxDelay))
	return time.Duration(wait * (1 + c.Jitter*(2*r.Float64()-1)))
}
