package ingress

import (
	"cmp"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
)

// proxy is what the stage keeps of a peer that is a proxy. One that is paused may have answers in its kernel, so the
// registrars keep its latest IDs for as long as it is silent. See registrar.Trail.
type proxy struct {
	run       uint64 // as in wire.SendProxy
	trail     registrar.Trail
	hasLasted bool // the registrars have been told that it is heard
}

// hearProxy takes a wire.KindProxy.
func (c *Conn) hearProxy(body []byte) (err error) {
	c.proxy = cmp.Or(c.proxy, new(proxy))
	c.proxy.run, err = wire.ParseProxy(body)
	return err
}

// noteProxyHeard is told of each frame from the peer.
func (c *Conn) noteProxyHeard(now time.Duration) {
	if p, r := c.proxy, c.stage.reserver; p != nil && r != nil && p.trail.Heard(now) && !p.hasLasted {
		p.hasLasted = true
		r.ProxyIsHeard(p.run)
	}
}

// CloseSilent hangs up on a peer that has long said nothing.
func (c *Conn) CloseSilent() {
	if p, r := c.proxy, c.stage.reserver; p != nil && r != nil {
		r.ProxyIsSilent(p.run, &p.trail)
	}
	c.cell.Close()
}
