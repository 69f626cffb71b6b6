package tensor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/wire"
)

// A column's label is the tensor's datatype code, the number of its dimensions, those in 4 bytes each, and its name.
// The label of a tensor with rows leaves the first dimension out, so it holds for any slice. A label with the code 0,
// and no data, names an output that the query asks for.

// Column returns a tensor that has passed Check as a column, which points into it. If byRow is set, it can be cut along
// its first dimension.
func (t *Tensor) Column(byRow bool) wire.Column {
	c, dims := wire.Column{Data: t.Raw}, t.Shape
	if byRow {
		c.Layout, dims = wire.Even, dims[1:]
	}
	c.Label = append(make([]byte, 0, 2+4*len(dims)+len(t.Name)), byte(t.Datatype.Code()), byte(len(dims)))
	perRow := 1
	for _, d := range dims {
		c.Label, perRow = le.AppendUint32(c.Label, uint32(d)), perRow*int(d)
	}
	c.Label = append(c.Label, t.Name...)
	if byRow && t.Datatype == Bytes && perRow > 0 {
		c.Layout, c.Lengths = wire.Ragged, make([]byte, 0, 4*t.Rows())
		elements, length := 0, 0
		for s := range t.Strings() {
			elements, length = elements+1, length+4+len(s)
			if elements == perRow {
				c.Lengths, elements, length = le.AppendUint32(c.Lengths, uint32(length)), 0, 0
			}
		}
	}
	return c
}

func wanted(output string) wire.Column { return wire.Column{Label: append([]byte{0, 0}, output...)} }

// fromColumn reads a column with that many rows. The datatype is empty if the column only names an output.
func fromColumn(c wire.Column, rows int) (t Tensor, err error) {
	if len(c.Label) < 2 || int(c.Label[0]) > len(Datatypes) || len(c.Label) < 2+4*int(c.Label[1]) {
		return t, wire.ErrMalformed
	}
	code, dims := c.Label[0], c.Label[2:][:4*int(c.Label[1])]
	t = Tensor{Name: string(c.Label[2+len(dims):]), Raw: c.Data}
	if code == 0 {
		return t, nil
	}
	t.Datatype, t.Shape = Datatypes[code-1], make([]int64, 0, 1+len(dims)/4)
	if c.Layout != wire.Whole {
		t.Shape = append(t.Shape, int64(rows))
	}
	for ; len(dims) > 0; dims = dims[4:] {
		t.Shape = append(t.Shape, int64(le.Uint32(dims)))
	}
	return t, t.Check()
}

// Part is a query, or a slice of its rows, as a worker gets it.
type Part struct {
	Rows    int
	Inputs  []Tensor
	ByRow   []bool   // for each input: it has a row for each product, and isn't for the whole query
	Outputs []string // those asked for; none means all
}

// ReadPart reads rows whose format is wire.Columnar. The tensors point into them.
func ReadPart(rows *wire.Rows) (Part, error) {
	p := Part{Rows: rows.Count}
	for c := range wire.Table(rows.Data).Columns(rows.Count) {
		switch t, err := fromColumn(c, rows.Count); {
		case err != nil:
			return p, err
		case max(len(p.Inputs), len(p.Outputs)) > MaxTensors:
			return p, wire.ErrMalformed
		case t.Datatype == "":
			p.Outputs = append(p.Outputs, t.Name)
		default:
			p.Inputs, p.ByRow = append(p.Inputs, t), append(p.ByRow, c.Layout != wire.Whole)
		}
	}
	return p, nil
}

// Pack is the reverse of ReadPart. It puts the rows in the buffer, if they fit.
func (p *Part) Pack(buffer []byte) wire.Rows {
	const usualLabel = 48 // bytes, with the column's header
	size := usualLabel * (1 + len(p.Inputs) + len(p.Outputs))
	for i := range p.Inputs {
		size += len(p.Inputs[i].Raw)
	}
	table := wire.NewTable(slices.Grow(buffer[:0], size))
	for i := range p.Inputs {
		table = table.Add(p.Inputs[i].Column(p.ByRow[i]))
	}
	for _, name := range p.Outputs {
		table = table.Add(wanted(name))
	}
	return wire.Rows{Count: p.Rows, Format: wire.Columnar, Data: table}
}

// Undivided returns a query's own tensors with none of them marked as having rows, so that it reaches the model as it was sent.
func Undivided(rows wire.Rows) wire.Rows {
	if !wire.Table(rows.Data).HasRows(rows.Count) {
		return rows
	}
	p, err := ReadPart(&rows)
	if err != nil {
		return rows // its worker will say so
	}
	clear(p.ByRow)
	whole := p.Pack(nil)
	whole.Shopper = rows.Shopper
	return whole
}

var errGap = errors.New("the answer doesn't cover every row")

// Join returns the outputs in the reply to a query with that many rows. They may point into the body.
func Join(body []byte, rows int) ([]Tensor, error) {
	var pieces []wire.Piece
	for len(body) > 0 {
		p, rest, err := wire.CutPiece(body)
		if err != nil || p.From+p.Count > rows {
			return nil, wire.ErrMalformed
		}
		pieces, body = append(pieces, p), rest
	}
	slices.SortStableFunc(pieces, func(a, b wire.Piece) int { return cmp.Compare(a.From, b.From) })
	var joined []wire.Column
	done := 0
	for _, p := range pieces {
		if p.From > done {
			return nil, errGap
		}
		if done == 0 {
			joined = slices.Collect(p.Table.Columns(p.Count))
		} else if p.From+p.Count > done {
			if err := extend(joined, p, done); err != nil {
				return nil, err
			}
		}
		done = max(done, p.From+p.Count)
	}
	if done != rows {
		return nil, errGap
	}
	outputs := make([]Tensor, len(joined))
	for i, c := range joined {
		var err error
		outputs[i], err = fromColumn(c, rows)
		if err != nil || outputs[i].Datatype == "" {
			return nil, cmp.Or(err, wire.ErrMalformed)
		}
	}
	return outputs, nil
}

// extend adds a piece's rows to columns that hold the rows before done. Whole columns come in the first piece alone.
func extend(joined []wire.Column, p wire.Piece, done int) error {
	columns := slices.Collect(p.Table.Columns(p.Count))
	for i := range joined {
		to := &joined[i]
		if to.Layout == wire.Whole {
			continue
		}
		k := slices.IndexFunc(columns, func(c wire.Column) bool { return c.Layout == to.Layout && bytes.Equal(c.Label, to.Label) })
		if k < 0 {
			t, _ := fromColumn(*to, done) // for its name
			return fmt.Errorf("the query was split, and the model's output %.64q has another shape or datatype in each part", t.Name)
		}
		to.Data = append(to.Data, columns[k].Slice(p.Count, done-p.From, p.From+p.Count-done).Data...)
	}
	return nil
}
