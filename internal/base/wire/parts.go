package wire

import "larkspur/internal/base/node"

// A batch's parts are sent column by column: the header of each, then all their IDs, all their features, all their first
// columns, and so on. So the tensors that a worker merges already lie side by side in the frame, and it copies none of them.
// A query is sent as one such part.
const (
	rowsHeader = 16
	// These are added to the precision in a header.
	hasExtras   = 0x80
	anotherPart = 0x40 // follows this one
)

func (r *Rows) size() int { return rowsHeader + r.PayloadBytes() }

// appendParts writes the parts in that order.
func appendParts(d *node.Draft, parts []Rows) {
	mostColumns := 0
	for i := range parts {
		parts[i].appendHeader(d, i < len(parts)-1)
		mostColumns = max(mostColumns, len(parts[i].Columns))
	}
	for i := range parts {
		appendBytes(d, &parts[i].Buffer, parts[i].IDs)
	}
	for i := range parts {
		appendBytes(d, &parts[i].Buffer, parts[i].Features)
	}
	for k := range mostColumns {
		for i := range parts {
			if columns := parts[i].Columns; k < len(columns) {
				columns[k].appendHead(d.Append(columns[k].headBytes())[:0])
			}
		}
		for i := range parts {
			if columns := parts[i].Columns; k < len(columns) {
				appendBytes(d, &parts[i].Buffer, columns[k].Data)
			}
		}
	}
}

// appendHeader adds the number of columns too, if the rows may have any.
func (r *Rows) appendHeader(d *node.Draft, another bool) {
	b := d.Append(rowsHeader)
	le.PutUint64(b, r.Shopper)
	le.PutUint32(b[8:], uint32(r.Count))
	le.PutUint16(b[12:], r.Format.Features)
	b[14], b[15] = r.Format.IDBytes, byte(r.Format.Precision)|flag(another)*anotherPart
	if !r.hasTable() {
		return
	}
	if !r.Format.IsColumnar() {
		b[15] |= hasExtras
	}
	le.PutUint32(d.Append(tableHeader), uint32(len(r.Columns)))
}

// parse reads a query's one part.
func (r *Rows) parse(from *reader) error {
	var room [1]Rows
	_, err := parseParts(from, room[:0], 1)
	*r = room[0]
	return err
}

// parseParts appends from one part up to most. It leaves each Buffer empty, and reuses no list of columns, since others may
// still have it.
func parseParts(from *reader, parts []Rows, most int) ([]Rows, error) {
	columns, mostColumns, left := 0, 0, from.left()
	for another := true; another; {
		if len(parts) == most || from.failed {
			return parts, ErrMalformed
		}
		parts = append(parts, Rows{})
		r := &parts[len(parts)-1]
		another = r.parseHeader(from)
		columns, mostColumns = columns+len(r.Columns), max(mostColumns, len(r.Columns))
		if columns*columnHeader > left { // or a short frame could claim any amount of memory
			return parts, ErrMalformed
		}
	}
	for i := range parts {
		if r := &parts[i]; !r.Format.IsColumnar() {
			r.IDs = from.take(r.Count * int(r.Format.IDBytes))
		}
	}
	for i := range parts {
		parts[i].Features = from.take(parts[i].Count * parts[i].Format.FeatureBytes())
	}
	for k := 0; k < mostColumns && !from.failed; k++ {
		parseColumn(from, parts, k)
	}
	if from.failed {
		return parts, ErrMalformed
	}
	return parts, nil
}

// parseHeader makes room for the columns, and reports whether another part follows.
func (r *Rows) parseHeader(from *reader) (another bool) {
	b := from.take(rowsHeader)
	if from.failed {
		return false
	}
	f := Format{Features: le.Uint16(b[12:]), IDBytes: b[14], Precision: Precision(b[15] &^ (hasExtras | anotherPart))}
	r.Shopper, r.Count, r.Format = le.Uint64(b), int(le.Uint32(b[8:])), f
	extras := b[15]&hasExtras != 0
	ranking := f == Format{} || (f.Precision <= FP64 && (f.IDBytes == 4 || f.IDBytes == 8))
	switch {
	case f == Columnar && !extras && r.Count > 0:
		r.parseColumnCount(from, 0)
	case ranking && extras:
		r.parseColumnCount(from, 1)
	case !ranking:
		r.Format, from.failed = Format{}, true
	}
	return b[15]&anotherPart != 0
}

func (r *Rows) parseColumnCount(from *reader, least uint32) {
	b := from.take(tableHeader)
	if from.failed || le.Uint32(b) < least || le.Uint32(b) > MaxColumns {
		from.failed = true
		return
	}
	r.Columns = make([]Column, le.Uint32(b))
}

// parseColumn reads column k of each part that has one. Their heads come first, and then their bytes.
func parseColumn(from *reader, parts []Rows, k int) {
	heads := *from
	for i := range parts {
		if k < len(parts[i].Columns) {
			from.columnHead(parts[i].Count)
		}
	}
	for i := 0; i < len(parts) && !from.failed; i++ {
		if r := &parts[i]; k < len(r.Columns) {
			c, size := heads.columnHead(r.Count)
			c.Data = from.take(size)
			suits := c.Layout == Whole || (r.Format.IsColumnar() && c.fits(r.Count))
			r.Columns[k], from.failed = c, from.failed || !suits
		}
	}
}
