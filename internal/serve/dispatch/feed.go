package dispatch

import (
	"time"

	"larkspur/internal/base/node"
)

// gaugeLink comes before each batch is sent, and tells the policy if the link is slower than the machine.
func (w *worker) gaugeLink(now time.Duration, bytes int, b *batch) {
	if p := &w.path; p.feed.Wants(bytes) {
		p.feed.Note(now, node.Backlog(w.conn), bytes, linkProducts(b, bytes))
		p.Link.Rate = p.feed.Limit()
	}
}

// widenIfFast gives a machine more sockets before its load comes, if it can score more bytes than one carries. Under that load
// the offer would wait behind the batches, and the first 100 ms of queries would be late.
func (w *worker) widenIfFast() {
	const socketBytesPerSecond = 1e9
	if w.profiled()*float64(w.d.snapshot.Catalog.RowBytes()) > socketBytesPerSecond {
		node.Widen(w.conn)
	}
}
