package watch

import (
	"cmp"
	"iter"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// ByModel yields the part of a summary for each model that it counts queries of, in no order. A part lasts only until the next.
// Queries without a model's name are the default model's.
func ByModel(s *config.Summary, defaultModel string) iter.Seq2[string, *config.Summary] {
	offered, used := map[string][]config.Offered{}, map[string]config.VersionUsage{}
	for _, o := range s.Offered {
		name := cmp.Or(o.Model, defaultModel)
		offered[name], used[name] = append(offered[name], o), config.VersionUsage{}
	}
	for _, u := range s.Versions {
		sum := used[u.Model]
		sum.Add(&u)
		used[u.Model] = sum
	}
	return func(yield func(string, *config.Summary) bool) {
		part := *s
		for name, u := range used {
			part.Offered, part.Lent = offered[name], config.Lent{Products: u.Lent}
			part.Outcomes = [wire.Outcomes]uint64{wire.Overloaded: u.Refused, wire.Predicted: u.InTime + u.Short}
			if !yield(name, &part) {
				return
			}
		}
	}
}
