package feed

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueALinksLimitEndsWithAFloodOfLargeQueries(t *testing.T) {
	known.Issue(t, "the limit is in products of the flood's size, and only further batches lift it")
	const linkRate, large, ordinary, products = 125e6, 8_000_000, 128_000, 500
	var g Gauge
	now, free := time.Second, time.Duration(0)
	for ; now < 6*time.Second; now += 60 * time.Millisecond { // each takes the link for 64 ms
		free = max(free, now)
		g.Note(now, int((free-now).Seconds()*linkRate), large, 1)
		free += time.Duration(large / linkRate * float64(time.Second))
	}
	g.Note(now+20*time.Second, 0, ordinary, products)
	if limit := g.Limit(); limit > 0 && limit < products {
		t.Errorf("after 20 idle seconds, a batch that takes the link for 1 ms books it for %.0f s", products/limit)
	}
}
