package controller

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
)

// Copies describes what the shared machines hold. It returns nothing unless this controller leads a cluster that has them.
func (c *Controller) Copies() (map[catalog.ModelID]*telemetry.Copies, *telemetry.Memory) {
	if c.leader == nil || !c.state.Settings.SharesMachines {
		return nil, nil
	}
	copies, memory := c.leader.holdings.Census()
	return copies, &memory
}
