package route

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// oldConn leads to a dispatcher of revision 0, and keeps the last frame.
type oldConn struct {
	node.Conn
	body []byte
}

func (c *oldConn) Peer() node.Peer { return node.Peer{Role: node.Dispatcher, Behind: node.Revision} }

func (c *oldConn) Reserve(_ byte, size int, _ time.Duration) []byte {
	c.body = make([]byte, size)
	return c.body
}

func TestADispatcherOfRevision0IsToldAnAgeThatKeepsTheIDSafe(t *testing.T) {
	const now = time.Hour
	for name, c := range map[string]struct{ sent, dated, least, most time.Duration }{
		"a stock request that may have waited unseen": {1500 * ms, 0, 0, 0},
		"one that may have waited for longer":         {2900 * ms, 0, 800 * ms, 900 * ms},
		"a query that waited in its client":           {4 * time.Second, 4 * time.Second, 4 * time.Second, 4 * time.Second},
	} {
		conn := new(oldConn)
		(&link{router: &Router{sleep: new(node.Sleep)}, conn: conn}).write(&wire.Query{Due: now, Sent: now - c.sent}, now-c.dated, 0)
		var got wire.Query
		if err := got.Parse(conn.body); err != nil || got.Sent != got.Due || now-got.Due < c.least || now-got.Due > c.most {
			t.Errorf("%s: it is told %v and %v (%v)", name, now-got.Due, now-got.Sent, err)
		}
	}
}
