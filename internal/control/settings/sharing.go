package settings

import (
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
)

// sharing sums up the first models, if they share machines.
func (s *Cluster) sharing() plan.Sharing {
	if !store.CanShare(&s.Catalog, s.FirstModels) {
		return plan.Sharing{}
	}
	var models []plan.SharedModel
	for _, m := range s.FirstModels {
		models = append(models, plan.SharedModel{Load: m.Share, MemoryGB: m.MemoryGB, MinZones: m.MinZones})
	}
	return plan.SharingOf(models)
}
