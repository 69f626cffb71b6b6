package virtual

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// A connection treats references as one on real sockets does, so that a role's mistakes with them show in virtual time too.
// A shared piece is read only when its frame leaves, and a large frame arrives in a pooled buffer that is then released.

// sharedPiece is a reference that a role has written, and its place among the connection's outgoing bytes.
type sharedPiece struct {
	payload.Ref
	at int
}

// BeginFrame implements node.Gatherer.
func (c *conn) BeginFrame(kind byte, size int, hold time.Duration) {
	c.drafted = len(c.Reserve(kind, size, hold))
}

// AppendBytes implements node.Gatherer.
func (c *conn) AppendBytes(n int) []byte {
	if c.state == closed {
		return make([]byte, n)
	}
	at := len(c.out) - c.drafted
	c.drafted -= n
	return c.out[at:len(c.out):len(c.out)][:n:n]
}

// AppendShared implements node.Gatherer.
func (c *conn) AppendShared(r payload.Ref) {
	if c.state == closed {
		r.Release()
		return
	}
	c.shared = append(c.shared, sharedPiece{r, len(c.out) - c.drafted})
	c.AppendBytes(r.Len())
}

// gather copies the shared pieces to their places, and releases them.
func (c *conn) gather() {
	for i := range c.shared {
		copy(c.out[c.shared[i].at:], c.shared[i].Bytes())
		c.shared[i].Release()
	}
	c.shared = c.shared[:0]
}

func (c *conn) deliver(kind byte, body []byte) {
	if len(body) < node.MinShared {
		c.handler.Frame(c, kind, body)
		return
	}
	c.delivering = payload.Copy(body)
	c.handler.Frame(c, kind, c.delivering.Bytes())
	c.delivering.Release()
}

// Held implements node.Holder.
func (c *conn) Held([]byte) payload.Ref { return c.delivering }
