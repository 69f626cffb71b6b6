package httploop

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"larkspur/internal/base/payload"
)

// The methods here are only for an HTTP/2 exchange.

// maxUnsent is about the most that is written ahead of the host. The rest waits in its stream's queue, so a ping or a small
// answer doesn't wait behind all of it.
const maxUnsent = 256 << 10

// stream is the state of an HTTP/2 exchange's answer.
type stream struct {
	id uint32

	credit   int64 // the sending window, less the one that every stream starts with
	queue    []piece
	moved    time.Duration // when some of its answer was last written
	trailers []Field
	blocked  bool // it is in the connection's list
	ended    bool
}

// piece is what is left of one Write, while it waits for a window or for the host.
type piece struct {
	data    []byte
	more    [][]byte    // the parts after data
	buffer  payload.Ref // that some of them may lie in; it stays the caller's
	lent    bool        // it may wait without being copied
	waiter  Waiter
	since   time.Duration
	started bool
}

// advance moves on to a part that has bytes left, and reports whether there is one.
func (p *piece) advance() bool {
	for len(p.data) == 0 && len(p.more) > 0 {
		p.data, p.more = p.more[0], p.more[1:]
	}
	return len(p.data) > 0
}

func (p *piece) size() int {
	size := len(p.data)
	for _, part := range p.more {
		size += len(part)
	}
	return size
}

// own copies what is left, so that the caller's bytes are no longer needed.
func (p *piece) own() {
	p.data, p.more, p.buffer = slices.Concat(append([][]byte{p.data}, p.more...)...), nil, payload.Ref{}
}

func (x *Exchange) http2() *http2Conn { return x.conn.protocol.(*http2Conn) }

// Refuse resets a stream that has had no effect, which takes no memory however slowly the client reads.
func (x *Exchange) Refuse() {
	if !x.answered {
		x.http2().reset(x.id, http2.ErrCodeRefusedStream)
		x.http2().replied()
	}
}

// MayTurnAway reports whether TurnAway leaves the connection well within maxUnreadReplies. One turn can bring thousands of calls that
// their caller has cancelled, and answering them all that way would close the connection of a client that does read.
func (x *Exchange) MayTurnAway() bool {
	h := x.http2()
	return h.taken >= h.repliedAt || h.replies < maxUnreadReplies/2
}

// TurnAway is Refuse with trailers for an answer. Like Decline, it rations the connection's next requests.
func (x *Exchange) TurnAway(trailers []Field) {
	x.Finish(trailers)
	x.http2().ration()
	x.http2().replied()
}

// Begin sends the answer's headers.
func (x *Exchange) Begin(fields []Field) {
	if !x.answered {
		x.sendHeaders(fields, false)
	}
}

func (x *Exchange) enqueue(p piece) {
	h := x.http2()
	if len(x.queue) == 0 {
		x.send(&p)
	}
	if !p.advance() {
		h.await(p.waiter)
		return
	}
	if !p.lent {
		p.own()
	}
	p.since = h.server.now
	x.queue = append(x.queue, p)
	if !x.blocked {
		x.blocked, h.blocked = true, append(h.blocked, x)
	}
}

func (x *Exchange) end(trailers []Field) {
	if x.http2().holdsForProof(x) {
		x.trailers = slices.Clone(trailers)
	} else {
		x.endNow(trailers)
	}
}

func (x *Exchange) endNow(trailers []Field) {
	h := x.http2()
	if len(trailers) > 0 {
		x.sendHeaders(trailers, true)
	} else {
		_ = h.framer.WriteData(x.id, true, nil)
	}
	if x.sending {
		h.reset(x.id, http2.ErrCodeNo)
	} else {
		h.remove(x)
	}
}

func (x *Exchange) sendHeaders(fields []Field, last bool) {
	h := x.http2()
	block := h.encode(fields)
	kind, flags := http2.FrameHeaders, http2.Flags(0)
	if last {
		flags = http2.FlagHeadersEndStream
	}
	for ended := false; !ended; kind, flags = http2.FrameContinuation, 0 {
		fragment := block.Next(frameBytes)
		ended = block.Len() == 0
		if ended {
			flags |= http2.FlagHeadersEndHeaders
		}
		h.server.frame = append(x.appendFrameHeader(h.server.frame[:0], kind, flags, len(fragment)), fragment...)
		_, _ = h.Write(h.server.frame)
	}
}

// appendFrameHeader is for the frames of every answer. The Framer would check them, and copy them once more.
func (x *Exchange) appendFrameHeader(b []byte, kind http2.FrameType, flags http2.Flags, size int) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(size>>16), byte(size>>8), byte(size), byte(kind), byte(flags)), x.id)
}

// send writes as much of a piece as the windows and maxUnsent allow.
func (x *Exchange) send(p *piece) {
	for h := x.http2(); p.advance(); {
		n := min(int64(len(p.data)), h.largestFrame, h.sendWindow, h.streamWindow+x.credit)
		if n <= 0 || !h.hasRoom() {
			return
		}
		x.moved, h.sentAt, p.started = h.server.now, h.server.now, true
		h.server.frame = x.appendFrameHeader(h.server.frame[:0], http2.FrameData, 0, int(n))
		_, _ = h.Write(h.server.frame)
		h.writeFrom(p.buffer, p.data[:n])
		p.data, h.sendWindow, x.credit = p.data[n:], h.sendWindow-n, x.credit-n
	}
}

func (x *Exchange) sendQueued() {
	for len(x.queue) > 0 {
		p := &x.queue[0]
		x.send(p)
		if p.advance() {
			return
		}
		x.conn.await(p.waiter)
		*p, x.queue = (piece{}), x.queue[1:]
		if len(x.queue) == 0 && x.answered {
			x.end(x.trailers)
		}
	}
}

// deaf reports whether the client has left the stream's answer waiting for too long. One that only waits its turn moves
// with the connection.
func (x *Exchange) deaf() bool {
	h, moved := x.http2(), x.moved
	if len(x.queue) == 0 {
		return false
	}
	if h.streamWindow+x.credit > 0 {
		moved = h.sentAt
		if h.sendWindow > 0 {
			moved = max(moved, h.moved)
		}
	}
	return h.server.overdue(x.queue[0].since, moved)
}

// dropQueued keeps only the rest of a piece that has been started, without which the client couldn't read the trailers.
func (x *Exchange) dropQueued() {
	dropped := x.queue
	x.queue = nil
	if dropped[0].started {
		x.queue, dropped = []piece{dropped[0]}, dropped[1:]
		if p := &x.queue[0]; p.size() <= maxUnsent { // a large one must go on counting
			x.conn.await(p.waiter)
			p.own()
			p.waiter = nil
		}
		x.queue[0].since = x.conn.server.now
	}
	for _, p := range dropped {
		x.conn.await(p.waiter)
	}
	x.receiver.Deaf()
}
