package codec

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
)

// Reading is a hash of which tensors stand for a ranking query's parts, and of their order and datatypes where the model declares none.
// It is empty if the model takes no such query. Two ways of saying the same have one hash.
func (c *Codec) Reading() string {
	if c.ranker == nil {
		return ""
	}
	var inputs []string
	for _, in := range c.ranker.inputs {
		inputs = append(inputs, fmt.Sprint(in.role, " ", in.Name, " ", in.Datatype))
	}
	if len(c.signature.Inputs) > 0 { // a server may list them in any order
		slices.Sort(inputs)
	}
	return fmt.Sprintf("%.4x", sha256.Sum256(fmt.Appendf(nil, "%q %q", inputs, c.ranker.output)))
}

// RowsAreIndependent reports whether that is declared of every tensor which the model lists, and no probe has disproved it.
func (c *Codec) RowsAreIndependent() bool {
	s := &c.declared
	return len(s.RowInputs) > 0 &&
		!slices.ContainsFunc(s.Inputs, func(in tensor.Spec) bool { return !s.Declares(in.Name) }) &&
		!slices.ContainsFunc(s.Outputs, func(out tensor.Spec) bool { return !tensor.Listed(s.RowOutputs, out.Name) })
}
