package settings

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/controller"
)

// readModels reads the list of models that a cluster starts with.
func (s *Cluster) readModels(v input.Value) {
	const minShare, maxShare = 1e-9, 1e9
	listed, asksToShare := map[string]bool{}, false
	for i, item := range v.List(1, controller.MaxModels, "{name, version, share} models") {
		item.Keys("name", "version", "share", "memory_gb", "min_zones")
		id := catalog.ModelID{Model: item.Get("name").Text(), Version: item.Get("version").Or(catalog.FirstModel.Version).Text()}
		switch err := id.Check(); {
		case err != nil:
			item.Failf("%w", err)
		case listed[id.Model]:
			item.Failf("%s is listed twice", id.Model)
		case i > 0 && id.Model == catalog.FirstModel.Model:
			item.Failf("%s is another name for the default model, so only the first may have it", id.Model)
		}
		listed[id.Model] = true
		first := controller.ModelShare{ModelID: id, Share: item.Get("share").Or("1").Float(minShare, maxShare)}
		if size := item.Get("memory_gb"); size.Given() {
			first.MemoryGB = catalog.ReadMemory(size)
			if !s.Catalog.Holds(first.MemoryGB) {
				size.Failf("no type of the catalog has room for a model of %v GB", first.MemoryGB)
			}
			if id.Model == catalog.SharedModels.Model {
				item.Failf("%s is the name of the shared pool, so no model may have it", id.Model)
			}
		}
		if zones := item.Get("min_zones"); zones.Given() {
			first.MinZones = zones.Int(1, max(1, len(s.Catalog.Zones())))
		}
		asksToShare = asksToShare || first.Footprint != controller.Footprint{}
		s.FirstModels = append(s.FirstModels, first)
	}
	if asksToShare && !controller.CanShare(&s.Catalog, s.FirstModels) {
		v.Failf("can share machines only if those are simulated, and every model, and every type of the catalog, has memory_gb")
	}
	if s.DemandQPS == 0 {
		v.Failf("share the demand, so they need demand_qps as a rate or auto, and no fixed pool")
	}
}
