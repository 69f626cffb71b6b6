package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// A type that a new catalog lacks is retiring while it has machines. It keeps its place in the saved catalog, so that they
// serve and are rated until their replacements are up. No more of it are rented.

// replaceCatalog writes a new catalog into a draft, unless that would leave nothing able to serve.
func (l *leader) replaceCatalog(d *draft, c catalog.Catalog) error {
	s, inUse := d.editSettings(), l.typesInUse(d.base)
	maps.DeleteFunc(inUse, func(name string, _ bool) bool { return !d.has(name) })
	old := s.Catalog
	s.Catalog, s.Speeds, s.Retiring = c, nil, nil
	if err := s.check(); err != nil {
		return err
	}
	for _, name := range sortedKeys(s.Pool) {
		if c.Type(name) == nil {
			return fmt.Errorf("the fixed pool has %s, which the new catalog lacks: set a demand first", name)
		}
	}
	s.Catalog.Types = slices.Clone(c.Types)
	for _, t := range old.Types {
		// A profile measures a type, and doesn't say how to start one. See withOffers too.
		if fresh := s.Catalog.Type(t.Name); fresh != nil && s.RealModel && len(fresh.Start) == 0 {
			fresh.Start = t.Start
		}
		if inUse[t.Name] && c.Type(t.Name) == nil {
			s.addRetiring(t)
		}
	}
	if len(inUse) > 0 {
		if c.Features != old.Features {
			return fmt.Errorf("the catalog's features would change from %d to %d, while machines and their clients use %[1]d: "+
				"first stop your own workers, and release any rented ones with a budget of 0", old.Features, c.Features)
		}
		if err := l.checkSuccession(s, inUse); err != nil {
			return err
		}
	}
	d.note("catalog set to %q", c.Name)
	if len(s.Retiring) > 0 {
		d.note("%s to be replaced, as the budget has room", strings.Join(s.Retiring, ", "))
	}
	return nil
}

// lasting returns the types that aren't retiring.
func (s *Settings) lasting() *catalog.Catalog {
	return &catalog.Catalog{Types: slices.DeleteFunc(slices.Clone(s.Catalog.Types), func(t catalog.Type) bool { return slices.Contains(s.Retiring, t.Name) })}
}

// checkSuccession fails unless a new catalog lets machines serve both now, and once the retiring ones have gone.
func (l *leader) checkSuccession(s *Settings, inUse map[string]bool) error {
	only := func(keep func(name string) bool) *catalog.Catalog {
		return &catalog.Catalog{Types: slices.DeleteFunc(slices.Clone(s.Catalog.Types), func(t catalog.Type) bool { return !keep(t.Name) })}
	}
	present := only(func(name string) bool { return inUse[name] })
	staying := only(func(name string) bool { return inUse[name] && !slices.Contains(s.Retiring, name) })
	rentable := only(func(name string) bool { return l.rents(s, name) })
	deadline := s.Workload.ShortestDeadline()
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
	if err := plan.CheckBudget(rentable, &s.Workload, s.Budget); err != nil {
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
func (l *leader) rents(s *Settings, machineType string) bool {
	t := s.Catalog.Type(machineType)
	return t != nil && (!s.RealModel || !s.simulates(machineType)) && !slices.Contains(s.Retiring, machineType) && l.sells(t)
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
	s.Catalog.Types, s.Retiring = append(slices.Clip(s.Catalog.Types), t), append(slices.Clip(s.Retiring), t.Name)
}
