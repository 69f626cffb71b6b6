package registrar

// A table is thin while it has only a fingerprint or the floor for some key that is younger than Keep. A folder that is filled by a copy of
// such a table has no more, and earlier releases can use neither. After going back, they would answer those IDs again.
//
// So such a folder is sealed for Keep: it has its identity where only this release looks. An earlier one takes it for a folder that has been
// lost, and gets the keys from the other registrars, or else waits as after a replacement. See journal/bugs/going-back-lost-ids.md.

// noteThinned comes as a key of that age stops being exact.
func (t *table) noteThinned(age int) {
	if age <= keepTicks {
		t.thinUntil = max(t.thinUntil, t.now+uint32(keepTicks-age)+1)
	}
}

func (t *table) isThin() bool { return t.now < t.thinUntil }

// hearThinCopy comes with each piece of a full copy of a thin table.
func (s *Server) hearThinCopy() {
	a := s.archive
	if s.tenure.replaces || a.isLacking || a.isOld() || a.from > s.env.Now()-Keep {
		s.seal()
	}
}

func (s *Server) seal() {
	s.keys.noteThinned(0)
	s.tenure.sealedUntil = s.keys.thinUntil
}

// stored returns the record as it goes to the disk, and opened is the reverse.
func (r record) stored() record {
	if r.IsSealed {
		r.ID, r.SealedID = 0, r.ID
	}
	return r
}

func (r record) opened() record {
	if r.IsSealed {
		r.ID, r.SealedID = r.SealedID, 0
	}
	return r
}
