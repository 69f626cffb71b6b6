package tensor

import (
	"slices"

	"larkspur/internal/base/wire"
)

// Rows are joined or cut only where every tensor of a call is known to be per row or per query. Divisible decides that for a model's own
// tensors, in clients, gateways, workers and their probes alike. Any other query reaches the model as it was sent.

// Every, in a list of names, stands for each output that may have rows, and for the inputs that Declares describes.
const Every = "*"

// Rowwise names the tensors that are declared to have independent rows. Neither a shape nor a probe can prove that, so a
// query with any other that may have rows is neither merged nor split.
type Rowwise struct {
	// RowInputs have a row for each product. Each row of RowOutputs depends on that row of them, and on no other.
	RowInputs  []string `json:"row_inputs,omitempty"`
	RowOutputs []string `json:"row_outputs,omitempty"`
}

// Listed reports whether a list holds that name, or Every.
func Listed(names []string, name string) bool {
	return slices.ContainsFunc(names, func(n string) bool { return n == name || n == Every })
}

// MayHaveRows reports whether the tensor of that name, among the signature's inputs or outputs, may have a row for each product.
func (s *Signature) MayHaveRows(specs []Spec, name string) bool {
	spec := Lookup(specs, name)
	if slices.Contains(s.PerQuery, name) {
		return false
	}
	return spec == nil || (len(spec.Shape) > 0 && spec.Shape[0] < 0)
}

// Declares reports whether RowInputs covers an input, whatever its shape. Every covers only those that the model's metadata lists, or
// else the products and features that its operator has listed. It never covers request bytes.
func (s *Signature) Declares(input string) bool {
	switch {
	case slices.Contains(s.RowInputs, input):
		return len(s.Inputs) > 0 || input != requestBytesInput
	case !slices.Contains(s.RowInputs, Every) || input == requestBytesInput:
		return false
	case len(s.Inputs) > 0:
		return Lookup(s.Inputs, input) != nil
	}
	roles := &s.Ranking.Roles
	return !s.Unordered && input != "" && (input == roles[productsRole] || input == roles[featuresRole])
}

// HasRows reports whether an input is declared to have a row for each product.
func (s *Signature) HasRows(input string) bool {
	return s.MayHaveRows(s.Inputs, input) && s.Declares(input)
}

// Use is what is known of one of a query's inputs.
type Use int

// The uses.
const (
	Unknown Use = iota
	PerQuery
	PerRow
)

// UseOf returns the use of an input.
func (s *Signature) UseOf(t *Tensor) Use {
	switch {
	case t.Rows() < 0 || !s.MayHaveRows(s.Inputs, t.Name):
		return PerQuery
	case t.Rows() == 1 && s.takesOneShopper(t.Name):
		return PerQuery
	case s.takesOneShopper(t.Name) && !slices.Contains(s.RowInputs, t.Name): // however many it is sent, it may read only the first
		return Unknown
	case s.Declares(t.Name):
		return PerRow
	}
	return Unknown
}

// takesOneShopper reports whether an input is the shopper, and a single one is for the whole query. Beside one product it looks like a
// row, but a model may read only the first. So it is a row only if it is repeated, or both the metadata and RowInputs name it.
func (s *Signature) takesOneShopper(input string) bool {
	if input != shopperInput && input != s.Ranking.Roles[shopperRole] {
		return false
	}
	isRow := slices.Contains(s.Repeated, input) || (len(s.Inputs) > 0 && slices.Contains(s.RowInputs, input))
	return !isRow && Listed(s.RowInputs, input)
}

// Divides reports whether any query with the model's own tensors may be merged and split.
func (s *Signature) Divides() bool {
	return len(s.RowInputs) > 0 || (s.ranksAsSent() && !s.Ranking.Whole)
}

// Divisible reports whether a query with these inputs, which asks for these outputs, may be merged and split. The use of
// each tensor must be declared. An output for the whole query may depend on all of its rows, as a mean does, so it forbids both.
func (s *Signature) Divisible(inputs []Tensor, outputs []string) bool {
	unknown := func(t Tensor) bool { return s.UseOf(&t) == Unknown }
	whole := func(output string) bool { return !s.MayHaveRows(s.Outputs, output) || !Listed(s.RowOutputs, output) }
	switch {
	case slices.ContainsFunc(inputs, unknown) || (len(s.Inputs) == 0 && s.listsProductsAcross(inputs)):
		return false
	case len(outputs) > 0:
		return !slices.ContainsFunc(outputs, whole)
	case len(s.Outputs) > 0:
		return !slices.ContainsFunc(s.Outputs, func(o Spec) bool { return whole(o.Name) })
	}
	// Nothing is declared, so any name that isn't an input's may be an output's.
	return slices.Contains(s.RowOutputs, Every) && !slices.ContainsFunc(s.PerQuery, func(name string) bool { return Find(inputs, name) == nil })
}

// Query checks a query's tensors, each of which has passed its own Check, and finds those that have a row for each
// product. These have equally many, except that one with a single row is for the whole query. Any other query must reach
// the model as it was sent. There none is marked, and Rows is only a measure of its work.
func (s *Signature) Query(inputs []Tensor, outputs []string) (Part, error) {
	p := Part{Rows: 1, Inputs: inputs, ByRow: make([]bool, len(inputs)), Outputs: outputs}
	s, outputs, err := s.Resolve(inputs, outputs)
	if err == nil {
		err = s.Check(inputs, outputs)
	}
	if err != nil {
		return p, err
	}
	var free, declared []int // the inputs' first dimensions, but for the single rows that are declared
	for i := range inputs {
		t := &inputs[i]
		if t.Rows() < 0 || !s.MayHaveRows(s.Inputs, t.Name) {
			continue
		}
		free = append(free, t.Rows())
		p.ByRow[i] = s.UseOf(t) == PerRow
		if p.ByRow[i] && t.Rows() != 1 {
			declared = append(declared, t.Rows())
		}
	}
	divisible := s.Divisible(inputs, outputs) && (declared == nil || slices.Min(declared) == slices.Max(declared))
	switch {
	case divisible && declared != nil:
		p.Rows = declared[0]
	case free == nil:
	case slices.Min(free) > wire.MaxProducts && s.mayScoreRows():
		p.Rows = slices.Min(free) // whichever holds the products, they are too many
	case declared != nil:
		p.Rows = min(max(1, slices.Max(declared)), wire.MaxProducts)
	default:
		p.Rows = min(max(1, slices.Max(free)), wire.MaxProducts)
	}
	for i := range inputs {
		p.ByRow[i] = p.ByRow[i] && divisible && inputs[i].Rows() == p.Rows
	}
	return p, nil
}

// mayScoreRows reports whether any output may have a row for each product.
func (s *Signature) mayScoreRows() bool {
	return len(s.Outputs) == 0 || slices.ContainsFunc(s.Outputs, func(o Spec) bool { return s.MayHaveRows(s.Outputs, o.Name) })
}
