package ingress

import (
	"cmp"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// A proxy that is paused may have answers in its kernel, so the registrars keep its latest IDs until they hear that it has run on, or has
// ended. They hear that from the dispatchers. See registrar.Proxy.

// hearProxy takes a wire.KindProxy.
func (c *Conn) hearProxy(body []byte) error {
	var said wire.Proxy
	if err := said.Parse(body); err != nil {
		return err
	}
	tenant, _ := c.cell.Tenant()
	c.proxy = cmp.Or(c.proxy, new(registrar.Proxy))
	c.proxy.Hear(c.stage.reserver, said, tenant)
	return nil
}

// noteProxyHeard is told when each of the peer's pings was sent, on this node's clock.
func (c *Conn) noteProxyHeard(sent time.Duration) {
	if r := c.stage.reserver; c.proxy != nil && r != nil {
		r.HearProxy(c.proxy, sent)
	}
}

// DismissProxy tells a peer that is a proxy that its token is no longer good, and reports whether it is one.
func (c *Conn) DismissProxy() bool {
	if c.proxy != nil {
		c.conn.Reserve(wire.KindProxy, 0, 0)
	}
	return c.proxy != nil
}
