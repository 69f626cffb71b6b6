package controller

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

func (r *rig) catalogOf(name string) *catalog.Catalog {
	c := r.initial.Describe().Catalog
	c.Types = slices.DeleteFunc(slices.Clone(c.Types), func(t catalog.Type) bool { return t.Name != name })
	return &c
}

func TestNoVersionRentsATypeThatItsCatalogDropped(t *testing.T) {
	t.Parallel()
	second := modelsFile.with("version: v1", "version: v2", "{name: ads}", "{name: ads, version: '2', canary: 0}")
	for name, drop := range map[string]func(*rig){
		"by the cluster's catalog": func(r *rig) { r.change(edits.Edit{Catalog: r.catalogOf("dear")}) },
		"by each model's": func(r *rig) {
			r.change(edits.Edit{Model: "ads", Catalog: r.catalogOf("dear")})
			r.expect(r.described().Catalog.Type("cheap") != nil, "another model's catalog reached the default model")
			r.change(edits.Edit{Model: "search", Catalog: r.catalogOf("dear")})
		},
		"by a file": func(r *rig) { r.apply(second.with("- {name: cheap", "# {name: cheap")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := foundedFrom(t, modelsFile)
			all := func(p rollout.Phase) func() bool {
				return func() bool {
					return r.model("search").Rollout.Phase == p && r.model("ads").Rollout.Phase == p && r.steady()
				}
			}
			r.apply(second)
			r.await("the rollouts", 5*time.Minute, all(rollout.Done))
			drop(r)
			r.await("the dropped type's end", 5*time.Minute, func() bool { return r.steady() && len(r.rented("cheap")) == 0 })
			for _, model := range []string{"search", "ads"} {
				r.change(edits.Edit{Rollback: &edits.RollbackEdit{Model: model}})
			}
			r.await("the rollbacks", 5*time.Minute, func() bool {
				r.expect(len(r.rented("cheap")) == 0, "the dropped type was rented again")
				return all(rollout.RolledBack)()
			})
		})
	}
}

func TestACatalogDropsATypeThatOnlyAnEarlierVersionHas(t *testing.T) {
	r, next := foundedFrom(t, modelsFile), rolloutOf("search/v2")
	next.Rollout.Catalog = r.catalogOf("dear")
	r.change(next)
	r.await("the rollout", 5*time.Minute, func() bool { return r.model("search").Rollout.Phase == rollout.Done && r.steady() })
	r.change(edits.Edit{Catalog: r.catalogOf("dear")})
	m := r.model("search")
	has := r.leader().Config().Settings.CatalogOf(m, m.Version("v1"))
	r.expect(slices.Equal(has.TypeNames(), []string{"dear"}), "a rollback would rent %v", has.TypeNames())
}

func TestAFileDropsATypeThatOnlyAnEarlierVersionHas(t *testing.T) {
	for name, budget := range map[string]string{"and nothing else": "hour: 100", "beside another change": "hour: 99"} {
		t.Run(name, func(t *testing.T) {
			r := foundedFrom(t, modelsFile)
			for _, id := range []string{"search/v2", "ads/2"} {
				next := rolloutOf(id)
				next.Rollout.Catalog = r.catalogOf("dear")
				r.change(next)
				r.await("the rollout", 5*time.Minute, func() bool { return r.model(next.Rollout.Model).Rollout.Phase == rollout.Done && r.steady() })
			}
			r.apply(modelsFile.with("version: v1", "version: v2", "{name: ads}", "{name: ads, version: '2'}", "- {name: cheap", "# {name: cheap", "hour: 100", budget))
			r.RunFor(10 * time.Second)
			for _, offered := range r.saved().Catalog.Types {
				r.expect(store.PlainType(offered.Name) != "cheap", "a rollback would rent %s", offered.Name)
			}
		})
	}
}

func TestTheClustersCatalogLeavesAModelItsOwnProfiles(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	own := r.catalogOf("cheap")
	own.Types[0].Curve = catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 1000, Time: 50 * time.Millisecond}}
	r.change(edits.Edit{Model: "ads", Catalog: own})
	r.change(edits.Edit{Catalog: r.catalogOf("dear")})
	ads := r.model("ads")
	has := r.leader().Config().Settings.CatalogOf(ads, ads.Heaviest())
	r.expect(slices.Equal(has.TypeNames(), []string{"cheap"}), "ads has %v", has.TypeNames())
}

func TestACatalogThatASharedModelCouldNotLiveWithIsRefused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := foundedFrom(t, sharedFile.with("boot: 4s", "boot: 4s, zones: [a, b]", "boot: 3s", "boot: 3s, zones: [a, b]", "[[1, 1], [1000, 101]]", "[[1, 40], [1000, 101]]"))
	urgent := rolloutOf("feed/1")
	urgent.DemandQPS, urgent.Rollout.Footprint, urgent.Rollout.Deadline = new(5.0), store.Footprint{MemoryGB: 1, MinZones: 2}, 35*time.Millisecond
	r.change(urgent)
	r.change(edits.Edit{DemandQPS: new(20000.0)})
	r.await("machines of both types", 5*time.Minute, r.steady)
	for want, dropped := range map[string]func(catalog.Type) bool{
		"feed can't serve from 2 zones":       func(t catalog.Type) bool { return t.Zone == "b" },
		"no type can meet a deadline of 35ms": func(t catalog.Type) bool { return t.Family() == "dear" },
	} {
		next := r.described().Catalog
		next.Types = slices.DeleteFunc(slices.Clone(next.Types), dropped)
		_, err := r.try(edits.Edit{Catalog: &next}, true)
		r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), want), "got %v, want %s", err, want)
	}
}

// An earlier release saved such settings once a retiring type had gone.
func TestACutIsSavedAndMetWhateverIsWrongWithTheSettings(t *testing.T) {
	r := foundedFrom(t, sharedFile)
	d := store.NewDraft(r.leader().Config())
	for _, name := range []string{"search", "ads"} {
		d.EditModel(name).MinZones = 3
	}
	w := &d.EditTraffic(r.model("ads")).Workload
	w.Classes = slices.Clone(w.Classes)
	w.Classes[0].Deadline = time.Millisecond
	d.Note("a type has left the catalog")
	r.leader().leader.propose(d.Finish(), func(_ any, err error) { r.must(err) })
	r.await("the faulty settings", time.Second, func() bool { return r.leader().Config().Settings.Check() != nil })

	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	mended := rolloutOf("search/v2")
	mended.Rollout.MinZones = 1
	r.change(mended)
	r.apply(sharedFile.with("hour: 100", "hour: 3"), "models.ads.classes", "models.ads.min_zones", "models.search.version", "tenants.web")
	r.await("the file's cut", 10*time.Second, func() bool { return r.billed <= 3*catalog.Dollar })
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("the command's cut", 10*time.Second, func() bool { return r.billed == 0 })
}
