package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// A type that a new catalog lacks is retiring while it has machines. It keeps its place in the saved catalog, so that they
// serve and are rated until their replacements are up. No more of it are rented.

// replaceCatalog gives a version a new catalog in a draft, unless that would leave nothing able to serve.
func (l *leader) replaceCatalog(d *draft, m *Model, tag string, c catalog.Catalog) error {
	s, inUse := d.editSettings(), l.typesInUse(d.base)
	maps.DeleteFunc(inUse, func(name string, _ bool) bool { return tagOf(name) != tag })
	old := s.poolSettings(m, tag).Catalog
	if err := (&pool.Settings{Traffic: *s.TrafficOf(m), Catalog: c}).Check(); err != nil {
		return err
	}
	for _, name := range sortedKeys(s.Pool) {
		if c.Type(name) == nil {
			return fmt.Errorf("the fixed pool has %s, which the new catalog lacks: set a demand first", name)
		}
	}
	c.Types = catalog.Retagged(c.Types, tag)
	for _, t := range old.Types {
		// A profile measures a type, and doesn't say how to start one. See withOffers too.
		if fresh := c.Type(t.Name); fresh != nil && s.RealModel && len(fresh.Start) == 0 {
			fresh.Start = t.Start
		}
	}
	s.setTypes(tag, c.Types)
	for _, t := range old.Types {
		if inUse[t.Name] && c.Type(t.Name) == nil {
			s.addRetiring(t)
		}
	}
	if !s.SharesMachines {
		m = d.editModel(m.Name)
	}
	m.Features, m.Bytes = c.Features, c.Bytes
	if m.Traffic == nil { // the default model's catalog speaks for the cluster
		c.Types = s.Catalog.Types
		s.Catalog = c
	}
	fresh := s.poolSettings(m, tag)
	if len(inUse) > 0 {
		if c.Features != old.Features {
			return fmt.Errorf("the catalog's features would change from %d to %d, while machines and their clients use %[1]d: "+
				"first stop your own workers, and release any rented ones with a budget of 0", old.Features, c.Features)
		}
		if err := l.checkSuccession(s, &fresh, inUse); err != nil {
			return err
		}
	}
	d.note("catalog set to %q", c.Name)
	if len(fresh.Retiring) > 0 {
		d.note("%s to be replaced, as the budget has room", strings.Join(fresh.Retiring, ", "))
	}
	return nil
}

// checkSuccession fails unless a new catalog lets machines serve both now, and once the retiring ones have gone.
func (l *leader) checkSuccession(s *Settings, p *pool.Settings, inUse map[string]bool) error {
	present := p.Only(func(t *catalog.Type) bool { return inUse[t.Name] })
	staying := p.Only(func(t *catalog.Type) bool { return inUse[t.Name] && !slices.Contains(p.Retiring, t.Name) })
	rentable := p.Only(func(t *catalog.Type) bool { return l.rents(s, t) })
	deadline := p.Workload.ShortestDeadline()
	if len(present.Types) > 0 {
		if err := plan.CheckDeadline(present, deadline); err != nil {
			return fmt.Errorf("the machines in use could no longer serve: %w", err)
		}
	}
	switch {
	case len(staying.Types) > 0 && plan.CheckDeadline(staying, deadline) == nil, s.Budget == 0 && len(l.health.own) == 0:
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

// typesInUse returns the types that have machines, rented or the operator's.
func (l *leader) typesInUse(c *Config) map[string]bool {
	inUse := map[string]bool{}
	for g := range c.tallies {
		inUse[g.machineType] = true
	}
	for _, m := range l.health.own {
		inUse[m.Type] = true
	}
	for name := range c.Rating.Healthy { // a new leader may not have heard of the operator's yet
		inUse[name] = true
	}
	return inUse
}

// rents reports whether machines of a type may be rented at all, whether or not the cloud has any just now.
func (l *leader) rents(s *Settings, t *catalog.Type) bool {
	return (!s.RealModel || len(t.Start) > 0) && !slices.Contains(s.Retiring, t.Name) && l.sells(t)
}

// dropRetired takes the retiring types that have no machines left out of the catalog.
func (l *leader) dropRetired(d *draft) {
	if len(d.settings().Retiring) == 0 || l.awaitsMachines() {
		return
	}
	inUse := l.typesInUse(d.base)
	for _, name := range d.settings().Retiring {
		if !inUse[name] {
			s := d.editSettings()
			s.Retiring = slices.DeleteFunc(slices.Clone(s.Retiring), func(other string) bool { return other == name })
			s.Catalog.Types = slices.DeleteFunc(slices.Clone(s.Catalog.Types), func(t catalog.Type) bool { return t.Name == name })
			d.note("%s has left the catalog", name)
		}
	}
}

func (s *Settings) addRetiring(t catalog.Type) {
	s.Catalog.SetTypes(tagOf(t.Name), append(s.Catalog.TypesOf(tagOf(t.Name)), t))
	s.Retiring = append(slices.Clip(s.Retiring), t.Name)
}
