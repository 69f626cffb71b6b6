package controller

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

// obey has machines carry out their orders at once. The version "bad" never loads.
func (f *fakeFleet) obey(orders []config.Order) {
	for _, o := range orders {
		h := wire.Holdings{Order: o.Order}
		for _, w := range o.Versions {
			if w.Version == "bad" {
				h.Failed = append(h.Failed, wire.LoadFailure{Wanted: w, Reason: "no such file"})
			} else if isHeld := func(m wire.Model) bool { return m.Name == w.Name && m.Version == w.Version }; w.Version != f.unloadable ||
				slices.ContainsFunc(f.holdings[o.Machine].Held, isHeld) {
				h.Held = append(h.Held, wire.Model{Name: w.Name, Version: w.Version})
			}
		}
		f.holdings[o.Machine] = h
	}
}

// finishLoads has each machine carry out its latest order again.
func (f *fakeFleet) finishLoads() {
	for name, h := range f.holdings {
		f.obey([]config.Order{{Machine: name, Order: h.Order}})
	}
}

// sharing returns a rig whose models m0, m1, ... have 1 GB each, and share machines of 8 GB.
func sharing(t tester, models int, demand float64) *rig {
	s := withoutReserve(settings(5000, demand))
	for i := range s.Catalog.Types {
		s.Catalog.Types[i].MemoryGB = 8
	}
	first := make([]store.ModelShare, models)
	for i := range first {
		first[i] = store.ModelShare{ModelID: catalog.ModelID{Model: fmt.Sprint("m", i), Version: "1"}, Share: 1 / float64(i+1), Footprint: store.Footprint{MemoryGB: 1}}
	}
	s.ListModels(first)
	return ready(t, s)
}

func (r *rig) copiesOf(id string) int {
	return r.leader().Config().Rating.Versions[id].Healthy.Machines()
}

// ratedForAll reports whether every model is rated for its demand, but for the slack in its rating.
func (r *rig) ratedForAll() bool {
	c := r.leader().Config()
	return r.steady() && !slices.ContainsFunc(c.Settings.Models, func(m store.Model) bool { return c.ModelRating(&m) < (1-2*ratingSlack)*m.Traffic.DemandQPS })
}

func TestASharedPoolRenewsAModelWithoutRenting(t *testing.T) {
	t.Parallel()
	r := sharing(t, 10, 1000)
	r.expect(r.ratedForAll(), "the first pool doesn't hold its models")
	r.change(edits.Edit{Budget: new(r.latest().Spend)})
	rented := r.count(cloud.Rented)
	phase := func(p rollout.Phase) func() bool { return func() bool { return r.model("m0").Rollout.Phase == p } }

	r.change(canaryOf("m0/2", config.WholeWeight/10, 5*time.Second))
	r.await("the rollout", 20*time.Second, phase(rollout.Done))
	r.await("the old version's end", 5*time.Second, func() bool { return r.copiesOf("m0/1") == 0 })
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.await("the rollback", 10*time.Second, phase(rollout.RolledBack))

	r.change(rolloutOf("m0/bad"))
	r.await("the end of a version that can't load", 10*time.Second, phase(rollout.RolledBack))
	r.expect(strings.Contains(r.model("m0").Rollout.Cause, "no such file"), "the cause is %q", r.model("m0").Rollout.Cause)
	r.expect(r.count(cloud.Rented) == rented, "machines were rented")
	r.await("every model's rating", time.Second, r.ratedForAll)
}

func TestASharedPoolFollowsItsModelsDemandsAndSizes(t *testing.T) {
	t.Parallel()
	r := sharing(t, 20, 2000)
	r.change(edits.Edit{DemandQPS: new(20.0)})
	r.await("the smaller pool", time.Minute, func() bool {
		for i := range 20 {
			r.expect(r.copiesOf(fmt.Sprintf("m%d/1", i)) >= 2, "m%d lost a copy that it needs", i)
		}
		return r.steady() && len(r.pool) <= 8
	})

	added := rolloutOf("new/1")
	added.DemandQPS, added.Rollout.MemoryGB = new(1500.0), 6
	r.change(added)
	r.await("the new model", 3*time.Minute, r.ratedForAll)
	r.change(edits.Edit{Retire: "new"})
	r.await("its retirement", 3*time.Minute, func() bool { return r.model("new") == nil && r.ratedForAll() && len(r.pool) <= 8 })
}

func TestASharedPoolOutlastsANewCatalogAndARestore(t *testing.T) {
	t.Parallel()
	r := sharing(t, 10, 1000)
	next := r.initial.Catalog
	next.Types = slices.Clone(next.Types[:1])
	r.change(edits.Edit{Catalog: &next})
	r.await("the new type", 5*time.Minute, func() bool { return r.ratedForAll() && len(r.rented("cheap")) == 0 })

	released := r.count(cloud.Released)
	r.restoreAll(r.leader().Snapshot())
	r.await("the rebuilt pool", time.Minute, func() bool { return r.ratedForAll() && r.latest().Number > 1<<40 && !r.leader().Config().Rebuilding })
	r.expect(r.count(cloud.Released) == released, "the restore released machines")
}

func TestBadChangesOfASharedPoolSayWhy(t *testing.T) {
	t.Parallel()
	r := sharing(t, 3, 500)
	sized := func(id string, f store.Footprint) edits.Edit {
		e := rolloutOf(id)
		e.Rollout.Footprint, e.DemandQPS = f, new(10.0)
		return e
	}
	for want, e := range map[string]edits.Edit{
		"needs its size":              sized("new/1", store.Footprint{}),
		"must be over 0":              sized("m1/2", store.Footprint{MemoryGB: -1}),
		"no type has room":            sized("m1/2", store.Footprint{MemoryGB: 9}),
		"can't serve from 2 zones":    sized("m1/2", store.Footprint{MinZones: 2}),
		"the name of the shared pool": sized("larkspur/1", store.Footprint{MemoryGB: 1}),
		"needs memory_gb":             {Catalog: new(settings(1, 1).Catalog)},
		"for all of them":             {Model: "m1", Auto: true},
		"needs a rate":                {DemandQPS: new(0.0)},
		"default model can't":         {Retire: "m0"},
	} {
		_, err := r.try(e, false)
		r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), want), "got %v, want %s", err, want)
	}
	_, err := r.try(edits.Edit{DemandQPS: new(1.0)}, true)
	r.must(err)
}

func BenchmarkIdleRoundOfASharedPool(b *testing.B) {
	r := sharing(b, store.MaxModels, 200_000)
	l := r.leader().leader
	r.RunFor(10 * time.Second)
	for b.Loop() {
		l.round()
		if l.busy {
			b.Fatal("the round was not idle")
		}
	}
}
