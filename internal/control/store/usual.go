package store

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
)

// A shared pool is rated for the mix of all its models. One model's huge or urgent queries can take that rating to 0, since they
// would be late however idle the pool was. That says nothing of the other models' queries, so the pool is then also rated for
// the usual mix, and the models that are sent such queries count on that.

// A mix is odd if it is over oddHardness times as hard as the usual one. A measured mix has only the mean size of each octave.
const oddHardness = 2

// hardness returns the most products a second at which any one query of a mix must be scored.
func hardness(w *catalog.Workload) (most float64) {
	for _, c := range w.Classes {
		most = max(most, float64(c.Sizes[len(c.Sizes)-1].Products)/c.Deadline.Seconds())
	}
	return most
}

// OddBeside reports whether a mix is far harder than the usual one.
func OddBeside(w, usual *catalog.Workload) bool { return hardness(w) > oddHardness*hardness(usual) }

// usualMix returns the mix of a shared pool's median model, or the declared one if that is harder. It returns nil unless the pool's
// own mix is odd.
func (s *Settings) usualMix() *catalog.Workload {
	declared := s.DeclaredWorkload()
	if !s.SharesMachines || !OddBeside(&s.Workload, declared) {
		return nil
	}
	byHardness := func(a, b *catalog.Workload) int { return cmp.Compare(hardness(a), hardness(b)) }
	mixes := make([]*catalog.Workload, len(s.Models))
	for i := range s.Models {
		mixes[i] = slices.MaxFunc([]*catalog.Workload{declared, &s.Models[i].Traffic.Workload}, byHardness)
	}
	slices.SortStableFunc(mixes, byHardness)
	usual := s.Workload // for its delay
	usual.Classes = mixes[(len(mixes)-1)/2].Classes
	if !OddBeside(&s.Workload, &usual) {
		return nil
	}
	return &usual
}
