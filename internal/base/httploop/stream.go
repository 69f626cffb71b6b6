package httploop

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/net/http2"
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
	waiter  Waiter
	since   time.Duration
	started bool
}

func (x *Exchange) http2() *http2Conn { return x.conn.protocol.(*http2Conn) }

// Refuse resets a stream that has had no effect, which takes no memory however slowly the client reads.
func (x *Exchange) Refuse() {
	if !x.answered {
		x.http2().reset(x.id, http2.ErrCodeRefusedStream)
		x.http2().replied()
	}
}

// Begin sends the answer's headers.
func (x *Exchange) Begin(fields []Field) {
	if !x.answered {
		x.sendHeaders(fields, false)
	}
}

func (x *Exchange) enqueue(data []byte, w Waiter, copies bool) {
	h, size := x.http2(), len(data)
	if len(x.queue) == 0 {
		data = x.send(data)
	}
	if len(data) == 0 {
		h.await(w)
		return
	}
	if copies {
		data = bytes.Clone(data)
	}
	x.queue = append(x.queue, piece{data, w, h.server.now, len(data) < size})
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
	block := h.encode(fields, last)
	fragment := block.Next(frameBytes)
	_ = h.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: x.id, BlockFragment: fragment, EndStream: last, EndHeaders: block.Len() == 0})
	for block.Len() > 0 {
		fragment = block.Next(frameBytes)
		_ = h.framer.WriteContinuation(x.id, block.Len() == 0, fragment)
	}
}

// send writes as much as the windows and maxUnsent allow, and returns the rest.
func (x *Exchange) send(data []byte) []byte {
	for h := x.http2(); ; {
		n := min(int64(len(data)), frameBytes, h.sendWindow, h.streamWindow+x.credit)
		if n <= 0 || !h.hasRoom() {
			return data
		}
		x.moved, h.sentAt = h.server.now, h.server.now
		_ = h.framer.WriteData(x.id, false, data[:n])
		data, h.sendWindow, x.credit = data[n:], h.sendWindow-n, x.credit-n
	}
}

func (x *Exchange) sendQueued() {
	for len(x.queue) > 0 {
		p := &x.queue[0]
		if rest := x.send(p.data); len(rest) > 0 {
			p.data, p.started = rest, p.started || len(rest) < len(p.data)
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
		if p := &x.queue[0]; len(p.data) <= maxUnsent { // a large one must go on counting
			x.conn.await(p.waiter)
			p.data, p.waiter = bytes.Clone(p.data), nil
		}
		x.queue[0].since = x.conn.server.now
	}
	for _, p := range dropped {
		x.conn.await(p.waiter)
	}
	x.receiver.Deaf()
}
