package holdings

import "cmp"

// sizedType is a type, with the memory that the catalog gives it.
type sizedType struct {
	name     string
	memoryGB float64
}

// RealMemory returns the memory that a type's rented machines have, given the catalog's figure. It is the least that those which stay have
// reported. That is remembered once they have gone, or they would be rented again for memory that they lack. A nil tracker
// believes the catalog.
func (t *Tracker) RealMemory(machineType string, typeGB float64) float64 {
	if t == nil {
		return typeGB
	}
	return cmp.Or(t.realGB[sizedType{machineType, typeGB}], typeGB)
}

// memoryOf returns the memory that a machine may be ordered to fill, given that of its type.
func (m *machine) memoryOf(typeGB float64) float64 {
	return min(typeGB, cmp.Or(m.report.MemoryGB, typeGB))
}
