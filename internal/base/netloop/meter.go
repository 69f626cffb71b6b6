package netloop

import (
	"time"

	"larkspur/internal/base/node"
)

// Meter hears of the work that one loop does, on that loop's goroutine. A serving process has none: benchmarks use it.
type Meter interface {
	// Frame is called for each frame that arrives. The body is valid only during the call.
	Frame(from node.Role, kind byte, body []byte)
	// Turn is called at the end of each turn, with the loop's totals so far.
	Turn(now, inTurns time.Duration, stats *Stats)
	// Beside returns a Meter for a loop that serves this one. See Loop.ServedBy.
	Beside() Meter
}
