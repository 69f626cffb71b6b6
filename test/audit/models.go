package main

import (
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

// modelTensors mixes ranking queries with the model's own tensors, while versions change and workers and a dispatcher fail.
func modelTensors(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.1, Tensors: 0.7, Rejected: 0.02})
	c.Sleep(11)
	for _, m := range c.Models[:ownMachines/3] {
		m.Serve(2)
		hold(c, 0.4, c.Models[c.Rand.IntN(ownMachines)].Pause())
	}
	hold(c, 0.4, c.Busy().Pause())
	crash(c, 0.5, rig.Empty, c.Busy())
	c.Sleep(settle)
}

// modelRejects has no fault: one query in twenty is bad, and the server says so with 400 and then with 500.
func modelRejects(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03, Rejected: 0.05})
	c.Sleep(12)
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03, Rejected: 0.05, Unblamed: true})
	c.Sleep(12)
}

// modelSlow makes all machines 100 times slower for a moment, and then a third of them for long. All must come back.
func modelSlow(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03})
	c.Sleep(10)
	rating := c.Latest().RatedQPS // by now it follows the servers' real speed
	hold(c, 0.1, c.Slow(100, c.Models...))
	c.Sleep(11)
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

// modelAllSlow makes every server five times slower, under a load that they can still answer in time.
// Slow is not dead, so nothing may be refused.
func modelAllSlow(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.08})
	c.Sleep(3)
	cure := c.Slow(5, c.Models...)
	c.Sleep(5)
	from := c.Now()
	c.Sleep(20)
	expectInTime(c, "while every server was slow", from)
	if rating := c.Latest().RatedQPS; rating == 0 {
		c.Complain("slow-is-not-dead", "the rating is 0, though every server answers")
	}
	cure()
	c.Sleep(11)
}

// modelFatal sends queries that crash a server, each in a batch with good ones. The good ones must be answered, and the
// fatal one must not go from server to server.
func modelFatal(c *rig.Cluster) {
	// One crash shows that something in the batch is fatal, and a second which query it is.
	const maxCrashes = 2
	c.SetTraffic(rig.Traffic{Rated: 0.3})
	c.Sleep(3)
	from := c.Now()
	for range 4 {
		before := c.Crashes()
		c.SendFatal(61)
		c.Sleep(7)
		if n := c.Crashes() - before; n == 0 {
			c.Void("the fatal query reached no server")
		} else if n > maxCrashes {
			c.Complain("fatal-query", "one query crashed %d servers", n)
		}
	}
	expectInTime(c, "beside fatal queries", from)
	c.Sleep(settle - 7)
}

// hedges freezes a few workers at a time, for about as long as it takes for their batches to be sent elsewhere, so that both results come.
func hedges(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03})
	for range 60 {
		hold(c, 0.03+0.3*c.Rand.Float64(), c.SignalWorkers(syscall.SIGSTOP, 2))
	}
	c.Sleep(2)
	hedged := c.Metric("hedged_products_total")
	c.Logf("%.0f products were hedged", hedged)
	if hedged == 0 {
		c.Void("no batch was hedged")
	}
	c.Sleep(settle - 2)
}
