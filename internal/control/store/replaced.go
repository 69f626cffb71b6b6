package store

import (
	"larkspur/internal/base/config"
	"larkspur/internal/serve/uplink"
)

// SavedByReplaced reports whether a version that the history lacks comes from such controllers: it doesn't know of the latest change,
// and yet is of a later epoch. A version that was lost before the change is of an earlier one.
func (s *State) SavedByReplaced(used *uplink.Used) bool {
	change := s.Settings.Members.Succession
	if change.Lineup == 0 || used.Limits == nil || config.OtherCluster(used.Cluster, s.Cluster) {
		return false
	}
	return used.Epoch > change.Epoch && LegacyOf(used).Generation < change.Lineup
}

// outnumber makes a draft's number higher than that of such a version, so that the dispatcher which uses it takes the draft.
func (d *Draft) outnumber(used *uplink.Used) {
	if ch := &d.Change; used.Version >= ch.Base+ch.Skip {
		ch.Skip = used.Version - ch.Base + SkippedVersions
		d.Note("numbered above a version that replaced controllers have saved: stop those, and delete their folders")
	}
}
