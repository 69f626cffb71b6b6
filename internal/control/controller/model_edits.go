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
	"larkspur/internal/base/config"
	"larkspur/internal/control/rollout"
)

// modelSetting, with a model's name, names its versions and weights among the settings that an edit can set.
const modelSetting = "rollout of "

// RolloutEdit starts a rollout. If the cluster lacks the model, it adds it, and the Edit must give it a demand.
type RolloutEdit struct {
	catalog.ModelID
	// Catalog has the version's profiles. Without one, a new version takes those of the version with most weight.
	Catalog *catalog.Catalog `json:"catalog,omitempty"`
	// A new model's declared workload is the default model's, but for the deadline and the size that these give, if set.
	Deadline time.Duration `json:"deadline,omitempty"`
	Products int           `json:"products,omitempty"`
	// The version has the weight Canary for the time Bake, and then Weight. A Canary of 0 leaves that phase out.
	Canary int           `json:"canary,omitempty"`
	Bake   time.Duration `json:"bake,omitempty"`
	Weight int           `json:"weight"`
	// What the Footprint leaves at 0 stays as the model has it.
	Footprint
}

// RollbackEdit returns a model's weights to what they were before its latest rollout.
type RollbackEdit struct {
	Model string `json:"model,omitempty"` // empty for the default one
	// Now moves the weights at once, whatever that does to the rating.
	Now bool `json:"now,omitempty"`
}

// editModels writes into a draft the parts of an edit that list, weigh or retire versions.
func (l *leader) editModels(d *draft, e *Edit) (err error) {
	if e.bringsRealModel() {
		d.endSimulation("the catalog is a real model's")
	}
	switch {
	case count(e.Rollout != nil)+count(e.Rollback != nil)+count(e.Retire != "") > 1:
		err = errors.New("a change can hold only one of a rollout, a rollback and a retirement")
	case e.Rollout != nil:
		err = l.rollOut(d, e)
	case e.Rollback != nil:
		err = rollBack(d, e.Rollback)
	case e.Retire != "":
		err = retireModel(d, catalog.ParseModelID(e.Retire))
	}
	return err
}

func (l *leader) rollOut(d *draft, edit *Edit) error {
	e := edit.Rollout
	switch err := e.Check(); {
	case err != nil:
		return err
	case e.Weight < 0 || e.Weight > config.WholeWeight || e.Canary < 0 || e.Canary > config.WholeWeight || e.Bake < 0:
		return errors.New("a share of the queries is from 0 to 100%, and the time to bake can't be negative")
	case len(d.settings().Pool) > 0:
		return errors.New("a fixed pool can't be shared among versions: set a demand first")
	case len(d.find(func(m Machine) bool { return m.Stray })) > 0:
		return errors.New("the machines of a version that the restore gave up are still being replaced: try again once they have gone")
	case d.settings().Model("").Open():
		if err := l.nameOpenModel(d, e.ModelID); err != nil {
			return err
		}
	}
	if d.settings().Model(e.Model) == nil {
		return l.addModel(d, edit)
	}
	m := d.editModel(e.Model)
	known := m.Version(e.Version)
	switch {
	case e.Deadline != 0 || e.Products != 0:
		return fmt.Errorf("%s has a workload already, which follows its traffic", m.Name)
	case known != nil && e.Catalog != nil && !d.base.dormant(m, known):
		return fmt.Errorf("%v has machines, and so a catalog: 'larkspur catalog --model %[1]v' replaces it", e.ModelID)
	case known != nil && e.MemoryGB != 0 && e.MemoryGB != known.MemoryGB && !d.base.dormant(m, known):
		return fmt.Errorf("%v is loaded with a size of %v GB: another size needs another version", e.ModelID, known.MemoryGB)
	case e.Catalog != nil && e.Catalog.Features != m.Features:
		return fmt.Errorf("the catalog has %d features, and %s takes %d: a version that takes other inputs needs another model's name", e.Catalog.Features, m.Name, m.Features)
	}
	if err := m.Prepare(e.Version); err != nil {
		return err
	}
	m.Hold(d.base.ModelRating(m), d.settings().TrafficOf(m).DemandQPS)
	if known == nil || d.base.dormant(m, known) {
		if err := l.addVersion(d, m.Name, e); err != nil {
			return err
		}
	}
	m = d.editModel(e.Model)
	m.MinZones = cmp.Or(e.MinZones, m.MinZones)
	m.Start(rollout.Command{Version: e.Version, Canary: e.Canary, Weight: e.Weight, Bake: e.Bake})
	l.stateOf(m).rollouts.ForgetCanary()
	d.note("%s to be rolled out to %s of the shoppers", m.ID(m.Version(e.Version)), rollout.Percent(e.Weight))
	return nil
}

// nameOpenModel gives the open model the name and the version that its machines run now.
// They may already run the version that is being rolled out, too.
func (l *leader) nameOpenModel(d *draft, next catalog.ModelID) error {
	s, found := d.editSettings(), map[catalog.ModelID]bool{}
	for name, m := range l.health.declared {
		if l.health.attached(name) && m.Real == s.RealModel {
			found[catalog.ModelID{Model: m.Name, Version: m.Version}] = true
		}
	}
	if len(found) > 1 {
		delete(found, next)
	}
	running := slices.SortedFunc(maps.Keys(found), func(a, b catalog.ModelID) int { return cmp.Compare(a.String(), b.String()) })
	switch {
	case len(running) == 0:
		return errors.New("no machine is serving, so the cluster can't tell which version it starts from")
	case len(running) > 1:
		return fmt.Errorf("the machines run %v, and a first rollout starts from one version: stop the others' workers", running)
	}
	first := running[0]
	names := []string{first.Model, s.Catalog.First().Model, catalog.FirstModel.Model}
	if !s.RealModel {
		names[0], names[1] = names[1], names[0]
	}
	m := Model{Name: names[0], Features: s.Catalog.Features, Bytes: s.Catalog.Bytes, Versions: []ModelVersion{{Version: first.Version, Weight: config.WholeWeight, Goal: config.WholeWeight}}}
	if err := (catalog.ModelID{Model: m.Name, Version: first.Version}).Check(); err != nil {
		return fmt.Errorf("the model that the machines run now: %w", err)
	}
	for _, name := range names {
		if name != m.Name && !slices.Contains(m.Aliases, name) {
			m.Aliases = append(m.Aliases, name)
		}
	}
	s.Models = []Model{m}
	d.setLayout(&m, first.Version, config.Layout{Cells: d.membership().Cells, Homes: d.membership().Homes})
	d.editMembership().Homes = nil
	return nil
}

func (l *leader) addModel(d *draft, edit *Edit) error {
	s, e := d.editSettings(), edit.Rollout
	switch {
	case edit.DemandQPS == nil && !edit.Auto:
		return fmt.Errorf("the cluster has no model %q. To add it, give it a demand", e.Model)
	case len(s.Models) == MaxModels:
		return fmt.Errorf("a cluster may have %d models", MaxModels)
	}
	profiles := cmp.Or(e.Catalog, &s.Catalog)
	m := Model{Name: e.Model, Features: profiles.Features, Bytes: profiles.Bytes, MinZones: e.MinZones}
	m.Traffic = &Traffic{Workload: *s.DeclaredWorkload(), Reserve: new(s.ReserveState())}
	if w := &m.Traffic.Workload; e.Deadline != 0 || e.Products != 0 {
		class := slices.MaxFunc(w.Classes, func(a, b catalog.Class) int { return cmp.Compare(a.Share, b.Share) })
		class.Share, class.Deadline = 1, cmp.Or(e.Deadline, class.Deadline)
		if e.Products != 0 {
			class.Sizes = []catalog.Size{{Products: e.Products, Weight: 1}}
		}
		w.Classes = []catalog.Class{class}
	}
	m.Rollout = rollout.Rollout{Version: e.Version, Weight: config.WholeWeight, Phase: rollout.Done}
	s.Models = append(slices.Clone(s.Models), m)
	if err := l.addVersion(d, m.Name, e); err != nil {
		return err
	}
	v := d.editModel(m.Name).Version(e.Version)
	v.Weight, v.Goal, v.Before = config.WholeWeight, config.WholeWeight, config.WholeWeight
	d.note("model %v added", e.ModelID)
	return nil
}

// addVersion lists a version with its types and a slot, or wakes a dormant one. It unlists those that no rollback can reach.
func (l *leader) addVersion(d *draft, model string, e *RolloutEdit) error {
	m := d.editModel(model)
	s, v := d.editSettings(), m.Version(e.Version)
	if s.SharesMachines {
		v = sizedVersion(m, e)
	} else if v == nil || e.Catalog != nil {
		like := s.Model("").Heaviest()
		if len(m.Versions) > 0 {
			like = m.Heaviest()
		}
		profiles, profiled := new(s.poolSettings(m, like.Tag)).Lasting().Types, like.Profiled
		if e.Catalog != nil {
			known := slices.Concat(profiles, s.Catalog.Types) // the model's own offers come first
			profiles, profiled = withProfiles(catalog.Retagged(known, ""), e.Catalog).Types, true
			// The versions that serve meanwhile still carry what they did.
			m.Bytes = catalog.Bytes{Row: max(m.Bytes.Row, e.Catalog.Bytes.Row), Request: max(m.Bytes.Request, e.Catalog.Bytes.Request)}
			s.Catalog.Bytes = s.Model("").Bytes
		}
		if v == nil {
			m.Versions = append(m.Versions, ModelVersion{Version: e.Version, Tag: m.Name + "/" + e.Version})
			v = m.Version(e.Version)
		}
		v.Profiled = profiled
		s.setTypes(v.Tag, profiles)
	}
	mustRent := s.RealModel && l.opts.Provider != nil && len(l.health.own) == 0
	if mustRent && !slices.ContainsFunc(s.Catalog.TypesOf(s.poolTag(v.Tag)), func(t catalog.Type) bool { return l.rents(s, &t) }) {
		return fmt.Errorf("no machine could be rented for %v: its catalog needs a type that the cloud has, with a start command", e.ModelID)
	}
	d.giveSlot(m, e.Version)
	for _, old := range m.Versions {
		if old.Version != e.Version && old.Before == 0 && d.base.dormant(m, &old) {
			d.unlist(model, old.Version)
		}
	}
	if len(d.settings().Model(model).Versions) > maxModelVersions {
		return fmt.Errorf("a model may have %d versions: retire one first", maxModelVersions)
	}
	return nil
}

// sizedVersion lists a version on shared machines, unless it is listed. Without a size it has that of the version with most weight.
func sizedVersion(m *Model, e *RolloutEdit) *ModelVersion {
	if m.Version(e.Version) == nil {
		m.Versions = append(m.Versions, ModelVersion{Version: e.Version, Tag: m.Name + "/" + e.Version})
	}
	v := m.Version(e.Version)
	v.MemoryGB = cmp.Or(e.MemoryGB, v.MemoryGB, m.Heaviest().MemoryGB)
	return v
}

// withProfiles returns the types that a version's catalog names. Those that the cluster knows take only their profile from
// it, and any boot time. They keep their offer, unless it names other instance types or another market for them.
func withProfiles(known []catalog.Type, given *catalog.Catalog) (c catalog.Catalog) {
	for _, p := range given.Types {
		found := false
		for _, t := range known {
			if t.Name != p.Name && t.Family() != p.Name {
				continue
			}
			found = true
			if c.Type(t.Name) == nil {
				t.Slots, t.Curve, t.NoiseCV, t.Burst, t.Whole, t.Boot = p.Slots, p.Curve, p.NoiseCV, p.Burst, p.Whole, cmp.Or(p.Boot, t.Boot)
				if len(p.InstanceTypes) > 0 && (!slices.Equal(t.InstanceTypes, p.InstanceTypes) || t.Preemptible != p.Preemptible) {
					t.Price, t.Preemptible, t.InstanceTypes = p.Price, p.Preemptible, p.InstanceTypes
				}
				c.Types = append(c.Types, t)
			}
		}
		if !found {
			c.Types = append(c.Types, p)
		}
	}
	return c
}

func rollBack(d *draft, e *RollbackEdit) error {
	was := d.settings().Model(e.Model)
	if open := d.settings().Model(""); open.Open() {
		was = open // whatever its name, it has had no rollout
	}
	if was == nil {
		return fmt.Errorf("the cluster has no model %q", e.Model)
	}
	m := d.editModel(was.Name)
	for _, v := range m.Versions {
		if v.Before > 0 && d.base.dormant(m, &v) {
			d.giveSlot(m, v.Version)
		}
	}
	m.Hold(d.base.ModelRating(m), d.settings().TrafficOf(m).DemandQPS)
	d.note("%s/%s to be rolled back", m.Name, m.Rollout.Version)
	return m.RollBack(e.Now, func(v *ModelVersion) bool { return len(d.base.VersionRating(v).Healthy) > 0 })
}

// retireModel has a version, or all of a model's, released and unlisted.
func retireModel(d *draft, id catalog.ModelID) error {
	m, v, err := d.settings().find(id)
	if err != nil {
		return err
	}
	if v == nil && m == d.settings().Model("") {
		return errors.New("the default model can't be retired; its versions can, once others have their queries")
	}
	if v == nil {
		d.stopSharing(m.Name)
	}
	d.note("%s to be retired", strings.TrimSuffix(id.String(), "/"))
	return d.editModel(m.Name).Retire(v)
}

// find returns the model and the version that an operator names. The version is nil if the ID leaves it out.
func (s *Settings) find(id catalog.ModelID) (m *Model, v *ModelVersion, err error) {
	m = s.Model(id.Model)
	switch {
	case id == catalog.ModelID{}:
	case s.Models[0].Open():
		err = errors.New("no model has been rolled out, so the cluster has only the one that its machines run: leave the name out")
	case m == nil:
		err = fmt.Errorf("the cluster has no model %q", id.Model)
	case id.Version != "":
		v = m.Version(id.Version)
		if v == nil {
			err = fmt.Errorf("%s has no version %q", m.Name, id.Version)
		}
	}
	return m, v, err
}

// editOneModel writes into a draft the parts of an edit that are for one model or version.
func (l *leader) editOneModel(d *draft, e *Edit) error {
	m, v, err := d.settings().find(catalog.ParseModelID(e.For()))
	if err != nil {
		return err
	}
	if v == nil && e.Model != "" && m.Heaviest().Retired {
		return fmt.Errorf("%s is being retired: roll it out again once its machines have gone", m.Name)
	}
	own, setsDemand := *e, e.DemandQPS != nil || e.Auto
	forPool := e.For() == "" && d.settings().SharesMachines
	if forPool {
		m = &d.settings().pooled()[0]
	}
	if setsDemand && e.For() == "" && (m.Share > 0 || forPool) {
		d.editSharedDemand(e)
		own.DemandQPS, own.Auto = nil, false
	} else if setsDemand && v == nil {
		d.stopSharing(m.Name)
	}
	if v != nil && setsDemand {
		if e.Auto || !(*e.DemandQPS >= 0 && *e.DemandQPS <= maxDemand) || v.Retired {
			return fmt.Errorf("the demand for the queries that name %s is a rate from 0 up, and a retired version has none", m.ID(v))
		}
		if m.Demand(d.settings().TrafficOf(m)) == 0 {
			return fmt.Errorf("%s may spend the whole budget: give it a demand first", m.Name)
		}
		if d.base.dormant(m, v) {
			d.giveSlot(m, v.Version)
		}
		d.editModel(m.Name).Version(v.Version).DemandQPS, own.DemandQPS = *e.DemandQPS, nil
		d.note("demand for %s by name set to %.0f queries a second", m.ID(v), *e.DemandQPS)
	}
	v = cmp.Or(v, m.Heaviest())
	if e.Catalog != nil && !forPool {
		if e.Catalog.Features != m.Features && d.base.shared(m) {
			return fmt.Errorf("the catalog has %d features, and the other versions of %s take %d", e.Catalog.Features, m.Name, m.Features)
		}
		d.editModel(m.Name).Version(v.Version).Profiled = v.Tag != ""
	}
	noted := len(d.notes)
	err = l.editVersion(d, stream(m), v.Tag, &own)
	for i := noted; i < len(d.notes) && !m.Open() && !forPool; i++ {
		d.notes[i] = m.Name + ": " + d.notes[i]
	}
	if own.DemandQPS != nil || own.Auto {
		hold := 0.0
		m = d.editModel(m.Name)
		if d.settings().TrafficOf(m).DemandQPS == 0 && d.base.shared(m) {
			hold = d.base.ModelRating(m)
		}
		m.HoldQPS = hold
	}
	return err
}

// maxDemand is in queries a second. It only keeps the arithmetic finite.
const maxDemand = 1e12

// For returns the NAME or NAME/VERSION that the edit's demand, catalog and workload are for.
func (e *Edit) For() string {
	if e.Rollout != nil {
		return e.Rollout.Model
	}
	return e.Model
}
