package modelclient

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
)

// writeBytes is the size of a transport's buffer. A body that fits there is copied, and shares one write with its headers.
const writeBytes = 32 << 10

// lentBody is a request's body, in pieces that belong to the caller.
type lentBody struct {
	pieces net.Buffers // what is left to write
	closed chan struct{}
	once   sync.Once
}

// lend gives a request its body. After the call, returned waits until the transport has let go of the pieces: a server may
// answer before it has read them, and their memory may then hold another caller's query.
func lend(request *http.Request, pieces [][]byte) (returned func()) {
	body := &lentBody{pieces: slices.Clone(pieces), closed: make(chan struct{})}
	request.ContentLength = body.size()
	if request.ContentLength > writeBytes {
		request.Body = body
		return func() { <-body.closed }
	}
	if request.ContentLength > 0 {
		request.Body = io.NopCloser(bytes.NewReader(slices.Concat(pieces...)))
	}
	return func() {}
}

func (b *lentBody) size() (n int64) {
	for _, piece := range b.pieces {
		n += int64(len(piece))
	}
	return n
}

func (b *lentBody) Read(p []byte) (int, error) { return b.pieces.Read(p) }

// Close is always called by the transport, once it reads no more.
func (b *lentBody) Close() error {
	b.once.Do(func() { close(b.closed) })
	return nil
}
