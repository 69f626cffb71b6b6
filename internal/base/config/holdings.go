package config

import "larkspur/internal/base/wire"

// SharedPool is the key in Membership.Layouts that shared machines follow. No model version has that name.
const SharedPool = "shared"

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
}
