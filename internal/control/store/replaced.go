package store

import (
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/control/members"
	"larkspur/internal/serve/uplink"
)

// SavedByReplaced reports whether a version that the history lacks comes from such controllers: it doesn't know of some change,
// and yet is of a later epoch. A version that was lost before the change is of an earlier one.
func (s *State) SavedByReplaced(used *uplink.Used) bool {
	if used.Limits == nil || config.OtherCluster(used.Cluster, s.Cluster) {
		return false
	}
	return slices.ContainsFunc(append(slices.Clip(s.Successions), s.Settings.Members.Succession), func(change members.Succession) bool {
		return change.Lineup > 0 && used.Epoch > change.Epoch && LegacyOf(used).Generation < change.Lineup
	})
}

// noteSuccession keeps the latest change of the controllers, if the next settings have another.
func (s *State) noteSuccession(ch *Change) {
	const most, keptSince = 64, 7 // changes, and a format
	if was := s.Settings.Members.Succession; was.Lineup > 0 && was.Lineup != ch.Settings.Members.Succession.Lineup && ch.Format >= keptSince {
		s.Successions = append(slices.Clone(s.Successions[max(0, len(s.Successions)+1-most):]), was)
	}
}

// outnumber makes a draft's number higher than that of such a version, so that the dispatcher which uses it takes the draft.
func (d *Draft) outnumber(used *uplink.Used) {
	if ch := &d.Change; used.Version >= ch.Base+ch.Skip {
		ch.Skip = used.Version - ch.Base + SkippedVersions
		d.Note("numbered above a version that replaced controllers have saved: stop those, and delete their folders")
	}
}
