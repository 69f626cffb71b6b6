package profile

import (
	"context"
	"fmt"
	"math"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// weighedRows is the size of the larger query that is weighed, unless the model's limits allow less. It evens out rows
// that differ in length.
const weighedRows = 64

// Weight is what a model's queries carry.
type Weight struct {
	Bytes catalog.Bytes
	// Largest is the most products that a batch can have within larkspur's limits on inputs and on outputs.
	Largest int
}

// weighed is one query and its answer. Its sizes leave out a ranking query's product IDs, and one score for each.
type weighed struct{ rows, in, out int }

// fitting returns how many such rows fit within the limits.
func (w weighed) fitting() int {
	return max(1, min(w.rows*wire.MaxRowBytes/max(1, w.in), w.rows*wire.MaxAnswerBytes/max(1, w.out)))
}

// Weigh has the model answer a small query and a larger one. What the larger adds is its rows', and the rest is carried
// once by each query. If the model takes only one size, everything counts as the rows'.
func Weigh(ctx context.Context, score Scorer, batch Batches, largest int) (Weight, error) {
	small, err := weigh(ctx, score, batch(1, 1)[0])
	if err != nil {
		return Weight{}, err
	}
	large, err := weigh(ctx, score, batch(min(largest, weighedRows, small.fitting()), 1)[0])
	if err != nil {
		return Weight{}, err
	}
	total := float64(large.in + large.out)
	row := total / float64(large.rows)
	if large.rows > small.rows {
		row = min(row, max(0, total-float64(small.in+small.out))/float64(large.rows-small.rows))
	}
	bytes := catalog.Bytes{Row: int(math.Round(row)), Request: int(math.Round(total - row*float64(large.rows)))}
	return Weight{bytes, large.fitting()}, nil
}

func weigh(ctx context.Context, score Scorer, query wire.Rows) (weighed, error) {
	const scoreBytes = 4
	answer, _, err := score(ctx, []wire.Rows{query})
	if err != nil {
		return weighed{}, fmt.Errorf("a query of %d products: %w", query.Count, err)
	}
	w := weighed{query.Count, query.PayloadBytes(), len(answer)}
	if !query.Format.IsColumnar() {
		w.in -= w.rows * int(query.Format.IDBytes)
		w.out -= w.rows * scoreBytes
	}
	return w, nil
}
