package codec

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// maxRepeatedBytes bounds the memory that repeating one input may take. A larger one is sent as it came: its query is
// then so large that sharing a request would save little.
const maxRepeatedBytes = 4 << 20

// member is a part that holds the model's own tensors.
type member struct {
	tensor.Part
	index     int  // in the batch
	divisible bool // its outputs are cut by row
	alone     bool // it shares no request
	unusual   bool // it names an output that the model may give only if it is named
	ranks     bool // it asks for tensor.WorkersScores
}

// group sorts the parts that hold the model's own tensors into those that can share a request.
func (b *batch) group(parts []wire.Rows) (groups [][]member, err error) {
	for i := range parts {
		if !parts[i].Format.IsColumnar() {
			continue
		}
		m := member{index: i}
		m.Part, err = tensor.ReadPart(&parts[i])
		if err != nil {
			return nil, err
		} else if len(m.Inputs) == 0 { // another part holds all of its query
			b.results[i] = wire.NewTable(nil)
			continue
		} else if err := b.codec.prepare(&m); err != nil {
			return nil, err
		}
		m.alone = m.alone || !m.divisible || (parts[i].Shopper == sampleShopper && slices.Contains(m.ByRow, false))
		m.unusual = slices.ContainsFunc(m.Outputs, func(name string) bool { return !slices.Contains(b.codec.defaults, name) })
		if k := slices.IndexFunc(groups, m.mayJoin); k >= 0 {
			groups[k] = append(groups[k], m)
		} else {
			groups = append(groups, []member{m})
			if len(groups) == 1 && !m.alone { // it usually takes them all
				groups[0] = slices.Grow(groups[0], len(parts)-i)
			}
		}
	}
	return groups, nil
}

// prepare checks a part, whose sender may have known another version's signature, and repeats the inputs that may be.
func (c *Codec) prepare(m *member) error {
	s, outputs, err := c.signature.Resolve(m.Inputs, m.Outputs)
	if err == nil {
		err = s.Check(m.Inputs, outputs)
	}
	if err != nil {
		return err
	}
	m.divisible, m.ranks = slices.Contains(m.ByRow, true), tensor.AsksForScores(m.Outputs)
	if !m.divisible && c.options.MaxRows > 0 { // one that is over it can only be refused
		if cut := c.cuttable(&m.Part); cut != nil && cut.Rows > c.options.MaxRows {
			m.Part = *cut
		}
	}
	if m.ranks {
		m.askForScores(outputs)
	}
	if !m.divisible {
		return nil
	}
	divisible := s.Divisible(m.Inputs, m.Outputs)
	m.alone = m.alone || c.mayHaveShopperRow(&m.Part)
	for i := range m.Inputs {
		t := &m.Inputs[i]
		switch hasRows := s.HasRows(t.Name); {
		case m.ByRow[i] && (!hasRows || !divisible):
			return fmt.Errorf("input %.64q was sent by row, and this version of the model needs it whole", t.Name)
		case m.ByRow[i] && s.UseOf(t) != tensor.PerRow: // one row of several shoppers, which looks like a single one
			m.alone = true
		case hasRows && c.mayRepeat(t, m.Rows):
			*t, m.ByRow[i] = t.Pad(m.Rows), true
		}
	}
	return nil
}

// mayRepeat reports whether an input is a single row that may be repeated for that many rows.
func (c *Codec) mayRepeat(t *tensor.Tensor, rows int) bool {
	return t.Rows() == 1 && slices.Contains(c.signature.Repeated, t.Name) && len(t.Raw)*rows <= maxRepeatedBytes
}

// cuttable returns a query that has come whole with the rows that are declared for it, or nil if there are none.
func (c *Codec) cuttable(p *tensor.Part) *tensor.Part {
	cut, err := c.declared.Query(p.Inputs, p.Outputs)
	if err == nil && cut.SetOptions(p.Options) == nil && slices.Contains(cut.ByRow, true) {
		return &cut
	}
	return nil
}

// Reshapes reports whether a part that runs by itself would be refused, cut or widened on account of its rows, so that the
// model's word on it is none on the query as it was sent. ByRow reports whether its answer is cut by row at all.
func (c *Codec) Reshapes(part *wire.Rows) (reshapes, byRow bool) {
	if !part.Format.IsColumnar() || !part.HasRowColumns() {
		return false, false
	}
	p, err := tensor.ReadPart(part)
	m := member{Part: p}
	m.ByRow = slices.Clone(p.ByRow)
	refused := err != nil || c.prepare(&m) != nil
	return refused || !slices.Equal(m.ByRow, p.ByRow) || p.Rows > cmp.Or(c.options.MaxRows, p.Rows), true
}

// mayJoin reports whether a part can share a group's request. One that names no output gets those that the model chooses, so its
// request can name none.
func (m *member) mayJoin(group []member) bool {
	clashes := func(other member) bool {
		return (m.unusual && len(other.Outputs) == 0) || (other.unusual && len(m.Outputs) == 0)
	}
	return group[0].mergesWith(m) && !slices.ContainsFunc(group, clashes)
}

// mergesWith reports whether two parts are the same request, but for their rows and the outputs that they ask for. The
// order of the inputs counts too: with content_type=pd it is the order of a table's columns, and some servers read only the first.
func (m *member) mergesWith(other *member) bool {
	eitherAlone := m.alone || other.alone
	if eitherAlone || m.ranks != other.ranks || !slices.Equal(m.ByRow, other.ByRow) || !sameOptions(&m.Options, &other.Options) {
		return false
	}
	for i := range m.Inputs {
		a, b := &m.Inputs[i], &other.Inputs[i]
		fits := m.ByRow[i] && sameRows(a, b) || !m.ByRow[i] && sameElements(a, b)
		if !fits || a.Name != b.Name || a.Parameters != b.Parameters {
			return false
		}
	}
	return true
}

func sameElements(a, b *oip.Tensor) bool {
	return a.Datatype == b.Datatype && slices.Equal(a.Shape, b.Shape) && bytes.Equal(a.Raw, b.Raw)
}

// merge returns a group's rows as one part, which asks for every output that any of them does.
func (b *batch) merge(group []member) tensor.Part {
	first := &group[0]
	if len(group) == 1 {
		return first.Part
	}
	p, all := tensor.Part{Inputs: slices.Clone(first.Inputs), ByRow: first.ByRow, Options: first.Options}, false
	for _, m := range group {
		p.Rows, all = p.Rows+m.Rows, all || len(m.Outputs) == 0
		for _, name := range m.Outputs {
			if !slices.Contains(p.Outputs, name) {
				p.Outputs = append(p.Outputs, name)
			}
		}
	}
	if all {
		p.Outputs = nil
	}
	for i := range p.Inputs {
		if !p.ByRow[i] {
			continue
		}
		t := &p.Inputs[i]
		t.Shape = append([]int64{int64(p.Rows)}, t.Shape[1:]...)
		t.Raw = b.join(len(group), func(k int) []byte { return group[k].Inputs[i].Raw })
	}
	return p
}

// run scores a group, and gives each of its parts the rows of the outputs that it has asked for.
func (b *batch) run(group []member) error {
	merged, divisible := b.merge(group), group[0].divisible
	oneWholeQuery := !divisible || (b.unsplit && len(group) == 1)
	answer, err := b.call(&merged, 0, oneWholeQuery, func(r *oip.Response, rows int) ([]oip.Tensor, error) {
		if group[0].ranks {
			return b.codec.ranker.takeAsScores(r, &merged, rows)
		} else if divisible && len(merged.Outputs) == 0 { // or one query's input could cost the others an output
			for _, name := range b.codec.defaults {
				if tensor.Find(r.Outputs, name) == nil {
					return nil, errNoOutput(name)
				}
			}
		}
		return takeOutputs(r, merged.Outputs, rows, slices.Contains(merged.ByRow, true))
	})
	if err != nil {
		return err
	}
	outputs := answer.Outputs
	const headers = 16 // bytes, which cover a table's and a column's
	columns, labels, data := make([]wire.Column, len(outputs)), headers, 0
	for i := range outputs {
		c := outputs[i].Column(divisible)
		columns[i], labels, data = c, labels+headers+len(c.Label), data+len(c.Lengths)+len(c.Data)
	}
	from := 0
	for _, m := range group {
		table := wire.NewTable(b.buffer(labels + data*m.Rows/merged.Rows)) // it grows if its rows are longer than most
		table = tensor.AddParameters(table, answer.Parameters)
		add := func(i int) {
			table = table.Add(columns[i].Slice(merged.Rows, from, m.Rows))
			table = tensor.AddOutputParameters(table, outputs[i].Name, outputs[i].Parameters)
		}
		if m.ranks {
			m.Outputs = nil // there is only the one, under another name than was asked for
		}
		for i := 0; i < len(outputs) && len(m.Outputs) == 0; i++ {
			add(i)
		}
		for _, name := range m.Outputs {
			i := slices.IndexFunc(outputs, func(t oip.Tensor) bool { return t.Name == name })
			if i < 0 {
				return AnswerError{errNoOutput(name)}
			}
			add(i)
		}
		b.results[m.index], from = table, from+m.Rows
	}
	return nil
}

func errNoOutput(name string) error {
	switch name {
	case "":
		return errors.New("its answer has no outputs")
	case tensor.Scores:
		return fmt.Errorf("its answer has no output %q; if a ranking query's scores have another name there, give its workers --scores-output", name)
	}
	return fmt.Errorf("its answer has no output %.64q", name)
}

// takeOutputs returns the outputs that are wanted, or all if none is named. If byRow is set, each must have that many rows.
func takeOutputs(r *oip.Response, wanted []string, rows int, byRow bool) ([]oip.Tensor, error) {
	outputs := slices.DeleteFunc(r.Outputs, func(t oip.Tensor) bool { return len(wanted) > 0 && !slices.Contains(wanted, t.Name) })
	if len(outputs) == 0 {
		return nil, errNoOutput(append(slices.Clip(wanted), "")[0])
	}
	for i := range outputs {
		if t := &outputs[i]; byRow && t.Rows() != rows {
			return nil, fmt.Errorf("its output %.64q has shape %v, and needs a row for each of %d products; "+
				"if it is for the whole query, name it in per_query in the model's URL", t.Name, t.Shape, rows)
		}
	}
	return outputs, nil
}
