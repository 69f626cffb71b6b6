package kernel

import (
	"encoding/binary"
	"io"
	"net/netip"
	"syscall"
	"time"

	"larkspur/internal/base/node"
)

// These are Linux's usual values, with buffers that have grown on a busy connection.
const (
	sendBuffer, usualReceiveBuffer = 4 << 20, 2 << 20
	// An acknowledgement waits for ackDelay, in case a segment can carry it, unless it is for promptAckBytes.
	ackDelay, promptAckBytes = 40 * time.Millisecond, 2 * maxRecord
	// usualRetryFor is how long unacknowledged bytes are sent again.
	usualRetryFor = 15 * time.Minute
)

// The kinds of frame. They don't overlap the nodes' own, which a world's meters look into.
const (
	kindHello   = 0xf0 + iota // completes the handshake, with the client's address
	kindSegment               // a segment header, and records of a stream
	kindEnd                   // FIN
	kindReset                 // RST, with the true time
)

// segment is the header of a frame of kindSegment.
type segment struct {
	size         int64         // that its records stand for
	acknowledged int64         // bytes that its sender has received
	limit        int64         // and up to which it has room
	sentAt       time.Duration // in true time
}

const segmentHeader = 32

func (s segment) put(b []byte) {
	for i, field := range [...]int64{s.size, s.acknowledged, s.limit, int64(s.sentAt)} {
		binary.LittleEndian.PutUint64(b[8*i:], uint64(field))
	}
}

func parseSegment(b []byte) (s segment, records []byte) {
	field := func(i int) int64 { return int64(binary.LittleEndian.Uint64(b[8*i:])) }
	return segment{field(0), field(1), field(2), time.Duration(field(3))}, b[segmentHeader:]
}

// LeftOut returns how many more bytes a frame stands for than it has, if it is a TCP segment. See virtual.World.LeftOut.
func LeftOut(kind byte, body []byte) uint64 {
	if kind != kindSegment {
		return 0
	}
	s, _ := parseSegment(body)
	return uint64(max(s.size-int64(len(body)), 0))
}

// tcpState is the kernel's part of a Conn. Its times are on the process's clock.
type tcpState struct {
	link         node.Conn // nil until the dial has left
	listener     *listener // that it came to, if any
	dialed, born time.Duration
	established  bool
	broken       bool  // it has been reset, or has failed
	end          error // of the incoming stream

	queued                            stream // in the socket, and not yet sent
	transmitted, acknowledged, window int64  // offsets in the outgoing stream; the peer has room up to window
	shut, sentEnd                     bool
	transmit                          func()
	retryFor, progressed              time.Duration
	giveUp                            node.Timer
	watching                          bool // giveUp is set

	in                       stream // received, and not yet read
	arrivals                 []arrival
	received, told, promised int64 // offsets in the incoming stream: the last two as the peer has been told them
	receiveBuffer            int64
	ack                      node.Timer
	ackPending               bool
}

// arrival is a segment that has not all been read.
type arrival struct {
	upTo       int64 // the offset of its end
	length     int   // of its records
	at, sentAt time.Duration
}

// tcp is a Conn as its kernel sees it. It implements node.Handler.
type tcp Conn

func (c *tcp) init() {
	k := c.process.kernel
	c.dialed, c.receiveBuffer, c.retryFor = k.Now(), usualReceiveBuffer, usualRetryFor
	c.transmit, c.giveUp = c.send, k.NewTimer(c.checkProgress)
	c.ack = k.NewTimer(func() {
		c.ackPending = false
		if c.told < c.received && !c.broken {
			c.sendSegment(nil, 0)
		}
	})
}

func (c *tcp) limit() int64 { return c.received - int64(c.in.size) + c.receiveBuffer }

// windowHasGrown reports whether the peer should be told of new room.
func (c *tcp) windowHasGrown() bool { return c.limit()-c.promised >= max(c.receiveBuffer/2, 1) }

func (c *tcp) Opened(node.Conn) {
	if c.listener != nil {
		return
	}
	hello, _ := c.local.MarshalBinary() // it never fails
	copy(c.link.Reserve(kindHello, len(hello), 0), hello)
	c.window = usualReceiveBuffer // the server's, which its half of the handshake would carry
	c.establish()
	(*Conn)(c).notify()
}

func (c *tcp) establish() {
	c.established, c.born = true, c.process.kernel.Now()
	c.send()
}

// send sends what the peer has room for, and whatever else is due.
func (c *tcp) send() {
	if !c.established || c.broken {
		return
	}
	for c.queued.size > 0 && c.transmitted < c.window {
		c.sendSegment(c.queued.takeExactly(int(c.window - c.transmitted)))
	}
	if c.windowHasGrown() || c.received-c.told >= promptAckBytes {
		c.sendSegment(nil, 0)
	}
	if c.acknowledged < c.sent && !c.watching {
		c.watching, c.progressed = true, c.process.kernel.Now()
		c.giveUp.Set(c.progressed + c.retryFor)
	}
	if c.shut && c.queued.size == 0 && !c.sentEnd {
		c.sentEnd = true
		c.link.Reserve(kindEnd, 0, 0)
	}
	if c.closed && c.sentEnd && c.end != nil && c.acknowledged == c.sent {
		c.sendSegment(nil, 0)
		c.fail(io.EOF)
	}
}

func (c *tcp) sendSegment(records []byte, size int) {
	if c.transmitted == c.acknowledged && size > 0 {
		c.progressed = c.process.kernel.Now()
	}
	c.transmitted, c.told, c.promised = c.transmitted+int64(size), c.received, max(c.promised, c.limit())
	body := c.link.Reserve(kindSegment, segmentHeader+len(records), 0)
	segment{int64(size), c.told, c.promised, c.process.kernel.TrueTime()}.put(body)
	copy(body[segmentHeader:], records)
}

// checkProgress gives a connection up if its peer has acknowledged nothing for retryFor.
func (c *tcp) checkProgress() {
	switch due := c.progressed + c.retryFor; {
	case c.acknowledged == c.sent:
		c.watching = false
	case c.process.kernel.Now() < due:
		c.giveUp.Set(due)
	default:
		c.reset()
	}
}

func (c *tcp) Frame(_ node.Conn, kind byte, body []byte) {
	switch kind {
	case kindHello:
		var remote netip.AddrPort
		_ = remote.UnmarshalBinary(body) // we have written it
		c.remote, c.promised = remote, usualReceiveBuffer
		c.establish()
		c.listener.complete((*Conn)(c))
	case kindSegment:
		c.receive(parseSegment(body))
	case kindEnd:
		c.end = io.EOF
		c.send()
		(*Conn)(c).notify()
	case kindReset:
		c.dropUndelivered(time.Duration(binary.LittleEndian.Uint64(body)))
		c.fail(syscall.ECONNRESET)
	}
}

func (c *tcp) receive(s segment, records []byte) {
	now := c.process.kernel.Now()
	if s.acknowledged > c.acknowledged {
		c.acknowledged, c.progressed = s.acknowledged, now
	}
	c.window = s.limit
	if s.size > 0 {
		if c.closed {
			c.reset()
			return
		}
		c.in.append(records, int(s.size))
		c.received += s.size
		c.arrivals = append(c.arrivals, arrival{c.received, len(records), now, s.sentAt})
		if !c.ackPending {
			c.ackPending = true
			c.ack.Set(now + ackDelay)
		}
	}
	c.send()
	if s.size > 0 || c.blocked {
		(*Conn)(c).notify()
	}
}

// dropUndelivered takes back the segments that a partition has held until the reset that follows them. A virtual link loses nothing,
// but a kernel that has reset a connection doesn't send them again.
func (c *tcp) dropUndelivered(resetAt time.Duration) {
	now, first := c.process.kernel.Now(), len(c.arrivals)
	for first > 0 && c.arrivals[first-1].at == now {
		first--
	}
	if first == len(c.arrivals) || c.arrivals[first].sentAt == resetAt {
		return
	}
	kept := c.received - int64(c.in.size)
	if first > 0 {
		kept = c.arrivals[first-1].upTo
	}
	for _, a := range c.arrivals[first:] {
		c.in.buffer = c.in.buffer[:len(c.in.buffer)-a.length]
	}
	c.in.size, c.received, c.arrivals = c.in.size-int(c.received-kept), kept, c.arrivals[:first]
}

// Closed comes without a frame before it only if the dial has failed.
func (c *tcp) Closed(_ node.Conn, err error) { c.fail(err) }

func (c *tcp) reset() {
	if c.established && !c.broken {
		binary.LittleEndian.PutUint64(c.link.Reserve(kindReset, 8, 0), uint64(c.process.kernel.TrueTime()))
	}
	c.fail(syscall.ECONNRESET)
}

// fail ends the kernel's part. Bytes that have arrived can still be read.
func (c *tcp) fail(err error) {
	if c.broken {
		return
	}
	c.broken = true
	if c.end == nil || err != io.EOF { //nolint:errorlint // it is never wrapped
		c.end = err
	}
	c.queued.clear()
	c.giveUp.Set(node.Never)
	if c.link != nil {
		c.link.Close()
	}
	if c.listener != nil && !c.established {
		c.process.conns.Remove((*Conn)(c))
	}
	(*Conn)(c).notify()
}
