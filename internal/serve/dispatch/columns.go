package dispatch

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A query with a model's own tensors is opaque here. Its answer has no known size, so the dispatcher collects the result
// of each part as it comes, and whoever asked joins them.

// collect moves a part's table from the start of a result's body, which has been checked, to the query's answer.
func (q *query) collect(now time.Duration, model *wire.Model, p match.Part, body []byte) (rest []byte) {
	piece, had := wire.Piece{From: p.From, Count: p.Count}, len(q.scores)
	switch piece.Table, rest, _ = wire.CutTable(body, p.Count); {
	case q.Ended || superseded(p):
	case had+piece.Size() > wire.MaxAnswerBytes:
		q.reject(now, model, fmt.Appendf(nil, "a query's outputs may take %d bytes, and these take more", wire.MaxAnswerBytes))
	default:
		q.d.queries.extend(&q.scores, piece.Size())
		piece.Put(q.scores[had:])
		q.model = model
	}
	return rest
}

// extend makes a buffer that get returned, or nil, longer by so many bytes.
func (p *buffers) extend(b *[]byte, by int) {
	if len(*b) > 1<<largestShift {
		p.bytes += by
		*b = slices.Grow(*b, by)[:len(*b)+by]
		return
	}
	longer := p.get(len(*b) + by)
	copy(longer, *b)
	p.put(b)
	*b = longer
}
