package controller

import (
	"maps"
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/lab/cloud"
)

func TestNoSimulatedMachineIsUsedOnceARealOneHasJoined(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 3000))
	dear := r.initial.Catalog.Types[0]
	r.startOwn("simulated", dear, false)
	r.change(edits.Edit{DemandQPS: new(5000.0)}) // so that some are booting
	r.startOwn("real", dear, true)
	onlyReal := func() bool { return maps.Equal(r.leader().Config().Rating.Healthy, plan.Pool{"dear": 1}) }
	r.await("the real machine alone", 2*time.Second, func() bool { return r.billed == 0 && onlyReal() })

	rented := r.count(cloud.Rented)
	r.change(edits.Edit{DemandQPS: new(8000.0)})
	r.frozen["real"] = true
	r.await("no rating while it can't answer", 3*time.Second, func() bool { return r.latest().RatedQPS == 0 })
	r.nodes[r.leading()].Kill()
	r.RunFor(time.Minute)
	r.expect(r.count(cloud.Rented) == rented && r.latest().RatedQPS == 0, "simulated machines were rented or rated")
	clear(r.frozen)
	r.await("its return", time.Second, onlyReal)
}
