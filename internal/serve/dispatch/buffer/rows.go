package buffer

import "larkspur/internal/base/wire"

// Rows are a query's rows, which it owns from when it is to be scored in the cell until nothing refers to it. Batches, copies and
// the relay only borrow them.
//
// A wire.Rows would take two more cache lines in every query, so small rows are only a run of bytes: the IDs, and then the features.
type Rows struct {
	shopper uint64
	format  wire.Format
	count   int32
	small   []byte     // from the pool
	large   *wire.Kept // nil if they are small
}

// Keep makes rows that have been lent its own. It returns the bytes that they take.
func (r *Rows) Keep(p *Pool, lent *wire.Rows) (bytes int) {
	r.shopper, r.format, r.count = lent.Shopper, lent.Format, int32(lent.Count)
	if lent.IsSmall() {
		r.small = p.get(len(lent.IDs) + len(lent.Features))
		copy(r.small[copy(r.small, lent.IDs):], lent.Features)
		return len(r.small)
	}
	r.large = new(lent.Keep())
	p.bytes += r.large.Footprint()
	return r.large.Footprint()
}

// Drop lets go of any rows, and returns the bytes that they took.
func (r *Rows) Drop(p *Pool) (bytes int) {
	bytes = len(r.small)
	p.put(&r.small)
	if r.large != nil {
		bytes = r.large.Footprint()
		p.bytes -= bytes
		r.large.Release()
		r.large = nil
	}
	return bytes
}

// Format is that of the rows that were last kept.
func (r *Rows) Format() wire.Format { return r.format }

// Slice points empty rows at count of these, starting at row from.
func (r *Rows) Slice(into *wire.Rows, from, count int) {
	if r.large != nil {
		*into = r.large.Slice(from, count)
		return
	}
	idBytes, featureBytes := int(r.format.IDBytes), r.format.FeatureBytes()
	into.Shopper, into.Count, into.Format = r.shopper, count, r.format
	into.IDs = r.small[from*idBytes:][:count*idBytes]
	into.Features = r.small[int(r.count)*idBytes+from*featureBytes:][:count*featureBytes]
}
