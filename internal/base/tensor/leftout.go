package tensor

import (
	"slices"

	"larkspur/internal/base/wire"
)

// Callers may send the inputs of several versions of a model, and whoever packs the query keeps those of one. The query then ends with a
// column that says so, since no other version may score what is left. The first cell takes that column off. Its data is empty, or is a
// table of the inputs that were left out, for a shadow version.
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

// MarkLeftOut notes in a packed query that it lacks some of its caller's inputs. It carries a copy of those that are given, if they fit.
func MarkLeftOut(rows *wire.Rows, carried []Tensor) {
	mark := wire.Column{Label: []byte{ofLeftOut}}
	if len(carried) > 0 {
		mark.Data = wire.TableOf((&Part{Rows: 1, Inputs: carried, ByRow: make([]bool, len(carried))}).Pack().Columns)
	}
	rows.Columns = append(rows.Columns, mark)
	if rows.PayloadBytes() > wire.MaxRowBytes {
		rows.Columns[len(rows.Columns)-1].Data = nil
	}
}

// CutLeftOut takes the mark off a query's rows. It returns what that has carried, for ReadLeftOut, and whether there was one.
func CutLeftOut(rows *wire.Rows) (carried []byte, marked bool) {
	last := len(rows.Columns) - 1
	if last < 0 || !isLeftOut(&rows.Columns[last]) {
		return nil, false
	}
	carried, rows.Columns = rows.Columns[last].Data, rows.Columns[:last]
	return carried, true
}

// ReadLeftOut returns the inputs that a mark has carried. They point into it.
func ReadLeftOut(carried []byte) ([]Tensor, error) {
	if len(carried) == 0 {
		return nil, nil
	}
	table, _, err := wire.CutTable(carried, 1)
	if err != nil {
		return nil, err
	}
	p, err := ReadPart(&wire.Rows{Count: 1, Format: wire.Columnar, Columns: slices.Collect(table.Columns(1))})
	return p.Inputs, err
}
