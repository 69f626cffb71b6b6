package watch

import (
	"cmp"
	"iter"
	"math"
	"slices"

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
			narrow(&part, offered[name], &u)
			if !yield(name, &part) {
				return
			}
		}
	}
}

// Floods reports whether one sample of a model's load is over twice its demand, beyond chance.
func Floods(loadQPS, demandQPS float64) bool {
	return loadQPS > 2*demandQPS+shareSigmas*math.Sqrt(max(1, demandQPS))
}

// Without returns a summary that doesn't count some models' queries.
func Without(s *config.Summary, models map[string]bool, defaultModel string) *config.Summary {
	if len(models) == 0 {
		return s
	}
	var used config.VersionUsage
	for _, u := range s.Versions {
		if !models[u.Model] {
			used.Add(&u)
		}
	}
	part := *s
	narrow(&part, slices.DeleteFunc(slices.Clone(s.Offered), func(o config.Offered) bool { return models[cmp.Or(o.Model, defaultModel)] }), &used)
	return &part
}

// narrow makes a summary count only some of its queries.
func narrow(s *config.Summary, offered []config.Offered, u *config.VersionUsage) {
	s.Offered, s.Lent = offered, config.Lent{Products: u.Lent}
	s.Outcomes = [wire.Outcomes]uint64{wire.Overloaded: u.Refused, wire.Predicted: u.InTime + u.Short}
}
