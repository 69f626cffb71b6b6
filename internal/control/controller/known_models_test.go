package controller

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/lab/known"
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

func TestKnownIssueLargeSharedModelsHaveTwoCopiesEach(t *testing.T) {
	known.Issue(t, "the pool is rented as if models packed to 90%, and only one of these fits a machine")
	r := foundedFrom(t, sizedModels(8, 4.5))
	r.RunFor(time.Minute)
	for i := range 8 {
		r.expect(r.copiesOf(fmt.Sprintf("m%d/1", i)) >= 2, "m%d has one copy", i)
	}
}

func TestKnownIssueASharedPoolGrowsForEachArm(t *testing.T) {
	known.Issue(t, "the pool's memory allows for one version of each model, and one rollout")
	r := foundedFrom(t, sizedModels(6, 3.5))
	for i := range 6 {
		name := fmt.Sprint("m", i)
		r.change(shareOf(name+"/2", 10))
		r.await(name+"'s arm", time.Minute, func() bool { return r.model(name).Rollout.Phase == rollout.Done })
	}
}

func TestKnownIssueARunningMachineKeepsItsMemoryWhenItsTypeGetsMore(t *testing.T) {
	known.Issue(t, "a machine is taken to have what the catalog now says")
	r := foundedFrom(t, sizedModels(6, 3.5))
	old := sets.Sorted(r.live)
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

func TestKnownIssueANewCatalogsFeaturesReachSharedModels(t *testing.T) {
	known.Issue(t, "they are written to the pool, and each model keeps its first ones")
	r := foundedFrom(t, sharedFile)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(15 * time.Second)
	r.change(r.edited(func(c *catalog.Catalog) { c.Features = 8 }))
	got := r.leader().Config().ConfigSnapshot().Models[0].Features
	r.expect(got == 8, "dispatchers check queries for %d features", got)
}

func TestKnownIssueSharedMachinesAtARelayedDispatcherLoadModels(t *testing.T) {
	known.Issue(t, "orders go only over a dispatcher's own link to the leader")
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

func TestKnownIssueACutLeavesEachModelAMachineIfItBuysOne(t *testing.T) {
	known.Issue(t, "a model's least share is the price of what it holds, and not of the cheapest type")
	f := plainFile.with("usd_per_hour: 8", "usd_per_hour: 3", "demand_qps: 500", "demand_qps: 1800")
	r := foundedFrom(t, f+"models: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}]\n")
	r.change(edits.Edit{Budget: new(9 * catalog.Dollar)})
	r.RunFor(time.Minute)
	for _, m := range r.saved().Models {
		r.expect(r.modelRating(m.Name) > 0, "%s has no machine", m.Name)
	}
}

func TestKnownIssueRetiringAnIdleSharedModelLeavesTheBusyOneItsMachines(t *testing.T) {
	known.Issue(t, "the common demand falls by the model's declared share, and not its measured one")
	r := foundedFrom(t, sharedFile.with("share: 3", "share: 0.5"))
	r.odd = loadOf("search", 396, 100)
	r.await("its part", 5*time.Minute, func() bool { return r.modelRating("search") >= 396 })
	r.change(edits.Edit{Retire: "ads"})
	r.RunFor(time.Minute)
	r.expect(r.modelRating("search") >= 396, "search is rated for %.0f", r.modelRating("search"))
}

func TestKnownIssueAHigherCommonDemandLowersNoModelsPart(t *testing.T) {
	known.Issue(t, "soon after the shares have moved the parts sum to more than the demand, and the edit scales them all down")
	r := foundedFrom(t, modelsFile.with("share: 3", "share: 0.3"))
	r.odd = loadOf("search", 420, 100)
	part := func() float64 { return r.saved().TrafficOf(r.model("search")).DemandQPS }
	r.await("its machines", time.Minute, func() bool { return r.modelRating("search") >= 420 })
	r.change(edits.Edit{DemandQPS: new(510.0)})
	r.expect(part() >= 420, "search is rented for %.0f, and is sent 420", part())
}

func TestKnownIssueAFixedDemandIsRentedForInASharedPoolOnAuto(t *testing.T) {
	known.Issue(t, "a pool that follows its load doesn't add its models' own demands")
	r := foundedFrom(t, sizedModels(1, 1))
	r.odd = loadOf("m0", 24, 100)
	r.change(edits.Edit{Auto: true})
	feed := canaryOf("feed/1", 0, 0)
	feed.DemandQPS, feed.Rollout.MemoryGB = new(1000.0), 1
	r.change(feed)
	r.RunFor(time.Minute)
	r.expect(r.modelRating("feed") >= 1000*(1-2*ratingSlack), "feed is rated for %.0f", r.modelRating("feed"))
}

func TestKnownIssueAFilesFloorIsSharedByItsModels(t *testing.T) {
	known.Issue(t, "it goes to the first model alone")
	f := plainFile.with("demand_qps: 500", "demand_qps: auto\nfirst_demand_qps: 100")
	f += "models: [{name: search}, {name: ads}]\n"
	r := foundedFrom(t, f+"floors: [{name: sale, qps: 1000, from: 1970-01-01T00:00:01Z, for: 6h}]\n")
	r.odd = append(loadOf("search", 24, 100), loadOf("ads", 24, 100)...)
	r.RunFor(time.Minute)
	r.expect(r.modelRating("ads") >= 400, "search is rated for %.0f, and ads for %.0f", r.modelRating("search"), r.modelRating("ads"))
}

func TestKnownIssueASharedModelsOwnSizesAreMeasured(t *testing.T) {
	known.Issue(t, "only the pool's mix is followed")
	r := foundedFrom(t, sharedFile)
	r.odd = append(loadOf("search", 300, 100), loadOf("ads", 60, 300)...)
	r.RunFor(3 * time.Minute)
	size := r.model("ads").Traffic.Workload.MeanSize()
	r.expect(size > 250, "ads is sent queries of 300 products, and is rated for %.0f", size)
}

func TestKnownIssueANewVersionAvoidsAZoneThatIsKnownToBeDark(t *testing.T) {
	known.Issue(t, "outages are remembered by each version's own name for a type")
	r := ready(t, inZones(quick(100, 2000)))
	r.swallow(50*time.Second, inZoneA)
	r.change(canaryOf("ranker/2", 0, 0))
	most := r.swallow(20*time.Second, inZoneA)
	r.expect(most <= 2, "%d machines were rented there at once", most) // a probe for each version
}
