package dispatch

import (
	"time"

	"larkspur/internal/base/node"
)

// gaugeLink comes before each batch is sent, and tells the policy if the link is slower than the machine.
func (w *worker) gaugeLink(now time.Duration, bytes, products int) {
	if p := &w.path; p.feed.Wants(bytes) {
		p.feed.Note(now, node.Backlog(w.conn), bytes, products)
		p.link.Rate = p.feed.Limit()
	}
}
