package route

import (
	"slices"

	"larkspur/internal/base/node"
)

// SeesRegistrars reports whether some live dispatcher says that it reaches a majority of the registrars.
func (r *Router) SeesRegistrars() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.live && !l.noRegistrars })
}

// Deep reports whether some live dispatcher says that a majority of the registrars remembers for registrar.Keep. Only a proxy is told.
func (r *Router) Deep() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.live && l.deep })
}

// TellEach calls send with the main connection to each dispatcher, if that is open.
func (r *Router) TellEach(send func(node.Conn)) {
	for _, l := range r.links {
		if l.opened {
			send(l.conn)
		}
	}
}
