package edits

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// A type that a new catalog lacks is retiring while it has machines. It keeps its place in the saved catalog, so that they
// serve and are rated until their replacements are up. No more of it are rented.

// replaceCatalog gives a version a new catalog in a draft, unless that would leave nothing able to serve.
func (ed Editor) replaceCatalog(d *store.Draft, m *store.Model, tag string, c catalog.Catalog) error {
	s, inUse := d.EditSettings(), ed.typesInUseBy(d, tag)
	old := s.PoolSettings(m, tag).Catalog
	if err := (&pool.Settings{Traffic: *s.TrafficOf(m), Catalog: c}).Check(); err != nil {
		return err
	}
	for _, name := range sets.Sorted(s.Pool) {
		if c.Type(name) == nil {
			return fmt.Errorf("the fixed pool has %s, which the new catalog lacks: set a demand first", name)
		}
	}
	c.Types = catalog.Retagged(c.Types, tag)
	for _, t := range old.Types {
		// A profile measures a type, and doesn't say how to start one. See withOffers too.
		if fresh := c.Type(t.Name); fresh != nil && s.RealModel && !fresh.HasServer() {
			fresh.TakeServer(&t)
		}
	}
	s.SetTypes(tag, c.Types)
	for _, t := range old.Types {
		if inUse[t.Name] && c.Type(t.Name) == nil {
			s.AddRetiring(t)
		}
	}
	if s.SharesMachines {
		shareCatalog(d, &old, &c)
	} else {
		m = d.EditModel(m.Name)
	}
	if i := slices.Index(m.Tags(), tag); i >= 0 {
		m.SetFeaturesOf(&m.Versions[i], c.Features)
	}
	m.SetBytes(c.Bytes)
	if m.Traffic == nil { // the default model's catalog speaks for the cluster
		d.KeepFirstVersion(&c)
		c.Types, c.Real = s.Catalog.Types, s.Catalog.Real // only EndSimulation changes that
		s.Catalog = c
	}
	fresh := s.PoolSettings(m, tag)
	if len(inUse) > 0 {
		if c.Features != old.Features {
			return fmt.Errorf("the catalog's features would change from %d to %d, while machines and their clients use %[1]d: "+
				"first stop your own workers, and release any rented ones with a budget of 0", old.Features, c.Features)
		}
		if err := ed.checkSuccession(s, &fresh, inUse); err != nil {
			return err
		}
	}
	d.Note("catalog set to %q", c.Name)
	if len(fresh.Retiring) > 0 {
		d.Note("%s to be replaced, as the budget has room", strings.Join(fresh.Retiring, ", "))
	}
	return nil
}

// shareCatalog gives every model of a shared pool a new catalog's inputs. A machine keeps the memory that it was rented with, so it
// is replaced if its type now has more.
func shareCatalog(d *store.Draft, old, c *catalog.Catalog) {
	for _, m := range d.Settings().Models {
		if m.Features != c.Features || m.Bytes != c.Bytes {
			edited := d.EditModel(m.Name)
			edited.SetFeatures(c.Features)
			edited.SetBytes(c.Bytes)
		}
	}
	for _, m := range d.Find(func(m store.Machine) bool {
		was, is := old.Type(m.Type), c.Type(m.Type)
		return m.Lasting() && !m.Own && was != nil && is != nil && is.MemoryGB > was.MemoryGB
	}) {
		m.Stray = true
		d.Move(m, m.Stage, "to be replaced by machines with more memory")
	}
}

// checkSuccession fails unless a new catalog lets machines serve both now, and once the retiring ones have gone.
func (ed Editor) checkSuccession(s *store.Settings, p *pool.Settings, inUse map[string]bool) error {
	present := p.Only(func(t *catalog.Type) bool { return inUse[t.Name] })
	staying := p.Only(func(t *catalog.Type) bool { return inUse[t.Name] && !slices.Contains(p.Retiring, t.Name) })
	rentable := p.Only(func(t *catalog.Type) bool { return ed.Rents(s, t) })
	deadline := p.Workload.ShortestDeadline()
	if len(present.Types) > 0 {
		if err := plan.CheckDeadline(present, deadline); err != nil {
			return fmt.Errorf("the machines in use could no longer serve: %w", err)
		}
	}
	switch {
	case len(staying.Types) > 0 && plan.CheckDeadline(staying, deadline) == nil, s.Budget == 0 && !ed.HasOwnMachines():
		return nil
	case len(rentable.Types) == 0:
		return errors.New("nothing could replace the machines in use (" + strings.Join(present.TypeNames(), ", ") +
			"): the new catalog keeps none of their types, and no cloud is known to rent any of its own. " +
			"List the old types beside the new until machines of the new ones are serving")
	}
	if err := plan.CheckBudget(rentable, &p.Workload, s.Budget); err != nil {
		return fmt.Errorf("nothing could replace the machines in use: %w", err)
	}
	return nil
}

// typesInUseBy is TypesInUse for the pool with a tag.
func (ed Editor) typesInUseBy(d *store.Draft, tag string) map[string]bool {
	if d.InUse == nil {
		d.InUse = map[string]map[string]bool{}
		for name := range ed.TypesInUse(d.Base) {
			if d.InUse[catalog.TagOf(name)] == nil {
				d.InUse[catalog.TagOf(name)] = map[string]bool{}
			}
			d.InUse[catalog.TagOf(name)][name] = true
		}
	}
	return d.InUse[tag]
}

// bringsRealModel reports whether an edit has a catalog that describes a real model.
func (e *Edit) bringsRealModel() bool {
	if e.Catalog != nil && e.Catalog.Real {
		return true
	}
	return e.Rollout != nil && e.Rollout.Catalog != nil && e.Rollout.Catalog.Real
}

// followCatalog lets a new catalog that names its model put that one in the place of an open model which no machine runs.
func (ed Editor) followCatalog(d *store.Draft, c *catalog.Catalog) {
	open := d.Settings().Model("")
	namesAnother := c.Model != "" && open.Name != "" && open.Name != c.Model
	if !open.Open() || !namesAnother || ed.AnyMachineRuns(open.Name) {
		return
	}
	d.EditModel("").Name = c.Model
	d.Note("the cluster serves model %q from now on", c.Model)
}
