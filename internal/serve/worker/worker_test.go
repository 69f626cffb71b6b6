package worker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/machine"
)

func TestIdleWorkerWakesOnlyForHeartbeats(t *testing.T) {
	c := newCluster(t, 1)
	before := c.Turns()
	c.RunFor(10 * time.Second)
	c.expectAt(t, 0)
	// A heartbeat is three turns: it is sent, answered, and the answer is read.
	if heartbeats, turns := c.d[0].heartbeats, int(c.Turns()-before); heartbeats != 80 || turns > 3*heartbeats {
		t.Fatalf("%d heartbeats took %d turns", heartbeats, turns)
	}
}

func TestBatchThatWouldStartLateIsNeverRun(t *testing.T) {
	c := newCluster(t, 1)
	d := c.d[0]
	first, late, third := d.runBatch(50, ms), d.runBatch(50, 40*ms), d.runBatch(10, 51*ms)
	c.RunFor(100 * ms)
	d.expect(late, wire.Expired)
	if a, b := d.expect(first, wire.Scored), d.expect(third, wire.Scored); b.Started != a.Finished {
		t.Fatalf("the third batch started %v after the first finished", b.Started-a.Finished)
	}
}

func TestWakingWorkerRunsNothingStale(t *testing.T) {
	c := newCluster(t, 2)
	d := c.d[0]
	first, queued := d.runBatch(10, ms), d.runBatch(10, 20*ms)
	c.RunFor(5 * ms)
	c.node.Pause()
	stale := d.runBatch(10, 30*ms)
	c.RunFor(2 * time.Second)
	c.node.Resume()
	c.RunFor(50 * ms)
	c.expectAt(t, 0)
	d.expect(stale, wire.Expired)
	if a, b := d.expect(first, wire.Scored), d.expect(queued, wire.Scored); b.Started != a.Finished {
		t.Fatalf("a late timer delayed a waiting batch by %v", b.Started-a.Finished)
	}
}

func TestBadBatchesHarmNoOther(t *testing.T) {
	c := newCluster(t, 2)
	d := c.d[0]
	large, good := d.runBatch(1001, node.Never), d.runBatch(5, node.Never)
	c.RunFor(10 * ms)
	d.expect(good, wire.Scored)
	if cause := string(d.expect(large, wire.Failed).Body); !strings.Contains(cause, "1 to 1000 products") {
		t.Fatalf("cause: %q", cause)
	}
	clear(d.attached.Reserve(wire.KindBatch, 3, 0))
	c.RunFor(10 * ms)
	c.expectAt(t, 1)
}

func TestBacklogIsBounded(t *testing.T) {
	c := newCluster(t, 1)
	var last uint64
	for range 10_000 {
		last = c.d[0].runBatch(1000, node.Never)
	}
	c.RunFor(10 * ms)
	c.d[0].expect(last, wire.Failed)
}

func TestDeadDispatcherIsReplacedAtOnce(t *testing.T) {
	c := newCluster(t, 3)
	c.d[0].runBatch(100, node.Never)
	c.d[0].runBatch(500, node.Never)
	c.machine.Warn(time.Minute)
	c.RunFor(30 * ms)
	if c.d[0].warned != time.Minute {
		t.Fatalf("warned %v", c.d[0].warned)
	}
	c.d[0].Kill()
	c.RunFor(10 * ms)
	c.expectAt(t, 1)
	a := c.d[1].attach
	if len(a.Running) != 1 || a.Running[0].Products != 100 || a.Running[0].For < 30*ms || a.Notes != (wire.Notes{2}) ||
		a.NotesAge < 30*ms || a.Warned < 59*time.Second || a.Warned >= time.Minute {
		t.Fatalf("attached with %+v", a)
	}
	next := c.d[1].runBatch(1, node.Never)
	c.RunFor(70 * ms) // the lost dispatcher's running batch ends, and its waiting one doesn't start
	c.d[1].expect(next, wire.Scored)
}

func TestFrozenDispatchersAreSkippedAndRejoined(t *testing.T) {
	c := newCluster(t, 4)
	for _, d := range c.d[:3] {
		d.Pause()
	}
	c.RunFor(wire.WorkerPatience + 220*ms)
	c.expectAt(t, 3)
	c.RunFor(5 * time.Second)
	for _, d := range c.d[:3] {
		d.Resume()
	}
	c.RunFor(3 * time.Second)
	c.expectAt(t, 0)
	if open := c.d[0].open + c.d[1].open + c.d[2].open + c.d[3].open; open != 1 {
		t.Fatalf("%d connections are open", open)
	}
}

func TestMoveLosesNothing(t *testing.T) {
	c := newCluster(t, 2)
	old := c.d[0]
	old.rejecting = true
	running, waiting := old.runBatch(40, node.Never), old.runBatch(30, node.Never)
	old.attached.Reserve(wire.KindMove, 0, 0)
	c.RunFor(10 * ms)
	c.expectAt(t, 1)
	if r := c.d[1].attach.Running; len(r) != 2 || r[1] != (wire.Running{Products: 30}) {
		t.Fatalf("running: %+v", r)
	}
	c.RunFor(100 * ms)
	old.expect(running, wire.Scored)
	old.expect(waiting, wire.Scored)
	if old.open != 0 {
		t.Fatal("the old connection is still open")
	}
}

func TestOnlyOneDispatcherIsServed(t *testing.T) {
	c := newCluster(t, 2)
	old := c.d[0]
	old.rejecting, old.withholdsRelease = true, true
	old.attached.Reserve(wire.KindMove, 0, 0)
	c.RunFor(100 * ms)
	before := old.runBatch(400, node.Never)
	c.RunFor(200 * ms)
	c.expectAt(t, 1)
	after := old.runBatch(1, node.Never)
	c.RunFor(300 * ms)
	old.expect(before, wire.Scored)
	old.expect(after, wire.Expired)
}

func TestInsistsOnlyWhenAttachedNowhere(t *testing.T) {
	c := newCluster(t, 3)
	for _, d := range c.d {
		d.rejecting = true
	}
	c.d[0].attached.Reserve(wire.KindMove, 0, 0)
	c.RunFor(3 * time.Second)
	c.expectAt(t, 0)
	c.d[0].Kill()
	c.RunFor(100 * ms)
	c.expectAt(t, 1)
	if slices.ContainsFunc(c.d[2].hellos, func(h wire.Hello) bool { return h.Insist }) {
		t.Fatal("it insisted more than it had to")
	}
}

func TestFollowsANewMembership(t *testing.T) {
	c := newCluster(t, 2)
	stale := c.membership
	c.membership = config.Membership{Version: 2, Dispatchers: []config.Dispatcher{c.d[1].Dispatcher}}
	node.SendJSON(c.d[0].attached, wire.KindMembership, c.membership)
	c.RunFor(1200 * ms)
	c.expectAt(t, 1)
	c.machine.SetMembership(stale)
	c.RunFor(3 * time.Second)
	c.expectAt(t, 1)
}

func TestStartsFromABareAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.node.Kill()
	seed := config.Membership{Dispatchers: []config.Dispatcher{{Name: c.d[2].Addr, Addr: c.d[2].Addr}}}
	c.machine = machine.New(c.Start(node.Peer{Role: node.Worker, Name: "m2"}), machine.Spec{Type: box, Membership: seed})
	c.RunFor(10 * ms)
	c.expectAt(t, 0)
	if c.d[2].attach.Now != 0 {
		t.Fatal("it attached to a dispatcher that it was about to leave")
	}
}

func TestStopFinishesWhatWasSent(t *testing.T) {
	c := newCluster(t, 2)
	d := c.d[0]
	running, crossing := d.runBatch(40, node.Never), d.runBatch(40, node.Never)
	c.machine.Stop(c.node.Exit)
	c.RunFor(100 * ms)
	d.expect(running, wire.Scored)
	d.expect(crossing, wire.Scored)
	if c.node.Alive() || len(c.d[1].hellos) > 0 {
		t.Fatalf("alive: %v; hellos elsewhere: %d", c.node.Alive(), len(c.d[1].hellos))
	}
}

func TestAlwaysFindsItsWayHome(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		c := newCluster(t, 3)
		for range rapid.IntRange(1, 30).Draw(r, "steps") {
			i := rapid.IntRange(0, 2).Draw(r, "dispatcher")
			switch d, action := c.d[i], rapid.IntRange(0, 6).Draw(r, "action"); {
			case action == 0:
				d.Kill()
				c.d[i] = c.startDispatcher(t, d.Dispatcher)
			case action == 1:
				d.Pause()
			case action == 2:
				d.Resume()
			case action == 3:
				d.rejecting = !d.rejecting
			case action == 4:
				d.withholdsRelease = !d.withholdsRelease
			case d.attached == nil:
			case action == 5:
				d.attached.Reserve(wire.KindMove, 0, 0)
			default:
				d.runBatch(rapid.IntRange(1, 300).Draw(r, "products"), 100*ms)
			}
			c.RunFor(rapid.SampledFrom([]time.Duration{0, ms / 2, ms, 2 * ms, 100 * ms, 700 * ms}).Draw(r, "wait"))
		}
		for _, d := range c.d {
			d.Resume()
			d.rejecting = false
		}
		c.RunFor(12 * time.Second)
		if at, open := c.machine.Dispatcher(), c.d[0].open+c.d[1].open+c.d[2].open; at != c.d[0].Name || open != 1 {
			r.Fatalf("it serves %q with %d connections, want %q with 1", at, open, c.d[0].Name)
		}
	})
}

func TestResultsThatEndTogetherLeaveTogether(t *testing.T) {
	wide := box
	wide.Slots = 3
	c := newClusterOf(t, 1, wide)
	d := c.d[0]
	d.flushDelay = 2 * ms
	first, second, far, queued := d.runBatch(10, ms), d.runBatch(11, ms), d.runBatch(15, ms), d.runBatch(20, node.Never)
	c.RunFor(50 * ms)
	a, b := d.expect(first, wire.Scored), d.expect(second, wire.Scored)
	if d.heard[first] != d.heard[second] || a.FlushWait != ms || b.FlushWait != 0 {
		t.Errorf("they came %v apart, and were held for %v and %v", d.heard[second]-d.heard[first], a.FlushWait, b.FlushWait)
	}
	if gap := d.heard[far] - d.heard[second]; gap != 4*ms {
		t.Errorf("a result that ended 4 ms after the others came %v after them", gap)
	}
	if late := d.expect(queued, wire.Scored).Started - a.Finished; late != 0 {
		t.Errorf("holding results delayed the next batch by %v", late)
	}
}

func TestAWorkerThatIsTurnedAwayAsksNoFasterInALargeCluster(t *testing.T) {
	hellos := func(dispatchers int) (n int) {
		c := newCluster(t, dispatchers)
		for _, d := range c.d {
			d.rejecting = true
		}
		c.d[0].attached.Reserve(wire.KindMove, 0, 0)
		c.RunFor(time.Minute)
		for _, d := range c.d[1:] {
			n += len(d.hellos)
			if len(d.hellos) == 0 {
				t.Fatalf("%s of %d was never asked", d.Name, dispatchers)
			}
		}
		c.d[dispatchers-1].rejecting = false
		c.RunFor(time.Duration(dispatchers/8) * time.Second)
		c.expectAt(t, dispatchers-1)
		return n
	}
	if small, large := hellos(8), hellos(80); large > small*3/2 {
		t.Errorf("it asked %d times among 8 dispatchers, and %d among 80", small, large)
	}
}
