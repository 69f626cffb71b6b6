package edits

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
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
)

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
	// EvenIfProven is as in rollout.Command.
	EvenIfProven bool `json:"even_if_proven,omitempty"`
	// What the Footprint leaves at 0 stays as the model has it.
	store.Footprint
	// settings are the version's in the file that is being applied. A command gives none.
	settings *wire.ModelSettings
}

// RollbackEdit returns a model's weights to what they were before its latest rollout.
type RollbackEdit struct {
	Model string `json:"model,omitempty"` // empty for the default one
	// Now moves the weights at once, whatever that does to the rating.
	Now bool `json:"now,omitempty"`
}

// editModels writes into a draft the parts of an edit that list, weigh or retire versions.
func (ed Editor) editModels(d *store.Draft, e *Edit) (err error) {
	if e.bringsRealModel() {
		d.EndSimulation("the catalog is a real model's")
	}
	switch {
	case sets.OneIf(e.Rollout != nil)+sets.OneIf(e.Rollback != nil)+sets.OneIf(e.Retire != "") > 1:
		err = errors.New("a change can hold only one of a rollout, a rollback and a retirement")
	case e.Rollout != nil:
		err = ed.rollOut(d, e)
	case e.Rollback != nil:
		err = rollBack(d, e.Rollback)
	case e.Retire != "":
		err = retireModel(d, catalog.ParseModelID(e.Retire))
	}
	return err
}

// rollOut starts a rollout in the draft. It moves no weight to a model's new version: the leader's rounds do that, as
// the version's machines come up.
func (ed Editor) rollOut(d *store.Draft, edit *Edit) error {
	e := edit.Rollout
	switch err := e.Check(); {
	case err != nil:
		return err
	case !isWeight(e.Weight) || !isWeight(e.Canary) || e.Bake < 0:
		return errors.New("a share of the queries is from 0 to 100%, and the time to bake can't be negative")
	case len(d.Settings().Pool) > 0:
		return errors.New("a fixed pool can't be shared among versions: set a demand first")
	case checkNoStrays(d) != nil:
		return checkNoStrays(d)
	case d.Settings().Model("").Open():
		if err := ed.nameOpenModel(d, e.ModelID); err != nil {
			return err
		}
	}
	if d.Settings().Model(e.Model) == nil {
		return ed.addModel(d, edit)
	}
	m := d.EditModel(e.Model)
	known := m.Version(e.Version)
	resizes := known != nil && e.MemoryGB != 0 && e.MemoryGB != known.MemoryGB
	switch {
	case e.Deadline != 0 || e.Products != 0:
		return fmt.Errorf("%s has a workload already, which follows its traffic", m.Name)
	case known != nil && e.Catalog != nil && !d.Base.Dormant(m, known):
		return fmt.Errorf("%v has machines, and so a catalog: 'larkspur catalog --model %[1]v' replaces it", e.ModelID)
	case resizes && !d.Base.Dormant(m, known):
		return fmt.Errorf("%v is loaded with a size of %v GB: another size needs another version", e.ModelID, known.MemoryGB)
	}
	if err := m.Prepare(e.Version); err != nil {
		return err
	}
	m.Hold(d.Base.ModelRating(m), d.Settings().TrafficOf(m).DemandQPS)
	if known == nil || d.Base.Dormant(m, known) {
		if err := ed.AddVersion(d, m.Name, e); err != nil {
			return err
		}
	}
	m = d.EditModel(e.Model)
	m.MinZones = cmp.Or(e.MinZones, m.MinZones)
	m.Start(rollout.Command{Version: e.Version, Canary: e.Canary, Weight: e.Weight, Bake: e.Bake, EvenIfProven: e.EvenIfProven, IsReal: d.Settings().RealModel})
	ed.ForgetCanary(m)
	d.Note("%s to be rolled out to %s of the shoppers", m.ID(m.Version(e.Version)), rollout.Percent(e.Weight))
	return nil
}

// checkNoStrays fails while machines may be running a version that the settings don't list, and that could be the next one.
func checkNoStrays(d *store.Draft) error {
	if !d.Settings().SharesMachines && len(d.Find(func(m store.Machine) bool { return m.Stray && !m.Outmoded })) > 0 {
		return errors.New("the machines of a version that the restore gave up are still being replaced: try again once they have gone")
	}
	return nil
}

func isWeight(w int) bool { return w >= 0 && w <= config.WholeWeight }

// nameOpenModel gives the open model the name and the version that its machines run now.
// They may already run the version that is being rolled out, too.
func (ed Editor) nameOpenModel(d *store.Draft, next catalog.ModelID) error {
	s := d.EditSettings()
	found := ed.ServingVersions(s.RealModel)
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
	m := store.Model{Name: names[0], Features: s.Catalog.Features, Bytes: s.Catalog.Bytes, Versions: []store.ModelVersion{{Version: first.Version, Weight: config.WholeWeight, Goal: config.WholeWeight}}}
	if err := (catalog.ModelID{Model: m.Name, Version: first.Version}).Check(); err != nil {
		return fmt.Errorf("the model that the machines run now: %w", err)
	}
	for _, name := range names {
		if name != m.Name && !slices.Contains(m.Aliases, name) {
			m.Aliases = append(m.Aliases, name)
		}
	}
	mayBeGivenUp := d.Base.Rebuilding || len(d.Base.Strays()) > 0
	m.Versions[0].ByName = mayBeGivenUp && first.Version != s.Catalog.First().Version
	m.Versions[0].Configs = configs.Saved(s.Models[0].Versions[0].Configs).Only(first.Version)
	s.RememberConfigs(m.Name, s.Models[0].Versions[0].Configs, m.Versions[0].Configs)
	m.TakenBack = s.Models[0].TakenBack // which a restore may have kept
	s.Models = []store.Model{m}
	d.SetLayout(&m, first.Version, config.Layout{Cells: d.Membership().Cells, Homes: d.Membership().Homes})
	d.EditMembership().Homes = nil
	return nil
}

// addModel lists a new model. Its only version has the whole weight at once, since there is none to take it from.
func (ed Editor) addModel(d *store.Draft, edit *Edit) error {
	s, e := d.EditSettings(), edit.Rollout
	switch {
	case s.Pipeline(e.Model) != nil && d.Report == nil: // a file may replace it with a model
		return fmt.Errorf("%s is a pipeline: roll out a version of one of its models", e.Model)
	case edit.DemandQPS == nil && !edit.Auto:
		return fmt.Errorf("the cluster has no model %q. To add it, give it a demand", e.Model)
	case len(s.Models) == store.MaxModels:
		return fmt.Errorf("a cluster may have %d models", store.MaxModels)
	}
	profiles := cmp.Or(e.Catalog, &s.Catalog)
	m := store.Model{Name: e.Model, Features: profiles.Features, Bytes: profiles.Bytes, MinZones: e.MinZones}
	m.Traffic = &store.Traffic{Workload: *s.DirectWorkload(), Reserve: new(s.ReserveState())}
	if w := &m.Traffic.Workload; e.Deadline != 0 || e.Products != 0 {
		class := slices.MaxFunc(w.Classes, func(a, b catalog.Class) int { return cmp.Compare(a.Share, b.Share) })
		class.Share, class.Deadline = 1, cmp.Or(e.Deadline, class.Deadline)
		if e.Products != 0 {
			class.Sizes = []catalog.Size{{Products: e.Products, Weight: 1}}
		}
		w.Classes = []catalog.Class{class}
	}
	m.Rollout = rollout.Rollout{Version: e.Version, Weight: config.WholeWeight, Phase: rollout.Done}
	s.ReturnRollbacks(&m, e.Version)
	s.Models = append(slices.Clone(s.Models), m)
	if err := ed.AddVersion(d, m.Name, e); err != nil {
		return err
	}
	v := d.EditModel(m.Name).Version(e.Version)
	v.Weight, v.Goal, v.Before = config.WholeWeight, config.WholeWeight, config.WholeWeight
	d.Note("model %v added", e.ModelID)
	return nil
}

// AddVersion lists a version with its types and a slot, or wakes a dormant one. It unlists those that no rollback can reach.
func (ed Editor) AddVersion(d *store.Draft, model string, e *RolloutEdit) error {
	m := d.EditModel(model)
	s, v := d.EditSettings(), m.Version(e.Version)
	if s.SharesMachines {
		if err := listShared(s, m, e); err != nil {
			return err
		}
		v = m.Version(e.Version)
	} else if v == nil || e.Catalog != nil {
		like := s.Model("").Heaviest()
		if len(m.Versions) > 0 {
			like = m.Heaviest()
		}
		profiles, profiled := new(s.PoolSettings(m, like.Tag)).Lasting().Types, like.Profiled
		bytes, features := m.Bytes, m.Features
		if len(m.Versions) > 0 {
			bytes, features = m.BytesOf(like), m.FeaturesOf(like)
		}
		if e.Catalog != nil {
			known := slices.Concat(profiles, s.Catalog.Types) // the model's own offers come first
			profiles, profiled = withProfiles(catalog.Retagged(known, ""), e.Catalog).Types, true
			bytes = catalog.Bytes{Row: cmp.Or(e.Catalog.Bytes.Row, bytes.Row), Request: cmp.Or(e.Catalog.Bytes.Request, bytes.Request)}
			features = e.Catalog.Features
		}
		if v == nil {
			m.Versions = append(m.Versions, store.ModelVersion{Version: e.Version, Tag: m.Name + "/" + e.Version})
			v = m.Version(e.Version)
		}
		v.Profiled = profiled
		m.SetBytesOf(v, bytes)
		m.SetFeaturesOf(v, features)
		s.Catalog.Bytes = s.Model("").Bytes
		s.SetTypes(v.Tag, profiles)
	}
	mustRent := s.RealModel && ed.HasCloud() && !ed.HasOwnMachines()
	if mustRent && !slices.ContainsFunc(s.Catalog.TypesOf(s.PoolTag(v.Tag)), func(t catalog.Type) bool { return ed.Rents(s, &t) }) {
		return fmt.Errorf("no machine could be rented for %v: its catalog needs a type that the cloud has, with a start command", e.ModelID)
	}
	d.GiveSlot(m, e.Version)
	for _, old := range m.Versions {
		if old.Version != e.Version && old.Before == 0 && d.Base.Dormant(m, &old) {
			d.Unlist(model, old.Version)
		}
	}
	if len(d.Settings().Model(model).Versions) > store.MaxModelVersions {
		return fmt.Errorf("a model may have %d versions: retire one first", store.MaxModelVersions)
	}
	return nil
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
				t.TakeProfile(&p)
				t.Whole, t.Boot = p.Whole, cmp.Or(p.Boot, t.Boot)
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

// rollBack sets a model on its way back to the weights from before its latest rollout.
func rollBack(d *store.Draft, e *RollbackEdit) error {
	was := d.Settings().Model(e.Model)
	if open := d.Settings().Model(""); open.Open() {
		was = open // whatever its name, it has had no rollout
	}
	if was == nil {
		return fmt.Errorf("the cluster has no model %q", e.Model)
	}
	m := d.EditModel(was.Name)
	for _, v := range m.Versions {
		if v.Before > 0 && d.Base.Dormant(m, &v) {
			d.GiveSlot(m, v.Version)
		}
	}
	m.Hold(d.Base.ModelRating(m), d.Settings().TrafficOf(m).DemandQPS)
	d.Note("%s/%s to be rolled back", m.Name, m.Rollout.Version)
	return m.RollBack(e.Now, func(v *store.ModelVersion) bool { return len(d.Base.VersionRating(v).Healthy) > 0 })
}

// retireModel has a version, or all of a model's, released and unlisted.
func retireModel(d *store.Draft, id catalog.ModelID) error {
	m, v, err := findModel(d.Settings(), id)
	if err != nil {
		return err
	}
	if v == nil && m == d.Settings().Model("") {
		return errors.New("the default model can't be retired; its versions can, once others have their queries")
	}
	if v == nil {
		stopSharing(d, m.Name)
	}
	d.Note("%s to be retired", strings.TrimSuffix(id.String(), "/"))
	return d.EditModel(m.Name).Retire(v)
}

// findModel returns the model and the version that an operator names. The version is nil if the ID leaves it out.
func findModel(s *store.Settings, id catalog.ModelID) (m *store.Model, v *store.ModelVersion, err error) {
	m = s.Model(id.Model)
	switch {
	case id == catalog.ModelID{}:
	case s.Models[0].Open():
		err = errors.New("no model has been rolled out, so the cluster has only the one that its machines run: leave the name out")
	case m == nil && s.Pipeline(id.Model) != nil:
		err = fmt.Errorf("%s is a pipeline, which has no versions, and which only a file can remove", id.Model)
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
func (ed Editor) editOneModel(d *store.Draft, e *Edit) error {
	if p := e.pipelineOf(d.Settings()); p != nil {
		return ed.editPipeline(d, p.Name, e)
	}
	m, v, err := findModel(d.Settings(), catalog.ParseModelID(e.For()))
	if err != nil {
		return err
	}
	if v == nil && e.Model != "" && m.Heaviest().Retired {
		return fmt.Errorf("%s is being retired: roll it out again once its machines have gone", m.Name)
	}
	own, setsDemand := *e, e.DemandQPS != nil || e.Auto
	forPool := e.For() == "" && d.Settings().SharesMachines
	if forPool {
		m = &d.Settings().Pooled()[0]
	}
	if forPool && e.Workload != nil && e.Workload.AcceptMix {
		acceptMixes(d)
	}
	if e.Floor != nil {
		own.Floor = new(*e.Floor)
		own.Floor.Common = e.For() == "" && m.Share > 0
	}
	setsUnnamedDemand := setsDemand && e.For() == ""
	if setsUnnamedDemand && (m.Share > 0 || forPool) {
		ed.editSharedDemand(d, e)
		own.DemandQPS, own.Auto = nil, false
	} else if setsDemand && v == nil {
		stopSharing(d, m.Name)
	}
	if v != nil && setsDemand {
		isRate := !e.Auto && *e.DemandQPS >= 0 && *e.DemandQPS <= maxDemand
		if !isRate || v.Retired {
			return fmt.Errorf("the demand for the queries that name %s is a rate from 0 up, and a retired version has none", m.ID(v))
		}
		if m.Demand(d.Settings().TrafficOf(m)) == 0 {
			return fmt.Errorf("%s may spend the whole budget: give it a demand first", m.Name)
		}
		if d.Base.Dormant(m, v) {
			d.GiveSlot(m, v.Version)
		}
		d.EditModel(m.Name).Version(v.Version).DemandQPS, own.DemandQPS = *e.DemandQPS, nil
		d.Note("demand for %s by name set to %.0f queries a second", m.ID(v), *e.DemandQPS)
	}
	v = cmp.Or(v, m.Heaviest())
	if e.Catalog != nil && !forPool {
		d.EditModel(m.Name).Version(v.Version).Profiled = v.Tag != ""
	}
	noted := len(d.Notes)
	err = ed.editVersion(d, store.Stream(m), v.Tag, &own)
	for i := noted; i < len(d.Notes) && !m.Open() && !forPool; i++ {
		d.Notes[i] = m.Name + ": " + d.Notes[i]
	}
	if own.DemandQPS != nil || own.Auto {
		hold := 0.0
		m = d.EditModel(m.Name)
		if d.Settings().TrafficOf(m).DemandQPS == 0 && d.Base.SeveralAwake(m) {
			hold = d.Base.ModelRating(m)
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
