package store

// identityFormat is the first format of a release whose registrars had identities.
const identityFormat = 7

// noteUnidentified takes the format of the change or snapshot that was just read. The registrars of an earlier release have no folders,
// so after an upgrade they get their first identities as at a founding. After a restore they don't, since the versions that it gives up
// may have had some.
func (s *State) noteUnidentified(format int) {
	m := &s.Settings.Members
	m.Unidentified = (m.Unidentified || format < identityFormat) && len(s.Settings.Registrars) > 0 && !s.Restoration.Unheard
}
