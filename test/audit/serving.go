package main

import (
	"slices"
	"syscall"
	"time"

	"larkspur/test/audit/rig"
)

func overload(c *rig.Cluster) {
	for _, rated := range []float64{1, 1.1, 3, 1} {
		c.SetTraffic(rig.Traffic{Rated: rated, Resent: 0.005})
		c.Sleep(11)
	}
}

func badQueries(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.6, Resent: 0.03})
	for range 10 {
		c.SendMalformed()
		c.Sleep(1)
		c.SendOdd(10_000, 5*time.Second)
		c.Sleep(1)
	}
}

// shortDeadlines puts hopeless queries beside good ones, on the same connections.
func shortDeadlines(c *rig.Cluster) {
	for range 400 {
		c.SendOdd(1, time.Duration(1+c.Rand.IntN(20))*time.Millisecond)
		c.Sleep(0.05)
	}
}

func racingAttempts(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.1})
	for range 4000 {
		c.Race()
		c.Sleep(0.004)
	}
}

// manyAttempts has no fault. Its IDs come at 85% of the rating, and with their repeats at 136%. If repeats count as load,
// goodput must still be 97% of the IDs offered.
func manyAttempts(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.85, Resent: 0.3})
	c.Sleep(20)
}

func deafClient(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.03})
	d := c.Busy()
	defer d.StopReading()()
	c.Sleep(12)
	d.Restart()
	c.Sleep(5)
}

// upgrade restarts everything gracefully, which excuses nothing. Slow queries are open throughout.
func upgrade(c *rig.Cluster) {
	for _, n := range slices.Concat(c.Dispatchers, c.Controllers, []*rig.Node{c.Cloud}, c.Registrars, c.Dispatchers) {
		c.SendOdd(1000, 10*time.Second)
		n.Restart()
	}
	c.Sleep(5)
}

func membership(c *rig.Cluster) {
	remove := func(n *rig.Node) { c.Change("remove_dispatcher", n.Name) }
	for range 3 {
		c.AddDispatcher()
		c.Sleep(3)
	}
	remove(c.Dispatchers[0])
	c.Sleep(8)
	c.Dispatchers[0].Stop()
	c.Dispatchers[1].Stop()
	remove(c.Dispatchers[1])
	c.Sleep(4)
	c.Dispatchers[0].Start(rig.Kept)
	c.Sleep(10)
}

func dispatcherKill(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.85, Resent: 0.1})
	for range 3 {
		crash(c, 0.1, rig.Empty, c.Busy())
		c.Sleep(1.5)
	}
	crash(c, 0.5, rig.Empty, c.Dispatchers...)
	c.Sleep(2)
	c.Busy().Kill()
	c.Sleep(settle)
}

func dispatcherPause(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.85, Resent: 0.1})
	for _, seconds := range []float64{0.1, 0.35, 0.44, 0.9, 2, 7} {
		hold(c, seconds, c.Busy().Pause())
		c.Sleep(1)
	}
	c.Sleep(settle - 7)
}

// stutter starves a dispatcher of time, in turns given in milliseconds, until it gives its machines away or parks them.
func stutter(seconds float64, stopped, running time.Duration) func(*rig.Cluster) {
	return func(c *rig.Cluster) {
		c.SetTraffic(rig.Traffic{Rated: 0.7, Resent: 0.15}) // 91% of the rating, with the repeats
		c.Busy().Stutter(seconds, stopped*time.Millisecond, running*time.Millisecond)
		c.Sleep(max(settle-seconds, 5))
	}
}

// afterStutter harms the standby that has taken a lone cell, while the dispatcher that stalled is well again.
func afterStutter(harm func(*rig.Cluster, *rig.Node)) func(*rig.Cluster) {
	return func(c *rig.Cluster) {
		c.Busy().Stutter(8, 90*time.Millisecond, 10*time.Millisecond)
		c.Sleep(3)
		harm(c, c.Busy())
	}
}

func restart(c *rig.Cluster, n *rig.Node) {
	n.Restart()
	c.Sleep(12)
}

func cutFromCallers(c *rig.Cluster, n *rig.Node) { hold(c, settle, n.Cut("client", "dispatcher")) }

// someoneToAsk loses one dispatcher at a time, so the Go clients can always ask another, and no ID may get a second response.
// The pauses end before, during and after the asking, which lasts from 1.3 to 1.8 deadlines.
func someoneToAsk(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.8})
	for _, seconds := range []float64{0.16, 0.33, 0.4, 0.45, 0.47, 0.6} {
		hold(c, seconds, c.Busy().Pause())
		c.Sleep(1.5)
		hold(c, seconds, c.Busy().Cut("client"))
		c.Sleep(1.5)
		crash(c, seconds, rig.Empty, c.Busy())
		c.Sleep(1.5)
	}
	c.Sleep(settle)
}

func dispatcherCuts(c *rig.Cluster) {
	for _, from := range []string{"client", "registrar", "worker"} {
		hold(c, 16, c.Busy().Cut(from))
		c.Sleep(5)
	}
}

// dispatcherCutStock has no Go clients' load. The balancer's probe must notice a gateway that reaches nothing.
func dispatcherCutStock(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.85, Resent: 0.03, Interfaces: []string{"json", "binary", "unary", "stream"}})
	for _, from := range [][]string{{"dispatcher"}, nil, {"controller"}} {
		hold(c, 20, c.Busy().Cut(from...))
		c.Sleep(2)
	}
}

// oneSidedClient cuts the dispatcher that has the machines from one of the two Go clients only.
func oneSidedClient(c *rig.Cluster) { hold(c, settle, c.Busy().CutClient("go-a")) }

func dispatcherAlone(c *rig.Cluster) {
	d := c.Dispatchers[0]
	crash(c, 1, rig.Empty, d)
	c.Sleep(2)
	hold(c, 3, d.Pause())
	c.Sleep(1)
	hold(c, 8, d.Cut())
	c.Sleep(settle - 7)
}

func registrars(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.85, Resent: 0.1})
	r := c.Registrars
	crash(c, 0, rig.Empty, r[0])
	hold(c, 1, r[1].Pause())
	crash(c, 0, rig.Empty, r[2])
	c.VouchWithin(7)
	crash(c, 0, rig.Empty, r...)
	c.VouchWithin(7)
	hold(c, 2, r[0].Cut())
	r[1].Kill()
	c.Sleep(settle)
}

// lostReservations has the Go clients end queries that no dispatcher has reserved, just when another can't reserve them either.
func lostReservations(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.5, Resent: 0.5})
	d := c.Busy()
	heal := except(c.Dispatchers, d)[0].Cut("registrar")
	c.Sleep(0.5)
	healClients := d.Cut("client")
	hold(c, 0.8, heal)
	hold(c, 5, healClients)
	c.Sleep(2)
	first, second := c.Dispatchers[0].Cut("client"), c.Dispatchers[1].Cut("client")
	c.Sleep(0.1)
	crash(c, 0.5, rig.Empty, c.Dispatchers...)
	first()
	second()
	c.Sleep(settle)
}

func workers(c *rig.Cluster) {
	hold(c, 0.3, c.SignalWorkers(syscall.SIGSTOP, 10))
	hold(c, 5, c.SignalWorkers(syscall.SIGSTOP, 5))
	c.SignalWorkers(syscall.SIGSTOP, 3)
	c.SignalWorkers(syscall.SIGKILL, 8)
	c.Sleep(settle)
	c.SignalWorkers(syscall.SIGTERM, 1)
	c.Sleep(5)
}

// workersStutter delays a third of the machines' results until they rest. The rating must follow them down, and back.
func workersStutter(c *rig.Cluster) {
	c.StutterWorkers(12, 8, 120*time.Millisecond, 30*time.Millisecond)
	c.Sleep(settle)
}

func hosts(c *rig.Cluster) {
	crash(c, 2, rig.Kept, c.Cloud, c.Hosts[0])
	c.Sleep(3)
	defer c.Hosts[1].Pause()()
	c.Hosts[2].Kill()
	c.Sleep(2 * settle)
}

func reclaims(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.97, Resent: 0.01})
	c.Reclaim(0.3, 12*time.Second, 0)
	c.Sleep(14)
	c.Reclaim(0.5, 12*time.Second, 20*time.Second)
	c.Sleep(14)
	c.Reclaim(0.5, 0, 0)
	c.Sleep(settle)
}

// deadStandby leaves a standby dead while the dispatcher that has the machines pauses now and then. The dead one excuses
// nothing that the library does.
func deadStandby(c *rig.Cluster) {
	except(c.Dispatchers, c.Busy())[0].Kill()
	for range 4 {
		c.Sleep(3)
		hold(c, 1.2, c.Busy().Pause())
	}
	c.Sleep(settle)
}

// lateRelay leaves one Go client only a dispatcher without machines, which passes its queries on. The two dispatchers pause
// in turn, for about as long as the first waits for the second, so that late replies meet newer queries.
func lateRelay(c *rig.Cluster) {
	c.SetTraffic(rig.Traffic{Rated: 0.8, Interfaces: []string{"go-a"}})
	busy := c.Busy()
	heal := busy.CutClient("go-a")
	c.Sleep(2)
	for i := range 30 {
		hold(c, 0.22+0.16*c.Rand.Float64(), c.Dispatchers[i%2].Pause())
		c.Sleep(0.4)
	}
	heal()
	c.Sleep(settle)
}
