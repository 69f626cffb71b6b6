package cloud

import (
	"time"

	"larkspur/internal/base/node"
)

// LoseZone makes a zone dark for a time, which may be node.Never. The cloud goes on accepting and billing launches there,
// and ends machines when asked. But no machine that is booting there now, or is launched there meanwhile, ever comes up.
// The machines that run already are the caller's to kill or cut off.
func (c *Cloud) LoseZone(zone string, lasts time.Duration) error {
	now := c.opts.Clock()
	return c.write([]Entry{{Event: ZoneLost, Zone: zone, Until: now + min(lasts, node.Never-now)}})
}

// darken applies the loss of a zone.
func (c *Cloud) darken(e *Entry) {
	c.dark[e.Zone] = e.Until
	for _, l := range c.timed {
		if l.rent.Zone == e.Zone && !l.booted {
			l.bootAt = node.Never
		}
	}
}

// bootTime returns when a rent's machine will come up.
func (c *Cloud) bootTime(rent *Entry) time.Duration {
	if until, lost := c.dark[rent.Zone]; lost && rent.At < until {
		return node.Never
	}
	return rent.Until
}
