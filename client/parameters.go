package client

import (
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
)

// Parameters is a set of named options, for the model or from it. It never changes, so make it once and use it in any number
// of queries. Get and Map read it. Equal sets are ==, and the zero value is the empty set.
type Parameters = tensor.Parameters

// MaxParameterBytes bounds all of a query's parameters together.
const MaxParameterBytes = tensor.MaxParameterBytes

// NewParameters returns a set with those values. A bool, a string and nil go as they are, a signed integer as an int64, an
// unsigned one as a uint64, and a floating-point number as a double. Any other value goes as its JSON, which only a model
// server that speaks REST can take.
func NewParameters(values map[string]any) (Parameters, error) {
	list := make([]tensor.Parameter, 0, len(values))
	for name, value := range values {
		p, err := tensor.NewParameter(name, value)
		if err != nil {
			return Parameters{}, err
		}
		list = append(list, p)
	}
	return tensor.NewParameters(list...)
}

// forModel returns those of the request's parameters that the model gets.
func (q *Query) forModel() (Parameters, error) {
	for p := range q.Parameters.All() {
		if tensor.ForCluster(p.Name) {
			return Parameters{}, fmt.Errorf("the parameter %q is the cluster's own, and never goes to the model; the Go client reads only the fields of Query", p.Name)
		}
	}
	return q.Parameters.ForModel()
}

// options returns the parameters of a query with Inputs, but for those of the inputs.
func (q *Query) options() (o tensor.Options, err error) {
	for name, set := range q.OutputParameters {
		if !slices.Contains(q.Outputs, name) {
			return o, fmt.Errorf("OutputParameters names %.64q, and Outputs doesn't", name)
		}
		passed, err := set.ForModel()
		if err != nil {
			return o, fmt.Errorf("tensor %.64q: %w", name, err)
		}
		o.SetOutputParameters(name, passed)
	}
	o.Parameters, err = q.forModel()
	return o, err
}
