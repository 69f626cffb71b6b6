package tensor

import (
	"fmt"
	"slices"
)

// RankingOutput returns which of a model's outputs ranks the products, where nobody has named one.
func RankingOutput(outputs []string) (string, error) {
	if slices.Contains(outputs, Scores) {
		return Scores, nil
	} else if len(outputs) == 1 {
		return outputs[0], nil
	}
	return "", fmt.Errorf("it has the outputs %q; name the one that ranks the products", outputs)
}

// CheckRanks says why no answer to a query for this output, or with none for all, could rank its products. What isn't declared, only an answer can show.
func (s *Signature) CheckRanks(outputs []string) error {
	switch {
	case len(s.Outputs) == 0:
		return nil
	case len(outputs) == 0:
		outputs = Names(s.Outputs)
	}
	name, err := RankingOutput(outputs)
	spec := Lookup(s.Outputs, name)
	if spec == nil {
		return err
	}
	isWide := len(spec.Shape) > 1 && slices.Max(spec.Shape[1:]) > 1
	if isWide || spec.Datatype == Bytes {
		return fmt.Errorf("output %.64q is %s %v, and to rank by it needs one number in each row", name, spec.Datatype, spec.Shape)
	}
	return nil
}
