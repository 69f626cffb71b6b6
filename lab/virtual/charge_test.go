package virtual_test

import (
	"math"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/virtual"
)

// charged returns a process with cores of its own.
func charged(w *virtual.World, cores int, main, fronts cost.Prices) *virtual.Node {
	n := w.Start(node.Peer{Role: node.Dispatcher, Name: "d"})
	n.SetOwnCores(cores)
	n.SetCosts(&virtual.Costs{Main: main, Fronts: fronts})
	return n
}

// readsTakeAMillisecond makes Charge(cost.Read, n) take n ms.
var readsTakeAMillisecond = cost.Prices{cost.Read: float64(ms)}

func TestAFrameLeavesOnceItsSenderHasPaidForIt(t *testing.T) {
	p := newPair(t)
	p.client.SetOwnCores(1)
	p.client.SetCosts(&virtual.Costs{Main: cost.Prices{cost.Wake: 1e6, cost.Turn: 2e6, cost.Frame: 4e6, cost.Write: 8e6, cost.Byte: 1e3}})
	p.RunFor(time.Second)
	p.client.Post(func() { p.conn.Reserve(2, 995, 0) }) // 1,000 bytes with its header
	p.want(t, "2.0165s server 2")
	if used := p.client.CPU(); used != 16*ms {
		t.Errorf("it used %v", used)
	}
}

func TestAKilledProcessLosesWhatItHadNotYetWritten(t *testing.T) {
	p := newPair(t)
	p.client.SetOwnCores(1)
	p.client.SetCosts(&virtual.Costs{Main: cost.Prices{cost.Write: float64(10 * ms)}})
	p.client.Post(func() {
		for kind := range byte(2) {
			p.conn.Reserve(2+kind, 0, 0)
			node.Flush(p.conn)
		}
	})
	p.At(p.Now()+15*ms, p.client.Kill)
	p.want(t, "1.0105s server 2", "1.0205s server EOF")
}

func TestAProcessesLoopsShareItsCoresAndThreads(t *testing.T) {
	for _, c := range []struct {
		name  string
		cores int
		guest bool
		want  time.Duration
	}{{"one core", 1, false, 8 * ms}, {"two cores", 2, false, 5 * ms}, {"one thread on two cores", 2, true, 8 * ms}} {
		w := virtual.NewWorld(1)
		main := charged(w, c.cores, readsTakeAMillisecond, readsTakeAMillisecond)
		front, last := main.NewLoop(), time.Duration(0)
		if c.guest {
			front.MoveTo(main)
		}
		w.RunFor(time.Second)
		for i, loop := range []*virtual.Node{main, front} {
			loop.Post(func() {
				loop.Charge(cost.Read, 3+2*i)
				last = max(last, main.Now()-main.Origin()-time.Second)
			})
		}
		w.RunFor(time.Second)
		if last != c.want || main.InTurns() != 3*ms || front.InTurns() != 5*ms || main.CPU() != 8*ms {
			t.Errorf("%s: the work ended at %v, after %v and %v in turns", c.name, last, main.InTurns(), front.InTurns())
		}
	}
}

func TestAFrontsCallsReachTheMainLoopAfterItsWorkAndCostBoth(t *testing.T) {
	w := virtual.NewWorld(1)
	main := charged(w, 2, cost.Prices{cost.Call: float64(ms)}, cost.Prices{cost.Call: float64(10 * ms)})
	front, arrived := main.NewLoop(), time.Duration(0)
	front.Post(func() {
		front.Charge(cost.Call, 3)
		main.Post(func() { arrived = main.Now() - main.Origin() })
	})
	w.RunFor(time.Second)
	if arrived != 33*ms {
		t.Errorf("the main loop had them at %v", arrived)
	}
}

func TestARoleMeasuresTheTimeThatItIsCharged(t *testing.T) {
	w := virtual.NewWorld(1)
	main := charged(w, 4, readsTakeAMillisecond, readsTakeAMillisecond)
	front, took := main.NewLoop(), time.Duration(0)
	main.ServedBy(front)
	node.Every(front, 10*ms, func() {
		began := front.Now()
		front.Charge(cost.Read, 2)
		took = front.Now() - began
	})
	for _, factor := range []float64{1, 3, 1} {
		main.Slow(factor)
		w.RunFor(10 * time.Second)
		if busy := main.Busy(); math.Abs(busy-0.2*factor) > 0.001 || took != time.Duration(factor)*2*ms {
			t.Errorf("slowed %v times, it was %.3f busy, and the work took %v", factor, busy, took)
		}
	}
}

func TestLoopsArePausedAndKilledWithTheirProcess(t *testing.T) {
	w := virtual.NewWorld(1)
	main := charged(w, 2, cost.Prices{}, cost.Prices{})
	var loopTicks, kernelTicks int
	node.Every(main.NewLoop(), 100*ms, func() { loopTicks++ })
	node.Every(main.Kernel(), 100*ms, func() { kernelTicks++ })
	for i, step := range []struct {
		do   func()
		want int
	}{{func() {}, 10}, {main.Pause, 10}, {main.Resume, 21}, {main.Kill, 21}} {
		step.do()
		w.RunFor(time.Second)
		if loopTicks != step.want || kernelTicks != 10*(i+1) {
			t.Errorf("step %d: the loop has ticked %d times, and the kernel %d", i, loopTicks, kernelTicks)
		}
	}
}

func TestIdleCoresShareLargeTransfers(t *testing.T) {
	took := func(cores int) time.Duration {
		w := virtual.NewWorld(1)
		n := charged(w, cores, cost.Prices{cost.Byte: 1}, cost.Prices{})
		n.Post(func() {
			for range 100 {
				n.ChargeWrite(100_000)
			}
		})
		w.RunFor(time.Second)
		if n.CPU() != 10*ms {
			t.Errorf("%d cores used %v", cores, n.CPU())
		}
		return n.InTurns()
	}
	if one, four := took(1), took(4); one != 10*ms || four < one/4 || four > one/3 {
		t.Errorf("the turn took %v on one core, and %v on four", one, four)
	}
}

func TestACoreIsSlowerWhileOthersAreBusy(t *testing.T) {
	w := virtual.NewWorld(1)
	w.Main().SetCores(2)
	w.Main().SetCrowding((&cost.Table{Crowding: 2}).Slowdown)
	first, second := w.Start(node.Peer{}), w.Start(node.Peer{})
	for _, n := range []*virtual.Node{first, second} {
		n.SetCosts(&virtual.Costs{Main: cost.Prices{cost.Turn: float64(2 * ms)}})
		n.Post(func() {})
	}
	w.RunFor(time.Second)
	if first.CPU() != 2*ms || second.CPU() != 3*ms { // 1 + 2 × (1/2)²
		t.Errorf("the turns took %v and %v", first.CPU(), second.CPU())
	}
}
