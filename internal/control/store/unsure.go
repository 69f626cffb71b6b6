package store

import (
	"cmp"
	"maps"

	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/limits"
)

// An earlier release wrote nothing after a raise, so none of its folders may show that a last one was saved, however long ago that was.
// A restore from such a log therefore keeps the raise, or a tenant's return, only if another folder or an informant shows that it was saved.
// Until then the restore is unconfirmed (confirm.go), so the raise buys nothing. It is taken back when that wait ends.

// fallback has the limits that hold if the last entries of such a log weren't saved.
type fallback struct {
	Limits  limits.Limits `json:"limits"`
	Members int           `json:"members"` // how many controllers the log had
}

// fallBack takes back what the source's last entries have loosened, except as far as an informant's limits have it too.
func (s *State) fallBack(d *Draft, heard limits.Limits) {
	f := s.restorationIn(d).Fallback
	if f == nil {
		return
	}
	s.EditRestoration(d).Fallback = nil
	saved, is := f.Limits, *cmp.Or(d.Change.Limits, &s.Limits)
	saved.Merge(heard)
	if s.setSinceRestore(is.Budget.Stamp) {
		saved.Budget = is.Budget
	}
	saved.Tenants = maps.Clone(saved.Tenants)
	maps.DeleteFunc(saved.Tenants, func(name string, _ limits.Access) bool { return s.setSinceRestore(is.Tenants[name].Stamp) })
	is.LoosenNothing(saved)
	s.setLimits(d, is)
}

// dropUnsure takes back all of that, for want of an informant.
func (s *State) dropUnsure(d *Draft) {
	if f := s.restorationIn(d).Fallback; f != nil {
		s.fallBack(d, f.Limits)
	}
}

// EndFallback does so if a draft leaves the restore confirmed.
func (s *State) EndFallback(d *Draft) {
	if s.restorationIn(d).Unconfirmed == nil {
		s.dropUnsure(d)
	}
}

// HearOtherFolders is HearFolders for all but the restored one. A majority of the folders can show whether the source's last entries were saved.
func (s *State) HearOtherFolders(logs []consensus.Identity) *Draft {
	r := &s.Restoration
	if r.Fallback == nil {
		return s.HearFolders(logs)
	}
	with, without, latestWithout := 1, 0, uint64(0)
	for _, log := range logs {
		switch known := versionsIn(log); {
		case len(known) == 0 || config.OtherCluster(known[0].Cluster, s.Cluster):
		case known[0].Version <= r.SureUpTo:
			without, latestWithout = without+1, max(latestWithout, known[0].Version)
		case known[0].Version == r.UnsureUpTo && s.Has(&known[0]):
			with++
		}
	}
	half := r.Fallback.Members / 2
	unsaved := without > half && latestWithout == r.SureUpTo // a majority that lacks a saved version is on old disks
	d := NewDraft(&s.Config)
	if with > half {
		r.Fallback = nil
	} else if unsaved {
		s.fallBack(d, r.Fallback.Limits)
	}
	return s.hearFolders(d, logs)
}
