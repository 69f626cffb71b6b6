package tensor

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/wire"
)

// ContentType is the parameter by which MLServer and KServe say how they have encoded a response or an output. Their clients need
// it to decode that, so rows with two values of it can't stand in one tensor.
const ContentType = "content_type"

// Encoding returns the set with only its ContentType.
func (s Parameters) Encoding() Parameters {
	return s.Filter(func(p Parameter) bool { return p.Name == ContentType })
}

// Form returns a hash of all that the parts of one answer must have in common: the outputs' names, datatypes and shapes but for
// their rows, and their encodings. The order of the outputs doesn't count. The table is a part's result, with that many rows.
func Form(table wire.Table, rows int) (form uint64) {
	for c := range table.Columns(rows) {
		if !holdsParameters(c) {
			form += xxhash.Sum64(c.Label)
		} else if encoding := (Parameters{string(c.Data)}).Encoding(); !encoding.IsZero() {
			form += xxhash.Sum64(fmt.Appendf(nil, "%q%s", c.Label, encoding.encoded))
		}
	}
	return form
}

// ScoredRows reports whether an answer shows that it is for that many products. A query that goes whole is counted by its longest
// input, which may be a shopper's history.
func (a *Answer) ScoredRows(rows int) bool {
	shown := false
	for i := range a.Outputs {
		have := a.Outputs[i].Rows()
		if have > 1 && have != rows {
			return false
		}
		shown = shown || have == rows
	}
	return shown
}
