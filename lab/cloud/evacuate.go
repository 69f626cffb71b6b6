package cloud

import (
	"time"

	"larkspur/internal/base/node"
)

// replaceWithin is how long the controllers may take to have a replacement booting.
const replaceWithin = 20 * time.Second

// Evacuate warns the machines of a host that is stopping, with time for their replacements to boot. It reports whether that is
// worth waiting for, which it isn't without a controller.
func (c *Cloud) Evacuate(names []string) bool {
	if len(c.sessions) == 0 {
		return false
	}
	var boot time.Duration
	for _, t := range c.opts.Catalog.Types {
		boot = max(boot, t.Boot)
	}
	var victims []*lease
	var entries []Entry
	for _, name := range names {
		if l := c.live[name]; l != nil && l.reclaimAt == node.Never {
			victims, entries = append(victims, l), append(entries, l.entry(Warned, c.opts.Clock()+min(boot+replaceWithin, SpotNotice)))
		}
	}
	if len(victims) == 0 {
		return true
	}
	if c.write(entries) != nil {
		return false
	}
	c.announce(victims)
	return true
}
