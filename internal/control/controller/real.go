package controller

import (
	"slices"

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
	for i, t := range d.settings().Catalog.Types {
		if n, known := lead[tagOf(t.Name)]; known && t.Whole != (n >= 0) {
			s := d.editSettings()
			s.Catalog.Types = slices.Clone(s.Catalog.Types)
			s.Catalog.Types[i].Whole = n >= 0
			if n >= 0 {
				d.note("%s takes its queries whole, and is rated for that", t.Name)
			} else {
				d.note("%s merges and splits its queries, and is rated for that", t.Name)
			}
		}
	}
}
