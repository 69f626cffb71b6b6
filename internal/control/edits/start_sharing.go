package edits

import (
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// A running cluster begins to share its machines when a file gives its models their sizes. One version makes its pools into one.
// The machines that it has can't load other models, so they become strays of that pool: each serves its own version until shared
// machines hold that, and is then released.

// startSharing writes that version into the draft, if the target calls for it.
func (a *applier) startSharing() {
	sized := slices.ContainsFunc(a.target.Models, func(m manifest.Model) bool { return m.MemoryGB > 0 })
	if a.d.Settings().SharesMachines || !sized {
		return
	}
	if err := a.checkStartOfSharing(); err != nil {
		a.failf("the models can't begin to share machines: %w", err)
		return
	}
	s := a.d.EditSettings()
	common := s.Traffic
	common.DemandQPS, common.Auto = totalDemand(s), a.target.Demand.Auto
	common.Piped = pool.Piped{} // which is the default model's
	a.eachModel(a.sizeModel)
	s.Traffic, s.SharesMachines, s.Speeds, s.Corrections, s.Retiring = common, true, nil, nil, nil
	s.Catalog.Types = slices.Clone(a.target.Catalog.Types)
	for _, m := range a.d.Find(func(store.Machine) bool { return true }) {
		m.Type, m.Stray = store.PlainType(m.Type), !m.Own
		a.d.Move(m, m.Stage, "to be replaced by shared machines")
	}
	a.noteSet(store.DemandSetting, "the models share machines from now on")
}

func (a *applier) checkStartOfSharing() error {
	s, wanted := a.d.Settings(), a.target.ModelsByName()
	if a.d.Base.InStage(store.Requested)+a.d.Base.InStage(store.Booting) > 0 || a.d.Base.Rebuilding {
		return errors.New("machines are on their way: apply the file again once they serve")
	}
	for i := range s.Models {
		switch m := &s.Models[i]; {
		case wanted[m.Name] == nil:
			return fmt.Errorf("the file lacks %s: retire it first, and wait for its machines to go", m.Name)
		case m.Rollout.Active():
			return fmt.Errorf("%s is in a rollout: apply the file again once that has ended", m.Name)
		case m.FeaturesInUse() != a.target.Catalog.Features:
			return fmt.Errorf("%s takes %d features, and the one catalog has %d", m.Name, m.FeaturesInUse(), a.target.Catalog.Features)
		}
	}
	for _, name := range sets.Sorted(a.TypesInUse(a.d.Base)) {
		if a.target.Catalog.Type(store.PlainType(name)) == nil {
			return fmt.Errorf("the catalog must keep the type %s until its machines have been replaced", store.PlainType(name))
		}
	}
	const overFloor = 1.2 // about what a shared pool costs
	floor, _ := plan.Floor(&a.target.Catalog, s.DeclaredWorkload(), totalDemand(s))
	spent := a.d.Base.Version.Spend
	if both := spent.USD() + overFloor*floor.USD(); spent > 0 && both > s.Budget.USD() {
		return fmt.Errorf("the old machines serve until the shared ones do, which needs a budget of about $%.2f an hour meanwhile", both)
	}
	return nil
}

// totalDemand returns the demands of models that have machines of their own, in queries of the default one's size.
func totalDemand(s *store.Settings) (qps float64) {
	for i := range s.Models {
		t := s.TrafficOf(&s.Models[i])
		qps += t.DemandQPS * t.Workload.MeanSize() / s.Workload.MeanSize()
	}
	return qps
}

// sizeModel makes a model one that shares machines.
func (a *applier) sizeModel(want *manifest.Model, m *store.Model) {
	t := *a.d.Settings().TrafficOf(m)
	t.Auto, t.Floors = false, nil
	m = a.d.EditModel(m.Name)
	m.Traffic, m.HoldQPS = &t, 0
	for i := range m.Versions {
		v := &m.Versions[i]
		v.Tag, v.MemoryGB, v.Profiled = m.ID(v), want.MemoryGB, false
		v.Settings = wire.ModelSettings{PerRow: wire.UnknownRows} // they were in its own machines' URL
	}
	for _, asked := range a.target.VersionsOf(want) {
		if v := m.Version(asked.Name); v != nil {
			v.MemoryGB, v.Settings = asked.MemoryGB, asked.ModelSettings
		}
	}
}
