package wire

import (
	"iter"

	"larkspur/internal/base/payload"
)

// A query that holds a model's own tensors travels as columns, and so does its answer. A column is a label and bytes.
// Dispatchers read neither: they only cut columns by row. Package tensor gives them their meaning.

// Columnar is the Format of rows that have nothing but Columns.
var Columnar = Format{IDBytes: columnar}

const (
	columnar     = 0xff
	tableHeader  = 4
	columnHeader = 7 // its Layout, and the lengths of its Label and its Data
	pieceHeader  = 8 // From and Count
	// MaxColumns bounds the columns of a query. It has room for the most inputs and outputs, each with parameters.
	MaxColumns = 1024
	// MaxAnswerBytes bounds the outputs in a query's answer, and those in a batch's result. It leaves either within a frame.
	MaxAnswerBytes = 32 << 20
	// MaxFramingBytes is what names, shapes and headers may add to that, and to MaxRowBytes.
	MaxFramingBytes = 1 << 20
)

// IsColumnar reports whether f is Columnar.
func (f Format) IsColumnar() bool { return f.IDBytes == columnar }

// Layout says how a column's bytes are shared among the rows.
type Layout uint8

// The layouts.
const (
	Whole  Layout = iota // they belong to the whole query, so every slice of it has them all
	Even                 // every row has as many
	Ragged               // each row has as many as its entry in Lengths says
)

// Column is one column of a table.
type Column struct {
	Layout  Layout
	Label   []byte // at most 65,535 bytes
	Lengths []byte // 4 bytes for each row, if it is Ragged
	Data    []byte
}

// Table is encoded columns, after its own length in 4 bytes. The number of rows is kept beside it.
type Table []byte

// NewTable returns a table without columns, which takes over the buffer.
func NewTable(buffer []byte) Table { return le.AppendUint32(buffer[:0], tableHeader) }

// Add appends a column.
func (t Table) Add(c Column) Table {
	t = append(c.appendHead(t), c.Data...)
	le.PutUint32(t, uint32(len(t)))
	return t
}

// appendHead appends all of the column but its Data.
func (c *Column) appendHead(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint16(append(b, byte(c.Layout)), uint16(len(c.Label))), uint32(len(c.Data)))
	return append(append(b, c.Label...), c.Lengths...)
}

func (c *Column) headBytes() int { return columnHeader + len(c.Label) + len(c.Lengths) }
func (c *Column) size() int      { return c.headBytes() + len(c.Data) }

// fits reports whether the column's bytes can be shared among that many rows as its Layout says.
func (c *Column) fits(rows int) bool {
	switch c.Layout {
	case Even:
		return len(c.Data)%rows == 0
	case Ragged:
		return sum(c.Lengths) == len(c.Data)
	default:
		return true
	}
}

func tableBytes(columns []Column) int {
	size := tableHeader
	for i := range columns {
		size += columns[i].size()
	}
	return size
}

// TableOf copies the columns into a new table.
func TableOf(columns []Column) Table {
	t := NewTable(make([]byte, 0, tableBytes(columns)))
	for _, c := range columns {
		t = t.Add(c)
	}
	return t
}

// CutTable returns the table at the start of b, which must be well formed for that many rows.
func CutTable(b []byte, rows int) (t Table, rest []byte, err error) {
	whole := len(b) >= tableHeader && le.Uint32(b) >= tableHeader && uint64(le.Uint32(b)) <= uint64(len(b))
	if !whole || rows < 1 {
		return nil, nil, ErrMalformed
	}
	t, rest = b[:le.Uint32(b)], b[le.Uint32(b):]
	for from := (reader{piece: t[tableHeader:]}); len(from.piece) > 0; {
		if c := from.column(rows); from.failed || !c.fits(rows) {
			return nil, nil, ErrMalformed
		}
	}
	return t, rest, nil
}

func sum(lengths []byte) (total int) {
	for ; len(lengths) > 0; lengths = lengths[4:] {
		total += int(le.Uint32(lengths))
	}
	return total
}

// Columns yields the columns of a table that has that many rows. They point into it.
func (t Table) Columns(rows int) iter.Seq[Column] {
	return func(yield func(Column) bool) {
		for from := (reader{piece: t[tableHeader:]}); ; {
			if c := from.column(rows); from.failed || !yield(c) {
				return
			}
		}
	}
}

// Slice returns count of the column's rows, starting at row from.
func (c Column) Slice(rows, from, count int) Column {
	switch c.Layout {
	case Even:
		width := len(c.Data) / rows
		c.Data = c.Data[from*width:][:count*width]
	case Ragged:
		start := sum(c.Lengths[:4*from])
		c.Lengths = c.Lengths[4*from:][:4*count]
		c.Data = c.Data[start:][:sum(c.Lengths)]
	case Whole:
	}
	return c
}

// Piece is the answer for some rows of a Columnar query. The Body of its Reply is a run of pieces, in any order, which
// cover every row. They overlap if some rows were scored twice. A ranking query's Body may have pieces after its scores,
// which hold the model's parameters.
type Piece struct {
	// From is the first of the query's rows that it answers, and Count how many it does.
	From, Count int
	Table       Table
}

// Size is the bytes that Put writes.
func (p Piece) Size() int { return pieceHeader + len(p.Table) }

// Put writes the piece at the start of b.
func (p Piece) Put(b []byte) {
	le.PutUint32(b, uint32(p.From))
	le.PutUint32(b[4:], uint32(p.Count))
	copy(b[pieceHeader:], p.Table)
}

// Keep appends references to a list, whose bytes are together what Put writes. The buffer is as in KeepBytes.
func (p Piece) Keep(list []payload.Ref, buffer payload.Ref) []payload.Ref {
	var table payload.Ref
	if buffer.Keeps(p.Table) && worthSharing(buffer, len(p.Table)) {
		table, p.Table = buffer.Share(p.Table), nil
	}
	start := payload.New(p.Size())
	p.Put(start.Bytes())
	return append(list, start, table)
}

// CutPiece reads the piece at the start of b, in place.
func CutPiece(b []byte) (p Piece, rest []byte, err error) {
	if len(b) < pieceHeader {
		return p, nil, ErrMalformed
	}
	p.From, p.Count = int(le.Uint32(b)), int(le.Uint32(b[4:]))
	p.Table, rest, err = CutTable(b[pieceHeader:], p.Count)
	return p, rest, err
}
