package route

// CellsWith names the dispatchers in reach that have machines of their own for a wire.Target.
func (r *Router) CellsWith(target uint64) (names []string) {
	for _, o := range r.spread.outlets {
		if r.spread.able(o.link) && o.weight > LastResort && o.link.canScore(target) {
			names = append(names, o.link.name)
		}
	}
	return names
}
