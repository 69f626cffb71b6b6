package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// saveVersions saves n versions that change nothing of note.
func (r *rig) saveVersions(n int) {
	for i := range n {
		r.change(edits.Edit{InTime: new(0.995 + float64(i%2)/1000)})
	}
}

// trialDisks returns the disks of another cluster on the same addresses, with a higher term than a new one has.
func trialDisks(t *testing.T, versions int) [3]consensus.MemoryDisk {
	r := newRig(t, 77, settings(100, 3000))
	r.await("the first pool", 10*time.Second, r.steady)
	r.saveVersions(versions)
	for range 4 {
		r.leader().member.Yield()
		r.RunFor(2 * time.Second)
	}
	r.killControllers()
	return r.disks
}

func TestADiskOfAnotherClusterNeverTakesPart(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, c := range []struct {
		versions   int
		allRestart bool
	}{{0, false}, {300, false}, {0, true}, {300, true}} {
		trial := trialDisks(t, c.versions)
		r := ready(t, settings(100, 3000))
		r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
		r.RunFor(10 * time.Second)
		stranger := (r.leading() + 1) % 3
		for i := range r.nodes {
			if i == stranger || c.allRestart {
				r.nodes[i].Kill()
				if i == stranger {
					r.disks[i] = *trial[i].Copy()
				}
				r.start(i)
			}
		}
		r.RunFor(15 * time.Second)
		v := r.change(edits.Edit{DemandQPS: new(500.0)}).Version
		why := r.controllers[stranger].Status().Recovering
		r.expect(v.Budget == 10*catalog.Dollar && strings.Contains(why, "from another cluster"), "%+v: the stranger says %q", c, why)

		r.nodes[stranger].Kill()
		r.disks[stranger] = consensus.MemoryDisk{}
		r.start(stranger)
		r.await("the emptied controller", 5*time.Second, func() bool { return r.controllers[stranger].Config().Version.Number >= v.Number })
	}
}

func TestAMajorityOfAnotherClustersDisksOverwritesNothing(t *testing.T) {
	t.Parallel()
	trial := trialDisks(t, 0)
	r := ready(t, settings(100, 3000))
	before := r.latest()
	for i := range 2 {
		r.nodes[i].Kill()
		r.disks[i] = trial[i]
	}
	r.start(0)
	r.start(1)
	r.RunFor(time.Minute)
	r.expect(r.leading() < 0 && r.controllers[2].Config().Version == before, "controller %d leads", r.leading())
}

func TestALossIsNoticedHoweverLateItsWitnessComes(t *testing.T) {
	t.Parallel()
	r := withOldDisks(t, 1)
	r.dispatchers[0].node.Cut(cut.Rule{})
	for _, d := range r.dispatchers[1:] {
		d.node.Kill()
		d.boot()
	}
	r.cloudNode.Kill() // which knows of the cut too
	r.startControllers()
	r.RunFor(2 * rollCallFor)
	r.saveVersions(store.HistoryLength + 10)
	r.expect(!r.halted(), "they halted without evidence")
	r.dispatchers[0].node.Heal(0)
	r.await("the halt", 5*time.Second, r.halted)
}

func TestADispatcherThatIsMerelyFarBehindCausesNoHalt(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 3000))
	late := r.dispatchers[0]
	late.node.Cut(cut.Rule{})
	r.killControllers()
	r.startControllers()
	r.RunFor(2 * rollCallFor)
	r.saveVersions(store.HistoryLength + 10)
	late.node.Heal(0)
	r.await("the latest version", 5*time.Second, func() bool { return late.snapshot.Version == r.latest().Number })
}

func TestNoNumberIsReusedWhenEveryDispatcherRestartsToo(t *testing.T) {
	r := withOldDisks(t, 1)
	used := r.latest()
	for _, d := range r.dispatchers {
		d.node.Kill()
		d.boot()
	}
	r.cloudNode.Kill()
	r.startControllers()
	v := r.change(edits.Edit{DemandQPS: new(500.0)}).Version // the rig checks that no version has two contents
	r.expect(v.Number > used.Number+store.SkippedVersions/2, "version %d followed %d", v.Number, used.Number)
}

func TestAMadeUpVersionHaltsNothing(t *testing.T) {
	r := ready(t, settings(100, 3000))
	genuine := uplink.UsedOf(r.dispatchers[0].snapshot)
	ahead, altered := genuine, genuine
	ahead.Version += 5
	altered.Hash = "0123"
	for _, used := range []uplink.Used{ahead, altered, {Version: 1 << 50, Hash: "0123"}, {Version: 3, Hash: "0123", Cluster: "elsewhere"}} {
		conn := r.world.Start(node.Peer{Role: node.Dispatcher, Name: "d9"}).Dial(peers[r.leading()], node.Controller, deaf{})
		checked.SendJSON(conn, uplink.KindJoin, uplink.Join{Dispatcher: config.Dispatcher{Name: "d9", Addr: "d9"}, Used: used})
		r.RunFor(time.Second)
		r.change(edits.Edit{DemandQPS: new(3000.0)})
		members := r.leader().Config().Membership.Dispatchers
		r.expect(!slices.ContainsFunc(members, func(d config.Dispatcher) bool { return d.Name == "d9" }), "it joined with %+v", used)
	}
}

type deaf struct{ *standIn }

func (deaf) Frame(node.Conn, byte, []byte) {}

func TestALossIsNoticedFromTheCloudAlone(t *testing.T) {
	r := withOldDisks(t, 1)
	entries := len(r.store.Entries)
	r.restartDispatchers(r.dispatchers)
	r.startControllers()
	r.await("the halt", 5*time.Second, r.halted)
	r.RunFor(time.Minute)
	r.expect(len(r.store.Entries) == entries, "the old budget was spent")
}

func TestAReplayedEditIsAsOldAsTheDisk(t *testing.T) {
	r := ready(t, settings(100, 3000))
	edited := r.change(edits.Edit{DemandQPS: new(2000.0)}).Version.Number
	r.RunFor(time.Second)
	r.killControllers()
	r.startControllers()
	started := r.Now()
	r.nodes[2].Pause()
	r.RunFor(5 * time.Second)
	r.nodes[2].Resume()
	later := r.change(edits.Edit{Budget: new(90 * catalog.Dollar)}).Version.Number
	ages := r.leader().EditAges()
	r.expect(len(ages) == 2 && ages[0] == EditAge{edited, r.Now() - started} && ages[1].Version == later && ages[1].Age < time.Second, "got %v", ages)
}

func TestSkipsDifferEachTimeAndStaySmall(t *testing.T) {
	r := ready(t, settings(100, 3000))
	c, founded := r.leader(), time.UnixMilli(1_800_000_000_000)
	c.state.Epoch = store.Millis(founded)
	skip := func(after time.Duration) uint64 {
		c.opts.Clock = func() time.Time { return founded.Add(after) }
		d := store.NewDraft(&c.state.Config)
		(&rollCall{c: c}).beginEpoch(d, nil)
		return d.Change.Skip
	}
	first, second := skip(time.Hour), skip(2*time.Hour)
	r.expect(first > store.SkippedVersions && second > first+store.SkippedVersions && second < 1<<31, "it skips %d, and then %d", first, second)
}

// A restore by a release of format 1 leaves no mark but the number, and its next one goes by the clock alone.
func TestNumbersThatFollowTheClockStayBehindIt(t *testing.T) {
	const restoredAt, now = 1 << 40, 1<<40 + 5000
	c := &Controller{state: store.State{Config: store.NewConfig()}, opts: Options{Clock: func() time.Time { return time.UnixMilli(now) }}}
	c.state.Version.Number = restoredAt
	d := store.NewDraft(&c.state.Config)
	(&rollCall{c: c}).beginEpoch(d, nil)
	if next := restoredAt + d.Change.Skip; next != now {
		t.Errorf("the numbers go on from %d, at %d", next, now)
	}
}
