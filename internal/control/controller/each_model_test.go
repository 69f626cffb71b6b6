package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

// sizedModels returns a file whose models m0, m1, ... have one size, and share machines of 8 GB at a light load.
func sizedModels(n int, gb float64) settingsFile {
	f := plainFile.with("demand_qps: 500", "demand_qps: 30") + "models:\n"
	for i := range n {
		f += settingsFile(fmt.Sprintf("  - {name: m%d, memory_gb: %g}\n", i, gb))
	}
	return f
}

// loadOf returns what each dispatcher reports of one model's load.
func loadOf(model string, qps float64, size int) []config.Offered {
	load := extra(qps, size, 100*time.Millisecond)
	load[0].Model = model
	return load
}

func TestLargeSharedModelsHaveTwoCopiesEach(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(8, 4.5))
	r.RunFor(time.Minute)
	for i := range 8 {
		r.expect(r.copiesOf(fmt.Sprintf("m%d/1", i)) >= 2, "m%d has one copy", i)
	}
}

func TestASharedPoolGrowsForEachArm(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(6, 3.5))
	for i := range 6 {
		name := fmt.Sprint("m", i)
		r.change(shareOf(name+"/2", 10))
		r.await(name+"'s arm", time.Minute, func() bool { return r.model(name).Rollout.Phase == rollout.Done })
	}
}

func TestARunningMachineKeepsItsMemoryWhenItsTypeGetsMore(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(6, 3.5))
	old := sets.Sorted(r.live)
	r.reportMemory(8, func(name string) bool { return slices.Contains(old, name) })
	r.RunFor(time.Second)
	r.change(r.edited(func(c *catalog.Catalog) { c.Types[1].MemoryGB = 16 }))
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS, feed.Rollout.MemoryGB = new(5.0), 3.5
	r.change(feed)
	r.change(canaryOf("m0/2", 0, 0))
	for range 600 {
		r.RunFor(100 * time.Millisecond)
		for _, name := range old {
			r.expect(len(r.holdings[name].Order.Versions) <= 2, "a machine of 8 GB is to hold %v", r.holdings[name].Order.Versions)
		}
	}
}

func TestANewCatalogsFeaturesReachSharedModels(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(15 * time.Second)
	r.change(r.edited(func(c *catalog.Catalog) { c.Features = 8 }))
	got := r.leader().Config().ConfigSnapshot().Models[0].Features
	r.expect(got == 8, "dispatchers check queries for %d features", got)
}

func TestSharedMachinesAtARelayedDispatcherLoadModels(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(6, 2))
	for _, d := range r.dispatchers {
		if len(d.reported) > 0 {
			d.node.Cut(fromControllers)
		}
	}
	r.RunFor(15 * time.Second)
	r.reclaim(0.5, 0, 0)
	r.RunFor(30 * time.Second)
	for _, name := range sets.Sorted(r.live) {
		r.expect(len(r.holdings[name].Held) > 0, "%s holds nothing", name)
	}
}

func TestACutLeavesEachModelAMachineIfItBuysOne(t *testing.T) {
	t.Parallel()
	f := plainFile.with("usd_per_hour: 8", "usd_per_hour: 3", "demand_qps: 500", "demand_qps: 1800")
	r := foundedFrom(t, f+"models: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}]\n")
	r.change(edits.Edit{Budget: new(9 * catalog.Dollar)})
	r.RunFor(time.Minute)
	for _, m := range r.saved().Models {
		r.expect(r.modelRating(m.Name) > 0, "%s has no machine", m.Name)
	}
}

func TestRetiringAnIdleSharedModelLeavesTheBusyOneItsMachines(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("share: 3", "share: 0.5"))
	r.odd = loadOf("search", 396, 100)
	r.await("its part", 5*time.Minute, func() bool { return r.modelRating("search") >= 396 })
	r.change(edits.Edit{Retire: "ads"})
	r.RunFor(time.Minute)
	r.expect(r.modelRating("search") >= 396, "search is rated for %.0f", r.modelRating("search"))
}

func TestAHigherCommonDemandLowersNoModelsPart(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile.with("share: 3", "share: 0.3"))
	r.odd = loadOf("search", 420, 100)
	part := func() float64 { return r.saved().TrafficOf(r.model("search")).DemandQPS }
	r.await("its machines", time.Minute, func() bool { return r.modelRating("search") >= 420 })
	r.change(edits.Edit{DemandQPS: new(510.0)})
	r.expect(part() >= 420, "search is rented for %.0f, and is sent 420", part())
}

func TestAFixedDemandIsRentedForInASharedPoolOnAuto(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(1, 1))
	r.odd = loadOf("m0", 24, 100)
	r.change(edits.Edit{Auto: true})
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS, feed.Rollout.MemoryGB = new(1000.0), 1
	r.change(feed)
	r.RunFor(time.Minute)
	r.expect(r.modelRating("feed") >= 1000*(1-2*ratingSlack), "feed is rated for %.0f", r.modelRating("feed"))
}

func TestAFilesFloorIsSharedByItsModels(t *testing.T) {
	t.Parallel()
	f := plainFile.with("demand_qps: 500", "demand_qps: auto\nfirst_demand_qps: 100")
	f += "models: [{name: search}, {name: ads}]\n"
	r := foundedFrom(t, f+"floors: [{name: sale, qps: 1000, from: 1970-01-01T00:00:01Z, for: 6h}]\n")
	r.odd = append(loadOf("search", 24, 100), loadOf("ads", 24, 100)...)
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= 400, "search is rated for %.0f, and ads for %.0f", r.modelRating("search"), r.modelRating("ads"))
}

func TestASharedModelsOwnSizesAreMeasured(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	r.odd = append(loadOf("search", 300, 100), loadOf("ads", 60, 300)...)
	r.RunFor(3 * time.Minute)
	size := r.model("ads").Traffic.Workload.MeanSize()
	r.expect(size > 250, "ads is sent queries of 300 products, and is rated for %.0f", size)
}

func TestANewVersionAvoidsAZoneThatIsKnownToBeDark(t *testing.T) {
	t.Parallel()
	r := ready(t, inZones(quick(100, 2000)))
	r.swallow(50*time.Second, inZoneA)
	r.change(canaryOf("ranker/2", 0, 0))
	most := r.swallow(20*time.Second, inZoneA)
	r.expect(most <= 2, "%d machines were rented there at once", most) // a probe for each version
}

func TestModelsOfAnySizesGetTheirCopiesAndTheirRollouts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, models := sizedModels(0, 0), 3+random.IntN(8)
		for i := range models {
			f += settingsFile(fmt.Sprintf("  - {name: m%d, memory_gb: %.1f}\n", i, 1+6.5*random.Float64()))
		}
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			r := foundedFrom(t, f)
			for i := range models {
				name := fmt.Sprint("m", i)
				r.await(name+"'s copies", time.Minute, func() bool { return r.copiesOf(name+"/1") >= 2 })
				next := shareOf(name+"/2", []int{10, 100}[random.IntN(2)])
				next.Rollout.MemoryGB = 1 + 6.5*random.Float64()
				r.change(next)
				r.await(name+"'s rollout", 2*time.Minute, func() bool { return r.model(name).Rollout.Phase == rollout.Done })
			}
		})
	}
}

func TestASharedModelWithTheWholeBudgetIsLoadedOnNewMachines(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(1, 2))
	r.change(edits.Edit{DemandQPS: new(0.0), Budget: new(7 * catalog.Dollar)})
	r.RunFor(15 * time.Second)
	r.reclaim(1, 0, 0)
	r.RunFor(time.Minute)
	r.expect(r.copiesOf("m0/1") == 7 && r.modelRating("m0") > 0.9*r.latest().RatedQPS, "it has %d copies, and is rated for %.0f", r.copiesOf("m0/1"), r.modelRating("m0"))
}

func TestAFoundingOnAShortBudgetGivesEachModelAMachine(t *testing.T) {
	t.Parallel()
	f := plainFile.with("usd_per_hour: 8", "usd_per_hour: 3", "demand_qps: 500", "demand_qps: 1800")
	r := foundedFrom(t, f+"models: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}]\n")
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(15 * time.Second)
	r.change(edits.Edit{Budget: new(9 * catalog.Dollar)})
	r.RunFor(time.Minute)
	for _, m := range r.saved().Models {
		r.expect(r.modelRating(m.Name) > 0, "%s has no machine", m.Name)
	}
}

func TestANewSharedModelTakesNoTimeFromTheOthersWhileItsMachinesBoot(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	feed, was := canaryOf("feed/1", 0, 0), r.saved().TrafficOf(r.model("search")).DemandQPS
	feed.DemandQPS, feed.Rollout.MemoryGB = new(2000.0), 1
	r.change(feed)
	r.await("its machines", time.Minute, func() bool {
		r.expect(r.modelRating("search") >= 0.93*was, "search is rated for %.0f of its %.0f", r.modelRating("search"), was)
		return r.ratedForAll()
	})
}

func TestALowerCommonDemandLeavesAModelThePartThatItUses(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile.with("share: 3", "share: 0.3"))
	r.odd = loadOf("search", 96, 100)
	r.RunFor(10 * time.Second)
	r.change(edits.Edit{DemandQPS: new(120.0)})
	part := r.saved().TrafficOf(r.model("search")).DemandQPS
	r.expect(part >= 96, "search is rented for %.0f, and is sent 96", part)
}

func TestASharedPoolIsRentedForEachModelsOwnSizes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS, feed.Rollout.MemoryGB = new(200.0), 1
	r.change(feed)
	r.odd = slices.Concat(loadOf("search", 300, 100), loadOf("ads", 96, 100), loadOf("feed", 24, 500))
	r.RunFor(time.Minute)
	r.expect(r.model("feed").Traffic.Workload.MeanSize() == 500 && r.ratedForAll(), "feed is rated for %.0f", r.modelRating("feed"))
}

func TestMachinesWithLessMemoryThanTheirTypeHoldEveryModel(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(6, 3.5))
	r.reportMemory(4, func(string) bool { return true })
	r.reclaim(1, 0, 0)
	r.RunFor(time.Minute)
	for i := range 6 {
		r.expect(r.copiesOf(fmt.Sprintf("m%d/1", i)) >= 2, "m%d lacks a copy", i)
	}
	for _, name := range sets.Sorted(r.live) {
		r.expect(len(r.holdings[name].Held) <= 1, "a machine of 4 GB holds %v", r.holdings[name].Held)
	}
}

func TestACutSwapsNoMachineForOneThatCannotServe(t *testing.T) {
	t.Parallel()
	s := quick(100, 60)
	s.Catalog.Types[0].Price, s.Catalog.Types[1].Price = 3*catalog.Dollar, 2*catalog.Dollar
	s.Workload.Classes[0].Sizes = []catalog.Size{{Products: 1500, Weight: 1}}
	var first []store.ModelShare
	for i := range 6 {
		first = append(first, store.ModelShare{ModelID: catalog.ModelID{Model: fmt.Sprint("m", i), Version: "1"}, Share: 1})
	}
	sold := s.Catalog
	s.DemandQPS = 6
	s.ListModels(first)
	r := newRigOn(t, 1, s, nil, func(r *rig) { r.sold = &sold })
	r.await("the first pool", time.Minute, r.steady)
	r.change(edits.Edit{Budget: new(13 * catalog.Dollar)})
	r.RunFor(time.Minute)
	served := 0
	for _, m := range first {
		served += sets.OneIf(r.modelRating(m.Model) > 0)
	}
	r.expect(served == 4, "%d models are served", served)
}

func TestATypeIsNotRentedAgainForMemoryThatItsMachinesLacked(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := foundedFrom(t, sizedModels(6, 3.5))
	r.reportMemory(8, func(name string) bool { return r.live[name] == "cheap" })
	r.change(r.edited(func(c *catalog.Catalog) {
		c.Types[0].MemoryGB, c.Types[0].Price, c.Types[1].MemoryGB = 32, 2*catalog.Dollar, 32
	}))
	r.RunFor(time.Minute)
	r.keepsItsPool(func() { r.RunFor(time.Minute) })
}

func TestMachinesThatWaitForLargerOnesStillLoadModels(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sharedFile)
	r.change(edits.Edit{Budget: new(r.latest().Spend)})
	r.change(r.edited(func(c *catalog.Catalog) { c.Types[1].MemoryGB = 16 }))
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS, feed.Rollout.MemoryGB = new(5.0), 1
	r.change(feed)
	r.await("its copies", 2*time.Second, func() bool { return r.copiesOf("feed/1") >= 2 })
}

// reportMemory has some machines say how much memory they have, as real workers do.
func (r *rig) reportMemory(gigabytes float64, does func(name string) bool) {
	r.edit = func(s *config.Summary) {
		for i := range s.Holdings {
			if h := &s.Holdings[i]; does(h.Machine) {
				h.MemoryGB = gigabytes
			}
		}
	}
}

func TestASmallWorkerOfTheOperatorsRentsNothing(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, sizedModels(6, 3.5))
	r.reportMemory(4, func(name string) bool { return name == "mine" })
	r.startOwn("mine", r.initial.Catalog.Types[1], false)
	mine, rented := r.running["mine"], len(r.live)
	mine.Runs = &provider.Runs{ModelID: catalog.SharedModels}
	r.running["mine"] = mine
	r.RunFor(30 * time.Second)
	r.expect(len(r.holdings["mine"].Held) == 1 && len(r.live) <= rented, "%d machines became %d", rented, len(r.live))
}

func TestANewLeaderLeavesTheOtherModelsTheirTimeWhileMachinesBoot(t *testing.T) {
	t.Parallel()
	r := sharing(t, 2, 500)
	feed, was := canaryOf("feed/1", 0, 0), r.modelRating("m0")
	feed.DemandQPS, feed.Rollout.MemoryGB = new(2000.0), 1
	r.change(feed)
	r.RunFor(2 * time.Second)
	r.nodes[r.leading()].Kill()
	r.RunFor(15 * time.Second)
	r.expect(r.modelRating("m0") >= 0.9*was, "m0 is rated for %.0f, and was for %.0f", r.modelRating("m0"), was)
}
