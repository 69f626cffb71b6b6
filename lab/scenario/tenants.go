package scenario

import (
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/settings"
)

// maxFloods and maxFloodClients keep the clients of a run within what a record can number.
const maxFloods, maxFloodClients = 50, 1000

// usualFloodClients is how many clients a flood has, unless the file says or the zones are more.
const usualFloodClients = 4

// Flood has a tenant send more queries on top of the load, unannounced, from clients of its own.
type Flood struct {
	Tenant   string         `json:"tenant"`
	QPS      float64        `json:"qps"`
	Deadline time.Duration  `json:"deadline"`
	Sizes    []catalog.Size `json:"sizes"`
	For      time.Duration  `json:"for"`
	Clients  int            `json:"clients"`
	Model    int            `json:"model,omitempty"` // its index
}

// Class is the class of the flood's queries.
func (f *Flood) Class() catalog.Class {
	return catalog.Class{Share: 1, Deadline: f.Deadline, Sizes: f.Sizes}
}

// Flooding is a flood with its times.
type Flooding struct {
	*Flood
	From, To time.Duration
}

// During reports whether queries of the flood are due at t.
func (f *Flooding) During(t time.Duration) bool { return f.From <= t && t < f.To }

// Floods lists the floods in order. Each ends with the run at the latest.
func (s *Scenario) Floods() (floods []Flooding) {
	for _, e := range s.Events {
		if e.Flood != nil {
			floods = append(floods, Flooding{e.Flood, e.At, min(e.At+e.Flood.For, s.Load.End())})
		}
	}
	return floods
}

// PeakQPS is at least the highest rate in the run, with its floods.
func (s *Scenario) PeakQPS(ratedQPS float64) float64 {
	floods, most := s.Floods(), 0.0
	for _, f := range floods {
		sum := 0.0
		for _, other := range floods {
			if other.During(f.From) {
				sum += other.QPS
			}
		}
		most = max(most, sum)
	}
	return s.Load.Peak(ratedQPS) + most
}

// WithTokens returns a copy whose tenants have the tokens that Token derives from a secret, and whose clients name them.
func (s *Scenario) WithTokens(secret string) *Scenario {
	out := *s
	out.Tenants = slices.Clone(s.Tenants)
	out.ClientTenants = nil
	if len(s.Tenants) > 0 {
		for _, c := range s.AllClients() {
			out.ClientTenants = append(out.ClientTenants, c.Tenant)
		}
	}
	for i, t := range out.Tenants {
		if token := s.Token(secret, t.Name); token != "" {
			out.Tenants[i].Issue(auth.Hash(token))
		}
	}
	return &out
}

// Token returns the token that a tenant's clients show, or "" if they need none.
func (s *Scenario) Token(secret, tenant string) string {
	if tenant == config.DefaultTenant || s.Tenants.Index(tenant) < 0 {
		return ""
	}
	return auth.DeriveTenantToken(secret, tenant)
}

// readTraffic reads each tenant's share of the load. The settings have checked the rest of the list.
func (s *Scenario) readTraffic(v input.Value) {
	if !v.Given() {
		return
	}
	traffic, total := map[string]float64{}, 0.0
	for _, item := range v.List(1, config.MaxTenants, "tenants") {
		if share := item.Get("traffic").Float(0, config.MaxWeight); share > 0 {
			traffic[item.Get("name").Text()], total = share, total+share
		}
	}
	switch {
	case total == 0:
		v.Failf("every tenant's traffic is 0")
	case len(traffic) > s.Clients.Count:
		v.Failf("%d tenants have traffic, so there must be as many clients, not %d", len(traffic), s.Clients.Count)
	}
	for name := range traffic {
		traffic[name] /= total
	}
	s.Traffic = traffic
}

func (s *Scenario) readFlood(v input.Value) *Flood {
	v.Keys("tenant", "qps", "deadline", "sizes", "for", "clients", "model")
	f := &Flood{
		QPS: v.Get("qps").Float(0, settings.MaxQPS), Deadline: v.Get("deadline").Duration(wire.MinDeadline, wire.MaxDeadline),
		Sizes: settings.ReadSizes(v.Get("sizes")), For: readTime(v.Get("for")), Clients: v.Get("clients").Or(strconv.Itoa(max(usualFloodClients, len(s.CallerZones())))).Int(1, maxFloodClients),
	}
	if model := v.Get("model"); model.Given() {
		f.Model = s.readModel(model)
	}
	// Without tenants the name is only a label, by which the result tells the flood from the load.
	if tenant := v.Get("tenant"); len(s.Tenants) == 0 {
		f.Tenant = tenant.Or("flood").Name()
	} else {
		var names []string
		for _, t := range s.Tenants {
			names = append(names, t.Name)
		}
		f.Tenant = tenant.Choice(names...)
	}
	if len(s.Floods()) == maxFloods {
		v.Failf("a scenario may have %d floods", maxFloods)
	}
	return f
}
