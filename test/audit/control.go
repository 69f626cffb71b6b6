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
	c.Busy().Kill()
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
	defer c.Busy().Pause()()
	leader := c.Leader()
	c.SetBudget(1.5)
	crash(c, 3, rig.Empty, leader)
	leader.AwaitReady()
	c.Leader().Kill()
	c.Sleep(settle)
}

// unled has a dispatcher that no controller hears, through a reclaim of machines that it holds.
func unled(c *rig.Cluster) {
	heal := c.Busy().Cut("controller")
	c.Sleep(11)
	c.Reclaim(0.3, 12*time.Second, 0)
	hold(c, settle, heal)
}

// leaderCuts leaves a leader its majority, but not the cloud, and then not the dispatchers.
func leaderCuts(c *rig.Cluster) {
	heal := c.Leader().Cut("cloud")
	c.SetBudget(1.9)
	hold(c, 13, heal)
	heal = c.Leader().Cut("dispatcher")
	c.SignalWorkers(syscall.SIGKILL, 8)
	hold(c, settle, heal)
}

// operator changes the pool in every way, near the rating. None of it excuses a miss.
func operator(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.95, Resent: 0.01})
	c.Change("demand_qps", 1400)
	c.Sleep(5)
	c.Drain(c.Latest().Pool[0].Machines[0])
	c.SetPrice(0.2)
	c.Sleep(4)
	c.Reclaim(0.5, 11*time.Second, 0)
	c.Sleep(5)
	c.SetBudget(2.4)
	c.Sleep(8)
	c.SetPrice(0.02)
	c.Change("demand_qps", 1000)
	c.Sleep(15)
}

func zeroBudget(c *rig.Cluster) {
	c.SetBudget(0)
	c.Sleep(11)
	c.SetBudget(rig.Budget)
	c.Sleep(0.5)
	c.SetBudget(0.6)
	c.SetBudget(rig.Budget + 0.1)
	c.Sleep(16)
}

// twoOfFiveDisks leaves a version on one disk only, which is the most that the docs say can be survived.
func twoOfFiveDisks(c *rig.Cluster) {
	leader := c.Leader()
	others := except(c.Controllers, leader)
	others[0].Kill()
	others[1].Kill()
	c.SetBudget(3.01)
	resume := leader.Pause()
	crash(c, 0, rig.Old, others[2])
	crash(c, 0, rig.Empty, others[3])
	others[0].Start(rig.Kept)
	others[1].Start(rig.Kept)
	c.Sleep(5)
	others[0].TryBudget(3.02)
	resume()
	c.SetBudget(3.03)
	c.Sleep(settle)
}

// reclaimUnheard loses the cloud and the leader just after a notice, and brings them back just before its end.
func reclaimUnheard(c *rig.Cluster) {
	c.Reclaim(0.6, 14*time.Second, 0)
	c.Sleep(0.05)
	crash(c, 12, rig.Kept, c.Cloud, c.Leader())
	c.Sleep(settle)
}

// retriedChange has a raise arrive, or arrive again, after a later cut, and once under a new leader.
func retriedChange(c *rig.Cluster) {
	for i, mishap := range []rig.Mishap{rig.Delayed, rig.ReplyLost, rig.Repeated, rig.Delayed} {
		c.DelayBudget(6+float64(i), mishap, func() {
			c.SetBudget(2.5 + float64(i)/10)
			if i == 3 {
				c.Leader().Restart()
				c.Leader()
			}
			c.Sleep(0.5)
		})
		c.Sleep(2)
	}
	c.Sleep(5)
}

// lostZone kills or freezes the leader, a dispatcher, its workers and a registrar at once. The demand is owed again in the end.
func lostZone(signal syscall.Signal) func(*rig.Cluster) {
	return func(c *rig.Cluster) {
		d := c.Busy()
		nodes, cell := []*rig.Node{c.Leader(), d, c.Registrars[0]}, c.WorkersOf(d)
		if len(cell) == 0 {
			c.Void("%s has no workers", d.Name)
		}
		c.SignalWorkers(signal, len(cell), cell...)
		for _, n := range nodes {
			if signal == syscall.SIGKILL {
				n.Kill()
			} else {
				n.Pause()
			}
		}
		c.Sleep(owedAgain + 11)
	}
}

// cutAfterOutage parts the leader alone from the cloud, just after the cloud has been away from all.
func cutAfterOutage(c *rig.Cluster) {
	hold(c, 9, c.Cloud.Cut("controller"))
	c.Sleep(0.5)
	heal := c.Leader().Cut("cloud")
	c.SetBudget(1.5)
	hold(c, settle, heal)
}

// storm overlaps random faults. It keeps to the stated bound of one lost disk at a time.
func storm(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.7, Resent: 0.1, Unnamed: 0.1})
	budget := float64(c.Latest().Budget) / 1e6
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
				c.Controllers[i].TryBudget(budget * (0.45 + 0.65*c.Rand.Float64()))
			}
		}
		c.Sleep(c.Rand.ExpFloat64() / 2)
	}
	for _, n := range hurt {
		mend(n)
	}
	c.SetBudget(budget)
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
		disk = []rig.Disk{rig.Empty, rig.Old, rig.Flipped, rig.Truncated}[c.Rand.IntN(4)]
	}
	n.Kill()
	return func() { n.Start(disk) }
}

// habitsCut loses machines and leaders on a cloud with EC2's habits, and cuts the budget while replacements are asked for.
func habitsCut(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03})
	for range 3 {
		c.Reclaim(0.15, 0, 0)
		c.Sleep(1)
		crash(c, 1, rig.Empty, c.Leader())
		c.Sleep(1.5)
	}
	c.Reclaim(0.3, 0, 0)
	c.Sleep(0.5)
	resume := c.Cloud.Pause()
	c.SignalWorkers(syscall.SIGKILL, 4)
	c.Sleep(2)
	c.SetBudget(rig.Budget / 2)
	resume()
	hold(c, 3, c.Leader().Cut("controller"))
	c.Sleep(24) // the cut is due
	c.SetBudget(rig.Budget)
	c.Sleep(settle)
}
