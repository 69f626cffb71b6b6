package store

import (
	"slices"
	"strings"
)

// A restored controller's flags may name registrars that the restore knows nothing of. They may be new. But an earlier restore may have
// moved to them while the old ones were down, and then only they have synced the cuts since, and the old ones don't know that they were
// replaced. So the wait (confirm.go) lasts until each has answered. It may be blank. If it has a later lineup, that one must confirm.

// Newcomers returns those that the wait has yet to hear.
func (s *State) Newcomers() []string {
	if !s.Unconfirmed() {
		return nil
	}
	return s.Restoration.Unconfirmed.Newcomers
}

func (s *State) setNewcomers(d *Draft, addrs []string) {
	u := *s.restorationIn(d).Unconfirmed
	u.Newcomers = addrs
	s.EditRestoration(d).Unconfirmed = &u
}

// keepNewcomers takes those of an earlier restore's wait. That one has begun a handover to them, so they no longer look new.
func (s *State) keepNewcomers(d *Draft, addrs []string) {
	if u := s.restorationIn(d).Unconfirmed; u != nil && s.Restoration.Unheard && len(addrs) > 0 {
		s.setNewcomers(d, slices.Compact(slices.Sorted(slices.Values(slices.Concat(u.Newcomers, addrs)))))
	}
}

// awaitNewcomers is for the first roll call's draft, before it moves to the given registrars.
func (s *State) awaitNewcomers(d *Draft) {
	u, given := s.restorationIn(d).Unconfirmed, s.Restoration.GivenRegistrars
	if u == nil {
		return
	}
	areNew := d.Settings().MemberLists().YieldTo(given)
	s.setNewcomers(d, slices.DeleteFunc(slices.Clone(given), func(addr string) bool { return !areNew && !slices.Contains(u.Newcomers, addr) }))
}

// HearNewcomers writes into a draft that some registrars have answered. The draft must already have heard their keepsakes as informants.
func (s *State) HearNewcomers(d *Draft, answered []string) {
	u := s.restorationIn(d).Unconfirmed
	if u == nil {
		return
	}
	heard := slices.DeleteFunc(slices.Clone(u.Newcomers), func(addr string) bool { return !slices.Contains(answered, addr) })
	if len(heard) > 0 {
		s.setNewcomers(d, slices.DeleteFunc(slices.Clone(u.Newcomers), func(addr string) bool { return slices.Contains(heard, addr) }))
		d.Note("the restore has an answer from its new registrar %s", strings.Join(heard, ", "))
	}
}
