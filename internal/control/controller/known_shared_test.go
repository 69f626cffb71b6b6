package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/edits"
	"larkspur/lab/known"
)

func TestKnownIssueASharedPoolIsRentedForAModelsOwnDeadline(t *testing.T) {
	known.Issue(t, "only the file's classes choose the types of a shared pool")
	t.Parallel()
	r := foundedFrom(t, `
name: shop
budget_usd_per_hour: 3
demand_qps: 100
classes: [{name: page, share: 1, deadline: 250ms, sizes: [[20, 1]]}]
catalog:
  name: test
  types:
    - {name: cheap, usd_per_hour: 0.05, boot: 3s, memory_gb: 4, curve: [[1, 70], [1000, 120]]}
    - {name: dear, usd_per_hour: 0.4, boot: 3s, memory_gb: 4, curve: [[1, 5], [1000, 20]]}
models:
  - {name: search, memory_gb: 0.1, share: 24}
  - {name: ads, memory_gb: 0.1, share: 1, deadline: 60ms}
`)
	r.RunFor(20 * time.Second)
	r.expect(len(r.rented("dear")) > 0, "a model with a deadline of 60 ms has only machines that take 70 ms, and is rated for %.0f", r.modelRating("ads"))
}

func TestKnownIssueASlowerSharedVersionWaitsForItsMachines(t *testing.T) {
	known.Issue(t, "its weight moves by what its copies could score, and the pool is rented for its cost only afterwards")
	t.Parallel()
	r := realSharing(t, new(1.0), new(tensor.Signature))
	report := r.edit
	r.edit = func(s *config.Summary) {
		report(s)
		for _, h := range s.Holdings {
			h.Costs["m0/1"], h.Costs["m0/2"] = 1, 3
		}
	}
	demand := r.model("m0").Traffic.DemandQPS
	r.change(canaryOf("m0/2", config.WholeWeight/20, 10*time.Second))
	for range 90 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("m0") > 0.9*demand, "the model is rated for %.0f of its %.0f", r.modelRating("m0"), demand)
	}
}

func TestKnownIssueTheFirstQueryAfterARetirementReleasesNoNeededMachine(t *testing.T) {
	known.Issue(t, "the leader's means of the models' shares outlive the change")
	t.Parallel()
	file := plainFile.with("tenants: [{name: web, weight: 3}, {name: bulk}]\n", "models:\n  - {name: search}\n  - {name: ads}\n")
	r := foundedFrom(t, file)
	offer := func(model string) config.Offered {
		return config.Offered{Model: model, Deadline: r.deadline, Queries: 2, Products: 2 * uint64(r.size)}
	}
	r.odd = []config.Offered{offer("search"), offer("ads")}
	r.RunFor(10 * time.Second)
	r.odd = nil
	r.RunFor(5 * time.Second)
	r.apply(file.with("  - {name: ads}\n", ""))
	r.await("the whole demand for the model that is left", time.Minute, func() bool { return r.model("ads") == nil && r.steady() && r.modelRating("search") >= 500 })
	r.odd = []config.Offered{offer("search")}
	for range 10 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("search") >= 500, "the only model is rated for %.0f of a demand of 500", r.modelRating("search"))
	}
}

func TestKnownIssueAFilesFirstTenantLeavesThePresentCallersTheirWeight(t *testing.T) {
	known.Issue(t, "a file that lists tenants gives the default one weight 0, and demand auto rents nothing for that")
	t.Parallel()
	const tenants = "tenants: [{name: web, weight: 3}, {name: bulk}]\n"
	r := foundedFrom(t, plainFile.with(tenants, ""))
	if _, err := r.try(r.applying(plainFile), false); err == nil { // a refusal would do too
		first := r.saved().Tenants[0]
		r.expect(first.Name == config.DefaultTenant && first.Weight > 0, "every caller is still %s, whose weight is now %v", first.Name, first.Weight)
	}
}

func TestKnownIssueASlowNewSharedModelLeavesTheOthersTheirRating(t *testing.T) {
	known.Issue(t, "its demand is granted before its cost is known")
	t.Parallel()
	r := realSharing(t, new(1.0), new(tensor.Signature))
	r.change(edits.Edit{DemandQPS: new(2900.0)}) // which leaves room for the newcomer at the catalog's cost
	report, measured := r.edit, r.Now()+5*time.Second
	r.edit = func(s *config.Summary) {
		report(s)
		for _, h := range s.Holdings {
			if r.Now() > measured {
				h.Costs["new/1"] = 20
			}
		}
	}
	demand, added := r.model("m0").Traffic.DemandQPS, rolloutOf("new/1")
	added.DemandQPS, added.Rollout.MemoryGB = new(50.0), 1
	r.change(added)
	for range 90 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("m0") > 0.9*demand, "the old model is rated for %.0f of its %.0f", r.modelRating("m0"), demand)
	}
}
