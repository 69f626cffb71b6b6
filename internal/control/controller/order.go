package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
)

// An edit can be delayed or retried, and so arrive after one that was sent later. To keep it from undoing that one, an
// edit names its base: the latest version at the time that it was sent. Each version remembers when an operator last
// set each setting, and an edit is refused if one of its settings was set after its base. The versions that the leader
// saves by itself, several a second, conflict with nothing.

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

// The names of what operators set. They are saved, and never depend on how an edit spelt a model, a version or a type.
const (
	budgetSetting   = "budget"
	demandSetting   = "demand"
	inTimeSetting   = "target"
	protocolSetting = "protocol"
	catalogSetting  = "catalog"
	profilesSetting = "profiles"
	membersSetting  = "members"
	// Each of these is followed by a name.
	floorSetting      = "floor "
	priceSetting      = "price of "
	workerSetting     = "state of worker "
	dispatcherSetting = "membership of dispatcher "
	// forModel and a model's or a version's name follow the name of a setting that is not the default model's.
	forModel = " of "
	// anySetting stands for the names that have been forgotten.
	anySetting = "settings"
	// editID and an edit's ID are noted like a setting, so that a repeat of the edit can be told from a conflict.
	editID = "change "
)

// maxEditIDs and maxSettings bound the names that are remembered. Drains and tenants bring new ones without end.
const maxEditIDs, maxSettings = 256, 2048

// settings names what the edit sets, in a state with these settings.
func (e *Edit) settings(s *Settings) (names []string) {
	add := func(is bool, name string) {
		if is {
			names = append(names, name)
		}
	}
	m, v, _ := s.find(catalog.ParseModelID(e.For())) // an edit for a model that isn't there is refused, or adds it
	of := suffix(m)
	if m == nil && e.Rollout != nil && !s.Models[0].Open() {
		of = forModel + e.Rollout.Model
	}
	add(e.Budget != nil, budgetSetting)
	add(e.InTime != nil, inTimeSetting)
	add(e.InsureZone != nil, insureZoneSetting)
	add(e.Protocol != nil, protocolSetting)
	add(e.Workload != nil, workloadSetting+of)
	add(e.RemoveFloor != "", floorSetting+e.RemoveFloor+of)
	add(e.Members != nil, membersSetting)
	add(e.Drain != "", workerSetting+e.Drain)
	add(e.Undrain != "", workerSetting+e.Undrain)
	add(e.RemoveDispatcher != "", dispatcherSetting+e.RemoveDispatcher)
	if v != nil {
		add(e.DemandQPS != nil, demandSetting+forModel+m.ID(v))
	} else {
		add(e.DemandQPS != nil || e.Auto, demandSetting+of)
	}
	if e.Floor != nil {
		names = append(names, floorSetting+e.Floor.Name+of)
	}
	if e.Tenant != nil {
		names = append(names, tenantSetting+e.Tenant.Name)
	}
	if e.Catalog != nil {
		names = append(names, catalogSetting+of)
		if m != nil && !m.Open() {
			names = append(names, profilesSetting+forModel+m.ID(cmp.Or(v, m.Heaviest())))
		}
		for _, t := range e.Catalog.Types {
			names = append(names, priceSetting+t.Name)
		}
	}
	for _, machineType := range sortedKeys(e.Prices) {
		names = append(names, priceSetting+plainType(machineType))
	}
	return append(names, e.modelSettings(s)...)
}

// pricesInstanceTypes reports whether an edit has a price for a type that has instance types. Which ones it is for depends on
// every model's versions, since a model that lacks the type leaves the price to the others.
func (e *Edit) pricesInstanceTypes(s *Settings) bool {
	priced := sortedKeys(e.Prices)
	if e.Catalog != nil {
		priced = append(priced, e.Catalog.TypeNames()...)
	}
	return slices.ContainsFunc(s.Catalog.Types, func(t catalog.Type) bool {
		return len(t.InstanceTypes) > 0 && slices.ContainsFunc(priced, func(name string) bool { return plainType(name) == plainType(t.Name) })
	})
}

// changesCatalogInUse reports whether an edit moves a model to another version, which may have a catalog of its own.
func (e *Edit) changesCatalogInUse() (model string, changes bool) {
	switch {
	case e.Rollout != nil:
		return e.Rollout.Model, true
	case e.Rollback != nil:
		return e.Rollback.Model, true
	}
	return "", false
}

// suffix returns what follows the name of a setting of the model, which may be nil.
func suffix(m *Model) string {
	if m == nil || m.Traffic == nil {
		return ""
	}
	return forModel + m.Name
}

// modelSettings names what a rollout, a rollback or a retirement sets.
func (e *Edit) modelSettings(s *Settings) (names []string) {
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
	names = []string{modelSetting + id.Model}
	if e.Rollout != nil && e.Rollout.Catalog != nil {
		names = append(names, profilesSetting+forModel+id.String())
		for _, t := range e.Rollout.Catalog.Types {
			if len(t.InstanceTypes) > 0 { // or else it takes the offer as it finds it
				names = append(names, priceSetting+t.Name)
			}
		}
	}
	if m == nil || e.Retire == "" {
		return names
	}
	for i := range m.Versions { // it discards all that was set for what it retires
		if v := &m.Versions[i]; id.Version == "" || id.Version == v.Version {
			names = append(names, demandSetting+forModel+m.ID(v), profilesSetting+forModel+m.ID(v))
		}
	}
	if id.Version == "" && m.Traffic != nil {
		names = append(names, demandSetting+suffix(m), workloadSetting+suffix(m))
		for _, floor := range m.Traffic.Floors {
			names = append(names, floorSetting+floor.Name+suffix(m))
		}
	}
	return names
}

// replaces reports whether setting a discards what an operator gave for b. A catalog holds every price.
func replaces(a, b string) bool {
	return a == b || a == anySetting || a == catalogSetting && strings.HasPrefix(b, priceSetting)
}

// setSince returns a conflict if an operator has set any of an edit's settings after a version.
func (s *state) setSince(e *Edit, base uint64) error {
	if s.Restored > base {
		return conflict{anySetting, s.Restored, base}
	}
	names := e.settings(&s.Settings)
	for _, set := range sortedKeys(s.SetIn) {
		if s.SetIn[set] <= base {
			continue
		}
		if slices.ContainsFunc(names, func(name string) bool { return replaces(name, set) || replaces(set, name) }) {
			return conflict{set, s.SetIn[set], base}
		}
	}
	return nil
}

// checkBase refuses an edit that could undo what an operator has set since its base.
func (s *state) checkBase(e *Edit) error {
	if e.Base == nil {
		return nil
	}
	if *e.Base > s.Version.Number {
		return fmt.Errorf("its base, version %d, is above the latest, %d", *e.Base, s.Version.Number)
	}
	if e.pricesInstanceTypes(&s.Settings) {
		for _, set := range sortedKeys(s.SetIn) {
			if strings.HasPrefix(set, modelSetting) && s.SetIn[set] > max(*e.Base, s.Restored) {
				return conflict{set, s.SetIn[set], *e.Base}
			}
		}
	}
	// A catalog names no price for a type that it drops, and another version's catalog could bring that back.
	if model, changes := e.changesCatalogInUse(); changes {
		if set := catalogSetting + suffix(s.Settings.Model(model)); s.SetIn[set] > max(*e.Base, s.Restored) {
			return conflict{set, s.SetIn[set], *e.Base}
		}
	}
	return s.setSince(e, *e.Base)
}

// savedAs returns the version that an earlier copy of a resent edit made, if all that it set still stands.
func (s *state) savedAs(e *Edit) (Version, bool) {
	number, saved := s.SetIn[editID+e.ID]
	if !e.Resent || !saved || s.setSince(e, number) != nil {
		return Version{}, false
	}
	if i := slices.IndexFunc(s.History, func(v Version) bool { return v.Number == number }); i >= 0 {
		return s.History[i], true
	}
	return s.Version, true
}

// noteSet records that an operator gave these settings in the latest version.
func (s *state) noteSet(names []string) {
	if len(names) == 0 {
		return
	}
	if s.SetIn == nil {
		s.SetIn = map[string]uint64{}
	}
	for _, name := range names {
		maps.DeleteFunc(s.SetIn, func(old string, _ uint64) bool { return replaces(name, old) })
		s.SetIn[name] = s.Version.Number
	}
	oldestFirst := sortedKeys(s.SetIn)
	slices.SortStableFunc(oldestFirst, func(a, b string) int { return cmp.Compare(s.SetIn[a], s.SetIn[b]) })
	ids, settings := 0, 0
	for _, name := range slices.Backward(oldestFirst) {
		if strings.HasPrefix(name, editID) {
			ids++
			if ids > maxEditIDs {
				delete(s.SetIn, name)
			}
		} else {
			settings++
			if settings > maxSettings && name != anySetting {
				s.SetIn[anySetting] = max(s.SetIn[anySetting], s.SetIn[name])
				delete(s.SetIn, name)
			}
		}
	}
}

// EditAge says how long ago this controller applied a version that holds an operator's settings, or any last wrote to a disk that
// held it before a restart. That is never longer than the version has existed.
type EditAge struct {
	Version uint64        `json:"version"`
	Age     time.Duration `json:"age_ns"`
}

// EditAges lists the versions whose settings are still in force, oldest first. With it a sender can tell which of them
// were saved before it began, even if its question was held up on the way.
func (c *Controller) EditAges() []EditAge {
	var ages []EditAge
	for _, version := range slices.Sorted(maps.Keys(c.editedAt)) {
		ages = append(ages, EditAge{version, c.env.Now() - c.editedAt[version]})
	}
	return ages
}

// dateVersions notes that a disk has held a state's versions for some time.
func (c *Controller) dateVersions(s *state, idle time.Duration) {
	for _, v := range s.History {
		if at, held := c.onDisk[v.Hash]; !held || c.env.Now()-idle < at {
			c.onDisk[v.Hash] = c.env.Now() - idle
		}
	}
}

// timeEdits brings editedAt up to date with the latest version.
func (c *Controller) timeEdits() {
	versions := map[uint64]bool{}
	for _, version := range c.state.SetIn {
		versions[version] = true
	}
	maps.DeleteFunc(c.editedAt, func(version uint64, _ time.Duration) bool { return !versions[version] })
	for version := range versions {
		if _, timed := c.editedAt[version]; !timed {
			c.editedAt[version] = c.env.Now()
			for _, v := range c.state.History {
				if at, held := c.onDisk[v.Hash]; held && v.Number >= version {
					c.editedAt[version] = min(c.editedAt[version], at)
				}
			}
		}
	}
}
