package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
)

func TestNoMachineIsSpareJustAfterTheOthersHaveSlowedDown(t *testing.T) {
	t.Parallel()
	r := ready(t, withoutReserve(settings(100, 3000)))
	r.RunFor(20 * time.Second) // until the leader is no longer new
	spend := r.latest().Spend
	r.ail(25, ailments["degraded"])
	r.RunFor(2 * time.Second)
	r.keepsItsPool(func() {
		r.change(edits.Edit{DemandQPS: new(2000.0)})
		r.RunFor(5 * time.Second)
	})
	r.ail(25, func(*config.Machine) {})
	r.await("the release, once they have recovered", 5*time.Second, func() bool { return r.billed < spend })
}
