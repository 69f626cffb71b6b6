package tensor

import (
	"errors"
	"slices"

	"larkspur/internal/base/wire"
)

// Callers may send the inputs of several versions of a model, and whoever packs the query keeps those of one. The query then ends with a
// column that says so, since no other version may score what is left. The first cell takes that column off. Its data is a ForShadow.
const ofLeftOut = 0xfd

func isLeftOut(c *wire.Column) bool { return len(c.Label) == 1 && c.Label[0] == ofLeftOut }

// Declared divides some inputs into those that the model declares, or all if it declares none, and the others. The signature may be nil.
func (s *Signature) Declared(inputs []Tensor) (declared, others []Tensor) {
	isOther := func(t Tensor) bool { return Lookup(s.Inputs, t.Name) == nil }
	if s == nil || len(s.Inputs) == 0 || !slices.ContainsFunc(inputs, isOther) {
		return inputs, nil
	}
	for _, t := range inputs {
		if isOther(t) {
			others = append(others, t)
		} else {
			declared = append(declared, t)
		}
	}
	return declared, others
}

// ForShadow is what a marked query carries for a shadow version, which may take other inputs. Its first byte is its kind.
type ForShadow []byte

// The kinds.
const (
	carriesNothing = iota
	carriesRequest // a table follows, in which an input that the query has too is empty
	carriesRefusal // a text follows
)

var nothingForShadow = ForShadow{carriesNothing}

// ErrNotCarried is for a marked query that has nothing for a shadow version.
var ErrNotCarried = errors.New("the query doesn't carry the shadow's inputs")

// RequestForShadow returns a request for those outputs, with those inputs in their order. The query must have the shared ones, which aren't copied.
func RequestForShadow(inputs []Tensor, outputs []string, outputParameters map[string]Parameters, shared []Tensor) ForShadow {
	p := Part{Rows: 1, Inputs: slices.Clone(inputs), ByRow: make([]bool, len(inputs)), Outputs: outputs}
	p.OutputParameters = outputParameters
	for i, t := range inputs {
		if Find(shared, t.Name) != nil {
			p.Inputs[i] = Tensor{Name: t.Name, Datatype: t.Datatype, Shape: []int64{0}}
		}
	}
	return append(ForShadow{carriesRequest}, wire.TableOf(p.Pack().Columns)...)
}

// RefusalForShadow returns why the shadow version couldn't have taken the query.
func RefusalForShadow(cause error) ForShadow {
	return append(ForShadow{carriesRefusal}, cause.Error()...)
}

// MarkLeftOut notes in a packed query that its inputs were chosen for one version. What it is to carry may be nil, and is dropped unless it fits.
func MarkLeftOut(rows *wire.Rows, carried ForShadow) {
	rows.Columns = append(rows.Columns, wire.Column{Label: []byte{ofLeftOut}, Data: carried})
	if carried == nil || rows.PayloadBytes() > wire.MaxRowBytes {
		rows.Columns[len(rows.Columns)-1].Data = nothingForShadow
	}
}

// CutLeftOut takes the mark off a query's rows. It returns what that has carried, and whether there was one.
func CutLeftOut(rows *wire.Rows) (carried ForShadow, marked bool) {
	last := len(rows.Columns) - 1
	if last < 0 || !isLeftOut(&rows.Columns[last]) {
		return nil, false
	}
	carried, rows.Columns = rows.Columns[last].Data, rows.Columns[:last]
	return carried, true
}

// Request returns the request for the shadow version, given the query's own. That is the answer if there was no mark. It points into both.
func (f ForShadow) Request(own Part) (Part, error) {
	switch {
	case len(f) == 0:
		return own, nil
	case f[0] == carriesRefusal:
		return Part{}, errors.New(string(f[1:]))
	case f[0] != carriesRequest:
		return Part{}, ErrNotCarried
	}
	table, _, err := wire.CutTable(f[1:], 1)
	if err != nil {
		return Part{}, err
	}
	p, err := ReadPart(&wire.Rows{Count: 1, Format: wire.Columnar, Columns: slices.Collect(table.Columns(1))})
	for i, t := range p.Inputs {
		if shared := Find(own.Inputs, t.Name); shared != nil && t.Len() == 0 {
			p.Inputs[i] = *shared
		}
	}
	p.Parameters = own.Parameters
	return p, err
}
