package route

import "slices"

// SeesRegistrars reports whether some live dispatcher says that it reaches a majority of the registrars.
func (r *Router) SeesRegistrars() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.live && !l.noRegistrars })
}
