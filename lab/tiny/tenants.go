package tiny

import (
	"larkspur/internal/base/config"
	"larkspur/internal/serve/uplink"
)

// SetTenants has the leader send a version with those tenants.
func (c *Cluster) SetTenants(list config.Tenants) {
	c.leaderNode.Post(func() {
		c.snapshot.Tenants = list
		c.snapshot.Version++
		for _, link := range c.leader.links {
			uplink.SendSnapshot(link, &c.snapshot)
		}
	})
}
