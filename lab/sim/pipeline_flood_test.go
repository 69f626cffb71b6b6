package sim_test

import (
	"testing"

	"larkspur/lab/known"
)

const floodedPipeline = `name: flooded-pipeline
catalog: market
budget_usd_per_hour: 40
demand_qps: 2000
dispatchers: 3
clients: {count: 18, zipf: 0.8}
classes:
  - {name: ranking, share: 0.9, deadline: 120ms, sizes: [[20, 2], [200, 3], [600, 1]], least_scored: 0.3}
  - {name: checkout, share: 0.1, deadline: 120ms, sizes: [[20, 2], [60, 1]]}
tenants: [{name: web, weight: 3, traffic: 0.75}, {name: partner, weight: 1, traffic: 0.25}]
models: [{name: heavy}, {name: light}]
pipelines: [{name: search, stages: [{model: light}, {model: heavy, best: 50, least: 20}], top_k: 10}]
load: [{at: 0s, rated: 0.8}, {at: 15s, rated: 0.8}]
events: [{at: 3s, flood: {tenant: partner, qps: 3000, deadline: 120ms, sizes: [[20, 3], [200, 3], [600, 1]], for: 12s}}]
`

func TestKnownIssueAFloodOfAPipelineInSmallZonesCostsAnotherTenantNothing(t *testing.T) {
	known.Issue(t, "the other tenant has 98% in full and in time, where it has 100% with one model, or with no zones")
	r, _ := playText(t, floodedPipeline+"client_zones: {a: 0.4, b: 0.35, c: 0.25}\n", 1)
	keptEveryPromise(t, r)
}
