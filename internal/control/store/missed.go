package store

import "larkspur/internal/serve/uplink"

// The registrars confirm a restore without a cut that none of them has: one whose command failed, one of an earlier release, or one that
// their folders have gone back before. The cloud can show that they did: a cut marks the machines that it leaves with the latest version, and each launch names one too.
// So until the cloud has been counted, a version there that is above all that the source and the informants know outweighs the registrars' word.
// For example, the registrars know version 5, and a machine is marked with version 7. The restore then waits for any informant that
// knows version 7, such as a dispatcher, or for the operator.

// hearHowFar writes into a draft that an informant knows all that was saved up to its version.
func (s *State) hearHowFar(d *Draft, used *uplink.Used, left *legacy) {
	known := s.restorationIn(d).KnownUpTo
	if known == 0 || used.Version <= known || left.Unconfirmed { // an unconfirmed restore may have missed versions itself
		return
	}
	s.EditRestoration(d).KnownUpTo = used.Version
	if !s.Restoration.Unheard && d.Empty() { // the first roll call is saved anyway
		d.Note("the restore has heard of version %d", used.Version)
	}
}

// HearCloud takes the highest version that the cloud shows and the history lacks. It writes a wait into a draft, unless that version
// is known or is awaited already, and reports whether it has.
func (s *State) HearCloud(d *Draft, version uint64) bool {
	r := &s.Restoration
	if r.KnownUpTo == 0 || version <= r.KnownUpTo || (s.Unconfirmed() && version <= r.Unconfirmed.Needs) {
		return false
	}
	u := s.newUnconfirmed(s.Version.Number)
	if s.Unconfirmed() {
		*u = *r.Unconfirmed
	} else {
		u.Witnesses = r.Voters // they have confirmed it before
	}
	u.Needs, s.EditRestoration(d).Unconfirmed = version, u
	d.Note("the cloud shows a version %d that the restore has yet to hear of", version)
	return true
}

// StopAskingCloud writes into a draft that nothing on the cloud can reopen the wait any more.
func (s *State) StopAskingCloud(d *Draft) {
	if s.restorationIn(d).KnownUpTo != 0 {
		s.EditRestoration(d).KnownUpTo = 0
	}
}

// lacksWhatCloudShows reports whether an unconfirmed restore has yet to hear of a version that the cloud has shown.
func (r *restoration) lacksWhatCloudShows() bool { return r.KnownUpTo < r.Unconfirmed.Needs }
