package controller

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/delta"
	"larkspur/internal/base/tensor"
)

// bringsRealModel reports whether an edit has a catalog that describes a real model.
func (e *Edit) bringsRealModel() bool {
	return (e.Catalog != nil && e.Catalog.Real) || (e.Rollout != nil && e.Rollout.Catalog != nil && e.Rollout.Catalog.Real)
}

// endSimulation ends the use of simulated machines, for good. Their scores are made up, so they can't stand in for a real model.
func (d *draft) endSimulation(why string) {
	if d.settings().RealModel {
		return
	}
	d.editSettings().RealModel = true
	d.note("%s, so simulated machines are no longer used", why)
	for _, m := range d.find(func(m Machine) bool { return m.inPool() && !m.leaving() && d.settings().simulates(m.Type) }) {
		d.move(m, Draining, "simulated")
	}
}

// followWhole marks a version's types as Whole while at least half of its real machines take their queries whole, and
// otherwise unmarks them. The workers' settings and probes decide that, and a catalog may be older than either.
func (l *leader) followWhole(d *draft) {
	if !d.settings().RealModel {
		return
	}
	lead := map[string]int{} // by tag: how many more machines take them whole than don't
	for name, model := range l.health.declared {
		machineType := l.health.own[name].Type
		if m, rented := d.machine(name); rented {
			machineType = m.Type
		}
		if s := tensor.SignatureOf(&model); s != nil && machineType != "" && l.health.attached(name) {
			lead[tagOf(machineType)] += 2*count(s.Whole) - 1
		}
	}
	was := d.settings().Catalog.Types
	for i, t := range was {
		if n, known := lead[tagOf(t.Name)]; known && t.Whole != (n >= 0) {
			s := d.editSettings()
			if delta.Same(s.Catalog.Types, was) {
				s.Catalog.Types = slices.Clone(was)
			}
			s.Catalog.Types[i].Whole = n >= 0
			if n >= 0 {
				d.note("%s takes its queries whole, and is rated for that", t.Name)
			} else {
				d.note("%s merges and splits its queries, and is rated for that", t.Name)
			}
		}
	}
}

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

// keepToOneModel gives the open model the name of the real one that its machines run. Dispatchers then take no worker of
// another. Of several, it prefers one that serves already, then the catalog's, and then the one with most machines.
func (l *leader) keepToOneModel(d *draft) {
	s, h := d.settings(), l.health
	if !h.sawReal || s.Models[0].Name != "" || !h.informed(l.env.Now()) {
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
	d.editModel("").Name = name
	d.note("the cluster serves model %q, and takes workers of another only after its rollout", name)
}

// followCatalog lets a new catalog that names its model put that one in the place of an open model which no machine runs.
func (l *leader) followCatalog(d *draft, c *catalog.Catalog) {
	open := d.settings().Model("")
	namesAnother := c.Model != "" && open.Name != "" && open.Name != c.Model
	if !open.Open() || !namesAnother {
		return
	}
	for name, m := range l.health.declared {
		if m.Name == open.Name && l.health.present(name, l.env.Now()) {
			return
		}
	}
	d.editModel("").Name = c.Model
	d.note("the cluster serves model %q from now on", c.Model)
}

// simulates reports whether a type's rented machines are simulated, as they are unless it says how to start a model.
func (s *Settings) simulates(machineType string) bool {
	t := s.Catalog.Find(machineType)
	return t == nil || len(t.Start) == 0
}

// openTo reports whether the cluster takes any version of a model.
func (s *Settings) openTo(model string) bool {
	m := s.Model("")
	return m.Open() && model == cmp.Or(m.Name, s.Catalog.First().Model)
}
