package config

import "larkspur/internal/base/wire"

// SharedPool is the key in Membership.Layouts that shared machines follow. It is catalog.SharedModels as text.
const SharedPool = "larkspur/shared"

// PoolOf returns the key in Membership.Layouts of a machine that has declared these.
func PoolOf(m wire.Model, shared bool) string {
	if shared {
		return SharedPool
	}
	return m.String()
}

// Order tells one shared machine what to hold. A dispatcher that doesn't have the machine drops the order, so the leader sends it
// again until the machine's Holdings show it.
type Order struct {
	Machine string `json:"machine"`
	wire.Order
}

// Holdings is what one shared machine has reported.
type Holdings struct {
	Machine string `json:"machine"`
	wire.Holdings
	// Proven is its dispatcher's list of the held versions that are wire.Proven, though the order doesn't say so.
	Proven []string `json:"proven,omitempty"`
}
