package main

import (
	"net/http"
	"strings"
	"syscall"

	"larkspur/test/audit/judge"
	"larkspur/test/audit/rig"
)

// ownMachines is the size of the pool in the cases whose names start with "model-".
const ownMachines = 12

func modelsFor(name string) int {
	if strings.HasPrefix(name, "model-") {
		return ownMachines
	}
	return 0
}

// modelVersions upgrades the servers one at a time, and stops halfway to freeze and kill workers of both versions.
func modelVersions(c *rig.Cluster) {
	upgrade := func(models []*rig.Model) {
		for _, m := range models {
			m.Serve(2)
			c.Sleep(1)
		}
	}
	traffic := rig.Traffic{Rated: 0.5, Resent: 0.03}
	c.SetTraffic(traffic)
	upgrade(c.Models[:ownMachines/2])
	from := c.Now()
	c.SetTraffic(rig.Traffic{Rated: 0.5, Versions: []string{"", "1", "2"}})
	c.Sleep(11)
	c.SetTraffic(traffic)
	c.Sleep(1)
	versions := map[string]int{}
	for _, x := range c.Seen(from) {
		if x.Outcome == judge.Predicted {
			versions[x.Text]++
		}
	}
	if len(versions) != 2 {
		c.Void("the versions that answered were %v", versions)
	}
	for range 12 {
		hold(c, 0.3, c.Models[c.Rand.IntN(ownMachines)].Pause())
	}
	crash(c, 0.5, rig.Kept, c.Models[0].Node, c.Models[ownMachines-1].Node)
	upgrade(c.Models[ownMachines/2:])
	c.Sleep(settle - 6)
}

// modelRejects has no fault: one query in twenty is bad, and the server says so with 400 and then with 500.
func modelRejects(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03, Rejected: 0.05})
	c.Sleep(12)
	for _, m := range c.Models {
		m.RejectWith(http.StatusInternalServerError)
	}
	c.Sleep(12)
}

// modelSlow makes all machines 100 times slower for a moment, and then a third of them for long. All must come back.
func modelSlow(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03})
	hold(c, 0.1, c.Slow(100, c.Models...))
	c.Sleep(11)
	rating := c.Latest().RatedQPS // by now it follows the servers' real speed
	hold(c, 14, c.Slow(100, c.Models[:ownMachines/3]...))
	c.Sleep(settle)
	if now := c.Latest().RatedQPS; now < 0.9*rating {
		c.Complain("cured", "the rating was %.0f, and is %.0f after the machines have been well for %d s", rating, now, settle)
	}
	c.SetTraffic(rig.Traffic{Rated: 0.8})
	from := c.Now()
	c.Sleep(10)
	expectInTime(c, "at a load that needs the cured machines", from)
}

// hedges freezes a few workers at a time, for about as long as it takes for their calls to be sent elsewhere, so that both results come.
func hedges(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03})
	for range 60 {
		hold(c, 0.03+0.3*c.Rand.Float64(), c.SignalWorkers(syscall.SIGSTOP, 2))
	}
	c.Sleep(2)
	hedged := c.Metric("hedged_products_total")
	if c.Logf("%.0f products were hedged", hedged); hedged == 0 {
		c.Void("no call was hedged")
	}
	c.Sleep(settle - 2)
}
