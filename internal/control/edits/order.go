package edits

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

// An edit can be delayed or retried, and so arrive after one that was sent later. To keep it from undoing that one, an
// edit names its base: the latest version at the time that it was sent. Each version remembers when an operator last
// set each setting, and an edit is refused if one of its settings, or one that doesn't commute with them (commute.go), was set after
// its base. The versions that the leader saves by itself, several a second, conflict with nothing.

// ErrConflict is wrapped by the error of an edit whose base is out of date. Nothing was saved.
var ErrConflict = errors.New("nothing was saved, so as not to undo a later change")

// conflict says which setting an edit would have undone.
type conflict struct {
	setting     string
	setIn, base uint64
}

func (c conflict) Error() string {
	return fmt.Sprintf("%v: version %d set the %s, and this change is based on version %d", ErrConflict, c.setIn, c.setting, c.base)
}

func (conflict) Unwrap() error { return ErrConflict }

// settings names what the edit sets, in a state with these settings.
func (e *Edit) settings(s *store.Settings) (names []string) {
	add := func(is bool, name string) {
		if is {
			names = append(names, name)
		}
	}
	m, v, _ := findModel(s, catalog.ParseModelID(e.For())) // an edit for a model that isn't there is refused, or adds it
	of := suffix(m)
	if p := e.pipelineOf(s); p != nil {
		of = store.ForModel + p.Name
	} else if m == nil && e.Rollout != nil && !s.Models[0].Open() {
		of = store.ForModel + e.Rollout.Model
	} else if s.SharesMachines && e.For() == "" { // it is for the whole pool
		of = ""
	}
	add(e.Apply != nil, store.FileSetting)
	add(e.Budget != nil, store.BudgetSetting)
	add(e.InTime != nil, store.InTimeSetting)
	add(e.InsureZone != nil, store.InsureZoneSetting)
	add(e.Protocol != nil, store.ProtocolSetting)
	add(e.Workload != nil, store.WorkloadSetting+of)
	add(e.RemoveFloor != "", store.FloorSetting+e.RemoveFloor+of)
	add(e.ConfirmRestore, store.ConfirmationSetting)
	if e.AcceptConfig != nil {
		add(true, store.ConfigSetting+e.AcceptConfig.String())
	}
	add(e.Members != nil, store.MembersSetting)
	add(e.Drain != "", store.WorkerSetting+e.Drain)
	add(e.Undrain != "", store.WorkerSetting+e.Undrain)
	add(e.RemoveDispatcher != "", store.DispatcherSetting+e.RemoveDispatcher)
	if v != nil {
		add(e.DemandQPS != nil, store.DemandSetting+store.ForModel+m.ID(v))
	} else {
		add(e.DemandQPS != nil || e.Auto, store.DemandSetting+of)
	}
	if e.Floor != nil {
		names = append(names, store.FloorSetting+e.Floor.Name+of)
	}
	if e.Tenant != nil {
		names = append(names, store.TenantSetting+e.Tenant.Name)
	}
	if e.Catalog != nil {
		names = append(names, store.CatalogSetting+of)
		if m != nil && !m.Open() {
			names = append(names, store.ProfilesSetting+store.ForModel+m.ID(cmp.Or(v, m.Heaviest())))
		}
		for _, t := range e.Catalog.Types {
			names = append(names, store.PriceSetting+t.Name)
		}
	}
	for _, machineType := range sets.Sorted(e.Prices) {
		names = append(names, store.PriceSetting+store.PlainType(machineType))
	}
	return append(names, e.modelSettings(s)...)
}

// pricesInstanceTypes reports whether an edit has a price for a type that has instance types. Which ones it is for depends on
// every model's versions, since a model that lacks the type leaves the price to the others.
func (e *Edit) pricesInstanceTypes(s *store.Settings) bool {
	priced := sets.Sorted(e.Prices)
	if e.Catalog != nil {
		priced = append(priced, e.Catalog.TypeNames()...)
	}
	return slices.ContainsFunc(s.Catalog.Types, func(t catalog.Type) bool {
		return len(t.InstanceTypes) > 0 && slices.ContainsFunc(priced, func(name string) bool { return store.PlainType(name) == store.PlainType(t.Name) })
	})
}

// suffix returns what follows the name of a setting of the model, which may be nil.
func suffix(m *store.Model) string {
	if m == nil || m.Traffic == nil {
		return ""
	}
	return store.ForModel + m.Name
}

// modelSettings names what a rollout, a rollback or a retirement sets.
func (e *Edit) modelSettings(s *store.Settings) (names []string) {
	var id catalog.ModelID
	switch {
	case e.Rollout != nil:
		id = e.Rollout.ModelID
	case e.Rollback != nil:
		id.Model = e.Rollback.Model
	case e.Retire != "":
		id = catalog.ParseModelID(e.Retire)
	default:
		return nil
	}
	m := s.Model(id.Model)
	if m != nil {
		id.Model = m.Name
	}
	names = []string{store.ModelSetting + id.Model}
	if e.Rollout != nil && e.Rollout.Catalog != nil {
		names = append(names, store.ProfilesSetting+store.ForModel+id.String())
		for _, t := range e.Rollout.Catalog.Types {
			if len(t.InstanceTypes) > 0 { // or else it takes the offer as it finds it
				names = append(names, store.PriceSetting+t.Name)
			}
		}
	}
	if m == nil || e.Retire == "" {
		return names
	}
	for i := range m.Versions { // it discards all that was set for what it retires
		if v := &m.Versions[i]; id.Version == "" || id.Version == v.Version {
			names = append(names, store.DemandSetting+store.ForModel+m.ID(v), store.ProfilesSetting+store.ForModel+m.ID(v))
		}
	}
	if id.Version == "" && m.Traffic != nil {
		names = append(names, store.DemandSetting+suffix(m), store.WorkloadSetting+suffix(m))
		for _, floor := range m.Traffic.Floors {
			names = append(names, store.FloorSetting+floor.Name+suffix(m))
		}
	}
	return names
}

// anySetSince returns a conflict if an operator has set any of some settings, or a related one, after a version. A restore since the
// base conflicts with every one, and so does a restart on disks that may be old.
func anySetSince(s *store.State, names []string, base uint64) error {
	if doubted := s.MayLackChangesBefore(); doubted > base {
		return conflict{store.AnySetting, doubted, base}
	}
	var related error // which is named only if none of the settings themselves has been set
	for _, set := range sets.Sorted(s.SetIn) {
		switch {
		case s.SetIn[set] <= base:
		case slices.Contains(names, set):
			return conflict{set, s.SetIn[set], base}
		case related == nil && slices.ContainsFunc(names, func(name string) bool { return conflicts(&s.Settings, name, set) }):
			related = conflict{set, s.SetIn[set], base}
		}
	}
	return related
}

// checkBase refuses an edit that could undo what an operator has set since its base.
func checkBase(s *store.State, e *Edit) error {
	if e.Base == nil {
		return nil
	}
	if *e.Base > s.Version.Number {
		return fmt.Errorf("its base, version %d, is above the latest, %d", *e.Base, s.Version.Number)
	}
	if e.pricesInstanceTypes(&s.Settings) {
		for _, set := range sets.Sorted(s.SetIn) {
			if strings.HasPrefix(set, store.ModelSetting) && s.SetIn[set] > max(*e.Base, s.Restored) {
				return conflict{set, s.SetIn[set], *e.Base}
			}
		}
	}
	return anySetSince(s, e.settings(&s.Settings), *e.Base)
}

// SavedAs returns the version that an earlier copy of a resent edit made, if all that it set still stands.
func SavedAs(s *store.State, e *Edit) (store.Version, bool) {
	number, saved := s.SetIn[store.EditID+e.ID]
	if !e.Resent || !saved {
		return store.Version{}, false
	}
	for _, name := range e.settings(&s.Settings) {
		for set, in := range s.SetIn {
			if replaced := store.Replaces(name, set) || store.Replaces(set, name); replaced && in > number {
				return store.Version{}, false
			}
		}
	}
	listed := slices.Concat(s.Edits, s.History)
	if i := slices.IndexFunc(listed, func(v store.Version) bool { return v.Number == number }); i >= 0 {
		return listed[i], true
	}
	return store.Version{Number: number}, true
}
