package edits

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/schedule"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
)

// idleHost is a leader whose machines all run the first model.
type idleHost struct{}

func (idleHost) Time() time.Time                                 { return time.Unix(1e9, 0) }
func (idleHost) HasCloud() bool                                  { return true }
func (idleHost) Rents(*store.Settings, *catalog.Type) bool       { return true }
func (idleHost) TypesInUse(*store.Config) map[string]bool        { return nil }
func (idleHost) HasOwnMachines() bool                            { return false }
func (idleHost) OwnMachine(string) (store.Machine, bool)         { return store.Machine{}, false }
func (idleHost) AnyMachineRuns(string) bool                      { return false }
func (idleHost) ForgetCanary(*store.Model)                       {}
func (idleHost) EditMembers(*store.Draft, *members.Vetted) error { return nil }
func (idleHost) ServingVersions(bool) map[catalog.ModelID]bool {
	return map[catalog.ModelID]bool{catalog.FirstModel: true}
}

func catalogIn(t *testing.T, zones string, usd int) *catalog.Catalog {
	c, err := catalog.Parse("test", fmt.Appendf(nil, `{name: test, model: two-tower, types: [
		{name: small, zones: [%s], memory_gb: 16, usd_per_hour: %d, curve: [[1, 1], [100, %d]]},
		{name: large, zones: [%[1]s], memory_gb: 16, usd_per_hour: 5, curve: [[1, 1], [100, 2]]}]}`, zones, usd, 4+usd))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// founded returns the snapshot of a cluster with those models, which share machines if they have a size.
func founded(t *testing.T, memoryGB float64, models ...string) []byte {
	class := catalog.Class{Name: "all", Share: 1, Deadline: 100 * time.Millisecond, Sizes: []catalog.Size{{Products: 100, Weight: 1}}}
	first := store.Settings{Budget: 100 * catalog.Dollar, Policy: "pack", Catalog: *catalogIn(t, "a, b", 1)}
	first.DemandQPS, first.Workload = 1000, catalog.Workload{GapCV: 1, Classes: []catalog.Class{class}}
	var shares []store.ModelShare
	for _, name := range models {
		shares = append(shares, store.ModelShare{ModelID: catalog.ModelID{Model: name, Version: "1"}, Share: 1, Footprint: store.Footprint{MemoryGB: memoryGB}})
	}
	first.ListModels(shares)
	s := store.NewState()
	d := store.NewDraft(&s.Config)
	*d.EditSettings() = first.Listed()
	d.Note("first settings")
	if err := s.SaveDraft(d); err != nil {
		t.Fatal(err)
	}
	return s.Snapshot()
}

// after returns the state that some edits lead to, and the last one's error. The others are skipped if they are refused.
func after(t *testing.T, snapshot []byte, edits ...Edit) (s *store.State, last error) {
	s, err := store.Open(snapshot)
	for _, e := range edits {
		d := store.NewDraft(&s.Config)
		last = NewEditor(s, idleHost{}).Write(d, e)
		if last == nil {
			err = errors.Join(err, s.SaveDraft(d))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return s, last
}

func rolloutOf(id string) *RolloutEdit {
	return &RolloutEdit{ModelID: catalog.ParseModelID(id), Weight: config.WholeWeight}
}

func everyKindOfEdit(t *testing.T) map[string]Edit {
	all := map[string]Edit{
		"budget": {Budget: new(50 * catalog.Dollar)}, "target": {InTime: new(0.999)}, "demand max": {DemandQPS: new(0.0)},
		"insure": {InsureZone: new(true)}, "don't insure": {InsureZone: new(false)}, "one zone": {Catalog: catalogIn(t, "a", 1)},
		"price": {Prices: map[string]catalog.Money{"small/a": 3 * catalog.Dollar}}, "other price": {Prices: map[string]catalog.Money{"large/b": catalog.Dollar}},
		"tenant":    {Tenant: &TenantEdit{Name: "bulk", Add: true, Weight: new(2.0), TokenHash: strings.Repeat("0", 64)}},
		"new model": {Rollout: rolloutOf("feed/1"), DemandQPS: new(70.0)},
	}
	for _, model := range []string{"", "search", "search/1", "ads", "ads/1", "video"} {
		floor := func(name string) *schedule.Floor {
			return &schedule.Floor{Name: name, QPS: 1500, From: idleHost{}.Time(), Until: idleHost{}.Time().Add(time.Hour)}
		}
		name := catalog.ParseModelID(model).Model
		for kind, e := range map[string]Edit{
			"demand": {DemandQPS: new(300.0 + float64(len(model)))}, "auto": {Auto: true}, "floor": {Floor: floor("sale")}, "other floor": {Floor: floor("of")},
			"workload": {Workload: &Declaration{Path: new(time.Duration(1+len(model)) * time.Millisecond)}}, "catalog": {Catalog: catalogIn(t, "a, b", 2+len(model))},
		} {
			e.Model = model
			all[kind+" "+model] = e
		}
		all["rollout "+name], all["rollback "+name] = Edit{Rollout: rolloutOf(name + "/2")}, Edit{Rollback: &RollbackEdit{Model: name}}
		all["retire "+model] = Edit{Retire: model}
	}
	return all
}

func TestALateEditPassesALaterOneOnlyIfTheyCommute(t *testing.T) {
	all, passed := everyKindOfEdit(t), map[string]bool{}
	for cluster, snapshot := range map[string][]byte{
		"open": founded(t, 0), "listed": founded(t, 0, "search", "ads", "video", "news"), "shared": founded(t, 1, "search", "ads", "video", "news"),
	} {
		auto, _ := after(t, snapshot, Edit{Auto: true})
		var own []Edit
		for _, model := range []string{"search", "ads", "video", "news"} {
			own = append(own, Edit{Model: model, DemandQPS: new(100.0)})
		}
		apart, _ := after(t, snapshot, own...)
		for _, snapshot := range [][]byte{snapshot, auto.Snapshot(), apart.Snapshot()} {
			start, _ := after(t, snapshot)
			valid := maps.Clone(all)
			maps.DeleteFunc(valid, func(_ string, e Edit) bool {
				_, err := after(t, snapshot, e)
				return err != nil
			})
			for _, a := range sets.Sorted(valid) {
				for _, b := range sets.Sorted(valid) {
					late := all[a]
					late.Base = &start.Version.Number
					got, err := after(t, snapshot, all[b], late)
					if err != nil {
						continue
					}
					passed[a+" after "+b] = true
					want, _ := after(t, snapshot, all[a], all[b])
					if got, want := store.Encode(got.Settings.Describe().Fields()), store.Encode(want.Settings.Describe().Fields()); string(got) != string(want) {
						t.Errorf("%s cluster: a late %q passed %q, and gave\n%s\nand not\n%s", cluster, a, b, got, want)
					}
				}
			}
		}
	}
	for pair, passes := range map[string]bool{
		"demand  after floor ": false, "demand ads after floor ads": false, "demand ads after other floor ads": false, // which keep the floor, and void it
		"rollout ads after demand ": true, "demand ads after demand search": true,
		"budget after demand ": true, "rollout ads after rollout video": true, "price after rollout ads": true, "floor ads after other floor ads": true,
	} {
		if passed[pair] != passes {
			t.Errorf("a late %s: passed is %v", pair, passed[pair])
		}
	}
}

func TestNoOtherSpellingLetsALateEditPass(t *testing.T) {
	start, err := after(t, founded(t, 0), Edit{Rollout: rolloutOf("ads/1"), DemandQPS: new(50.0)})
	if err != nil {
		t.Fatal(err)
	}
	price := func(name string, usd catalog.Money) Edit {
		return Edit{Prices: map[string]catalog.Money{name: usd * catalog.Dollar}}
	}
	for _, c := range []struct{ later, late Edit }{
		{price("small/a", 2), Edit{Model: "ads", Catalog: catalogIn(t, "a, b", 1)}},
		{price("small/a", 2), price("ads/1:small/a", 3)},
		{Edit{Model: "ranker/1", DemandQPS: new(40.0)}, Edit{Model: "two-tower/1", DemandQPS: new(90.0)}},
		{Edit{Workload: &Declaration{Path: new(30 * time.Millisecond)}}, Edit{Model: "ranker/1", Workload: &Declaration{Path: new(5 * time.Millisecond)}}},
	} {
		if _, err := after(t, start.Snapshot(), c.late); err != nil {
			t.Errorf("%s is refused by itself: %v", store.Encode(c.late), err)
		}
		c.late.Base = &start.Version.Number
		if _, err := after(t, start.Snapshot(), c.later, c.late); !errors.Is(err, ErrConflict) {
			t.Errorf("%s after %s gave %v", store.Encode(c.late), store.Encode(c.later), err)
		}
	}
}

func TestAResentEditIsAnsweredWithItsOwnVersionLongAfter(t *testing.T) {
	e := Edit{DemandQPS: new(50.0), ID: "demand", Resent: true}
	s, _ := after(t, founded(t, 0), e)
	own := s.Version
	s, _ = after(t, s.Snapshot(), Edit{InsureZone: new(true)}) // which is related, but leaves the demand standing
	for range store.HistoryLength {
		d := store.NewDraft(&s.Config)
		d.Note("the leader's own")
		if err := s.SaveDraft(d); err != nil {
			t.Fatal(err)
		}
	}
	if v, saved := SavedAs(s, &e); !saved || v.Hash != own.Hash {
		t.Errorf("it was saved as %+v, and is answered with %+v", own, v)
	}
}
