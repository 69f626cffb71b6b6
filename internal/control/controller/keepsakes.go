package controller

import (
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

// leaveKeepsake makes the registrars witnesses of the latest version.
func (l *leader) leaveKeepsake() { l.members.LeaveKeepsake(l.state.Version.Number, l.state.Keepsake) }

// hearKeepsakes takes the versions that the registrars witness. It returns false while too many have yet to answer, and once one
// has shown a loss, for which the controllers halt.
func (r *rollCall) hearKeepsakes() bool {
	s := &r.c.state
	for _, k := range r.joins { // one that has just the restored version says that no later one ran
		if s.Restoration.Unheard && k.join.Used.Version > 0 && s.Has(&k.join.Used) {
			r.informants[k.join.Used.Hash] = &k.join.Used
		}
	}
	kept, enough := r.trail.Keepsakes(s.Settings.MemberLists())
	for _, addr := range sets.Sorted(kept) {
		switch used := s.ReadKeepsake(kept[addr]); {
		case used == nil || s.Has(used):
		case s.GivenUp(used) || s.SavedByReplaced(used):
			r.informants[used.Hash+" at a registrar"] = used // after any dispatcher that has it, which knows more
		default:
			r.c.halt(store.Loss{Registrar: addr, Used: *used})
			return false
		}
	}
	return enough
}
