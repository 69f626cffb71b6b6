package route

// Holding reports whether some Hold has yet to be released.
func (r *Router) Holding() bool { return len(r.holds) > 0 }
