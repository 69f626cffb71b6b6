package httploop

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxDiscardBytes of a body are read after its answer, to keep the connection. It is net/http's figure.
	maxDiscardBytes = 256 << 10
	// maxPipelinedBytes may wait behind an open request: a dozen usual ones. Past it, the connection closes with that answer.
	maxPipelinedBytes = 32 << 10
)

var errHeaderTooLarge = errors.New("the headers are too large")

// http1 is a connection that has one request at a time.
type http1 struct {
	*Conn
	current *Exchange // until its answer has left
	allowed int       // bytes that the parser may still read
	unasked bool      // the client waits to be asked for the body
	waiting []byte    // pipelined
	// waitingArrived is when the first of those reached the host.
	waitingArrived time.Duration
	lifetime       time.Duration // see isOld
	warned         bool          // see Server.Warn
}

func (h *http1) idle() bool { return h.current == nil && (h.waiting == nil || h.draining) }
func (h *http1) refill()    {}
func (h *http1) lastByte()  {}
func (h *http1) sweep()     {}

func (h *http1) drain() {
	if h.current == nil && h.waiting == nil && h.expired() {
		h.timeOut()
	}
}

// timeOut ends the connection with a status. The network may be holding up a request, or the rest of one. If the connection just
// closed, curl would send that again on a new one, where it would pass for new. An idle client ignores a 408.
func (h *http1) timeOut() {
	if h.current == nil || !h.current.begun {
		_, _ = h.Write([]byte("HTTP/1.1 408 Request Timeout\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"))
	}
	h.draining, h.due = true, 0
	h.abort()
	h.list()
}

func (h *http1) wants() bool {
	if h.current != nil || h.waiting != nil || h.draining {
		return false
	}
	h.in = bytes.TrimLeft(h.in, "\r\n") // some clients end a body with a blank line
	return len(h.in) > 0
}

func (h *http1) parsed(rest []byte) {
	switch {
	case len(rest) == 0 || h.draining:
	case len(h.waiting)+len(rest) > maxPipelinedBytes:
		h.waiting = nil
		h.Drain()
	default:
		h.waiting = append(h.waiting, rest...)
		h.waitingArrived = cmp.Or(h.waitingArrived, h.arrived)
	}
	if h.waiting == nil {
		h.waitingArrived = 0
	}
}

// next lets the following request begin. One that is waiting does so in the next turn, as this one has already written.
func (h *http1) next() {
	h.current = nil
	if h.waiting == nil {
		return
	}
	h.server.loop.Post(func() {
		h.server.now = h.server.loop.Now()
		data := h.waiting
		h.waiting, h.arrived = nil, h.waitingArrived
		h.feed(data)
		if h.ended && h.parser != nil {
			h.Close()
		}
		h.list()
	})
}

// Read keeps the headers to their limit.
func (h *http1) Read(b []byte) (int, error) {
	if h.allowed <= 0 {
		return 0, errHeaderTooLarge
	}
	n, err := h.Conn.Read(b[:min(len(b), h.allowed)])
	h.allowed -= n
	return n, err
}

func (h *http1) parse(p *parser) {
	h.used, h.due, h.unasked = h.server.now, h.server.now+h.server.limits.Transfer, false
	if h.warned {
		h.server.warnedUsed = h.used
	}
	if size, length := h.server.block.scanHead(h.in); size > 0 {
		h.in = h.in[size:]
		h.serveScanned(length)
	} else {
		h.serveByLibrary(p)
	}
}

// serveScanned passes the body on from where it arrived.
func (h *http1) serveScanned(length int64) {
	x := &Exchange{conn: h.Conn, length: length, received: length == 0}
	h.current = x
	h.serve(x)
	for length > 0 && (!x.answered || !h.draining) && h.wait() {
		piece := h.take(length)
		length -= int64(len(piece))
		if x.open() {
			x.receiver.Body(piece)
		}
	}
	x.received = length == 0
	if x.received && x.open() {
		x.receiver.BodyEnd()
	}
	if !h.lingering {
		h.due = 0
	}
}

func (h *http1) serveByLibrary(p *parser) {
	p.buffer.Reset(h)
	h.allowed = h.server.limits.HeaderBytes + p.buffer.Size()
	h.gatherHead()
	r, err := http.ReadRequest(p.buffer)
	if h.closed || h.draining {
		return
	}
	x := &Exchange{conn: h.Conn, request: r, length: -1}
	h.current = x
	if status := h.fault(r, err); status != 0 {
		h.refuse(x, status)
		x.dropHeaders()
		return
	}
	h.server.block.take(r)
	h.work += time.Duration(len(h.server.block.fields)) * mappedFieldWork
	body := r.Body
	h.allowed, r.Body, x.length = math.MaxInt, http.NoBody, r.ContentLength
	h.unasked = r.ProtoAtLeast(1, 1) && r.ContentLength != 0 && r.Header["Expect"] != nil
	x.received = r.ContentLength == 0
	if r.Close {
		h.draining = true
	}
	h.serve(x)
	if h.unasked && !x.answered {
		h.unasked = false
		_, _ = h.Write([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	h.readBody(x, body)
	x.dropHeaders() // its trailers
	if !h.lingering {
		h.due = 0
	}
	if rest, _ := p.buffer.Peek(p.buffer.Buffered()); len(rest) > 0 {
		h.in = slices.Concat(rest, h.in)
	}
}

// gatherHead waits until the library can read the head, or fault it, without waiting. Its map of headers takes up to twenty times
// their size, so no connection may keep one while it waits.
func (h *http1) gatherHead() {
	if hasBlankLine(h.in) {
		return
	}
	var head []byte
	for lineSeen, enough := false, false; !enough && h.wait(); {
		from := max(len(head)-len("\n\r"), 0)
		head = append(head, h.take(int64(h.allowed-len(head)))...)
		enough = len(head) >= h.allowed || hasBlankLine(head[from:])
		if end := bytes.IndexByte(head[from:], '\n'); end >= 0 && !lineSeen {
			lineSeen, enough = true, enough || !bytes.Contains(head[:from+end], []byte(" HTTP/"))
		}
	}
	h.in = append(head, h.in...)
}

func hasBlankLine(b []byte) bool {
	return bytes.Contains(b, []byte("\n\r\n")) || bytes.Contains(b, []byte("\n\n"))
}

// fault returns the status for a request that can't be served, or 0. It adds the checks that net/http's server makes.
func (h *http1) fault(r *http.Request, err error) int {
	switch {
	case err != nil && h.allowed <= 0:
		return http.StatusRequestHeaderFieldsTooLarge
	case err != nil, !httpguts.ValidHostHeader(r.Host), r.Host == "" && r.ProtoAtLeast(1, 1):
		return http.StatusBadRequest
	case r.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported
	}
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return http.StatusBadRequest
		}
	}
	if expect := r.Header["Expect"]; expect != nil && !strings.EqualFold(expect[0], "100-continue") {
		return http.StatusExpectationFailed
	}
	return 0
}

// refuse answers a request after which the next one can't be found.
func (h *http1) refuse(x *Exchange, status int) {
	h.Drain()
	x.Respond(status, http.Header{"Content-Type": {"text/plain"}}, []byte(http.StatusText(status)+"\n"))
}

func (h *http1) readBody(x *Exchange, body io.Reader) {
	// A read of a chunked body may wait with bytes in its buffer, so it can't share the server's.
	buffer := h.server.body[:]
	if x.length < 0 {
		buffer = make([]byte, 4<<10)
	}
	for !x.answered || !h.draining {
		n, err := body.Read(buffer)
		if n > 0 && x.open() {
			x.receiver.Body(buffer[:n])
		}
		if errors.Is(err, io.EOF) {
			x.received = true
			if x.open() {
				x.receiver.BodyEnd()
			}
			return
		} else if err != nil {
			h.refuse(x, http.StatusBadRequest)
			return
		}
	}
}

func (h *http1) announce(x *Exchange, status int, header http.Header, length string) {
	r, b := x.request, &h.server.head
	undiscardable := h.unasked || x.length < 0 || x.length > maxDiscardBytes
	losesItsPlace := !x.received && undiscardable
	if losesItsPlace || h.isOld(status) {
		h.draining = true
	}
	b.Reset()
	for _, s := range [...]string{"HTTP/1.1 ", strconv.Itoa(status), " ", http.StatusText(status), "\r\nDate: ", h.server.date, "\r\nContent-Length: ", length, "\r\n"} {
		b.WriteString(s)
	}
	if h.draining {
		b.WriteString("Connection: close\r\n")
	} else {
		// A pool that heeds this closes an idle connection first, so it can't take the 408 of drain for its next answer.
		b.WriteString("Keep-Alive: timeout=")
		b.Write(strconv.AppendInt(b.AvailableBuffer(), int64(h.server.limits.Silence/time.Second), 10))
		b.WriteString("\r\n")
		if r != nil && r.ProtoMinor == 0 {
			b.WriteString("Connection: keep-alive\r\n")
		}
	}
	for name, values := range header {
		for _, v := range values {
			if httpguts.ValidHeaderFieldValue(v) {
				b.Write(append(append(append(append(b.AvailableBuffer(), name...), ": "...), v...), "\r\n"...))
			}
		}
	}
	b.WriteString("\r\n")
	_, _ = h.Write(b.Bytes())
	x.begun = true
}

func (h *http1) abort() {
	if x := h.current; x != nil && !x.answered {
		x.answered = true
		h.await((*ending)(x))
	}
	h.waiting = nil
}
