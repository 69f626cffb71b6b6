package stock

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// bufferBytes holds most answers whole, so that each takes one read.
	bufferBytes = 16 << 10
	// maxDials at once keep a generator that has fallen behind from spending all its time on new connections.
	maxDials = 16
)

var requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// pool is the HTTP/1.1 connections to one gateway. It uses them as http.Transport does: the one that was idle last comes
// first, another is opened if none is idle, and a timeout closes one. That takes a third of Transport's CPU, without which
// one host can't offer a flood (journal/protocols.md).
//
// It has no bound, and the newest request that waits goes first. Otherwise, in an overload, queries would leave its queue
// just in time to time out, and close their connections.
type pool struct {
	endpoint *endpoint

	mu       sync.Mutex // also guards each line's exchange
	idle     []*line
	waiting  []*exchange // for a connection
	dialling int
	closed   bool
}

// exchange is one request.
type exchange struct {
	method, path string
	header       http.Header
	body         [][]byte
	by           time.Time
	// done is called once. The response is nil if the time ran out, or the connection broke.
	done  func(response *http.Response, body []byte)
	given chan *line // while it waits
}

// line is one connection.
type line struct {
	net.Conn
	exchange *exchange // that is open, if any
	timeout  *time.Timer
}

// do sends a request, which may block, and doesn't wait for the answer.
func (p *pool) do(x *exchange) {
	l := p.take(x)
	if l == nil {
		x.done(nil, nil)
		return
	}
	b := requestBuffers.Get().(*bytes.Buffer)
	defer requestBuffers.Put(b)
	x.writeHead(b, p.endpoint.addr)
	for _, part := range x.body {
		b.Write(part)
	}
	_, _ = l.Write(b.Bytes()) // its reader finds the failure, or an answer that came first
}

func (x *exchange) writeHead(b *bytes.Buffer, host string) {
	length := 0
	for _, part := range x.body {
		length += len(part)
	}
	b.Reset()
	for _, s := range [...]string{x.method, " ", x.path, " HTTP/1.1\r\nHost: ", host, "\r\nUser-Agent: larkspur-bench\r\nContent-Length: ", strconv.Itoa(length), "\r\n"} {
		b.WriteString(s)
	}
	_ = x.header.Write(b) // a buffer takes everything
	b.WriteString("\r\n")
}

func (l *line) begin(x *exchange) *line {
	l.exchange = x
	l.timeout.Reset(time.Until(x.by))
	return l
}

// take begins an exchange on an idle connection, or on the next that is freed or opened. It returns nil if the time runs
// out first, or a dial fails.
func (p *pool) take(x *exchange) *line {
	left := time.Until(x.by)
	if left <= 0 {
		return nil
	}
	p.mu.Lock()
	if l := pop(&p.idle); l != nil {
		defer p.mu.Unlock()
		return l.begin(x)
	}
	x.given, p.waiting = make(chan *line, 1), append(p.waiting, x)
	p.dialMore()
	p.mu.Unlock()
	defer time.AfterFunc(left, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if remove(&p.waiting, x) {
			x.given <- nil
		}
	}).Stop()
	return <-x.given
}

// dialMore opens a connection if more wait than are being opened. A dial outlives its request, so that a slow handshake
// still adds to the pool. The lock is held.
func (p *pool) dialMore() {
	if p.dialling >= min(len(p.waiting), maxDials) {
		return
	}
	p.dialling++
	go func() {
		grown := p.grow()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dialling--
		if !grown && len(p.waiting) > 0 {
			pop(&p.waiting).given <- nil
		}
		p.dialMore()
	}()
}

// grow adds a connection, and reports whether it could.
func (p *pool) grow() bool {
	l := p.dial()
	if l != nil {
		p.release(l, true)
		go p.read(l)
	}
	return l != nil
}

// dial returns nil if it fails.
func (p *pool) dial() *line {
	e := p.endpoint
	ctx, cancel := context.WithTimeout(e.caller.ctx, dialTimeout)
	defer cancel()
	socket, err := e.dial(ctx)
	if err != nil {
		return nil
	}
	l := &line{Conn: socket, timeout: time.AfterFunc(dialTimeout, func() { _ = socket.Close() })}
	if e.caller.tls != nil {
		config := e.caller.tls.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(e.addr) // it has been dialled
		}
		secure := tls.Client(socket, config)
		l.Conn, err = secure, secure.HandshakeContext(ctx)
	}
	if !l.timeout.Stop() || err != nil {
		_ = socket.Close()
		return nil
	}
	return l
}

// read takes a connection's answers until it ends. So it also notices when the gateway closes an idle one.
func (p *pool) read(l *line) {
	in := bufio.NewReaderSize(l, bufferBytes)
	for reuse := true; reuse; {
		response, body := readResponse(in) //nolint:bodyclose // it has
		reuse = response != nil && !response.Close && l.timeout.Stop()
		if x := p.release(l, reuse); x != nil {
			x.done(response, body)
		}
	}
}

// release ends a connection's exchange, if it has one, and returns it. The connection is then reused, or closed.
func (p *pool) release(l *line, reuse bool) (ended *exchange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ended, l.exchange = l.exchange, nil
	switch {
	case !reuse || p.closed:
		remove(&p.idle, l)
		l.timeout.Reset(0)
	case len(p.waiting) > 0:
		x := pop(&p.waiting)
		x.given <- l.begin(x)
	default:
		p.idle = append(p.idle, l)
	}
	return ended
}

// pop takes a list's last item, or returns nil.
func pop[T any](list *[]*T) (item *T) {
	if last := len(*list) - 1; last >= 0 {
		item = (*list)[last]
		*list = slices.Delete(*list, last, last+1)
	}
	return item
}

func remove[T any](list *[]*T, item *T) (found bool) {
	i := slices.Index(*list, item)
	if i >= 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	return i >= 0
}

func readResponse(in *bufio.Reader) (*http.Response, []byte) {
	if _, err := in.Peek(1); err != nil {
		return nil, nil
	}
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return nil, nil
	}
	defer response.Body.Close()
	var body []byte
	if response.ContentLength < 0 {
		body, err = io.ReadAll(response.Body)
	} else {
		body = make([]byte, response.ContentLength)
		_, err = io.ReadFull(response.Body, body)
	}
	if err != nil {
		return nil, nil
	}
	return response, body
}

// close closes the idle connections, and the others once they are.
func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.idle {
		l.timeout.Reset(0)
	}
	p.idle, p.closed = nil, true
}
