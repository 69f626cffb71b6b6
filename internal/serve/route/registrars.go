package route

import "slices"

// SeesRegistrars reports whether some live dispatcher says that it reaches a majority of the registrars.
func (r *Router) SeesRegistrars() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.live && !l.noRegistrars })
}

// Deep reports whether some live dispatcher says that a majority of the registrars remembers for registrar.Keep. Only a proxy is told.
func (r *Router) Deep() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.live && l.deep })
}
