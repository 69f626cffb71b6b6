package wire

import (
	"iter"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/internal/base/payload"
)

// Format describes the rows of a ranking query.
type Format struct {
	// IDBytes is 4 or 8. It is 0 for hollow rows, which have a count and no bytes, and get no scores.
	// Only the simulator sends or accepts those. Columnar has a value of its own, and no IDs or features.
	IDBytes   uint8
	Precision Precision // of the features
	Features  uint16
}

// FeatureBytes is the size of one row's features.
func (f Format) FeatureBytes() int { return f.Precision.Bytes() * int(f.Features) }

// ScoreBytes is the size of one row's score, from a model whose scores have that precision.
func (f Format) ScoreBytes(p Precision) int {
	if f.IDBytes == 0 {
		return 0
	}
	return p.Bytes()
}

// Rows are the products to score for one shopper: a whole query, or a slice of it.
//
// Rows only point at their bytes, which are little-endian and in the caller's own datatype. Nobody changes those bytes or
// the list of columns. Rows that are passed to a function are lent until it returns, and Keep makes them last longer.
type Rows struct {
	Shopper uint64
	Count   int
	Format  Format
	// IDs and Features are a ranking query's. Each has one row after another.
	IDs, Features []byte
	// Columns are all of a Columnar query. A ranking query has what it carries only once here, such as its parameters. Those
	// columns are called its extras, and their Layout is Whole.
	Columns []Column
	// Buffer, unless it is empty, is a reference to the buffer that holds some or all of the bytes. Those are then sent and kept
	// without a copy. It belongs to whoever made the rows, and nobody else releases it.
	Buffer payload.Ref
}

// Slice returns count rows, starting at row from, with all that the query carries once. No bytes are copied.
// A Columnar query whose every column is Whole can't be divided: its first slice holds all of it, and the others nothing.
func (r *Rows) Slice(from, count int) Rows {
	slice := *r
	slice.Count = count
	switch {
	case count == r.Count:
	case !r.Format.IsColumnar():
		idBytes, featureBytes := int(r.Format.IDBytes), r.Format.FeatureBytes()
		slice.IDs = r.IDs[from*idBytes:][:count*idBytes]
		slice.Features = r.Features[from*featureBytes:][:count*featureBytes]
	case r.HasRowColumns():
		slice.Columns = make([]Column, len(r.Columns))
		for i, c := range r.Columns {
			slice.Columns[i] = c.Slice(r.Count, from, count)
		}
	case from > 0:
		slice.Columns = nil
	}
	return slice
}

// Outline returns the rows without their bytes, for one who must remember what was sent.
func (r *Rows) Outline() Rows { return Rows{Shopper: r.Shopper, Count: r.Count, Format: r.Format} }

// HasRowColumns reports whether any of Columns can be cut by row.
func (r *Rows) HasRowColumns() bool {
	return slices.ContainsFunc(r.Columns, func(c Column) bool { return c.Layout != Whole })
}

// Product returns the ID in row i.
func (r *Rows) Product(i int) uint64 {
	if r.Format.IDBytes == 4 {
		return uint64(le.Uint32(r.IDs[4*i:]))
	}
	return le.Uint64(r.IDs[8*i:])
}

// PayloadBytes is how many bytes are sent after the header of the rows.
func (r *Rows) PayloadBytes() int {
	size := len(r.IDs) + len(r.Features)
	if r.hasTable() {
		size += tableBytes(r.Columns)
	}
	return size
}

// Runs yields every run of bytes that the rows point at, always in the same order. Some may be empty.
func (r *Rows) Runs() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		more := yield(r.IDs) && yield(r.Features)
		for i := 0; more && i < len(r.Columns); i++ {
			c := &r.Columns[i]
			more = yield(c.Label) && yield(c.Lengths) && yield(c.Data)
		}
	}
}

func (r *Rows) hasTable() bool { return len(r.Columns) > 0 || r.Format.IsColumnar() }

// Borrow sets Buffer, for rows that have been parsed from the frame that the connection is delivering.
func (r *Rows) Borrow(c node.Conn) {
	if r.IsSmall() {
		return
	}
	var longest []byte
	for run := range r.Runs() {
		if len(run) > len(longest) {
			longest = run
		}
	}
	r.Buffer = bufferOf(c, longest)
}
