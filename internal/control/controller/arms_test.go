package controller

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
)

const testShoppers = 4000

// armsOf returns each version's shoppers, by routes that have crossed the wire. A table and VersionFor must agree on them.
func armsOf(t tester, models []config.Model) map[string]map[uint64]bool {
	var routes config.Routes
	if err := json.Unmarshal(store.Encode(config.Routes{Models: models}), &routes); err != nil {
		t.Fatalf("%v", err)
	}
	table := config.NewTable(&routes, func(_ *config.Model, v *config.ModelVersion) string { return v.Version })
	arms := map[string]map[uint64]bool{}
	for shopper := range uint64(testShoppers) {
		version, _, _ := table.Find(wire.Target("ranker", ""), shopper)
		if own := routes.Models[0].VersionFor(shopper).Version; own != version {
			t.Fatalf("shopper %d belongs to %s and to %s", shopper, own, version)
		}
		if arms[version] == nil {
			arms[version] = map[uint64]bool{}
		}
		arms[version][shopper] = true
	}
	return arms
}

func common(a, b map[uint64]bool) (n int) {
	for shopper := range a {
		n += sets.OneIf(b[shopper])
	}
	return n
}

// settleOn makes a change, and returns each version's shoppers once the dispatchers have its last weights.
func (r *rig) settleOn(e edits.Edit) map[string]map[uint64]bool {
	r.change(e)
	r.await("the rollout's end", 2*time.Minute, func() bool { return !r.model("").Rollout.Active() })
	r.RunFor(time.Second)
	return armsOf(r.t, r.dispatchers[0].snapshot.Models)
}

func experiment(version string, weight int) edits.Edit {
	e := canaryOf("ranker/"+version, 0, 0)
	e.Rollout.Weight = weight
	return e
}

func TestEachExperimentDrawsItsOwnShoppers(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 500))
	first := r.settleOn(experiment("2", whole/10))["2"]
	r.settleOn(edits.Edit{Rollback: &edits.RollbackEdit{}})
	again := r.settleOn(experiment("2", whole/10))["2"]
	r.expect(common(first, again) < len(again)/5, "%d of %d shoppers were in the same version's earlier test", common(first, again), len(again))

	// These two are drawn beside a running arm, so the shoppers keep their places.
	third := r.settleOn(experiment("3", whole/5))["3"]
	r.settleOn(experiment("3", 0))
	fourth := r.settleOn(experiment("4", whole/5))["4"]
	r.expect(common(third, fourth) < len(fourth)/2, "%d of %d shoppers were in the previous test", common(third, fourth), len(fourth))
}

func TestAChangeToOneArmMovesNoShopperOfAnother(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		r, random := ready(t, quick(100, 500)), rand.New(rand.NewPCG(seed, 0))
		was := r.settleOn(experiment("2", whole/2+10)) // the control isn't the heaviest
		for range 8 {
			version := fmt.Sprint(3 + random.IntN(3))
			is := r.settleOn(experiment(version, random.IntN(whole/8)))
			for other := range was {
				r.expect(other == "1" || other == version || maps.Equal(is[other], was[other]), "seed %d: a change to %s moved shoppers of %s", seed, version, other)
			}
			r.expect(common(is[version], was[version]) == min(len(is[version]), len(was[version])), "seed %d: %s swapped shoppers", seed, version)
			if random.IntN(3) == 0 {
				leader := r.leading()
				r.nodes[leader].Kill()
				r.RunFor(time.Second)
				r.start(leader)
				is = r.settleOn(edits.Edit{Rollback: &edits.RollbackEdit{Now: random.IntN(2) == 0}})
				r.expect(maps.EqualFunc(is, was, maps.Equal), "seed %d: a rollback of %s left shoppers elsewhere", seed, version)
			}
			was = is
		}
	}
}

func TestTheWeightsThatTheLastReleaseSavedKeepTheirShoppers(t *testing.T) {
	// Both are as release 0.4.0 has them. The model is in the middle of a rollout, and the digest is of each shopper's version.
	const saved = `{"name":"ranker","versions":[{"version":"1","weight":130,"goal":81,"before":162},` +
		`{"version":"2","tag":"ranker/2","weight":30,"goal":19,"before":38},{"version":"3","tag":"ranker/3","weight":40,"goal":100}],` +
		`"rollout":{"version":"3","weight":100,"phase":"shifting"}}`
	const digestNow, digestBefore uint64 = 0xa0322f229c727655, 0xebe0f370edf3f608
	c := store.NewConfig()
	c.Settings.Models = make([]store.Model, 1)
	m := &c.Settings.Models[0]
	if err := json.Unmarshal([]byte(saved), m); err != nil {
		t.Fatal(err)
	}
	digest := func() uint64 {
		sum, listed := fnv.New64(), c.ConfigSnapshot().Models
		for shopper := range uint64(testShoppers) {
			sum.Write([]byte(listed[0].VersionFor(shopper).Version))
		}
		return sum.Sum64()
	}
	was := armsOf(t, c.ConfigSnapshot().Models)
	if got := digest(); got != digestNow {
		t.Errorf("the upgrade moved shoppers: the digest is %#x", got)
	}
	m.SetWeights([]int{81, 19, 100})
	if is := armsOf(t, c.ConfigSnapshot().Models); common(is["3"], was["3"]) != len(was["3"]) || common(is["2"], was["2"]) != len(is["2"]) {
		t.Error("the rollout went on by moving shoppers that it had no need to")
	}
	m.SetWeights([]int{162, 38, 0})
	if got := digest(); got != digestBefore {
		t.Errorf("a rollback after the upgrade left shoppers elsewhere: the digest is %#x", got)
	}
}
