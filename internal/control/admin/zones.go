package admin

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/plan"
)

// zones lists the catalog's zones.
func (s *Service) zones() (zones []telemetry.Zone) {
	c, avoided := s.Config(), s.AvoidedZones()
	for _, name := range c.Settings.Catalog.Zones() {
		load := s.meter.Origin(name)
		z := telemetry.Zone{Name: name, Avoided: slices.Contains(avoided, name), OfferedQPS: load.Queries, PlannedShare: c.Settings.ClientZones[name]}
		if load.Products > 0 {
			z.CrossedShare = min(1, load.Crossed/load.Products)
		}
		for _, t := range c.Settings.Catalog.Types {
			if t.Zone == name {
				z.Serving += c.Rating.Healthy[t.Name]
			}
		}
		for _, d := range c.Membership.Dispatchers {
			if d.Zone == name && s.meter.Cell(d.Name).Reporting {
				z.Dispatchers++
			}
		}
		zones = append(zones, z)
	}
	return zones
}

// allIn prices the machines, the planned cores of the nodes in a status, and the traffic of the last second. Each product
// that crossed is priced at the default model's bytes.
func (s *Service) allIn(status *telemetry.Status) catalog.AllIn {
	c := s.Config()
	known, w := &c.Settings.Catalog, &c.Settings.Workload
	if len(w.Classes) == 0 {
		return catalog.AllIn{} // nothing has been saved yet
	}
	cores := s.Cores().Total(len(status.Dispatchers), len(status.Registrars)+len(status.Controllers))
	traffic := s.meter.Crossing(known, c.Membership.Dispatchers) * plan.CrossingPrice(known, w)
	ownUSD := 0.0
	for _, t := range status.Types {
		ownUSD += float64(t.Own) * t.PriceUSD
	}
	all := catalog.NewAllIn(status.CommittedUSD+ownUSD, cores, traffic, status.Traffic.InTimeQPS/c.Settings.CallsPerQuery())
	all.OwnUSD = ownUSD
	return all
}
