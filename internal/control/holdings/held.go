package holdings

import (
	"cmp"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// Held is how many machines have reported a version, and the size and the settings that they were told it has.
type Held struct {
	Copies   int
	MemoryGB float64
	Settings wire.ModelSettings
}

// Reported returns what the machines say that they hold, whether or not it is wanted.
func (t *Tracker) Reported() map[catalog.ModelID]Held {
	all := map[catalog.ModelID]Held{}
	for _, m := range t.machines {
		if m.isPinned() {
			all[*m.pinned] = Held{all[*m.pinned].Copies + 1, all[*m.pinned].MemoryGB, all[*m.pinned].Settings}
		}
		ordered := map[catalog.ModelID]wire.Wanted{}
		for _, w := range m.report.Order.Versions {
			ordered[catalog.ModelID{Model: w.Name, Version: w.Version}] = w
		}
		for _, held := range m.report.Held {
			id := catalog.ModelID{Model: held.Name, Version: held.Version}
			all[id] = Held{all[id].Copies + 1, max(all[id].MemoryGB, ordered[id].MemoryGB), cmp.Or(all[id].Settings, ordered[id].Settings)}
		}
	}
	return all
}
