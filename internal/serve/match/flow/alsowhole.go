package flow

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/match"
)

// AlsoWhole gives a queue for whole queries to a Version that has none. The machines that it has already must be added to that.
func (s *Shared) AlsoWhole(version match.Policy, w *catalog.Workload, isWhole func(*match.Query) bool) (both match.Policy, queue match.Sharer) {
	p := s.Version(w, isWhole).(pair)
	p.divided = version.(guest)
	return p, p.whole
}
