package route

import (
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/tensor"
)

// ErrTop is wrapped by the error for a query that a version would take, but for its top K.
var ErrTop = errors.New("top K")

var errRowsUnknown = fmt.Errorf("%w needs to know which inputs have a row for each product, and this query goes whole. "+
	"Declare its tensors in the model's per_row and per_query, or in those of a pipeline with this one stage", ErrTop)

// isRanking reports whether a model's own tensors are a ranking query, whose products and scores need no declaration.
func isRanking(p *tensor.Part) bool {
	return tensor.AsksForScores(p.Outputs) && tensor.Find(p.Inputs, "products") != nil
}

// ProductsOf returns how many products a query for a model has, if it was packed with HasTop.
func ProductsOf(p *tensor.Part) int {
	if isRanking(p) {
		return tensor.Products(p.Inputs)
	}
	return p.Rows
}

// fitTop makes a query's Rows the number of its products, or says why a version can't give the best of them.
func fitTop(s *tensor.Signature, p *tensor.Part) error {
	if isRanking(p) {
		return nil
	}
	if !slices.Contains(p.ByRow, true) {
		declared := *s
		declared.Rowwise = s.Unshareable
		counted, err := declared.Query(p.Inputs, p.Outputs)
		if err != nil || counted.SetOptions(p.Options) != nil || !slices.Contains(counted.ByRow, true) {
			return errRowsUnknown
		}
		p.Rows = counted.Rows
	}
	if len(p.Outputs) > 1 {
		return fmt.Errorf("%w gives only the output that ranks the products, and the query names %q", ErrTop, p.Outputs)
	}
	if err := s.CheckRanks(p.Outputs); err != nil {
		return fmt.Errorf("%w: %w", ErrTop, err)
	}
	return nil
}
