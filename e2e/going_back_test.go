package e2e

import (
	"testing"

	"larkspur/internal/base/telemetry"
)

func TestGoingBackHasACanaryOnlyIfTheCommandAsksForOne(t *testing.T) {
	u := newUser(t)
	u.start("up", u.writeFile("shop.yaml", `name: shop
catalog: {name: test, types: [{name: box, usd_per_hour: 0.5, memory_gb: 8, curve: [[1, 1], [100, 5]]}]}
budget_usd_per_hour: 5
demand_qps: 10
controllers: 1
dispatchers: 1
classes: [{name: rank, share: 1, deadline: 1s, sizes: [[10, 1]]}]
models: [{name: search, version: v1, memory_gb: 1}]
`)).awaitText("curl")
	u.start("rollout", "search/v2", "--canary=0", "--wait").succeed()

	u.start("rollout", "search/v1", "--canary=10").succeed()
	if got := decoded[telemetry.Status](u, "status").Models[0].Rollout; got.Phase != "canary" {
		t.Errorf("the rollout is %+v", got)
	}
	u.start("rollout", "search/v1", "--wait").succeed() // no canary could pass, since there is no traffic
}
