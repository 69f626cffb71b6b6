package rollout

import (
	"slices"

	"larkspur/internal/base/config"
)

// MayStandIn reports whether a version may score the shoppers of one that has no machine. It must have had all the shoppers, or have
// passed the latest rollout's canary, and not have been taken back since. Any other version never gets more than its weight.
func (m *Model) MayStandIn(v *Version) bool {
	switch {
	case v.Weight == config.WholeWeight: // every shopper is its own
		return true
	case m.IsApart(v) || slices.Contains(m.AllTakenBack(), v.Version):
		return false
	}
	hasPassed := m.Rollout.Version == v.Version && m.Rollout.Passed > 0
	return hasPassed || v.Before == config.WholeWeight || m.isProven(v.Version)
}
