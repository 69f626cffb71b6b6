package record

import (
	"time"

	"larkspur/internal/base/node"
)

// Replacement is the move of a controller or a registrar to a new node. It is no fault, and excuses nothing.
type Replacement struct {
	Role node.Role `json:"role"`
	Old  string    `json:"old"`
	New  string    `json:"new"`
	// At is when the new node was started, and Until when the old one was known to have left. That may be node.Never.
	At    time.Duration `json:"at"`
	Until time.Duration `json:"until"`
}
