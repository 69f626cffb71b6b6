package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// proxyState is what a dispatcher keeps of a client that is a proxy. One that is paused may have answers in its kernel, so the
// registrars keep its latest IDs for as long as it is silent. See registrar.Trail.
type proxyState struct {
	run       uint64 // as in wire.SendProxy
	trail     registrar.Trail
	hasLasted bool // the registrars have been told that it is heard
}

// hearProxy takes a wire.KindProxy.
func (c *client) hearProxy(body []byte) (err error) {
	c.proxy = true
	c.asProxy.run, err = wire.ParseProxy(body)
	return err
}

// noteProxyHeard is told of each frame from the client.
func (c *client) noteProxyHeard(now time.Duration) {
	if p := &c.asProxy; c.proxy && c.d.reserver != nil && p.trail.Heard(now) && !p.hasLasted {
		p.hasLasted = true
		c.d.reserver.ProxyIsHeard(p.run)
	}
}

// closeSilent hangs up on a client that has long said nothing.
func (c *client) closeSilent() {
	if c.proxy && c.d.reserver != nil {
		c.d.reserver.ProxyIsSilent(c.asProxy.run, &c.asProxy.trail)
	}
	c.close()
}
