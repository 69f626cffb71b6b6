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
	case len(d.settings().Models) == 0:
		if err := l.listFirst(d, e.ModelID); err != nil {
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
	case slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return v.Retired && (v.Version == e.Version || m.heaviest().Retired) }):
		return fmt.Errorf("%v is being retired: try again once its machines have gone", e.ModelID)
	case m.Rollout.active() && m.Rollout.Phase != RollingBack && m.Rollout.Version != e.Version:
		return fmt.Errorf("%s/%s is still being rolled out: wait for that, or roll it back", m.Name, m.Rollout.Version)
	case known != nil && e.Catalog != nil && !d.base.dormant(m, known):
		return fmt.Errorf("%v has machines, and so a catalog: 'larkspur catalog --model %[1]v' replaces it", e.ModelID)
	case e.Catalog != nil && e.Catalog.Features != m.Features:
		return fmt.Errorf("the catalog has %d features, and %s takes %d: a version that takes other inputs needs another model's name", e.Catalog.Features, m.Name, m.Features)
	}
	// A second command for the rollout that is under way changes its pace, and keeps what a rollback returns to.
	// So does one that overtakes a rollback.
	if !m.Rollout.active() {
		m.markStart()
	}
	if !m.Rollout.active() || m.Rollout.Version != e.Version {
		m.drawFor(e.Version)
	}
	if known != nil && known.Before == config.WholeWeight {
		return fmt.Errorf("%v has all the queries, or is getting them back. To share them, roll out the version that should get the rest", e.ModelID)
	}
	if rated, demand := d.base.ModelRating(m), d.settings().TrafficOf(m).DemandQPS; m.HoldQPS == 0 && (demand == 0 || rated < demand) {
		m.HoldQPS = rated
	}
	if known == nil || d.base.dormant(m, known) {
		if err := l.addVersion(d, m.Name, e); err != nil {
			return err
		}
	}
	m = d.editModel(e.Model)
	was, v := m.Rollout, m.Version(e.Version)
	m.Rollout = Rollout{Version: e.Version, Weight: e.Weight, Bake: e.Bake, Phase: Shifting}
	// A version that has a larger share already is compared at that. One that is to gain nothing needs no canary.
	first, canary := e.Weight, max(min(e.Canary, e.Weight), v.Before)
	if was.Phase == Shifting && was.Passed >= canary && was.Bake >= e.Bake {
		m.Rollout.Passed, m.Rollout.Bake = was.Passed, was.Bake // it has had what is asked for
	} else if e.Canary > 0 && e.Weight > v.Before {
		m.Rollout.Phase, first = Canary, canary
	}
	m.aim(first)
	delete(l.baking, m.Name)
	d.note("%s to be rolled out to %s of the shoppers", m.ID(v), Percent(e.Weight))
	return nil
}

func (m *Model) heaviest() *ModelVersion {
	heaviest := slices.MaxFunc(m.Versions, func(a, b ModelVersion) int { return cmp.Or(a.Goal-b.Goal, a.Weight-b.Weight) })
	return m.Version(heaviest.Version)
}

// listFirst lists the model that the machines run now. They may already run the version that is being rolled out, too.
func (l *leader) listFirst(d *draft, next catalog.ModelID) error {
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
	case len(s.Models) == maxModels:
		return fmt.Errorf("a cluster may have %d models", maxModels)
	}
	profiles := cmp.Or(e.Catalog, &s.Catalog)
	m := Model{Name: e.Model, Features: profiles.Features, Bytes: profiles.Bytes}
	m.Traffic = &Traffic{Workload: *s.DeclaredWorkload(), Reserve: new(s.ReserveState())}
	if w := &m.Traffic.Workload; e.Deadline != 0 || e.Products != 0 {
		class := slices.MaxFunc(w.Classes, func(a, b catalog.Class) int { return cmp.Compare(a.Share, b.Share) })
		class.Share, class.Deadline = 1, cmp.Or(e.Deadline, class.Deadline)
		if e.Products != 0 {
			class.Sizes = []catalog.Size{{Products: e.Products, Weight: 1}}
		}
		w.Classes = []catalog.Class{class}
	}
	m.Rollout = Rollout{Version: e.Version, Weight: config.WholeWeight, Phase: Done}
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
	if v == nil || e.Catalog != nil {
		like := s.Model("").heaviest()
		if len(m.Versions) > 0 {
			like = m.heaviest()
		}
		profiles, profiled := s.Catalog.Only(like.Tag), like.Profiled
		profiles.Types = slices.DeleteFunc(profiles.Types, func(t catalog.Type) bool { return slices.Contains(s.Retiring, t.Name) })
		if e.Catalog != nil {
			known := catalog.Catalog{Types: slices.Concat(profiles.Types, s.Catalog.Types)} // the model's own offers come first
			profiles, profiled = withProfiles(retagged(known, ""), e.Catalog), true
			// The versions that serve meanwhile still carry what they did.
			m.Bytes = catalog.Bytes{Row: max(m.Bytes.Row, e.Catalog.Bytes.Row), Request: max(m.Bytes.Request, e.Catalog.Bytes.Request)}
			s.Catalog.Bytes = s.Model("").Bytes
		}
		if v == nil {
			m.Versions = append(m.Versions, ModelVersion{Version: e.Version, Tag: m.Name + "/" + e.Version})
			v = m.Version(e.Version)
		}
		v.Profiled = profiled
		s.replaceTypes([]string{v.Tag}, &Settings{Catalog: retagged(profiles, v.Tag)})
	}
	if n := s.narrowed(m, v.Tag); s.RealModel && l.opts.Provider != nil && len(l.health.own) == 0 &&
		!slices.ContainsFunc(n.Catalog.Types, func(t catalog.Type) bool { return l.rents(s, t.Name) }) {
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

// giveSlot gives a version that has no machines the first slot that no version with machines has.
func (d *draft) giveSlot(of *Model, version string) {
	taken := map[int]bool{}
	d.settings().eachVersion(func(m *Model, v *ModelVersion) {
		if layout, ok := d.membership().Layouts[m.ID(v)]; ok && !d.base.dormant(m, v) && (m.Name != of.Name || v.Version != version) {
			taken[layout.Slot] = true
		}
	})
	slot := 0
	for taken[slot] {
		slot++
	}
	d.setLayout(of, version, config.Layout{Slot: slot, Cells: 1})
}

// withProfiles returns the types that a version's catalog names. Those that the cluster knows take only their profile from
// it, and any boot time. They keep their offer, unless it names other instance types or another market for them.
func withProfiles(known catalog.Catalog, given *catalog.Catalog) (c catalog.Catalog) {
	for _, p := range given.Types {
		found := false
		for _, t := range known.Types {
			if t.Name != p.Name && t.Family() != p.Name {
				continue
			}
			found = true
			if c.Type(t.Name) == nil {
				t.Slots, t.Curve, t.NoiseCV, t.Burst, t.Whole, t.Boot = p.Slots, p.Curve, p.NoiseCV, p.Burst, p.Whole, cmp.Or(p.Boot, t.Boot)
				if len(p.InstanceTypes) > 0 && !sameOffer(&t, &p) {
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

// retagged returns a catalog with its types named for one version.
func retagged(c catalog.Catalog, tag string) catalog.Catalog {
	c.Types = slices.Clone(c.Types)
	for i := range c.Types {
		c.Types[i].Name = catalog.Tagged(plainType(c.Types[i].Name), tag)
	}
	return c
}

func rollBack(d *draft, e *RollbackEdit) error {
	m := d.settings().Model(e.Model)
	switch {
	case m == nil && e.Model != "" && len(d.settings().Models) > 0:
		return fmt.Errorf("the cluster has no model %q", e.Model)
	case m == nil || m.Version(m.Rollout.Version) == nil || m.Version(m.Rollout.Version).Before == config.WholeWeight:
		return errors.New("there is no rollout to roll back")
	case m.Rollout.Phase == RolledBack || (m.Rollout.Phase == RollingBack && !e.Now):
		return fmt.Errorf("%s/%s is %s already", m.Name, m.Rollout.Version, m.Rollout.Phase)
	}
	m = d.editModel(m.Name)
	whole := 0
	for _, v := range m.Versions {
		if v.Before > 0 && d.base.dormant(m, &v) {
			d.giveSlot(m, v.Version)
		}
		whole += v.Before * count(!v.Retired)
	}
	if whole != config.WholeWeight {
		return fmt.Errorf("a version that %s would return to has been retired: roll it out again", m.Name)
	}
	if rated, demand := d.base.ModelRating(m), d.settings().TrafficOf(m).DemandQPS; m.HoldQPS == 0 && (demand == 0 || rated < demand) {
		m.HoldQPS = rated
	}
	m.rollBack()
	// A version without machines gets its weight with the first of them. The others answer until then, and so keep theirs.
	m.Rollout.Now = e.Now && slices.ContainsFunc(m.Versions, func(v ModelVersion) bool {
		return v.Goal > v.Weight && len(d.base.VersionRating(m, &v).Healthy) == 0
	})
	if e.Now && !m.Rollout.Now {
		m.setWeights(m.each(goal))
	}
	d.note("%s/%s to be rolled back", m.Name, m.Rollout.Version)
	return nil
}

// retireModel has a version, or all of a model's, released and unlisted.
func retireModel(d *draft, id catalog.ModelID) error {
	m, v, err := d.settings().find(id)
	switch {
	case err != nil:
		return err
	case m == nil || (v == nil && m.Traffic == nil):
		return errors.New("the default model can't be retired; its versions can, once others have their queries")
	case v != nil && (m.weighted(v) || (m.Rollout.active() && v.Before > 0)):
		return fmt.Errorf("%v has a share of the queries, or may get one back: roll another version out first, or this one back", id)
	}
	m = d.editModel(m.Name)
	waived := 0
	for i := range m.Versions {
		if old := &m.Versions[i]; v == nil || old.Version == v.Version {
			waived -= old.Ahead
			*old = ModelVersion{Version: old.Version, Tag: old.Tag, Profiled: old.Profiled, Retired: true}
		}
	}
	for i := range m.Versions { // what the retired one might have got back is now the others' for good
		earned := max(0, min(waived, m.Versions[i].Ahead))
		m.Versions[i].Ahead, waived = m.Versions[i].Ahead-earned, waived-earned
	}
	if v == nil || v.Version == m.Rollout.Version {
		m.Rollout = Rollout{}
	}
	d.note("%s to be retired", strings.TrimSuffix(id.String(), "/"))
	return nil
}

// find returns the model and the version that an operator names. Either is nil if the ID leaves it out, or if it stands
// for what a cluster without listed models serves.
func (s *Settings) find(id catalog.ModelID) (m *Model, v *ModelVersion, err error) {
	m = s.Model(id.Model)
	switch {
	case m == nil && id == catalog.ModelID{}:
	case len(s.Models) == 0:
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
	if m == nil {
		return l.editTraffic(d, e)
	}
	if v == nil && e.Model != "" && m.heaviest().Retired {
		return fmt.Errorf("%s is being retired: roll it out again once its machines have gone", m.Name)
	}
	own := *e
	if v != nil && (e.DemandQPS != nil || e.Auto) {
		if e.Auto || !(*e.DemandQPS >= 0 && *e.DemandQPS <= maxDemand) || v.Retired {
			return fmt.Errorf("the demand for the queries that name %s is a rate from 0 up, and a retired version has none", m.ID(v))
		}
		if d.settings().demandOf(m) == 0 {
			return fmt.Errorf("%s may spend the whole budget: give it a demand first", m.Name)
		}
		if d.base.dormant(m, v) {
			d.giveSlot(m, v.Version)
		}
		d.editModel(m.Name).Version(v.Version).DemandQPS, own.DemandQPS = *e.DemandQPS, nil
		d.note("demand for %s by name set to %.0f queries a second", m.ID(v), *e.DemandQPS)
	}
	v = cmp.Or(v, m.heaviest())
	if e.Catalog != nil {
		if e.Catalog.Features != m.Features && d.base.shared(m) {
			return fmt.Errorf("the catalog has %d features, and the other versions of %s take %d", e.Catalog.Features, m.Name, m.Features)
		}
		own.Catalog, d.editModel(m.Name).Version(v.Version).Profiled = new(retagged(*e.Catalog, v.Tag)), v.Tag != ""
	}
	d.withModel(m, []string{v.Tag}, func() { err = l.editTraffic(d, &own) })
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

// checkModels rejects listed models that nothing can be planned from.
func (s *Settings) checkModels() (err error) {
	s.eachVersion(func(m *Model, v *ModelVersion) {
		if t := s.TrafficOf(m); len(s.Models) > 1 && t.DemandQPS == 0 && !v.Retired {
			err = fmt.Errorf("models share the budget by their demands, so %s needs a rate, or 'auto' with a rate to start from", m.Name)
		}
		if n := s.narrowed(m, v.Tag); err == nil && m.wantsMachines(v) {
			err = n.check()
			if err != nil {
				err = fmt.Errorf("%s: %w", m.ID(v), err)
			}
		}
	})
	return err
}
