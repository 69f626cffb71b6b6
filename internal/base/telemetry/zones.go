package telemetry

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Zone is one of the catalog's zones.
type Zone struct {
	Name string `json:"name"`
	// Avoided says that the leader takes the zone for lost, and rents only a probe there.
	Avoided bool `json:"avoided"`
	// OfferedQPS is the load that entered there in the last second. PlannedShare is the share of the demand that it is rented for.
	OfferedQPS   float64 `json:"offered_qps"`
	PlannedShare float64 `json:"planned_share"`
	// CrossedShare is the share of its products that went to a dispatcher in another zone.
	CrossedShare float64 `json:"crossed_share"`
	// Serving counts its machines at work, and Dispatchers its dispatchers that report.
	Serving     int `json:"serving"`
	Dispatchers int `json:"dispatchers"`
}

// ZoneRates is a config.ZoneLoad for each second.
type ZoneRates struct{ Queries, Products, Crossed float64 }

func (r ZoneRates) plus(z config.ZoneLoad, rate func(uint64) float64) ZoneRates {
	return ZoneRates{r.Queries + rate(z.Queries), r.Products + rate(z.Products), r.Crossed + rate(z.Crossed)}
}

// Origin returns the load that entered in a zone during the last sample.
func (m *Meter) Origin(zone string) ZoneRates { return m.origins[zone] }

// Crossing returns the products a second that crossed a zone during the last sample: to a dispatcher, or from there to a machine.
func (m *Meter) Crossing(c *catalog.Catalog, dispatchers []config.Dispatcher) (products float64) {
	for _, origin := range m.origins {
		products += origin.Crossed
	}
	zones := make(map[string]string, len(c.Types))
	for i := range c.Types {
		zones[c.Types[i].Name] = c.Types[i].Zone
	}
	for _, d := range dispatchers {
		src := m.sources[d.Name]
		if src == nil || d.Zone == "" {
			continue
		}
		for name, scored := range src.scored {
			if zone := zones[name]; zone != "" && zone != d.Zone {
				products += scored
			}
		}
	}
	return products
}
