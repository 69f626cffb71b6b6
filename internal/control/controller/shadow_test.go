package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
)

var shadowFile = modelsFile.with("canary: 0", "least_agreement: 0.9, versions: [{name: v2, shadow: 0.5}]")

func (r *rig) shadowShare() float64 {
	for _, v := range r.leader().Config().ConfigSnapshot().Models[0].Versions {
		if v.Shadow > 0 {
			return v.Shadow
		}
	}
	return 0
}

func (r *rig) shadowMachines() int { return r.leader().Config().RentedIn("search/v2") }

func TestAShadowIsRentedForOnlyWithSpareMoney(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	began, rated, price := r.Now(), r.latest().RatedQPS, catalog.Money(0)
	for _, spent := range r.leader().Config().SpendByTag() {
		price += spent
	}
	r.apply(shadowFile)
	r.await("its machines", time.Minute, func() bool { return r.shadowMachines() > 0 && r.steady() })
	r.expect(r.shadowShare() == 0.5 && r.latest().RatedQPS == rated, "its share is %v, and the rating went from %v to %v", r.shadowShare(), rated, r.latest().RatedQPS)

	r.change(edits.Edit{Budget: &price})
	r.await("the cut", time.Minute, func() bool { return r.shadowMachines() == 0 })
	r.RunFor(10 * time.Second)
	r.expect(r.lowestRating(began) >= rated, "the cut took the rating from %v to %v", rated, r.lowestRating(began))

	r.change(edits.Edit{Budget: new(2 * price)})
	r.await("its machines again", time.Minute, func() bool { return r.shadowMachines() > 0 && r.steady() })
	r.change(edits.Edit{DemandQPS: new(1500.0)})
	r.await("the callers to get its money", time.Minute, func() bool { return r.shadowMachines() == 0 })
}

func TestAShadowOutlastsAnExportAndARestore(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(shadowFile)
	r.await("its machines", time.Minute, func() bool { return r.shadowMachines() > 0 && r.steady() })
	r.expectFaithfulExport()
	backup, exported := r.leader().Snapshot(), r.export()
	r.expect(strings.Contains(string(exported), "shadow: 0.5") && strings.Contains(string(exported), "least_agreement: 0.9"), "the export is\n%s", exported)
	r.restoreAll(backup)
	r.expect(r.export() == exported && r.shadowShare() == 0.5, "after a restore the export is\n%s", r.export())
	r.apply(modelsFile)
	r.await("its end", time.Minute, func() bool { return r.shadowMachines() == 0 && r.shadowShare() == 0 })
}

func TestAShadowEndsWhenItIsGivenShoppers(t *testing.T) {
	t.Parallel()
	file := modelsFile.with("canary: 0", "canary: 0, versions: [{name: v2, shadow: 0.5}]")
	r := foundedFrom(t, file)
	r.change(canaryOf("search/v2", 0, 0))
	r.awaitPhase(rollout.Done, time.Minute)
	r.expect(r.shadowShare() == 0, "it is still a shadow")
	r.expectFaithfulExport()

	r.apply(modelsFile.with("v1", "v3", "canary: 0", "canary: 0, versions: [{name: v2, shadow: 0.5}]"))
	r.expect(r.shadowShare() == 0, "a version with shoppers is a shadow")
	r.await("the old version to become a shadow", time.Minute, func() bool { return r.shadowShare() == 0.5 && !r.model("").Rollout.Active() })
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.expect(r.shadowShare() == 0, "the version that a rollback returns to is a shadow")
	r.expectFaithfulExport()
}

func TestAVersionMayHaveAnotherNumberOfFeatures(t *testing.T) {
	t.Parallel()
	narrow := modelsFile.with("name: test", "name: test\n  features: 32", "\n  - {name: ads}", "")
	wide := narrow.with("v1", "v2", "features: 32", "features: 33")
	r := foundedFrom(t, narrow)
	features := func() int { return r.leader().Config().ConfigSnapshot().Models[0].Features }
	r.apply(wide)
	r.expect(features() == 0, "dispatchers check for %d features, while both versions have shoppers", features())
	r.awaitPhase(rollout.Done, time.Minute)
	s := r.saved()
	r.expect(features() == 33 && s.Runs("search/v1:cheap").Features == 32 && s.Runs("search/v2:cheap").Features == 33, "dispatchers check for %d features", features())
	r.expectFaithfulExport()
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.awaitPhase(rollout.RolledBack, time.Minute)
	r.expect(features() == 32, "after a rollback dispatchers check for %d features", features())
}
