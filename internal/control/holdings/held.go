package holdings

import "larkspur/internal/base/catalog"

// Held is how many machines have reported a version, and the size that they were told it has.
type Held struct {
	Copies   int
	MemoryGB float64
}

// Reported returns what the machines say that they hold, whether or not it is wanted.
func (t *Tracker) Reported() map[catalog.ModelID]Held {
	all := map[catalog.ModelID]Held{}
	for _, m := range t.machines {
		if m.isPinned() {
			all[*m.pinned] = Held{all[*m.pinned].Copies + 1, all[*m.pinned].MemoryGB}
		}
		sizes := map[catalog.ModelID]float64{}
		for _, w := range m.report.Order.Versions {
			sizes[catalog.ModelID{Model: w.Name, Version: w.Version}] = w.MemoryGB
		}
		for _, held := range m.report.Held {
			id := catalog.ModelID{Model: held.Name, Version: held.Version}
			all[id] = Held{all[id].Copies + 1, max(all[id].MemoryGB, sizes[id])}
		}
	}
	return all
}
