package wire

// reader takes fields from the front of a frame, which may be in pieces. No field spans two pieces. Once a field is missing,
// failed stays set.
type reader struct {
	piece  []byte
	later  [][]byte
	failed bool
}

func (r *reader) take(n int) []byte {
	if n == 0 {
		return nil
	}
	if len(r.piece) == 0 && len(r.later) > 0 {
		r.piece, r.later = r.later[0], r.later[1:]
	}
	if n > len(r.piece) {
		r.failed = true
		return nil
	}
	field := r.piece[:n:n]
	r.piece = r.piece[n:]
	return field
}

func (r *reader) left() int {
	n := len(r.piece)
	for _, p := range r.later {
		n += len(p)
	}
	return n
}

// columnHead reads all of a column but its Data, whose size it returns. The column has that many rows.
func (r *reader) columnHead(rows int) (c Column, size int) {
	header := r.take(columnHeader)
	if r.failed || Layout(header[0]) > Ragged {
		r.failed = true
		return c, 0
	}
	c.Layout = Layout(header[0])
	c.Label = r.take(int(le.Uint16(header[1:])))
	if c.Layout == Ragged {
		c.Lengths = r.take(4 * rows)
	}
	return c, int(le.Uint32(header[3:]))
}

// column reads a column of a table that has that many rows.
func (r *reader) column(rows int) Column {
	c, size := r.columnHead(rows)
	c.Data = r.take(size)
	return c
}
