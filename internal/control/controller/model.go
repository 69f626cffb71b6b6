package controller

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
)

// keepToRealModel ends the use of simulated machines once a machine with a real model has been reported, or the catalog is one's.
func (l *leader) keepToRealModel(d *draft) {
	if l.health.sawReal {
		d.endSimulation("a real model has joined")
	} else if d.settings().Catalog.Real {
		d.endSimulation("the catalog is a real model's")
	}
	l.keepToOneModel(d)
	l.followWhole(d)
}

// keepToOneModel saves the name of the real model that a cluster without a list serves. Dispatchers then take no worker of
// another. Of several, it prefers one that serves already, then the catalog's, and then the one with most machines.
func (l *leader) keepToOneModel(d *draft) {
	s, h := d.settings(), l.health
	if !h.sawReal || s.SoleModel != "" || len(s.Models) > 0 || !h.informed(l.env.Now()) {
		return
	}
	machines, serving := map[string]int{}, map[string]bool{}
	for name, m := range h.declared {
		if m.Real {
			machines[m.Name]++
			serving[m.Name] = serving[m.Name] || h.attached(name)
		}
	}
	if len(machines) == 0 {
		return
	}
	described := s.Catalog.First().Model
	name := slices.MaxFunc(slices.Sorted(maps.Keys(machines)), func(a, b string) int {
		return cmp.Or(count(serving[a])-count(serving[b]), count(a == described)-count(b == described), machines[a]-machines[b])
	})
	d.editSettings().SoleModel = name
	d.note("the cluster serves model %q, and takes workers of another only after its rollout", name)
}

// followCatalog lets a new catalog that names its model put that one in the place of a sole model which no machine runs.
func (l *leader) followCatalog(d *draft, c *catalog.Catalog) {
	s := d.settings()
	if c.Model == "" || s.SoleModel == "" || s.SoleModel == c.Model || len(s.Models) > 0 {
		return
	}
	for name, m := range l.health.declared {
		if m.Name == s.SoleModel && l.health.present(name, l.env.Now()) {
			return
		}
	}
	d.editSettings().SoleModel = c.Model
	d.note("the cluster serves model %q from now on", c.Model)
}

// simulates reports whether a type's rented machines are simulated, as they are unless it says how to start a model.
func (s *Settings) simulates(machineType string) bool {
	t := s.Catalog.Type(machineType)
	return t == nil || len(t.Start) == 0
}

// soleName returns the name of the model that a cluster without a list serves.
func (s *Settings) soleName() string { return cmp.Or(s.SoleModel, s.Catalog.First().Model) }
