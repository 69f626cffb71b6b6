package rebuild

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// A restore may have no informant, and the cloud knows neither the operator's workers nor what shared machines hold. Those workers
// are then the only ones to say which versions run. They are believed for a leader's first seconds, and after that only for a model
// that nothing serves. Once every model is served, a version again needs a rollout.

// Gather lists the versions that workers run in a draft, whose base must be Gathering.
func Gather(d *store.Draft, saved *store.State, serving *presence.Tracker, copies *holdings.Tracker) {
	settled := serving.Watched(serving.Began()) >= AdoptWithin
	awaited := func(m *store.Model) bool {
		if m == nil || m.Heaviest().Retired || saved.OverrulesInformants(m) {
			return false
		}
		return !settled || d.Base.ModelRating(m) == 0
	}
	if settled && !slices.ContainsFunc(d.Settings().Models, func(m store.Model) bool { return awaited(&m) }) {
		d.Change.Gathered = true
		d.Note("every model is served again since the restore")
		return
	}
	held := copies.Reported()
	for _, id := range serving.TakeUnlisted() {
		// An informant would have listed it, unless its workers were refused before the restore too.
		if m := d.Settings().Keeps(id.Model); m != nil && !saved.KnowsWhatRan() && !slices.Contains(m.AllTakenBack(), id.Version) {
			held[id] = holdings.Held{}
		}
	}
	var seen []store.Sighting
	counts, misplaced := map[string]map[string]int{}, map[string]bool{} // by model
	for _, id := range slices.SortedFunc(maps.Keys(held), func(a, b catalog.ModelID) int { return cmp.Compare(a.String(), b.String()) }) {
		m := d.Settings().Keeps(id.Model)
		if !awaited(m) || m.Open() {
			continue
		}
		seen = append(seen, store.Sighting{ModelID: id, MemoryGB: held[id].MemoryGB, Settings: held[id].Settings})
		if counts[m.Name] == nil {
			counts[m.Name] = map[string]int{}
		}
		counts[m.Name][id.Version] += held[id].Copies
		misplaced[m.Name] = misplaced[m.Name] || (m.Version(id.Version) == nil && held[id].Copies > 0)
	}
	d.ListRunning(seen)
	for _, m := range d.Settings().Models {
		if d.Settings().SharesMachines && (misplaced[m.Name] || mostlyUnwanted(&m, counts[m.Name])) {
			d.StartFrom(&m, weightsOf(&m, counts[m.Name])) // a version without weight would be unloaded
		}
	}
}

// mostlyUnwanted reports whether most of a model's copies are of versions that have no weight.
func mostlyUnwanted(m *store.Model, copies map[string]int) bool {
	lead := 0
	for _, v := range m.Versions {
		if m.WantsMachines(&v) {
			lead -= copies[v.Version]
		} else {
			lead += copies[v.Version]
		}
	}
	return lead > 0
}

// weightsOf shares a model's weight by its versions' copies.
func weightsOf(m *store.Model, copies map[string]int) map[string]int {
	weights, left, total := map[string]int{}, config.WholeWeight, 0
	for _, v := range m.Versions {
		total += copies[v.Version]
	}
	for _, v := range m.Versions {
		weights[v.Version] = left * copies[v.Version] / max(1, total)
		left, total = left-weights[v.Version], total-copies[v.Version]
	}
	return weights
}
