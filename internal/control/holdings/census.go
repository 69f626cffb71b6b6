package holdings

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
)

// Census describes, for operators, what the machines of the latest Place have reported.
func (t *Tracker) Census() (map[catalog.ModelID]*telemetry.Copies, telemetry.Memory) {
	all, memory := map[catalog.ModelID]*telemetry.Copies{}, telemetry.Memory{}
	of := func(name, version string) *telemetry.Copies {
		id := catalog.ModelID{Model: name, Version: version}
		if all[id] == nil {
			all[id] = new(telemetry.Copies)
		}
		return all[id]
	}
	for _, placed := range t.placed {
		m := t.machines[placed.Name]
		if m == nil {
			continue
		}
		memory.TotalGB += placed.MemoryGB
		for _, w := range m.report.Order.Versions {
			memory.UsedGB += w.MemoryGB
		}
		for _, held := range m.report.Held {
			c := of(held.Name, held.Version)
			c.Held++
			if i, listed := slices.BinarySearch(c.Zones, placed.Zone); !listed && placed.Zone != "" {
				c.Zones = slices.Insert(c.Zones, i, placed.Zone)
			}
		}
		if w := m.report.Loading; w.Name != "" {
			of(w.Name, w.Version).Loading++
		}
		for _, f := range m.report.Failed {
			c := of(f.Name, f.Version)
			c.Failed++
			c.Failure = cmp.Or(c.Failure, placed.Name+": "+f.Reason)
			memory.UsedGB -= f.MemoryGB
		}
	}
	return all, memory
}
