package tensor

import (
	"cmp"
	"errors"
)

// A stock caller's ranking query reaches a model that declares no inputs as the model's own tensors, so that nothing in it changes.
// It is still a ranking query: its shopper and its request bytes are for the whole query, whatever their shapes, and its caller
// may expect the output Scores.

// WorkersScores, as a query's only output, asks for whichever output the worker takes for a ranking query's scores. The answer names
// it Scores. The gateway can't name that output itself, since each version has its own. No stock request has this name, which isn't UTF-8.
const WorkersScores = "\xffscores"

// These are the inputs of a ranking query.
const shopperInput, productsInput, featuresInput, requestBytesInput = "shopper", "products", "features", "request_bytes"

// These are their places in Ranking.Roles.
const shopperRole, productsRole, featuresRole = 0, 1, 2

var errNotAsSent = errors.New("the version doesn't take a ranking query's tensors as they were sent")

// AsksForScores reports whether a query's outputs are WorkersScores.
func AsksForScores(outputs []string) bool { return len(outputs) == 1 && outputs[0] == WorkersScores }

// ranksAsSent reports whether the model takes ranking queries, and a stock caller's unchanged.
func (s *Signature) ranksAsSent() bool { return s.Ranker && s.TakesAnyInputs() }

// Resolve returns the signature that decides how a query is checked and divided, and the outputs to ask the model for.
// They are s and outputs, unless the query asks for WorkersScores. It is then divided just as the Go client's ranking queries are.
func (s *Signature) Resolve(inputs []Tensor, outputs []string) (*Signature, []string, error) {
	if !AsksForScores(outputs) {
		return s, outputs, nil
	} else if !s.ranksAsSent() || Find(inputs, productsInput) == nil {
		return nil, nil, errNotAsSent
	}
	ranking := Signature{PerQuery: []string{shopperInput}}
	if Find(inputs, requestBytesInput) != nil {
		ranking.PerQuery = append(ranking.PerQuery, requestBytesInput)
	}
	if !s.Ranking.Whole {
		ranking.Rowwise = Rowwise{RowInputs: []string{productsInput, featuresInput}, RowOutputs: []string{Every}}
	}
	if output := s.Ranking.Roles[len(s.Ranking.Roles)-1]; output != "" {
		return &ranking, []string{output}, nil
	}
	return &ranking, nil, nil
}

// listsProductsAcross reports whether a query has products, and they or its features lack a row for each, as with the shape [1, N].
func (s *Signature) listsProductsAcross(inputs []Tensor) bool {
	roles := &s.Ranking.Roles
	products, features := Find(inputs, cmp.Or(roles[productsRole], productsInput)), Find(inputs, cmp.Or(roles[featuresRole], featuresInput))
	return products != nil && (products.Rows() != products.Len() || (features != nil && features.Rows() != products.Len()))
}

// Products returns how many products the inputs of a query that asks for WorkersScores have.
func Products(inputs []Tensor) int { return Find(inputs, productsInput).Len() }
