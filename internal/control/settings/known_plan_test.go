package settings

import (
	"testing"

	"larkspur/lab/known"
)

func TestKnownIssueAPlanCoversASharedModelsOwnDemand(t *testing.T) {
	known.Issue(t, "a shared pool is planned from the file's demand and classes alone")
	s := mustRead(t, `
name: shop
budget_usd_per_hour: 1.5
demand_qps: 20
classes: [{name: page, share: 1, deadline: 250ms, sizes: [[20, 1]]}]
catalog: {name: test, types: [{name: cpu, usd_per_hour: 0.05, memory_gb: 4, curve: [[1, 5], [100, 50]]}]}
models:
  - {name: search, memory_gb: 0.1, share: 1}
  - {name: ads, memory_gb: 0.1, demand_qps: 500}
`)
	p, err := s.Plan("pack")
	if err != nil {
		t.Fatal(err)
	}
	if p.RatedQPS < 520 {
		t.Errorf("%v is rated for %.0f queries a second, and the models need 520", p.Pool, p.RatedQPS)
	}
}
