package dispatch

import (
	"slices"

	"larkspur/internal/base/wire"
)

// standsBy reports whether all of the cell's copies of a version have wire.StandbyShare. Any usual weight, however small, would
// draw all the queries of a zone that has no other cell for it, as when a lost zone's first copy has loaded.
func (t *track) standsBy() bool {
	const fastest = 10 // times a machine's profile
	return len(t.versions) > 0 && !slices.ContainsFunc(t.versions, func(v *version) bool {
		return !v.shared || v.weight > fastest*wire.StandbyShare*v.capacity
	})
}
