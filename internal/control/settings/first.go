package settings

import (
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/reserve"
	"larkspur/internal/control/store"
)

// FirstVersion returns what the settings put in a cluster's first version.
func (s *Cluster) FirstVersion(policy string, registrars []string) store.Settings {
	first := store.Settings{
		Name: s.Name, Budget: s.Budget, Catalog: s.Catalog, Policy: policy, Protocol: s.Protocol,
		Pool: s.Pool, Registrars: registrars, Revision: s.Revision,
		Tenants: s.Tenants, InTime: s.InTime, ClientZones: s.ClientZones, InsureZone: s.InsureZone,
		Traffic: store.Traffic{Workload: s.Workload, DemandQPS: s.DemandQPS, Auto: s.AutoDemand, Floors: s.Floors, Reserve: new(reserve.Initial())},
	}
	first.ListModels(s.FirstModels)
	w := &s.Workload
	given := &manifest.Cluster{Catalog: s.Catalog, Classes: w.Classes, GapCV: w.GapCV, Delay: w.Delay, Models: s.OwnModels, Pipelines: s.Pipelines}
	first.Refine(given)
	first.ListPipelines(given)
	return first
}
