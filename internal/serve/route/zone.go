package route

import (
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// learnZone gives a router in a dispatcher's process the zone that the membership lists that dispatcher in.
func (r *Router) learnZone() {
	self := r.env.Self()
	i := slices.IndexFunc(r.membership.Dispatchers, func(d config.Dispatcher) bool { return d.Name == self.Name })
	if self.Role != node.Dispatcher || i < 0 || r.opts.Zone != "" {
		return
	}
	r.opts.Zone = r.membership.Dispatchers[i].Zone
	for _, l := range r.links {
		l.tellZone()
		for _, side := range l.sides {
			side.tellZone()
		}
	}
}

func (l *link) tellZone() {
	if zone := l.router.opts.Zone; zone != "" && l.opened {
		wire.SendZone(l.conn, zone)
	}
}
