package modelclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"larkspur/internal/base/node"
)

// readBufferBytes holds the answer to a batch of 1,000 rows, so that it takes one read.
const readBufferBytes = 16 << 10

// caller makes HTTP/1.1 calls, on connections that it keeps open.
type caller struct {
	*target
	origin string

	// A call has a transport to itself until its answer has been judged, so no other can take a connection that is to be closed.
	mu   sync.Mutex
	idle []*http.Transport // each with one connection at most; the latest is last

	forgotten atomic.Uint64 // calls of forget, which reaches the transports that are in use too
}

type message struct {
	method, path string
	header       http.Header
	body         [][]byte // in pieces, which are only lent to the call
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

func newCaller(t *target) *caller {
	c := &caller{target: t, origin: "http://" + t.host}
	if t.tls != nil {
		c.origin = "https://" + t.host
	}
	return c
}

func (c *caller) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgotten.Add(1)
	for _, t := range c.idle {
		t.CloseIdleConnections()
	}
}

func (c *caller) close() { c.forget() }

func (c *caller) take() (t *http.Transport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.idle) - 1; last >= 0 {
		t, c.idle = c.idle[last], c.idle[:last]
		return t
	}
	return &http.Transport{
		DialContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dial(ctx) },
		TLSClientConfig: c.tls, TLSHandshakeTimeout: dialTimeout, DisableCompression: true, ReadBufferSize: readBufferBytes,
		WriteBufferSize: writeBytes, MaxIdleConnsPerHost: 1,
	}
}

// call sends a message, and has use judge its answer. If that holds no result, its connection is closed: the answer may come
// from a watchdog, while the handler goes on to write one too, which the next call would take for its own.
func (c *caller) call(ctx context.Context, m *message, use func(answer) error) error {
	t, forgotten := c.take(), c.forgotten.Load()
	a, err := c.exchange(ctx, t, m)
	if err == nil {
		err = use(a)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle = append(c.idle, t)
	if err != nil || c.forgotten.Load() != forgotten {
		t.CloseIdleConnections()
	}
	return err
}

// exchange sends a message and reads its answer. A server may close an idle connection at any time, so a message that gets
// no answer on a used connection is sent again on another. If the server had read it, it may have died of it, and been restarted.
func (c *caller) exchange(ctx context.Context, t *http.Transport, m *message) (a answer, err error) {
	ctx, cancel := limited(ctx)
	defer cancel()
	var conn atomic.Pointer[socket]
	var stale atomic.Bool
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			conn.Store(socketOf(got.Conn))
			conn.Load().beginCall()
			stale.Store(got.Reused)
		},
		GotFirstResponseByte: func() { stale.Store(false) },
	})
	// The transport would itself send again only a message that it has written whole, or not at all.
	metIdleClose := func() bool { return stale.Swap(false) && !conn.Load().closedOnRequest() }
	for again := true; again; again = err != nil && metIdleClose() && ctx.Err() == nil {
		var request *http.Request
		request, err = http.NewRequestWithContext(traced, m.method, c.origin+m.path, nil)
		if err != nil {
			return a, unanswered(err, false)
		}
		if m.header != nil {
			request.Header = m.header.Clone()
		}
		if value := *c.authorization.Load(); value != "" {
			request.Header.Set("Authorization", value)
		}
		returned := lend(request, m.body)
		a, err = read(t, request, &conn)
		returned()
	}
	switch {
	case conn.Load() == nil:
		return a, unanswered(cmp.Or(whyEnded(ctx), err), false)
	case err != nil:
		return a, unanswered(cmp.Or(whyEnded(ctx), fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err)), true)
	case len(a.body) > node.MaxFrame:
		return a, unreadable(fmt.Errorf("it is over %d MB", node.MaxFrame>>20))
	}
	return a, nil
}

// read makes a request, which by the time of its answer has put its socket in conn.
func read(t *http.Transport, request *http.Request, conn *atomic.Pointer[socket]) (answer, error) {
	response, err := t.RoundTrip(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	inAnswer := &conn.Load().inAnswer
	inAnswer.Store(true)
	defer inAnswer.Store(false)
	body := bytes.NewBuffer(make([]byte, 0, bytes.MinRead+min(max(0, response.ContentLength), node.MaxFrame)))
	_, err = body.ReadFrom(io.LimitReader(response.Body, node.MaxFrame+1))
	return answer{status: response.StatusCode, header: response.Header, body: body.Bytes()}, err
}
