package dispatch

import "larkspur/internal/base/wire"

// ownRows are a query's rows, which it owns from when it is to be scored here until nothing refers to it. Batches, copies and
// the relay only borrow them.
//
// A wire.Rows would take two more cache lines in every query, so small rows are only a run of bytes: the IDs, and then the features.
type ownRows struct {
	shopper uint64
	format  wire.Format
	small   []byte     // from the pool of buffers
	large   *wire.Kept // nil if they are small
}

// keep makes rows that the query has been lent its own. Their memory counts against the dispatcher's limit and its party's.
func (q *query) keep(rows *wire.Rows) {
	q.needs.kept = true
	pool := &q.d.queries
	q.shopper, q.format = rows.Shopper, rows.Format
	if rows.IsSmall() {
		q.small = pool.buffers.get(len(rows.IDs) + len(rows.Features))
		copy(q.small[copy(q.small, rows.IDs):], rows.Features)
		q.party.Bytes += int64(len(q.small))
		return
	}
	q.large = new(rows.Keep())
	pool.bytes += q.large.Footprint()
	q.party.Bytes += int64(q.large.Footprint())
}

func (q *query) dropRows() {
	pool := &q.d.queries
	q.party.Bytes -= int64(len(q.small))
	pool.buffers.put(&q.small)
	if q.large != nil {
		pool.bytes -= q.large.Footprint()
		q.party.Bytes -= int64(q.large.Footprint())
		q.large.Release()
		q.large = nil
	}
}

// rows lends all of the query's rows.
func (q *query) rows() *wire.Rows {
	rows := new(wire.Rows)
	q.slice(rows, 0, q.Listed())
	return rows
}

// slice points empty rows at count of the query's, starting at row from.
func (q *query) slice(rows *wire.Rows, from, count int) {
	if q.large != nil {
		*rows = q.large.Slice(from, count)
		return
	}
	idBytes, featureBytes := int(q.format.IDBytes), q.format.FeatureBytes()
	rows.Shopper, rows.Count, rows.Format = q.shopper, count, q.format
	rows.IDs = q.small[from*idBytes:][:count*idBytes]
	rows.Features = q.small[q.Listed()*idBytes+from*featureBytes:][:count*featureBytes]
}
