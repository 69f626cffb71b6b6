package sample

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// Rows returns the query as it is sent. The rows point into q.
func (q *Query) Rows(shopper uint64) wire.Rows {
	format := wire.Format{IDBytes: idBytes, Features: uint16(q.Shape.Features)}
	rows := wire.Rows{Shopper: shopper, Count: q.Shape.Products, Format: format, IDs: q.Products, Features: q.Features}
	if len(q.RequestBytes) > 0 {
		(&tensor.Extras{RequestBytes: q.RequestBytes}).AppendTo(&rows)
	}
	return rows
}
