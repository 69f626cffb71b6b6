package httploop

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"larkspur/internal/base/payload"
)

// Field is a header or trailer. Its name is in lower case.
type Field = hpack.HeaderField

// Receiver takes one request's events. Once the exchange has been answered, it gets only Done.
type Receiver interface {
	// Body takes the next bytes, which are valid only during the call.
	Body([]byte)
	BodyEnd()
	// Deaf says that pieces of an unfinished answer have waited too long for the client's window, and have been dropped whole.
	Deaf()
	// Done is called once, at the end of a turn: the answer has left, or the exchange has been cancelled or has timed out.
	Done()
}

// Waiter is told when bytes have left, or never will, or have stalled (see Conn.Stalled).
type Waiter interface{ Left() }

// Exchange is one request and its answer. Answering one that has ended does nothing.
type Exchange struct {
	conn     *Conn
	receiver Receiver
	request  *http.Request
	length   int64 // of the body, as declared, or -1
	answered bool  // or cancelled
	received bool  // the whole body
	begun    bool  // an HTTP/1.1 answer has

	// These two are for HTTP/2.
	inflow
	stream
}

// ending is an Exchange as the Waiter for its own last byte.
type ending Exchange

func (x *ending) Left() {
	if h, ok := x.conn.protocol.(*http1); ok {
		h.next()
	}
	x.conn.used = x.conn.server.now
	if x.receiver != nil {
		x.receiver.Done()
	}
}

// Reuse says that nothing refers to the exchange any more. Only Receiver.Done may call it.
func (x *Exchange) Reuse() {
	// The parser may be in the middle of a frame of one that hasn't been received.
	if h, ok := x.conn.protocol.(*http2Conn); ok && x.received && !x.blocked && h.lone != x {
		h.server.spareExchanges.Put(x)
	}
}

// open reports whether the receiver should hear of the body.
func (x *Exchange) open() bool { return !x.answered && !x.declined && x.receiver != nil }

// Answered reports whether the answer is complete, or the exchange has been cancelled.
func (x *Exchange) Answered() bool { return x.answered }

// Age is how long ago the latest bytes reached this host, or would have but for our pause.
func (x *Exchange) Age() time.Duration {
	arrived := x.conn.arrived
	if x.id != 0 && !x.hasMessages { // the answer to a ping overtakes the bodies of requests that have begun
		arrived = min(arrived, x.queuedSince)
	}
	return x.conn.server.loop.Now() - arrived
}

// Length is that of the request's body, or -1 if it isn't declared.
func (x *Exchange) Length() int64 { return x.length }

// Fields returns the request's headers as HTTP/2 has them, those that start with a colon too. They are valid only during Handler.Request.
func (x *Exchange) Fields() []Field { return x.conn.server.block.fields }

// Field returns the first of the Fields with that name, or nothing.
func (x *Exchange) Field(name string) string {
	for _, f := range x.Fields() {
		if f.Name == name {
			return f.Value
		}
	}
	return ""
}

// Request returns the request without its body. It fails if its path isn't one. It is valid only during Handler.Request.
func (x *Exchange) Request() (*http.Request, error) {
	if x.request != nil {
		return x.request, nil
	}
	r := &http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, ContentLength: x.length, Body: http.NoBody}
	for _, f := range x.Fields() {
		switch f.Name {
		case ":method":
			r.Method = f.Value
		case ":path":
			r.RequestURI = f.Value
		case ":authority":
			r.Host = f.Value
		case ":scheme":
		default:
			r.Header.Add(f.Name, f.Value)
		}
	}
	x.conn.work += time.Duration(len(x.Fields())) * mappedFieldWork
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	if err != nil {
		return nil, err
	}
	x.request = r
	return r, nil
}

// serve gives the handler a request whose headers have come.
func (c *Conn) serve(x *Exchange) {
	c.work += requestWork
	x.receiver = c.handler.Request(x)
	x.dropHeaders()
}

// dropHeaders keeps only what the answer needs of the request.
func (x *Exchange) dropHeaders() {
	if r := x.request; r != nil {
		*r = http.Request{Method: strings.Clone(r.Method[:min(len(r.Method), len(http.MethodOptions))]), ProtoMinor: r.ProtoMinor}
	}
}

// Respond gives the whole answer, by either protocol. It adds Content-Length and Date, and keeps none of its arguments.
func (x *Exchange) Respond(status int, header http.Header, body []byte) {
	x.Announce(status, header, len(body))
	x.Write(body, nil)
	x.Finish(nil)
}

// Announce is Respond for a body of that length which follows by Write and Finish.
func (x *Exchange) Announce(status int, header http.Header, length int) {
	if x.answered || x.begun {
		return
	}
	if h, ok := x.conn.protocol.(*http1); ok {
		h.announce(x, status, header, strconv.Itoa(length))
		return
	}
	fields := []Field{{Name: ":status", Value: strconv.Itoa(status)}, {Name: "content-length", Value: strconv.Itoa(length)}, {Name: "date", Value: x.conn.server.date}}
	for name, values := range header {
		for _, v := range values {
			fields = append(fields, Field{Name: strings.ToLower(name), Value: v})
		}
	}
	x.Begin(fields)
}

// Write sends a piece of the answer, and copies what has to wait. The waiter may be nil. If not, it is told once, later.
func (x *Exchange) Write(data []byte, w Waiter) { x.write(piece{data: data, waiter: w}) }

// Lend is Write for one piece in several parts, which the caller leaves alone until the waiter is told. By HTTP/2, no turn copies
// many of them. Those that lie in the buffer aren't copied at all, and the caller keeps its reference until then too.
func (x *Exchange) Lend(buffer payload.Ref, w Waiter, first []byte, more ...[]byte) {
	x.write(piece{data: first, more: more, buffer: buffer, lent: true, waiter: w})
}

func (x *Exchange) write(p piece) {
	if x.answered || (x.request != nil && x.request.Method == http.MethodHead) {
		p.data, p.more = nil, nil
	}
	if x.id != 0 {
		x.enqueue(p)
		return
	}
	for p.advance() {
		x.conn.writeFrom(p.buffer, p.data)
		p.data = nil
	}
	x.conn.await(p.waiter)
}

// Finish ends the answer. Only HTTP/2 takes trailers, and without Begin they are its headers.
func (x *Exchange) Finish(trailers []Field) {
	if x.answered {
		return
	}
	x.answered = true
	switch {
	case x.id == 0:
		x.conn.await((*ending)(x))
	case len(x.queue) > 0:
		x.trailers = slices.Clone(trailers)
	default:
		x.end(trailers)
	}
}

// Cancel gives up an answer that is unfinished, or waits for a window. By HTTP/1.1 that closes the connection.
func (x *Exchange) Cancel() {
	if x.id == 0 && !x.answered {
		x.conn.Close()
	} else if x.id != 0 && !x.ended {
		x.http2().reset(x.id, http2.ErrCodeCancel)
	}
}
