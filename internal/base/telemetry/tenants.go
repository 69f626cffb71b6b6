package telemetry

import "larkspur/internal/base/config"

// Tenant is one tenant's settings, and its last second's traffic.
type Tenant struct {
	Name   string  `json:"name"`
	Weight float64 `json:"weight"`
	// Share is the part of the rating that it can count on.
	Share float64 `json:"share"`
	// State is "active", "revoked", or "no token" for a tenant that has yet to be issued one.
	State      string  `json:"state"`
	OfferedQPS float64 `json:"offered_qps"`
	InTimeQPS  float64 `json:"in_time_qps"`
	RefusedQPS float64 `json:"refused_qps"`
	// BillShare is its part of the machine time that was used, and USD is that part of the pool's hourly price.
	BillShare float64 `json:"bill_share"`
	USD       float64 `json:"usd_per_hour"`
}

// TenantTotals counts one tenant's queries, or their rates.
type TenantTotals struct {
	Offered, InTime, Refused float64
	Work                     float64 // as in config.TenantUsage
}

func (t TenantTotals) plus(o TenantTotals, scale float64) TenantTotals {
	return TenantTotals{t.Offered + scale*o.Offered, t.InTime + scale*o.InTime, t.Refused + scale*o.Refused, t.Work + scale*o.Work}
}

func (t *Totals) addTenants(usage []config.TenantUsage) {
	if t.Tenants == nil {
		t.Tenants = map[string]TenantTotals{}
	}
	for _, u := range usage {
		t.Tenants[u.Name] = t.Tenants[u.Name].plus(TenantTotals{float64(u.Queries), float64(u.InTime), float64(u.Refused), u.Work}, 1)
	}
}

// Tenants describes the tenants, from the last sample. They share machines that cost usd an hour.
func (m *Meter) Tenants(list config.Tenants, usd float64) []Tenant {
	work := 0.0
	for _, rates := range m.tenants {
		work += rates.Work
	}
	tenants := make([]Tenant, len(list))
	for i := range list {
		t, rates, state := &list[i], m.tenants[list[i].Name], "active"
		if t.Revoked {
			state = "revoked"
		} else if t.TokenHash == "" && t.Name != config.DefaultTenant {
			state = "no token"
		}
		bill := rates.Work / max(work, 1e-9)
		tenants[i] = Tenant{
			Name: t.Name, Weight: t.Weight, Share: list.Share(t), State: state,
			OfferedQPS: rates.Offered, InTimeQPS: rates.InTime, RefusedQPS: rates.Refused, BillShare: bill, USD: bill * usd,
		}
	}
	return tenants
}
