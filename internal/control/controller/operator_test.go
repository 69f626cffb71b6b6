package controller

import (
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
	"larkspur/lab/cut"
)

func TestDryRunSavesNothingAndForetellsTheEdit(t *testing.T) {
	r := ready(t, settings(100, 5000))
	before, e := r.latest(), edits.Edit{Budget: new(20 * catalog.Dollar)}
	dry, err := r.try(e, true)
	r.must(err)
	r.expect(r.latest() == before, "a dry run saved a version")
	saved := r.change(e)
	saved.Version.Hash = ""
	r.expect(reflect.DeepEqual(dry, saved), "the dry run gave %+v, and the edit %+v", dry, saved)
}

func TestBadEditsAreRefused(t *testing.T) {
	r := ready(t, settings(100, 2000))
	before := r.latest()
	for cause, e := range map[string]edits.Edit{
		"changes nothing":   {},
		"negative":          {Budget: new(-catalog.Dollar)},
		"budget":            {Budget: new(catalog.Dollar / 2)},
		"NaN":               {DemandQPS: new(math.NaN())},
		`no type "x"`:       {Prices: map[string]catalog.Money{"x": 1}},
		`no machine "x"`:    {Drain: "x"},
		`no dispatcher "x"`: {RemoveDispatcher: "x"},
		"needs a curve":     {Catalog: &catalog.Catalog{Types: []catalog.Type{{Name: "x"}}}},
	} {
		_, err := r.try(e, false)
		r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), cause), "got %v, and wanted %q", err, cause)
	}
	r.expect(r.latest() == before, "a bad edit saved a version")
}

func TestWithoutAMajorityTheOperatorIsTold(t *testing.T) {
	r := ready(t, settings(100, 2000))
	before, leader := r.latest(), r.leading()
	r.nodes[(leader+1)%3].Kill()
	r.nodes[(leader+2)%3].Kill()
	_, err := r.try(edits.Edit{DemandQPS: new(5000.0)}, false)
	r.expect(errors.Is(err, consensus.ErrInDoubt) || errors.Is(err, consensus.ErrNotLeader), "got %v", err)
	r.expect(r.latest() == before && r.billed == before.Spend, "something was saved or rented")
}

func TestABudgetOfZeroReleasesEverything(t *testing.T) {
	r := ready(t, settings(100, 2000))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("an empty ledger", 2*time.Second, func() bool { return r.billed == 0 && r.latest().RatedQPS == 0 })
}

func TestANewPriceLeavesRunningMachinesAlone(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 2000))
	before := r.billed
	r.must(r.cloud.SetPrice("cheap", 5*catalog.Dollar))
	r.change(edits.Edit{Prices: map[string]catalog.Money{"cheap": 5 * catalog.Dollar}})
	r.RunFor(time.Minute)
	r.expect(r.billed == before, "the pool changed")
	r.change(edits.Edit{DemandQPS: new(4000.0)})
	r.await("the larger pool", time.Minute, r.steady)
	r.expect(len(r.rented("dear")) > 0, "the new price wasn't planned with")
}

func TestAFixedPoolIsKeptUp(t *testing.T) {
	t.Parallel()
	s := settings(100, 0)
	s.Pool = plan.Pool{"dear": 2, "cheap": 5}
	r := ready(t, s)
	drained := r.rented("dear")[0]
	r.change(edits.Edit{Drain: drained})
	r.await("the replacement", 45*time.Second, r.steady)
	r.expect(r.live[drained] == "" && reflect.DeepEqual(r.leader().Config().Rating.Healthy, s.Pool), "the pool is %v", r.live)
}

func TestDispatchersComeAndGo(t *testing.T) {
	r := ready(t, settings(100, 3000))
	listed := func() int { return len(r.leader().Config().Membership.Dispatchers) }
	r.addDispatcher()
	r.await("the fourth", time.Second, func() bool { return listed() == 4 })
	r.dispatchers[0].node.Kill()
	r.change(edits.Edit{RemoveDispatcher: "d0"})
	r.nodes[r.leading()].Kill()
	r.RunFor(10 * time.Second)
	r.expect(listed() == 3, "a removed dispatcher came back with the new leader")
	r.dispatchers[0].boot()
	r.await("its return after a restart", 5*time.Second, func() bool { return listed() == 4 })
}

func TestARestartedDispatcherGetsNoSnapshotFromADeposedLeader(t *testing.T) {
	r := ready(t, settings(100, 3000))
	old := r.nodes[r.leading()]
	old.Pause()
	r.RunFor(5 * time.Second)
	saved := r.change(edits.Edit{DemandQPS: new(2000.0)}).Version.Number
	r.dispatchers[0].node.Kill()
	old.Cut(cut.Rule{Roles: []node.Role{node.Controller}})
	old.Resume()
	d := r.dispatchers[0]
	d.boot()
	r.expect(r.RunUntil(5*time.Second, func() bool { return d.snapshot != nil }), "it got no config snapshot")
	r.expect(d.snapshot.Version >= saved, "its first config snapshot is version %d, after %d was saved", d.snapshot.Version, saved)
}

func TestSnapshotsHoldEverything(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.reclaim(0.3, time.Minute, 0)
	r.RunFor(time.Second)
	c := r.leader()
	restored := store.NewState()
	r.must(restored.Restore(c.Snapshot()))
	r.expect(reflect.DeepEqual(restored.Config, c.state.Config) && reflect.DeepEqual(restored.History, c.History()), "they differ")

	renumbered, err := renumber(c.Snapshot(), 1000)
	r.must(err)
	r.must(restored.Restore(renumbered))
	restored.Settings.Served = c.Config().Settings.Served // a restore has an open model take only the versions that have served
	r.expect(restored.Version.Number == 1000 && reflect.DeepEqual(restored.Settings, c.Config().Settings), "got %+v", restored.Version)
	renumbered, err = renumber(c.Snapshot(), 1)
	r.must(errors.Join(err, restored.Restore(renumbered)))
	r.expect(restored.Version.Number > c.Config().Version.Number, "a backup was renumbered downwards")
	later := strconv.Itoa(store.LatestFormat + 1)
	err = restored.Restore([]byte(`{"format":` + later + `}`))
	r.expect(err != nil && strings.Contains(err.Error(), "format "+later), "a later format gave %v", err)
}

func TestAModelThatIsBeingRetiredTakesNoDemand(t *testing.T) {
	r := ready(t, quick(100, 1000))
	r.addModel("ads", 500)
	r.await("its machines", time.Minute, func() bool { return r.modelRating("ads") >= 500 })
	r.cloudNode.Kill() // so they stay
	r.change(edits.Edit{Retire: "ads"})
	r.RunFor(5 * time.Second)
	r.expectRefusal(edits.Edit{Model: "ads", DemandQPS: new(900.0)}, "is being retired")
	r.change(edits.Edit{Budget: new(90 * catalog.Dollar)})
}

func TestADrainLeavesAFixedDemandMet(t *testing.T) {
	r := ready(t, settings(100, 3000))
	began := r.Now()
	for _, name := range r.rented("cheap")[:3] {
		r.change(edits.Edit{Drain: name})
	}
	r.RunFor(time.Minute)
	r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
}

// Once that type had gone, every change would be invalid, a cut too.
func TestNoMixIsDeclaredThatOnlyARetiringTypeServes(t *testing.T) {
	c := store.NewConfig()
	c.Settings = settings(100, 1000)
	d := store.NewDraft(&c)
	s := d.EditSettings()
	s.Catalog.Type("cheap").Curve = catalog.Curve{{Products: 1, Time: 50 * time.Millisecond}, {Products: 100, Time: 60 * time.Millisecond}}
	urgent := settings(100, 1000).Workload
	urgent.Classes[0].Deadline, s.Retiring = 20*time.Millisecond, []string{"dear"}
	s.SetRated(urgent)
	if err := edits.Declare(d, s.AsPool(), &edits.Declaration{AcceptMix: true}); err == nil {
		t.Error("it was declared")
	}
}

func TestNoCatalogIsSavedWhoseLastingTypesCannotMeetTheDeclaredDelay(t *testing.T) {
	t.Parallel()
	s := quick(100, 0)
	s.Pool = map[string]int{"cheap": 2, "dear": 1}
	r := ready(t, s)
	r.change(edits.Edit{DemandQPS: new(0.0), Workload: &edits.Declaration{Path: new(60 * time.Millisecond)}})
	slow := r.initial.Catalog.Types[1]
	slow.Curve = catalog.Curve{{Products: 1, Time: 50 * time.Millisecond}, {Products: 100, Time: 60 * time.Millisecond}}
	r.expectRefusal(edits.Edit{Catalog: &catalog.Catalog{Types: []catalog.Type{slow}}}, "no type can meet")
}

// An earlier release could save such settings.
func TestABudgetIsCutThoughNoTypeMeetsTheDeclaredDelay(t *testing.T) {
	l := &leader{Controller: &Controller{state: store.State{Config: store.NewConfig()}}}
	l.state.Settings, l.presence = settings(100, 1000).Listed(), presence.New(&l.state.Config, 0)
	l.fleet = fleet.New(nil, &l.state.Config, l.presence, nil, nil, false)
	l.state.Settings.Workload.Delay.Path = 200 * time.Millisecond
	if err := l.editor().Write(store.NewDraft(&l.state.Config), edits.Edit{Budget: new(50 * catalog.Dollar)}); err != nil {
		t.Error(err)
	}
}
