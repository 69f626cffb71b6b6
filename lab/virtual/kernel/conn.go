package kernel

import (
	"io"
	"net/netip"
	"slices"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/process"
	"larkspur/lab/cost"
	"larkspur/lab/virtual"
)

// Conn is one end of a TCP connection, as its process sees it. It implements process.Socket. tcp.go has the kernel's half.
type Conn struct {
	process       *Process
	local, remote netip.AddrPort

	handler  netloop.RawHandler // nil until a loop has adopted it
	deferrer netloop.Deferrer
	dialer   Dialer         // nil unless it is outgoing
	poller   *poller        // of its loop
	changed  process.Signal // of a goroutine that reads it instead, if any

	out                       stream // written, and not yet taken by the socket
	sent                      int64  // taken by the socket
	closed, deaf, resetOnExit bool   // deaf is set by StopReading
	ready, flooded, blocked   bool
	toldOpen, toldEnd         bool

	tcpState
}

var _ process.Socket = (*Conn)(nil)

func (p *Process) newConn(local netip.AddrPort) *Conn {
	c := &Conn{process: p, local: local}
	(*tcp)(c).init()
	p.conns.Add(c)
	return c
}

// Write implements process.Socket, but nothing leaves before Flush.
func (c *Conn) Write(b []byte) (int, error) {
	if IsZeros(b) {
		c.out.writeZeros(len(b))
	} else {
		c.out.write(b)
	}
	return len(b), nil
}

// WriteRef implements process.Socket.
func (c *Conn) WriteRef(_ payload.Ref, b []byte) { c.out.write(b) }

// Pending is the bytes that have been written, and that the socket has not taken.
func (c *Conn) Pending() int { return c.out.size }

// Full reports whether a blocking write would block now. A Dialer is then told once there is room.
func (c *Conn) Full() bool {
	c.blocked = c.out.size+c.Unacknowledged() >= sendBuffer
	return c.blocked
}

// BeginCall says that the next bytes begin a request. The loop that reads them is charged a cost.Call.
func (c *Conn) BeginCall() { c.out.tail(true).add(callsField, 1) }

// Flush implements process.Socket.
func (c *Conn) Flush() (pending int) {
	if c.closed || c.broken || c.shut {
		c.out.clear()
	}
	c.blocked = c.blocked && c.dialer != nil
	if room := sendBuffer - c.Unacknowledged(); c.out.size > 0 && room > 0 {
		records, size := c.out.take(room)
		c.queued.append(records, size)
		c.sent += int64(size)
		if c.poller != nil {
			c.poller.loop.ChargeWrite(size)
		}
		c.process.kernel.Post(c.transmit)
	}
	c.blocked = c.blocked || c.out.size > 0
	return c.out.size
}

// Flooded implements process.Socket.
func (c *Conn) Flooded() bool { return c.flooded }

// Unread implements process.Socket.
func (c *Conn) Unread() bool { return c.in.size > 0 }

// Sent implements process.Socket.
func (c *Conn) Sent() int64 { return c.sent }

// Unacknowledged implements process.Socket.
func (c *Conn) Unacknowledged() int { return int(c.sent - c.acknowledged) }

// QuickestTrip implements process.Socket. It is the handshake's.
func (c *Conn) QuickestTrip() (time.Duration, bool) { return c.born - c.dialed, !c.closed }

// StopReading implements process.Socket.
func (c *Conn) StopReading() { c.deaf, c.toldEnd = true, false }

// ResetOnClose implements process.Socket.
func (c *Conn) ResetOnClose(on bool) { c.resetOnExit = on }

// RetryFor implements process.Socket.
func (c *Conn) RetryFor(longest time.Duration) {
	c.retryFor = longest
	if c.watching {
		c.giveUp.Set(c.progressed + longest)
	}
}

// SetReceiveBuffer is as SO_RCVBUF. Room that the peer has been promised stays.
func (c *Conn) SetReceiveBuffer(bytes int) { c.receiveBuffer = int64(bytes) }

// CloseWrite implements process.Socket.
func (c *Conn) CloseWrite() {
	c.Flush()
	c.shut = true
	c.process.kernel.Post(c.transmit)
}

// Abort implements process.Socket.
func (c *Conn) Abort() {
	c.out.clear()
	c.resetOnExit = true
	c.Close()
}

// Close implements process.Socket. As on Linux, unread bytes turn it into a reset.
func (c *Conn) Close() {
	if c.closed {
		return
	}
	if c.resetOnExit || c.Unread() || !c.established {
		c.Flush()
		c.process.kernel.Post((*tcp)(c).reset)
	} else {
		c.CloseWrite()
	}
	c.closed = true
	c.process.conns.Remove(c)
	if c.changed != nil {
		c.changed.Raise()
	}
}

// Closed implements process.Socket.
func (c *Conn) Closed() bool { return c.closed }

// notify wakes whatever serves the connection.
func (c *Conn) notify() {
	switch {
	case c.closed || c.ready:
	case c.poller != nil:
		c.poller.add(c)
	case c.changed != nil:
		c.changed.Raise()
	}
}

// read is one system call. It appends about that many bytes, and returns when the last of them arrived.
func (c *Conn) read(to []byte, bytes int) (_ []byte, at time.Duration, calls int) {
	records, size := c.in.take(bytes)
	to, calls = expand(to, records)
	taken := c.received - int64(c.in.size)
	last := slices.IndexFunc(c.arrivals, func(a arrival) bool { return a.upTo >= taken })
	at = c.arrivals[last].at
	if c.arrivals[last].upTo == taken {
		last++
	}
	c.arrivals = slices.Delete(c.arrivals, 0, last)
	if size > 0 && (*tcp)(c).windowHasGrown() {
		c.process.kernel.Post(c.transmit)
	}
	return to, at, calls
}

// These are netloop's. In a turn each connection gets one read, and all share spareBytes for further ones.
const readSize, spareBytes = 256 << 10, 2 << 20

// pollAgainAfter stands for the time that a turn takes if it only finds that a connection still defers.
const pollAgainAfter = 20 * time.Microsecond

// poller reads one loop's connections, as netloop does.
type poller struct {
	loop         *virtual.Node
	ready, spare []*Conn
	scratch      []byte
	poll         func()
	again        node.Timer
	posted       bool
}

func (p *poller) add(c *Conn) {
	if p.poll == nil {
		p.poll, p.again = p.readAll, p.loop.NewTimer(p.readAll)
	}
	c.ready, p.ready = true, append(p.ready, c)
	if !p.posted {
		p.posted = true
		p.loop.Post(p.poll)
	}
}

func (p *poller) readAll() {
	ready, spare := p.ready, spareBytes
	p.ready, p.posted = p.spare, false
	for _, c := range ready {
		spare -= max(0, p.serve(c, readSize+max(spare, 0))-readSize)
		c.ready = c.flooded
		if c.flooded {
			p.ready = append(p.ready, c)
		}
	}
	clear(ready)
	p.spare = ready[:0]
	if len(p.ready) > 0 {
		p.again.Set(p.loop.Now() + pollAgainAfter)
	} else {
		p.again.Set(node.Never)
	}
}

// serve passes on what has happened to a connection, and returns how many bytes it read.
func (p *poller) serve(c *Conn, allowance int) (bytes int) {
	if c.dialer != nil && c.established && !c.toldOpen && !c.closed {
		c.toldOpen = true
		c.dialer.Opened()
	}
	wants := func() bool { return c.Unread() && !c.closed && !c.deaf }
	for wants() && bytes < allowance && (c.deferrer == nil || !c.deferrer.Defers()) {
		data, at, calls := c.read(p.scratch[:0], readSize)
		p.scratch, bytes = data, bytes+len(data)
		p.loop.ChargeRead(len(data))
		p.loop.Charge(cost.Call, calls)
		c.handler.Arrive(at, data, nil)
	}
	c.flooded = wants()
	over := c.end != nil && !c.toldEnd && !c.flooded && !c.closed
	if over && (!c.deaf || c.end != io.EOF) { //nolint:errorlint // it is never wrapped
		c.toldEnd = true
		c.handler.Arrive(p.loop.Now(), nil, c.end)
	}
	if c.blocked && c.dialer != nil && !c.closed { // a server tries its blocked sockets in every turn
		c.blocked = false
		c.dialer.Writable()
	}
	return bytes
}
