package main

import (
	"slices"
	"syscall"
	"time"

	"larkspur/test/audit/rig"
)

// lostDisk is the case that breaks stock Raft: b forgets a version that only it and a recorded.
func lostDisk(disk rig.Disk) func(*rig.Cluster) {
	return func(c *rig.Cluster) {
		a := c.Leader()
		others := except(c.Controllers, a)
		b, behind := others[0], others[1]
		behind.Kill()
		c.SetBudget(1.5)
		a.Kill()
		crash(c, 0, disk, b, c.Dispatchers[0])
		behind.Start(rig.Kept)
		c.Sleep(4)
		b.TryBudget(3.01)
		behind.TryBudget(3.02)
		a.Start(rig.Kept)
		c.Leader()
		c.Sleep(2)
		c.SetBudget(3.03)
		crash(c, 0, rig.Kept, c.Controllers...)
		c.SetBudget(3.04)
		c.Sleep(settle)
	}
}

func noMajority(c *rig.Cluster) {
	leader := c.Leader()
	others := except(c.Controllers, leader)
	others[0].Kill()
	resume := others[1].Pause()
	leader.TryBudget(3.01)
	c.Sleep(3)
	leader.TryBudget(1.02)
	c.Dispatchers[0].Kill()
	c.Sleep(settle)
	resume()
	others[0].Start(rig.Old)
	c.SetBudget(3.03)
	c.Sleep(2)
}

// deposedLeader gives a leader a reason to rent, while another saves a cut.
func deposedLeader(c *rig.Cluster) {
	old := c.Leader()
	heal := old.Cut("controller")
	c.Reclaim(0.5, 5*time.Second, 0)
	old.TryBudget(9)
	c.SetBudget(1.2)
	hold(c, 4, heal)
	old = c.Leader()
	c.SetBudget(rig.Budget)
	resume := old.Pause()
	c.Sleep(4)
	c.SetBudget(1.3)
	resume()
	c.Sleep(settle)
}

// rentInFlight cuts the budget while a rent call waits in the socket of a frozen cloud.
func rentInFlight(c *rig.Cluster) {
	c.SetBudget(1)
	c.Sleep(3)
	resume := c.Cloud.Pause()
	c.SetBudget(rig.Budget)
	c.Sleep(1)
	c.SetBudget(1.1)
	hold(c, 0.5, resume)
	c.Sleep(5)
	for _, after := range []float64{0, 0.003, 0.02, 0.2} {
		leader := c.Leader()
		c.SetBudget(3 + after/2)
		c.Sleep(after)
		crash(c, 0, rig.Kept, leader, c.Cloud)
		leader.AwaitReady()
		c.SetBudget(1.2 + after)
		c.Sleep(1)
	}
	c.Sleep(settle)
}

// cutThenCrash takes away, one after another, what a cut would like to have.
func cutThenCrash(c *rig.Cluster) {
	defer c.Dispatchers[0].Pause()()
	leader := c.Leader()
	c.SetBudget(1.5)
	crash(c, 3, rig.Empty, leader)
	leader.AwaitReady()
	c.Leader().Kill()
	c.Sleep(settle)
}

// storm overlaps random faults. It keeps to the stated bound of one lost disk at a time.
func storm(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.7, Resent: 0.1})
	undo := map[*rig.Node]func(){}
	nodes := slices.Concat(c.Dispatchers, c.Dispatchers, c.Controllers, c.Registrars, c.Hosts[:1], []*rig.Node{c.Cloud})
	mend := func(n *rig.Node) {
		if f := undo[n]; f != nil {
			f()
			delete(undo, n)
		}
	}
	var hurt []*rig.Node
	for range 40 {
		if len(hurt) == 3 {
			mend(hurt[0])
			hurt = hurt[1:]
		}
		n := nodes[c.Rand.IntN(len(nodes))]
		mend(n)
		hurt, undo[n] = append(hurt, n), harm(c, n)
		if c.Rand.IntN(4) == 0 {
			if i := c.Rand.IntN(len(c.Controllers)); undo[c.Controllers[i]] == nil {
				c.Controllers[i].TryBudget(1.5 + 2*c.Rand.Float64())
			}
		}
		c.Sleep(c.Rand.ExpFloat64() / 2)
	}
	for _, n := range hurt {
		mend(n)
	}
	c.SetBudget(rig.Budget)
	c.Sleep(settle + 5)
}

func harm(c *rig.Cluster, n *rig.Node) (undo func()) {
	switch c.Rand.IntN(6) {
	case 0:
		return n.Pause()
	case 1:
		return n.Cut()
	case 2:
		return n.Cut([]string{"client", "worker", "registrar", "controller", "dispatcher", "cloud"}[c.Rand.IntN(6)])
	case 3:
		return c.SignalWorkers(syscall.SIGSTOP, 3)
	}
	disk := rig.Kept
	if n == c.Controllers[0] {
		disk = []rig.Disk{rig.Empty, rig.Old}[c.Rand.IntN(2)]
	}
	n.Kill()
	return func() { n.Start(disk) }
}
