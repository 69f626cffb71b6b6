package controller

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
