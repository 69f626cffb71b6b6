package settings

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/store"
)

// readModels reads the list of models that a cluster starts with.
func (s *Cluster) readModels(v, pipelines input.Value) {
	const minShare, maxShare = 1e-9, 1e9
	listed, asksToShare, sharesDemand := map[string]bool{}, false, false
	var unsaid []input.Value // the stages that have no demand_qps
	for i, item := range v.List(1, store.MaxModels, "{name, version, share} models") {
		item.Keys(append([]string{
			"name", "version", "share", "memory_gb", "min_zones",
			"demand_qps", "first_demand_qps", "floors", "classes", "deadline", "gap_cv", "expected_delay", "catalog", "versions", "canary", "bake", "least_agreement",
		}, modelSettingKeys...)...)
		weights := readWeights(item.Get("version"))
		id := catalog.ModelID{Model: item.Get("name").Text(), Version: weights.Heaviest()}
		switch err := id.Check(); {
		case err != nil:
			item.Failf("%w", err)
		case listed[id.Model]:
			item.Failf("%s is listed twice", id.Model)
		case i > 0 && id.Model == catalog.FirstModel.Model:
			item.Failf("%s is another name for the default model, so only the first may have it", id.Model)
		}
		listed[id.Model] = true
		first := store.ModelShare{ModelID: id, Share: item.Get("share").Or("1").Float(minShare, maxShare)}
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
		if own := s.readOwn(item, weights); own != nil {
			s.OwnModels = append(s.OwnModels, *own)
		}
		if item.Get("demand_qps").Given() {
			first.Share = 0
		} else if s.isStage(id.Model) {
			first.Share, unsaid = 0, append(unsaid, item)
		}
		sharesDemand = sharesDemand || first.Share > 0
		asksToShare = asksToShare || first.Footprint != store.Footprint{}
		s.FirstModels = append(s.FirstModels, first)
	}
	if asksToShare && !store.CanShare(&s.Catalog, s.FirstModels) {
		v.Failf("can share machines only if every model, and every type of the catalog, has memory_gb")
	}
	if asksToShare {
		s.checkSharing(v)
	}
	s.checkPipelines(pipelines) // first, since a misspelt stage leaves its model with a share
	// Such a model may have had a share until now, and have callers who count on that.
	if sharesDemand && len(unsaid) > 0 {
		unsaid[0].Failf("is a pipeline's stage, and so has no share of the file's demand: give it demand_qps for the queries that name it, or demand_qps: 0")
	}
	s.passDemandOn(pipelines, sharesDemand)
	needsRate := sharesDemand && (len(s.FirstModels) > 1 || asksToShare || slices.ContainsFunc(s.OwnModels, hasShadow))
	scalesSharedPool := asksToShare && s.AutoDemand
	switch {
	case s.Pool != nil, needsRate && s.DemandQPS == 0:
		v.Failf("share the demand, so they need demand_qps as a rate or auto, and no fixed pool")
	case !sharesDemand && s.DemandQPS > 0 && !scalesSharedPool:
		v.Failf("each have their own demand_qps, so leave the file's out")
	}
}
