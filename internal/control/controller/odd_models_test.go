package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
)

func TestOneModelsHugeQueriesLeaveAnotherItsRating(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("budget_usd_per_hour: 100", "budget_usd_per_hour: 6"))
	r.odd = slices.Concat(loadOf("search", 300, 100), loadOf("ads", 96, 100), loadOf("search", 12, 6000))
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= 96, "ads is rated for %.0f", r.modelRating("ads"))
}

func TestOneModelsLargerQueriesNeverTakeAnotherUnderItsDemand(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("budget_usd_per_hour: 100", "budget_usd_per_hour: 7"))
	r.odd = slices.Concat(loadOf("search", 360, 100), loadOf("ads", 124, 100), loadOf("search", 12, 1500))
	for range 20 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("ads") >= 120, "ads is rated for %.0f", r.modelRating("ads"))
	}
}

func TestANewModelIsRefusedUntilItCanHaveAMachineBesideTheOthers(t *testing.T) {
	t.Parallel()
	f := plainFile.with("usd_per_hour: 8", "usd_per_hour: 3", "demand_qps: 500", "demand_qps: 900")
	r := foundedFrom(t, f+"models: [{name: a}, {name: b}, {name: c}]\n")
	r.change(edits.Edit{Budget: new(9 * catalog.Dollar)})
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS = new(50.0)
	r.expectRefusal(feed, "raise the budget by $1 an hour")
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.change(feed)
	r.RunFor(time.Minute)
	for _, m := range r.saved().Models {
		r.expect(r.modelRating(m.Name) > 0, "%s has no machine", m.Name)
	}
}

func TestAModelsOwnDemandOutlastsAMoveOfTheCommonLoad(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, plainFile+`models:
  - {name: a, share: 19, memory_gb: 1}
  - {name: b, share: 1, memory_gb: 1}
  - {name: own, demand_qps: 200, memory_gb: 1}
`)
	r.odd = slices.Concat(loadOf("a", 24, 100), loadOf("b", 456, 100), loadOf("own", 180, 100))
	for range 20 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("own") >= 195, "it is rated for %.0f", r.modelRating("own"))
	}
}

func TestAFloodOnAutoTakesNothingFromAFixedDemandOrFromLargerQueries(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, plainFile.with("demand_qps: 500", "demand_qps: auto\nfirst_demand_qps: 400")+`models:
  - {name: a, share: 5, memory_gb: 1}
  - {name: large, share: 1, memory_gb: 1}
  - {name: own, demand_qps: 100, memory_gb: 1}
`)
	steady := slices.Concat(loadOf("large", 60, 250), loadOf("own", 96, 100))
	r.odd = slices.Concat(steady, loadOf("a", 300, 100))
	r.RunFor(30 * time.Second)
	r.change(edits.Edit{Budget: new(r.latest().Spend)})
	r.odd = slices.Concat(steady, loadOf("a", 900, 100))
	for range 15 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("large") >= 58 && r.modelRating("own") >= 96, "they are rated for %.0f and %.0f", r.modelRating("large"), r.modelRating("own"))
	}
}

func TestAMoveOfTheCommonLoadTakesNoMachineFromAnotherDemand(t *testing.T) {
	t.Parallel()
	f := plainFile.with("budget_usd_per_hour: 100", "budget_usd_per_hour: 14")
	r := foundedFrom(t, f+"models: [{name: a, share: 19}, {name: b, share: 1}, {name: own, demand_qps: 500}]\n")
	r.odd = slices.Concat(loadOf("a", 24, 100), loadOf("b", 456, 100), loadOf("own", 480, 100))
	for range 20 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("own") >= 500, "it is rated for %.0f", r.modelRating("own"))
	}
	r.expect(r.modelRating("b") >= 456, "b is rated for %.0f", r.modelRating("b"))
}

// crampedFile has machines that hold two copies each, and a busy model that needs one on nearly all.
const crampedFile settingsFile = `name: shop
budget_usd_per_hour: 8
demand_qps: 500
client_zones: {a: 0.5, b: 0.3, c: 0.2}
catalog: {name: c, types: [{name: cpu, zones: [a, b, c], usd_per_hour: 0.1, boot: 2s, memory_gb: 10, curve: [[1, 10], [40, 200]]}]}
classes: [{name: all, share: 1, deadline: 500ms, sizes: [[4, 1]]}]
models:
  - {name: a, share: 35, memory_gb: 4}
  - {name: b, share: 10, memory_gb: 4}
  - {name: c, share: 4, memory_gb: 4}
  - {name: d, share: 1, memory_gb: 4}
`

func TestRetiringAModelLeavesALargeOneTheCopiesForItsDemand(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, crampedFile)
	add := func(name string, qps, gigabytes float64) {
		e := canaryOf(name+"/1", 0, 0)
		e.DemandQPS, e.Rollout.MemoryGB = &qps, gigabytes
		r.change(e)
		r.RunFor(25 * time.Second)
	}
	add("e", 80, 4)
	add("f", 120, 7)
	r.change(edits.Edit{Retire: "e"})
	for range 40 {
		r.RunFor(time.Second)
		r.expect(r.copiesOf("f/1") >= 3, "f has %d copies", r.copiesOf("f/1"))
	}
}

func TestASharedPoolGrowsForARolloutThatHasNoRoomInAnyZone(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, crampedFile)
	r.change(canaryOf("d/2", 0, 0))
	r.await("its rollout", time.Minute, func() bool { return r.model("d").Rollout.Phase == rollout.Done })
}

func TestAnArmGetsItsSecondCopyInACrampedPool(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, crampedFile.with("share: 4, memory_gb: 4", "share: 4, memory_gb: 7"))
	r.change(shareOf("c/2", 50))
	r.await("two copies of each arm", time.Minute, func() bool { return r.copiesOf("c/1") >= 2 && r.copiesOf("c/2") >= 2 })
}
