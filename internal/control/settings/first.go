package settings

import (
	"larkspur/internal/control/controller"
	"larkspur/internal/control/reserve"
)

// FirstVersion returns what the settings put in a cluster's first version.
func (s *Cluster) FirstVersion(policy string, registrars []string) controller.Settings {
	first := controller.Settings{
		Budget: s.Budget, Catalog: s.Catalog, Policy: policy, Protocol: s.Protocol,
		Pool: s.Pool, Registrars: registrars,
		Tenants: s.Tenants, InTime: s.InTime, ClientZones: s.ClientZones, InsureZone: s.InsureZone,
		Traffic: controller.Traffic{Workload: s.Workload, DemandQPS: s.DemandQPS, Auto: s.AutoDemand, Floors: s.Floors, Reserve: new(reserve.Initial())},
	}
	first.ListModels(s.FirstModels)
	return first
}
