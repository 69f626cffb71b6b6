package sample

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// Rows lays the query out for the wire, in the memory of the rows that it is given. The result doesn't point into q.
func (q *Query) Rows(reused wire.Rows, shopper uint64) wire.Rows {
	rows := wire.Rows{
		Shopper: shopper, Count: q.Shape.Products, Format: wire.Format{IDBytes: idBytes, Features: uint16(q.Shape.Features)}, Data: reused.Data[:0],
	}
	if width := featureBytes * q.Shape.Features; width == 0 {
		rows.Data = append(rows.Data, q.Products...)
	} else {
		for i := range rows.Count {
			rows.Data = append(rows.Data, q.Products[i*idBytes:][:idBytes]...)
			rows.Data = append(rows.Data, q.Features[i*width:][:width]...)
		}
	}
	if len(q.RequestBytes) > 0 {
		(&tensor.Extras{RequestBytes: q.RequestBytes}).AppendTo(&rows)
	}
	return rows
}
