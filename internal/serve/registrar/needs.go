package registrar

import (
	"fmt"
	"math"
)

// Needs tells an operator what to give each registrar for so many IDs a second.
func Needs(rate float64) string {
	gb := func(bytes int64) float64 { return max(0.2, math.Ceil(float64(bytes)/1e8)/10) }
	return fmt.Sprintf("a memory limit of %g GB for each registrar, or without a limit, a host with %g GB", gb(LimitFor(rate)), gb(2*MemoryFor(rate)))
}
