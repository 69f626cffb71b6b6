package wire

// Format describes a row: one product's ID, then its features.
type Format struct {
	// IDBytes is 4 or 8. It is 0 for hollow rows, which have a count and no bytes, and get no scores.
	// Only the simulator sends or accepts those. Columnar has a value of its own, and no IDs or features.
	IDBytes   uint8
	Precision Precision // of the features
	Features  uint16
}

// RowBytes is the size of one row.
func (f Format) RowBytes() int { return int(f.IDBytes) + f.Precision.Bytes()*int(f.Features) }

// ScoreBytes is the size of one row's score, from a model whose scores have that precision.
func (f Format) ScoreBytes(p Precision) int {
	if f.IDBytes == 0 {
		return 0
	}
	return p.Bytes()
}

// Rows are the products to score for one shopper: a whole query, or a slice of it.
//
// A query's whole payload is the one run of bytes in Data, so whoever copies, counts or hashes Data has all of it. What
// the query carries only once, such as its parameters, is in columns whose Layout is Whole. A Columnar query has those
// among its other columns. A ranking query has them in a table after its rows, which is called its extras.
type Rows struct {
	Shopper uint64
	Count   int
	Format  Format
	// extraBytes is the length of the extras, which end Data, or 0 if there are none.
	extraBytes uint32
	// Data starts with the rows. In a slice that has extras, the query's later rows lie between the two, and aren't sent.
	Data []byte
}

const (
	rowsHeader = 16
	hasExtras  = 0x80 // is added to the precision in the header
)

// RowData returns the rows of a ranking query, without its extras.
func (r *Rows) RowData() []byte { return r.Data[:len(r.Data)-r.afterRows()] }

func (r *Rows) afterRows() int {
	if r.extraBytes == 0 {
		return 0
	}
	return len(r.Data) - r.Count*r.Format.RowBytes()
}

// Extras returns the table of what a ranking query carries once, or nil if it has none. It points into Data.
func (r *Rows) Extras() Table {
	if r.extraBytes == 0 {
		return nil
	}
	return r.Data[len(r.Data)-int(r.extraBytes):]
}

// AddExtra appends a Whole column to the extras of a whole ranking query.
func (r *Rows) AddExtra(label, data []byte) {
	if r.extraBytes == 0 {
		r.Data, r.extraBytes = le.AppendUint32(r.Data, 0), tableHeader
	}
	start := len(r.Data) - int(r.extraBytes)
	r.Data = Column{Label: label, Data: data}.append(r.Data)
	r.extraBytes = uint32(len(r.Data) - start)
	le.PutUint32(r.Data[start:], r.extraBytes)
}

// Slice returns count rows, starting at row from, with all that the query carries once. A ranking query's bytes aren't copied.
func (r *Rows) Slice(from, count int) Rows {
	slice, width := *r, r.Format.RowBytes()
	slice.Count = count
	switch {
	case r.Format.IsColumnar():
		slice.Data = Table(r.Data).slice(r.Count, from, count)
	case r.extraBytes > 0:
		slice.Data = r.Data[from*width:]
	default:
		slice.Data = r.Data[from*width : (from+count)*width]
	}
	return slice
}

// Product returns the ID in row i.
func (r *Rows) Product(i int) uint64 {
	b := r.Data[i*r.Format.RowBytes():]
	if r.Format.IDBytes == 4 {
		return uint64(le.Uint32(b))
	}
	return le.Uint64(b)
}

// PayloadBytes is how many bytes of Data are sent.
func (r *Rows) PayloadBytes() int { return len(r.Data) - r.afterRows() + int(r.extraBytes) }

func (r *Rows) size() int { return rowsHeader + r.PayloadBytes() }

func (r *Rows) put(b []byte) []byte {
	le.PutUint64(b, r.Shopper)
	le.PutUint32(b[8:], uint32(r.Count))
	le.PutUint16(b[12:], r.Format.Features)
	b[14], b[15] = r.Format.IDBytes, byte(r.Format.Precision)
	rest := b[rowsHeader+copy(b[rowsHeader:], r.RowData()):]
	if r.extraBytes == 0 {
		return rest
	}
	b[15] |= hasExtras
	return rest[copy(rest, r.Extras()):]
}

func (r *Rows) parse(b []byte) (rest []byte, err error) {
	if len(b) < rowsHeader {
		return nil, ErrMalformed
	}
	r.Shopper, r.Count, r.extraBytes = le.Uint64(b), int(le.Uint32(b[8:])), 0
	r.Format = Format{Features: le.Uint16(b[12:]), IDBytes: b[14], Precision: Precision(b[15] &^ hasExtras)}
	if r.Format == Columnar && b[15]&hasExtras == 0 {
		r.Data, rest, err = CutTable(b[rowsHeader:], r.Count)
		return rest, err
	}
	end := rowsHeader + r.Count*r.Format.RowBytes()
	if f := r.Format; end > len(b) || f.Precision > FP64 || (f.IDBytes != 4 && f.IDBytes != 8 && f != Format{}) {
		return nil, ErrMalformed
	}
	if b[15]&hasExtras != 0 {
		extras, _, err := CutTable(b[end:], 1)
		if err != nil || extras.HasRows(1) {
			return nil, ErrMalformed
		}
		r.extraBytes, end = uint32(len(extras)), end+len(extras)
	}
	r.Data = b[rowsHeader:end]
	return b[end:], nil
}
