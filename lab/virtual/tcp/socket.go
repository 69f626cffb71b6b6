// Package tcp has a server's socket and a gRPC library's connection in virtual time, so that tests can play faults of hours on them.
package tcp

import (
	"io"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
	"larkspur/lab/virtual"
)

// Loop is a node as an httploop.Loop.
type Loop struct{ *virtual.Node }

// Hurry has nothing to do, since the node has no pace.
func (Loop) Hurry() {}

// Socket is an httploop.Socket, and the path to its client. Its buffers never fill.
type Socket struct {
	// Arrive is the server's. It must be set.
	Arrive func(at time.Duration, data []byte, end error)
	Delay  time.Duration // each way
	// Broken says that the server, or its kernel, has ended the connection.
	Broken bool

	env                node.Env
	in, out            direction
	sent, acknowledged int64
	retryFor           time.Duration
	giveUp             node.Timer
}

// packetTime spreads out what has been held up, so that the server acts on its start before its end has come.
const packetTime = 200 * time.Microsecond

// direction is one way of the path.
type direction struct {
	cut     bool
	packets []packet
	free    time.Duration // for its next packet
	due     node.Timer
	deliver func([]byte)
}

type packet struct {
	sent time.Duration
	data []byte
}

// New returns a socket whose client takes its bytes by receive.
func New(env node.Env, receive func([]byte)) *Socket {
	s := &Socket{env: env, Delay: time.Millisecond}
	s.in.deliver = func(b []byte) { s.Arrive(env.Now(), b, nil) }
	s.out.deliver = func(b []byte) {
		s.acknowledged += int64(len(b))
		receive(b)
	}
	for _, d := range []*direction{&s.in, &s.out} {
		d.due = env.NewTimer(func() { s.carry(d) })
	}
	s.giveUp = env.NewTimer(func() {
		s.Broken = true
		s.Arrive(env.Now(), nil, io.ErrClosedPipe)
	})
	return s
}

// Cut holds up or frees each direction.
func (s *Socket) Cut(toServer, toClient bool) {
	s.in.cut, s.out.cut = toServer, toClient
	s.schedule()
}

// Send takes the client's bytes.
func (s *Socket) Send(b []byte) { s.enqueue(&s.in, b) }

func (s *Socket) enqueue(d *direction, b []byte) {
	d.packets = append(d.packets, packet{s.env.Now(), slices.Clone(b)})
	s.schedule()
}

func (s *Socket) carry(d *direction) {
	p := d.packets[0]
	d.free = s.env.Now() + packetTime
	d.packets[0], d.packets = packet{}, d.packets[1:]
	d.deliver(p.data)
	s.schedule()
}

// schedule sets the timers. As in Linux, the time for retries runs from the first packet that was lost.
func (s *Socket) schedule() {
	for _, d := range []*direction{&s.in, &s.out} {
		d.due.Set(node.Never)
		if len(d.packets) > 0 && !d.cut && !s.Broken {
			d.due.Set(max(d.packets[0].sent+s.Delay, d.free))
		}
	}
	s.giveUp.Set(node.Never)
	if len(s.out.packets) > 0 && !s.Broken {
		s.giveUp.Set(s.out.packets[0].sent + s.retryFor)
	}
}

// Write implements httploop.Socket.
func (s *Socket) Write(b []byte) (int, error) {
	s.sent += int64(len(b))
	s.enqueue(&s.out, b)
	return len(b), nil
}

// WriteRef implements httploop.Socket.
func (s *Socket) WriteRef(_ payload.Ref, b []byte) { _, _ = s.Write(b) }

// RetryFor implements httploop.Socket.
func (s *Socket) RetryFor(longest time.Duration) {
	s.retryFor = longest
	s.schedule()
}

// Closed implements httploop.Socket.
func (s *Socket) Closed() bool { return s.Broken }

// QuickestTrip implements httploop.Socket.
func (s *Socket) QuickestTrip() (time.Duration, bool) { return 2 * s.Delay, !s.Broken }

// Sent implements httploop.Socket.
func (s *Socket) Sent() int64 { return s.sent }

// Unacknowledged implements httploop.Socket.
func (s *Socket) Unacknowledged() int { return int(s.sent - s.acknowledged) }

// Abort implements httploop.Socket.
func (s *Socket) Abort() { s.Broken = true }

// Close implements httploop.Socket.
func (s *Socket) Close() { s.Broken = true }

// Flush implements httploop.Socket.
func (*Socket) Flush() int { return 0 }

// Flooded implements httploop.Socket.
func (*Socket) Flooded() bool { return false }

// Unread implements httploop.Socket.
func (*Socket) Unread() bool { return false }

// StopReading implements httploop.Socket.
func (*Socket) StopReading() {}

// CloseWrite implements httploop.Socket.
func (*Socket) CloseWrite() {}

// ResetOnClose implements httploop.Socket.
func (*Socket) ResetOnClose(bool) {}
