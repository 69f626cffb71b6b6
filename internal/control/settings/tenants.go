package settings

import (
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
)

// readTenants reads the tenants' names and weights. They have no tokens yet. The default tenant has weight 0 unless the
// list names it, so that the shares are those that the file shows.
func (s *Cluster) readTenants(v input.Value) {
	if !v.Given() {
		return
	}
	s.Tenants = config.Tenants{{Name: config.DefaultTenant}}
	named := map[string]bool{}
	for _, item := range v.List(1, config.MaxTenants, "{name, weight, traffic} tenants") {
		item.Keys("name", "weight", "traffic", "revoked")
		t := config.Tenant{Name: item.Get("name").Text(), Weight: item.Get("weight").Or("1").Float(0, config.MaxWeight)}
		t.Revoked = item.Get("revoked").Or("false").Bool()
		switch err := t.Check(); {
		case err != nil:
			item.Failf("%w", err)
		case named[t.Name]:
			item.Get("name").Failf("another tenant is already named %q", t.Name)
		case t.Name == config.DefaultTenant:
			s.Tenants[0] = t
		case t.Revoked:
			item.Get("revoked").Failf("is only for the tenant %s; leave any other out to revoke it", config.DefaultTenant)
		case len(s.Tenants) == config.MaxTenants:
			item.Failf("a cluster may have %d tenants, the default one included", config.MaxTenants)
		default:
			s.Tenants = append(s.Tenants, t)
		}
		named[t.Name] = true
	}
}
