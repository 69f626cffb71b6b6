package holdings

import "cmp"

// LeastMemory returns the least memory that a type's machines have reported, as of the latest Place. Those that are leaving don't count.
// It returns 0 if none has, and for a nil tracker.
func (t *Tracker) LeastMemory(machineType string) float64 {
	if t == nil {
		return 0
	}
	return t.leastGB[machineType]
}

// memoryOf returns the memory that a machine may be ordered to fill, given that of its type.
func (m *machine) memoryOf(typeGB float64) float64 {
	return min(typeGB, cmp.Or(m.report.MemoryGB, typeGB))
}

func (t *Tracker) noteMemory(m *machine) {
	if has := m.report.MemoryGB; has > 0 {
		t.leastGB[m.machineType] = min(has, cmp.Or(t.leastGB[m.machineType], has))
	}
}
