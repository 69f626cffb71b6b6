package tensor

import (
	"larkspur/internal/base/wire"
)

// A column's label is the tensor's datatype code, the number of its dimensions, those in 4 bytes each, and its name.
// The label of a tensor with rows leaves the first dimension out, so it holds for any slice. A label with the code 0
// names an output that the query asks for, and its data is that output's parameters.
//
// Other parameters have Whole columns of their own, whose labels start with one of these codes.
const (
	ofMessage = 0xfe // those of the request or the response
	ofTensor  = 0xff // those of the tensor whose name follows
)

func holdsParameters(c wire.Column) bool { return len(c.Label) > 0 && c.Label[0] >= ofMessage }

func holdsOutputParameters(c wire.Column) bool {
	return len(c.Label) > 0 && c.Label[0] == 0 && len(c.Data) > 0
}

// addTo appends a column for the parameters, unless there are none.
func (s Parameters) addTo(table wire.Table, code byte, name string) wire.Table {
	if s.IsZero() {
		return table
	}
	return table.Add(s.column(code, name))
}

func (s Parameters) column(code byte, name string) wire.Column {
	return wire.Column{Label: append([]byte{code}, name...), Data: []byte(s.encoded)}
}

// Column returns a tensor that has passed Check as a column, which points into it, and leaves out its parameters. If
// byRow is set, it can be cut along its first dimension.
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

func wanted(output string, s Parameters) wire.Column {
	return wire.Column{Label: append([]byte{0, 0}, output...), Data: []byte(s.encoded)}
}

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
	Options
}

// Options are a request's parameters, but for those of its inputs.
type Options struct {
	Parameters       Parameters
	OutputParameters map[string]Parameters // of the outputs that it asks for, by name. It has no empty set.
}

// SetOutputParameters gives parameters to an output that the request asks for.
func (o *Options) SetOutputParameters(output string, s Parameters) {
	if s.IsZero() {
		return
	}
	if o.OutputParameters == nil {
		o.OutputParameters = map[string]Parameters{}
	}
	o.OutputParameters[output] = s
}

// SetOptions gives a query its options, and makes it go whole if they ask for an answer that spans its rows.
func (p *Part) SetOptions(o Options) error {
	p.Options = o
	var check parameterCheck
	check.addRequest(p.Parameters)
	for i := range p.Inputs {
		check.add(p.Inputs[i].Parameters)
	}
	for _, name := range p.Outputs {
		s := p.OutputParameters[name]
		check.add(s)
		if s.Classifies() {
			clear(p.ByRow)
		}
	}
	return check.result()
}

// ReadPart reads rows whose format is wire.Columnar. The tensors point into them.
func ReadPart(rows *wire.Rows) (Part, error) {
	const usualInputs = 4
	p := Part{Rows: rows.Count, Inputs: make([]Tensor, 0, usualInputs), ByRow: make([]bool, 0, usualInputs)}
	for _, c := range rows.Columns {
		if max(len(p.Inputs), len(p.Outputs)) > MaxTensors {
			return p, wire.ErrMalformed
		}
		if err := p.read(c); err != nil {
			return p, err
		}
	}
	return p, p.SetOptions(p.Options)
}

// read adds a column to the part. An input's parameters come straight after it.
func (p *Part) read(c wire.Column) error {
	if isLeftOut(&c) {
		return nil
	}
	if holdsParameters(c) {
		s, err := parseParameters(c.Data)
		switch last := len(p.Inputs) - 1; {
		case c.Label[0] == ofMessage:
			p.Parameters = s
		case last >= 0 && p.Inputs[last].Name == string(c.Label[1:]):
			p.Inputs[last].Parameters = s
		default:
			return wire.ErrMalformed
		}
		return err
	}
	t, err := fromColumn(c, p.Rows)
	if err != nil {
		return err
	}
	if t.Datatype != "" {
		p.Inputs, p.ByRow = append(p.Inputs, t), append(p.ByRow, c.Layout != wire.Whole)
		return nil
	}
	s, err := parseParameters(c.Data)
	p.Outputs = append(p.Outputs, t.Name)
	p.SetOutputParameters(t.Name, s)
	return err
}

// Pack is the reverse of ReadPart. The rows point into the tensors.
func (p *Part) Pack() wire.Rows {
	columns := make([]wire.Column, 0, len(p.Inputs)+len(p.Outputs))
	if !p.Parameters.IsZero() {
		columns = append(columns, p.Parameters.column(ofMessage, ""))
	}
	for _, name := range p.Outputs {
		columns = append(columns, wanted(name, p.OutputParameters[name]))
	}
	for i := range p.Inputs {
		t := &p.Inputs[i]
		columns = append(columns, t.Column(p.ByRow[i]))
		if !t.Parameters.IsZero() {
			columns = append(columns, t.Parameters.column(ofTensor, t.Name))
		}
	}
	return wire.Rows{Count: p.Rows, Format: wire.Columnar, Columns: columns}
}

// Undivided returns a query's own tensors with none of them marked as having rows, so that it reaches the model as it was sent.
// The result points into the same bytes.
func Undivided(rows wire.Rows) wire.Rows {
	if !rows.HasRowColumns() {
		return rows
	}
	p, err := ReadPart(&rows)
	if err != nil {
		return rows // its worker will say so
	}
	clear(p.ByRow)
	rows.Columns = p.Pack().Columns
	return rows
}
