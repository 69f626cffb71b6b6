package rig

import (
	"context"
	"io"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "larkspur/internal/serve/oip/inference"
)

// backlog is the requests of one stream that gRPC has taken, and hasn't wholly written to the socket.
type backlog struct {
	mu       sync.Mutex
	requests []unwritten
}

type unwritten struct {
	bytes int
	done  func()
}

func (b *backlog) add(bytes int, done func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.requests = append(b.requests, unwritten{bytes, done})
}

func (b *backlog) wrote(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; len(b.requests) > 0; b.requests = b.requests[1:] {
		first := &b.requests[0]
		if bytes < first.bytes {
			first.bytes -= bytes
			return
		}
		bytes -= first.bytes
		first.done()
	}
}

// tapped is a connection that copies what its socket has taken.
type tapped struct {
	net.Conn
	tap *io.PipeWriter
}

func (c tapped) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	_, _ = c.tap.Write(b[:n]) // a request that isn't seen has no excuse
	return n, err
}

func (c tapped) Close() error {
	_ = c.tap.Close()
	return c.Conn.Close()
}

// dialTapped makes a gRPC connection that keeps its stream's backlog.
func (g *gateway) dialTapped(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	written, tap := io.Pipe()
	go func() { written.CloseWithError(g.follow(written)) }()
	return tapped{conn, tap}, nil
}

func (g *gateway) follow(written io.Reader) error {
	if _, err := io.CopyN(io.Discard, written, int64(len(http2.ClientPreface))); err != nil {
		return err
	}
	frames, streams := http2.NewFramer(nil, written), map[uint32]*backlog{}
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for {
		frame, err := frames.ReadFrame()
		if err != nil {
			return err
		}
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			if f.PseudoValue("path") == pb.GRPCInferenceService_ModelStreamInfer_FullMethodName {
				streams[f.StreamID] = g.backlog.Load()
			}
		case *http2.DataFrame:
			if b := streams[f.StreamID]; b != nil {
				b.wrote(len(f.Data()))
			}
		}
	}
}
