package explain

import (
	"fmt"
	"strings"

	"larkspur/internal/base/chart"
	"larkspur/internal/control/plan"
)

// Quorums counts a cluster's registrars and controllers.
type Quorums struct{ Registrars, Controllers int }

// Zone says what the plan puts in one zone.
type Zone struct {
	Name        string  `json:"name"`
	LoadShare   float64 `json:"load_share,omitempty"`
	Machines    int     `json:"machines"`
	Dispatchers int     `json:"dispatchers"`
	Registrars  int     `json:"registrars"`
	Controllers int     `json:"controllers"`
}

// ZoneInsurance is what it takes to meet the demand without any one zone, whether or not that is turned on.
type ZoneInsurance struct {
	On bool `json:"on"`
	// Covered says that the budget and the quotas allow it.
	Covered bool    `json:"covered"`
	CostUSD float64 `json:"cost_usd_per_hour"`
}

func placement(r *plan.Request, p *plan.Plan, q Quorums) (zones []Zone) {
	dispatchers := plan.DispatcherZones(r.Catalog, r.ClientZones, p.Dispatchers)
	quorumZone := func(i int) string { return plan.QuorumZone(r.Catalog, i) }
	for _, name := range r.Catalog.Zones() {
		count := func(nodes int, zoneOf func(int) string) (here int) {
			for i := range nodes {
				if zoneOf(i) == name {
					here++
				}
			}
			return here
		}
		z := Zone{
			Name: name, LoadShare: r.ClientZones[name], Dispatchers: count(p.Dispatchers, func(i int) string { return dispatchers[i] }),
			Registrars: count(q.Registrars, quorumZone), Controllers: count(q.Controllers, quorumZone),
		}
		for _, t := range r.Catalog.Types {
			if t.Zone == name {
				z.Machines += p.Pool[t.Name]
			}
		}
		zones = append(zones, z)
	}
	return zones
}

// priceZoneInsurance returns nil if there is nothing to insure. Where the insurance is off, it plans once more with it on.
func priceZoneInsurance(r plan.Request, p plan.Plan) *ZoneInsurance {
	if p.Short || plan.CheckZoneInsurance(r.Catalog, r.DemandQPS) != nil {
		return nil
	}
	on := r.InsureZone
	if !on {
		r.InsureZone = true
		var err error
		p, err = plan.Solve(r)
		if err != nil {
			return nil
		}
	}
	return &ZoneInsurance{On: on, Covered: p.Insurance.ZoneCovered, CostUSD: p.Insurance.ZoneCost.USD()}
}

func (s *Summary) zoneSection() chart.Section {
	section := chart.Section{Title: "Zones", Table: [][]string{{"zone", "load", "machines", "dispatchers", "registrars", "controllers"}}}
	for _, z := range s.Zones {
		load := "any"
		if s.request.ClientZones != nil {
			load = format("%.0f%%", 100*z.LoadShare)
		}
		section.Table = append(section.Table, []string{
			z.Name, load, format("%d", z.Machines), format("%d", z.Dispatchers), format("%d", z.Registrars), format("%d", z.Controllers),
		})
	}
	for _, line := range []string{s.trafficText(), s.majorityText(), s.zoneInsuranceText(), s.spreadText()} {
		if line != "" {
			section.Text = append(section.Text, line)
		}
	}
	return section
}

func (s *Summary) trafficText() string {
	text := "Placed like this, every cell stays in one zone."
	if s.TrafficUSD > 0 {
		text = fmt.Sprintf("Placed like this, traffic between zones costs %s an hour, outside the budget.", dollars(s.TrafficUSD))
	}
	if s.request.ClientZones == nil {
		text += " The callers' own traffic isn't priced: give client_zones to say where they are."
	}
	return text
}

// majorityText names the zones that a cluster can't lose, because no majority would be left.
func (s *Summary) majorityText() string {
	var vital []string
	for _, z := range s.Zones {
		if 2*z.Registrars >= s.quorums.Registrars || 2*z.Controllers >= s.quorums.Controllers {
			vital = append(vital, z.Name)
		}
	}
	if vital == nil {
		return "A majority of the registrars and of the controllers outlasts any one zone."
	}
	return fmt.Sprintf("Losing %s would leave the registrars or the controllers without a majority. To lose any zone, it takes three zones, "+
		"and three or five controllers.", strings.Join(vital, " or "))
}

func (s *Summary) zoneInsuranceText() string {
	switch i := s.ZoneInsurance; {
	case i == nil:
		return ""
	case i.On && i.Covered:
		return fmt.Sprintf("The machines meet the demand without any one zone. That insurance adds %s an hour.", dollars(i.CostUSD))
	case i.On:
		return fmt.Sprintf("insure_zone is on, but the budget and the quotas allow no pool that meets the demand without any one zone. "+
			"This one comes nearest, and adds %s an hour.", dollars(i.CostUSD))
	case i.Covered:
		return fmt.Sprintf("A lost zone's machines take a boot to replace. With insure_zone: true, the rest would meet the demand meanwhile, "+
			"for %s an hour more.", dollars(i.CostUSD))
	}
	return "A lost zone's machines take a boot to replace. The budget and the quotas allow no pool that would meet the demand meanwhile."
}

func (s *Summary) spreadText() string {
	pools, largest := s.capacityPools()
	if pools == 0 {
		return ""
	}
	text := format("Preemptible capacity pools in use: %d. The largest has %.0f%% of the capacity.", pools, 100*largest)
	if s.Insurance != nil {
		text += fmt.Sprintf(" Spreading over them adds %s an hour.", dollars(s.Insurance.SpreadUSD))
	}
	return text
}
