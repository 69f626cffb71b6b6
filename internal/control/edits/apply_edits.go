package edits

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

// applier brings a draft to a target, by the edits that commands would send. Each step compares the target with the draft as it
// then is, since one edit may change several fields: a retirement lowers the common demand, and a price holds for every model.
type applier struct {
	Editor
	d      *store.Draft
	target *manifest.Cluster
	// was has the models as the cluster had them.
	was map[string]*manifest.Model
	err error // the first; no edit is written after it
}

// run takes the steps in an order in which each finds what it needs. A model must be listed before it gets a demand, a
// version before it gets a catalog, and a demand must follow the load before it gets a floor.
func (a *applier) run() error {
	steps := []func(){a.setLimits, a.setTenants, a.nameDefaultModel, a.startSharing, a.listModels, a.setPipelines, a.setDemands, a.setWorkloads, a.setVersions, a.setCatalogs, a.dropOffers, a.setFloors, a.setPool}
	for _, step := range steps {
		step()
		if a.err != nil {
			return a.err
		}
	}
	a.d.FeedModels()
	return cmp.Or(a.checkPrices(), a.checkDelays())
}

// checkPrices fails if the edits have moved an offer's price to any but the target's. An edit of one model prices an offer for all.
func (a *applier) checkPrices() error {
	was, is, want := catalog.Prices(a.d.Base.Settings.Catalog.Types), catalog.Prices(a.d.Settings().Catalog.Types), a.target.Prices()
	for _, offer := range sets.Sorted(want) {
		if price, listed := is[offer]; listed && price != want[offer] && price != was[offer] {
			return fmt.Errorf("%s would cost both $%.4f and $%.4f an hour: give it the same instance_types and price in every catalog", offer, want[offer].USD(), price.USD())
		}
	}
	return nil
}

// do writes one edit, unless an earlier one has failed.
func (a *applier) do(e Edit) {
	if a.err == nil {
		a.err = a.write(a.d, e)
	}
}

func (a *applier) failf(format string, args ...any) {
	a.err = cmp.Or(a.err, fmt.Errorf(format, args...))
}

// noteSet records a change that no command makes, under the name of the setting that it belongs to.
func (a *applier) noteSet(setting, format string, args ...any) {
	a.d.Change.Set = append(a.d.Change.Set, setting)
	a.d.Note(format, args...)
}

// eachModel visits the target's models, each with the draft's.
func (a *applier) eachModel(visit func(want *manifest.Model, m *store.Model)) {
	wanted := a.target.ModelsByName()
	for i := 0; i < len(a.d.Settings().Models) && a.err == nil; i++ {
		if m := &a.d.Settings().Models[i]; wanted[m.Name] != nil {
			visit(wanted[m.Name], m)
		}
	}
}

// eachModelAlone is eachModel for a step that may change each model's types.
func (a *applier) eachModelAlone(visit func(want *manifest.Model, m *store.Model)) {
	sh := shelve(a.d.EditSettings())
	defer sh.unshelve()
	a.eachModel(func(want *manifest.Model, m *store.Model) { sh.with(m.Name, func() { visit(want, m) }) })
}

func (a *applier) setLimits() {
	s, want := a.d.Settings(), a.target
	a.do(Edit{Budget: store.Unless(want.Budget, s.Budget), Protocol: store.Unless(want.Protocol, s.Protocol), InTime: store.Unless(want.InTime, s.InTimeTarget())})
	if len(s.Pool) > 0 && len(want.Pool) == 0 { // before any rollout, which a fixed pool forbids
		a.do(demandEdit("", want.Demand, 0))
	}
}

// setTenants gives a new tenant no token. One that an apply printed would end in a pipeline's log.
func (a *applier) setTenants() {
	find := func(list []manifest.Tenant, name string) int {
		return slices.IndexFunc(list, func(t manifest.Tenant) bool { return t.Name == name })
	}
	set := func(name string) {
		has := a.d.Settings().DescribeTenants()
		switch is, want := find(has, name), find(a.target.Tenants, name); {
		case want < 0 && is >= 0:
			a.do(Edit{Tenant: &TenantEdit{Name: name, Revoke: true}})
		case want < 0, is >= 0 && len(a.d.Settings().Tenants) <= 1: // the default tenant alone has no weight
		case is < 0 || has[is] != a.target.Tenants[want]:
			a.do(Edit{Tenant: &TenantEdit{Name: name, Add: is < 0, Weight: &a.target.Tenants[want].Weight}})
		}
	}
	for _, t := range slices.Concat(a.d.Settings().DescribeTenants(), a.target.Tenants) {
		if t.Name != config.DefaultTenant {
			set(t.Name)
		}
	}
	set(config.DefaultTenant) // last, since it can be changed only beside another
}

// nameDefaultModel gives an open model the name that its machines run, once the target lists models.
func (a *applier) nameDefaultModel() {
	if !a.d.Settings().Models[0].Open() || len(a.target.Models) == 0 {
		return
	}
	first := &a.target.Models[0]
	err := a.nameOpenModel(a.d, catalog.ModelID{Model: first.Name, Version: first.Weights.Heaviest()})
	a.err = cmp.Or(err, checkDefaultModel(a.d.Settings(), a.target))
	a.was = a.d.Settings().Describe().ModelsByName()
}

// listModels retires the models that the target lacks, and adds those that the draft lacks.
func (a *applier) listModels() {
	wanted, shares := a.target.ModelsByName(), a.target.SumOfShares()
	for _, name := range sets.Sorted(a.was) {
		if wanted[name] == nil {
			a.do(Edit{Retire: name})
		}
	}
	sh := shelve(a.d.EditSettings())
	defer sh.unshelve()
	for i := range a.target.Models {
		want := &a.target.Models[i]
		if a.was[want.Name] != nil || a.err != nil {
			continue
		}
		switch m := a.d.Settings().Model(want.Name); {
		case m == nil:
			e, part := a.rollout(want, a.target.VersionsOf(want)[0]), manifest.Demand{QPS: a.target.Demand.QPS * want.Share / shares}
			e.Rollout.Weight, e.DemandQPS = config.WholeWeight, &cmp.Or(want.Demand, &part).QPS
			sh.with(want.Name, func() { a.do(e) })
		case m.Name != want.Name:
			a.failf("%s is another name of the default model: call it %s", want.Name, m.Name)
		case m.Heaviest().Retired:
			a.failf("%s is being retired: apply the file again once its machines have gone", m.Name)
		}
	}
}

// rollout returns the edit that rolls a version out to its weight in the target, at the file's pace.
func (a *applier) rollout(want *manifest.Model, v manifest.Version) Edit {
	e := &RolloutEdit{
		ModelID: catalog.ModelID{Model: want.Name, Version: v.Name}, Weight: want.Weights[v.Name], Footprint: store.Footprint{MemoryGB: v.MemoryGB},
		Canary: rollout.WeightOf(*cmp.Or(want.Canary, new(rollout.DefaultCanary))), Bake: *cmp.Or(want.Bake, new(rollout.DefaultBake)), settings: &v.ModelSettings,
	}
	if isOwn := v.Catalog != &a.target.Catalog; isOwn && a.d.Settings().Model(want.Name) == nil {
		e.Catalog = v.Catalog
	}
	return Edit{Rollout: e}
}

// demandEdit sets a demand. One that is to follow the load starts from the present rate, if there is one.
func demandEdit(model string, want manifest.Demand, presentQPS float64) Edit {
	e := Edit{Model: model, Auto: want.Auto, DemandQPS: &want.QPS}
	if want.Auto && presentQPS > 0 {
		e.DemandQPS = &presentQPS
	}
	return e
}

func (a *applier) setDemands() {
	if s, c := a.d.Settings(), a.target; !s.SharesMachines && len(c.Models) > 0 && c.SumOfShares() == 0 && !s.IsStage(&s.Models[0]) { // see ShareOf
		first := &c.Models[0]
		c.Demand, first.Demand, first.Share = *first.Demand, nil, cmp.Or(s.Models[0].GivenShare, 1)
	}
	present, reshared := a.d.Settings().CommonDemand(), false
	a.eachModel(func(want *manifest.Model, m *store.Model) {
		t := a.d.Settings().TrafficOf(m)
		if want.Demand != nil && (m.Share > 0 || !manifest.Same(*want.Demand, store.DirectDemand(t))) {
			a.do(demandEdit(m.Name, *want.Demand, t.DirectQPS()))
		}
	})
	a.eachModel(func(want *manifest.Model, m *store.Model) {
		reshared = reshared || (want.Demand == nil && want.Share != a.d.Settings().ShareOf(m))
	})
	if reshared {
		a.setShares()
	}
	s, common := a.d.Settings(), demandEdit("", a.target.Demand, present.QPS)
	switch {
	case !reshared && manifest.Same(a.target.Demand, s.CommonDemand()):
	case s.FirstSharer() == nil && !s.SharesMachines:
		a.do(common)
	default:
		a.editSharedDemand(a.d, &common)
		a.d.Change.Set = append(a.d.Change.Set, common.settings(s)...)
	}
}

// setShares gives each model that has a share that part of a demand of 1, which editSharedDemand then scales.
func (a *applier) setShares() {
	total := a.target.SumOfShares()
	a.eachModel(func(want *manifest.Model, m *store.Model) {
		if want.Demand != nil {
			return
		}
		if m.Share == 0 {
			a.d.Change.Set = append(a.d.Change.Set, store.DemandSetting+suffix(m))
		}
		m = a.d.EditModel(m.Name)
		m.Share, m.GivenShare = want.Share/total, want.Share
		a.d.EditTraffic(m).DemandQPS = m.Share
	})
	a.d.EditSettings().SharedQPS = 1
	a.d.Note("the models' shares set")
}

func (a *applier) setWorkloads() {
	set := func(m *store.Model, want catalog.Workload) {
		if manifest.Same(store.PlainWorkload(a.d.Settings().TrafficOf(m)), want) {
			return
		}
		t := a.d.EditTraffic(m)
		if t.Direct != nil { // FeedModels adds the pipelines' calls to the new classes
			t.Direct = &catalog.Workload{Classes: want.Classes, GapCV: want.GapCV}
			want.Classes, want.GapCV = t.DeclaredWorkload().Classes, t.DeclaredWorkload().GapCV
		}
		planned := want
		if isNew := m.Traffic != nil && a.was[m.Name] == nil; isNew || t.Declared == nil { // nothing has been measured
			t.Workload = want
		}
		planned.Delay = want.Delay.AtLeast(t.Workload.Delay)
		t.SetPlanned(planned)
		t.Declared = &want
		a.noteSet(store.WorkloadSetting+suffix(m), "%s set", store.WorkloadSetting+suffix(m))
	}
	set(&a.d.Settings().Pooled()[0], a.target.Workload(nil))
	a.eachModel(func(want *manifest.Model, m *store.Model) { set(m, a.target.Workload(want)) })
}

// checkDelays comes last, since a file may change a workload and the catalog that serves it together.
func (a *applier) checkDelays() error {
	s := a.d.Settings()
	for _, m := range s.Pooled() {
		if !slices.Contains(a.d.Change.Set, store.WorkloadSetting+suffix(&m)) || m.Heaviest().Retired {
			continue
		}
		p := s.PoolSettings(&m, m.Heaviest().Tag)
		if err := plan.CheckDelay(p.Lasting(), p.DeclaredWorkload()); err != nil {
			return err
		}
	}
	return nil
}

// isRolledBack reports whether the target has a model's weights only because they are what the leader has rolled back.
func (a *applier) isRolledBack(want *manifest.Model, m *store.Model) bool {
	was := a.was[m.Name]
	return was != nil && maps.Equal(was.Weights, want.Weights) && !maps.Equal(want.Weights, m.Aims())
}

func (a *applier) setVersions() {
	a.eachModelAlone(func(want *manifest.Model, m *store.Model) {
		versions := map[string]manifest.Version{}
		for _, v := range a.target.VersionsOf(want) {
			versions[v.Name] = v
		}
		switch {
		case maps.Equal(want.Weights, m.Aims()), a.isRolledBack(want, m):
		case m.RollsBackTo(want.Weights):
			a.do(Edit{Rollback: &RollbackEdit{Model: m.Name}})
		default:
			name, err := m.VersionToRoll(want.Weights)
			a.err = err
			a.do(a.rollout(want, cmp.Or(versions[name], manifest.Version{Name: name})))
		}
	})
	a.eachModel(a.setVersionDemands)
	a.eachModel(a.setShadows)
	a.eachModel(a.setFootprint)
	a.eachModel(a.setModelSettings)
	a.eachModel(a.setPace)
}

// setPace saves how later versions are to be rolled out. It leaves a rollout that is under way as it is.
func (a *applier) setPace(want *manifest.Model, m *store.Model) {
	if !reflect.DeepEqual(m.Canary, want.Canary) || !reflect.DeepEqual(m.Bake, want.Bake) {
		m = a.d.EditModel(m.Name)
		m.Canary, m.Bake = want.Canary, want.Bake
		a.noteSet(store.ModelSetting+m.Name, "%s's canary and bake set, from its next version on", m.Name)
	}
}

func (a *applier) setVersionDemands(want *manifest.Model, m *store.Model) {
	demands := map[string]float64{}
	for _, v := range m.Versions {
		demands[v.Version] = 0
	}
	var unlisted []manifest.Version
	for _, v := range a.target.VersionsOf(want) {
		if m.Version(v.Name) == nil {
			unlisted = append(unlisted, v)
		} else {
			demands[v.Name] = v.DemandQPS
			a.setShadow(m.Name, v)
		}
	}
	for _, name := range sets.Sorted(demands) {
		if m.Version(name).DemandQPS != demands[name] {
			a.do(Edit{Model: m.Name + "/" + name, DemandQPS: new(demands[name])})
		}
	}
	for _, v := range unlisted { // last, since each unlists the versions that nothing wants
		a.addWeightless(want, v)
	}
}

// addWeightless lists a version that only the queries which name it will get. No weight moves, so it needs no rollout.
func (a *applier) addWeightless(want *manifest.Model, v manifest.Version) {
	if a.err == nil {
		a.err = checkNoStrays(a.d)
	}
	if a.err == nil {
		a.err = a.AddVersion(a.d, want.Name, a.rollout(want, v).Rollout)
	}
	if a.err == nil {
		a.d.EditModel(want.Name).Version(v.Name).Dark = true
		a.noteSet(store.ModelSetting+want.Name, "%s/%s added, with no weight", want.Name, v.Name)
	}
	if v.DemandQPS > 0 {
		a.do(Edit{Model: want.Name + "/" + v.Name, DemandQPS: &v.DemandQPS})
	}
	a.setShadow(want.Name, v)
}

func (a *applier) setFootprint(want *manifest.Model, m *store.Model) {
	if err := checkSharedEdit(a.d.Settings(), &Edit{Rollout: &RolloutEdit{Footprint: store.Footprint{MemoryGB: want.MemoryGB, MinZones: want.MinZones}}}); err != nil {
		a.failf("%s: %w", m.Name, err)
	}
	for _, asked := range a.target.VersionsOf(want) {
		if v := m.Version(asked.Name); v.MemoryGB != asked.MemoryGB {
			a.failf("%s is loaded with a size of %v GB: another size needs another version", m.ID(v), v.MemoryGB)
		}
	}
	if zones := max(1, want.MinZones); zones != max(1, m.MinZones) {
		a.d.EditModel(m.Name).MinZones = zones
		a.noteSet(store.ModelSetting+m.Name, "%s to serve from %d zones", m.Name, zones)
	}
}

func (a *applier) setCatalogs() {
	s := a.d.EditSettings()
	if pool := &s.Pooled()[0]; s.SharesMachines || pool.Open() {
		a.setCatalog("", pool, &pool.Versions[0], a.target.Catalog)
		return
	}
	if first := &s.Models[0]; !manifest.Same(s.CatalogOf(first, first.Heaviest()), a.target.Catalog) {
		shareOffers(s, &a.target.Catalog, &a.d.Base.Settings) // so a new price or quota needs no edit for each model
	}
	a.eachModelAlone(func(want *manifest.Model, m *store.Model) {
		versions := a.target.VersionsOf(want)
		if a.isRolledBack(want, m) {
			versions = append(versions, a.standIns(m, versions[0])...)
		}
		for _, v := range versions {
			a.setCatalog(m.Name+"/"+v.Name, m, m.Version(v.Name), *v.Catalog)
		}
	})
}

// dropOffers takes the offers that the file no longer has from the versions that it doesn't name, to which a rollback may return.
func (a *applier) dropOffers() {
	before, offered := &a.d.Base.Settings, catalog.Prices(a.target.Catalog.Types)
	if before.SharesMachines {
		return
	}
	a.eachModel(func(want *manifest.Model, _ *store.Model) {
		for _, v := range a.target.VersionsOf(want) {
			maps.Copy(offered, catalog.Prices(v.Catalog.Types))
		}
	})
	changes := map[string]succession{}
	a.eachModel(func(want *manifest.Model, m *store.Model) {
		was, heir := before.Model(m.Name), m.Version(want.Weights.Heaviest())
		if m.Traffic == nil { // the default model may have had no name
			was = before.Model("")
		}
		if was == nil || heir == nil {
			return
		}
		change := succession{dropped: notAmong(offered, typesOf(before, was)), heirs: a.d.Settings().CatalogOf(m, heir).Types}
		for _, v := range m.Versions {
			changes[v.Tag] = change
		}
	})
	a.succeed(a.d, changes)
}

// standIns returns the versions that serve in place of one that was rolled back, and that have had the same catalog so far.
func (a *applier) standIns(m *store.Model, asked manifest.Version) (versions []manifest.Version) {
	s := a.d.Settings()
	for _, name := range sets.Sorted(m.Aims()) {
		if manifest.Same(s.CatalogOf(m, m.Version(name)), s.CatalogOf(m, m.Version(asked.Name))) {
			versions = append(versions, manifest.Version{Name: name, Catalog: asked.Catalog})
		}
	}
	return versions
}

// setCatalog gives a version the profiles of a catalog. The rest of a catalog, such as its name, is the whole cluster's.
func (a *applier) setCatalog(id string, m *store.Model, v *store.ModelVersion, profiles catalog.Catalog) {
	want, has := a.target.Catalog, a.d.Settings().CatalogOf(m, v)
	want.Features, want.Bytes, want.Types = profiles.Features, profiles.Bytes, slices.Clone(profiles.Types)
	want.SetPrices(catalog.Prices(a.target.Catalog.Types)) // or a catalog that a command gave would bring the old ones back
	for i := range want.Types {
		if t := has.Type(want.Types[i].Name); t != nil {
			want.Types[i].Whole = t.Whole
		}
	}
	if !manifest.Same(has, want) {
		a.do(Edit{Model: id, Catalog: &want})
	}
}

func (a *applier) setFloors() {
	set := func(model string, t *store.Traffic, floors []manifest.Floor) {
		has, want := t.Floors, manifest.Scheduled(floors)
		for _, f := range has {
			if _, stays := want.Find(f.Name); !stays && t.Auto {
				a.do(Edit{Model: model, RemoveFloor: f.Name})
			}
		}
		for _, f := range want {
			if old, _ := has.Find(f.Name); !old.Equal(f) {
				a.do(Edit{Model: model, Floor: &f})
			}
		}
	}
	if s := a.d.Settings(); s.DefaultStandsAlone() {
		a.setFloorsOfBoth()
	} else {
		set("", &s.Traffic, a.target.Floors)
	}
	a.eachModel(func(want *manifest.Model, m *store.Model) {
		if m.Traffic != nil {
			set(m.Name, m.Traffic, want.Floors)
		}
	})
}

// setFloorsOfBoth sets the file's floors and the default model's own, which are kept in one list. No command sets the former then.
func (a *applier) setFloorsOfBoth() {
	has, own := a.d.Settings().Describe().At(a.Time()), a.target.Models[0].Floors
	if manifest.Same(has.Floors, a.target.Floors) && manifest.Same(has.Models[0].Floors, own) {
		return
	}
	if (len(a.target.Floors) > 0 && !has.Demand.Auto) || (len(own) > 0 && !a.d.Settings().Auto) {
		a.failf("%w", errFloorNeedsAuto)
	}
	floors := manifest.Scheduled(a.target.Floors)
	for i := range floors {
		floors[i].Common = true
	}
	floors = append(floors, manifest.Scheduled(own)...)
	for _, f := range slices.Concat(a.d.Settings().Floors, floors) {
		a.d.Change.Set = append(a.d.Change.Set, store.FloorSetting+f.Name)
	}
	a.d.EditSettings().Floors = floors
	a.d.Note("the floors set")
}

// setPool has what depends on both the catalog and the demand.
func (a *applier) setPool() {
	s, want := a.d.EditSettings(), a.target
	a.do(Edit{InsureZone: store.Unless(want.InsureZone, s.InsureZone)})
	switch {
	case a.err != nil, maps.Equal(s.Pool, want.Pool):
	case s.DemandQPS > 0 || !s.Models[0].Open():
		a.err = errors.New("a fixed pool can't go with the demand or the versions that the cluster has been given")
	default:
		s.Pool, a.err = want.Pool, plan.CheckPool(s.AsPool().Lasting(), s.DeclaredWorkload(), s.Budget, want.Pool)
		a.noteSet(store.DemandSetting, "the fixed pool set to %v", s.Pool)
	}
}
