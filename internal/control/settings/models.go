package settings

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/controller"
)

// readModels reads the list of models that a cluster starts with.
func (s *Cluster) readModels(v input.Value) {
	const minShare, maxShare = 1e-9, 1e9
	listed := map[string]bool{}
	for i, item := range v.List(1, controller.MaxModels, "{name, version, share} models") {
		item.Keys("name", "version", "share")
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
		s.FirstModels = append(s.FirstModels, controller.ModelShare{ModelID: id, Share: item.Get("share").Or("1").Float(minShare, maxShare)})
	}
	if s.DemandQPS == 0 {
		v.Failf("share the demand, so they need demand_qps as a rate or auto, and no fixed pool")
	}
}
