package scenario

import "larkspur/internal/base/catalog"

// ScoreBytes is the size of a simulated score.
const ScoreBytes = 4

// InputBytes returns the size of the inputs of some queries, or parts of queries, that have so many products in all.
func (s *Scenario) InputBytes(queries, products uint64) uint64 {
	idBytes := 8
	if s.Protocol == catalog.Native { // the load generators' IDs fit in 32 bits, and the Go client packs them so
		idBytes = 4
	}
	return queries*uint64(s.Catalog.Bytes.Request) + products*uint64(idBytes+s.Catalog.RowBytes())
}
