package tiny

import (
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

// RestartRegistrars kills them all together, so that every ID is forgotten, and starts them again at their addresses.
func (c *Cluster) RestartRegistrars() {
	for _, r := range c.Registrars {
		r.Kill()
	}
	for i, addr := range c.snapshot.Registrars {
		c.Registrars[i] = c.startAnywhere(node.Registrar, i, func(loop node.Env) {
			Eventually(c.t, "the registrar's address is free", func() bool {
				_, err := registrar.New(loop, registrar.Options{Listen: addr})
				return err == nil
			})
		})
	}
}
