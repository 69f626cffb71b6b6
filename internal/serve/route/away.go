package route

import (
	"fmt"
	"slices"

	"larkspur/internal/base/wire"
)

// Only its machines say which versions an open model has. One that has lost them may be back at any moment, so a query that it
// would take isn't called invalid on the other versions' word.

// maxAway bounds the versions that are remembered.
const maxAway = 8

// Away returns the versions that were served, or away, and aren't served now. The latest to leave are first.
func Away(served, wasServed, wasAway []wire.Model) []wire.Model {
	var away []wire.Model
	for _, m := range slices.Concat(wasServed, wasAway) {
		same := func(other wire.Model) bool { return other.Name == m.Name && other.Version == m.Version }
		if len(away) < maxAway && !slices.ContainsFunc(away, same) && !slices.ContainsFunc(served, same) {
			away = append(away, m)
		}
	}
	return away
}

// unlessAway returns why an open model's served versions refuse a query, as an ErrNotServing if one that is away would take it.
func (c *Choice) unlessAway(t *Tensors, refusal error) error {
	for _, m := range Candidates(c.Away, c.Listed, c.Version) {
		if _, _, err := PackTensors(t, []wire.Model{m}); err == nil {
			return fmt.Errorf("%w in version %q, which takes these tensors; the others say: %s", ErrNotServing, m.Version, refusal.Error())
		}
	}
	return refusal
}
