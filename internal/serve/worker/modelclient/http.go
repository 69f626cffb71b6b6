package modelclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// readBufferBytes holds the answer to a batch of 1,000 rows, so that it takes one read.
const readBufferBytes = 16 << 10

// caller makes HTTP/1.1 calls, on connections that it keeps open.
type caller struct {
	*target
	origin    string
	transport *http.Transport
}

type message struct {
	method, path string
	header       http.Header
	body         []byte
}

type answer struct {
	status int
	header http.Header
	body   []byte
	conn   net.Conn
}

// spoil closes the connection of an answer that holds no result. That may come from a watchdog, while the handler goes on to
// write an answer too, which the next call would take for its own.
func (a *answer) spoil() { _ = a.conn.Close() } // it fails only if it is closed already

func newCaller(t *target) *caller {
	c := &caller{target: t, origin: "http://" + t.host, transport: &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return t.dial(ctx) },
		TLSClientConfig: t.tls, TLSHandshakeTimeout: dialTimeout, DisableCompression: true, ReadBufferSize: readBufferBytes,
		MaxIdleConnsPerHost: math.MaxInt, // there are never more than there have been calls at once
	}}
	if t.tls != nil {
		c.origin = "https://" + t.host
	}
	return c
}

func (c *caller) forget() { c.transport.CloseIdleConnections() }
func (c *caller) close()  { c.forget() }

// exchange sends a message and reads its answer. A server may close an idle connection at any time, so a message that gets
// no answer on a used connection is sent again on another.
func (c *caller) exchange(ctx context.Context, m *message) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*wire.MaxDeadline)
	defer cancel()
	var conn atomic.Pointer[net.Conn]
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn.Store(&got.Conn) }})
	request, err := http.NewRequestWithContext(traced, m.method, c.origin+m.path, bytes.NewReader(m.body))
	if err != nil {
		return answer{}, unanswered(err, false)
	}
	if m.header != nil {
		request.Header = m.header
	}
	request.Header["Idempotency-Key"] = nil // which lets the transport send it again, and isn't itself sent
	if value := *c.authorization.Load(); value != "" {
		request.Header.Set("Authorization", value)
	}
	a, err := c.read(request)
	switch used := conn.Load(); {
	case used == nil:
		return a, unanswered(cmp.Or(ctx.Err(), err), false)
	case err != nil:
		return a, unanswered(cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err)), true)
	case len(a.body) > node.MaxFrame:
		return a, unreadable(fmt.Errorf("it is over %d MB", node.MaxFrame>>20))
	default:
		a.conn = *used
		return a, nil
	}
}

func (c *caller) read(request *http.Request) (answer, error) {
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, bytes.MinRead+min(max(0, response.ContentLength), node.MaxFrame)))
	_, err = body.ReadFrom(io.LimitReader(response.Body, node.MaxFrame+1))
	return answer{status: response.StatusCode, header: response.Header, body: body.Bytes()}, err
}
