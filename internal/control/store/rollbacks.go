package store

import (
	"slices"

	"larkspur/internal/base/catalog"
)

// A model remembers which of its versions were taken back. The settings keep that for it while it isn't listed. An old file could
// otherwise add the model again with such a version, which would get all the shoppers with no canary.

// rememberRollback adds to UnlistedRollbacks, and forgets the oldest if there are too many.
func (s *Settings) rememberRollback(id catalog.ModelID) {
	all := append(slices.Clip(s.UnlistedRollbacks), id)
	s.UnlistedRollbacks = all[max(0, len(all)-maxTakenBack):]
}

// ReturnRollbacks moves a model's entries of UnlistedRollbacks back into it, as it is listed again. It drops that of the version
// which the model starts with, since the operator has asked for it anew.
func (s *Settings) ReturnRollbacks(m *Model, first string) {
	var others []catalog.ModelID
	for _, id := range s.UnlistedRollbacks {
		if id.Model != m.Name {
			others = append(others, id)
		} else if id.Version != first {
			m.TakenBack = append(m.TakenBack, id.Version)
		}
	}
	s.UnlistedRollbacks = others
}
