package check

import (
	"testing"

	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
)

// A restore lifts the version to the time in milliseconds. These two have falling low bits.
func TestVersionsOfOver32BitsAreJudgedWhole(t *testing.T) {
	restored := func(change func(*run)) func(*run) {
		return func(r *run) {
			const lift = 420<<32 - 2
			r.Save(10*s, 1000, 40)
			change(r)
			for i := range r.Facts.Versions {
				r.Facts.Versions[i].Version += lift
			}
			for _, sightings := range [][]record.Sighting{r.Facts.Saved, r.Facts.Used} {
				for i := range sightings {
					sightings[i].Version += lift
				}
			}
			for i := range r.Rows {
				r.Rows[i].Version += lift % (1 << 32)
			}
		}
	}
	tryPlants(t, []plant{
		{"replies follow", restored(func(r *run) { r.Each(1, 11*s, recordtest.Length, func(q *record.Query) { q.Version = 2 }) }), nil},
		{"replies go back", restored(func(r *run) { r.Rows[20_000].Version = 2 }), breaks(NoOlderUse)},
		{"a reply names an unsaved version", restored(func(r *run) { r.Rows[0].Version = 9 }), breaks(SavedFirst)},
	})
}
