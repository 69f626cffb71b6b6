package registrar

// An anchored key doesn't expire: each sweep of its shard makes it young again, and gives it to the disk again. The anchor is part of the
// key's holder, so it outlasts a restart, and goes with the key to a registrar that copies it. See silence.go for which keys are anchored.

const (
	// anchored is a combination of flags that no grant has. With byClient, the grant's attempt stays beside it, and that
	// attempt's client may still rest on it. Without, it is as a bare key.
	anchored = bare | shared | renewed
	// anchoredAge stands for the age of an anchored key in a copy.
	anchoredAge = 1<<16 - 1
	// One part in anchorDivisor of a shard's room is set aside for anchors. That is half of what the quota of new keys leaves unused.
	// A gateway's keys are anchored beyond that too, at the cost of room for new keys. A proxy's aren't, since any client can say that it
	// is one, and could otherwise fill the table for every tenant.
	anchorDivisor = 32
)

func (h holder) isAnchored() bool { return h&anchored == anchored }

// anchor reports whether the table has the key, and it is now anchored. It isn't if its shard already has the most anchors.
func (t *table) anchor(key Key, most int) bool {
	s, slot, found := t.find(key)
	if !found {
		return false
	}
	s.liftsAnchors = false // or the next sweep would take this anchor too
	h := s.slots[slot].holder()
	if h.isAnchored() {
		return true
	}
	t.isCrowded = t.isCrowded || s.anchors >= t.limit/anchorDivisor
	if s.anchors >= most {
		return false
	}
	s.anchors++
	t.regrant(&s.slots[slot], h|anchored|byClient*holder(flag(h&bare == 0)))
	return true
}

// free lets a key expire, as if it had just been granted.
func (t *table) free(key Key) {
	if s, slot, found := t.find(key); found && s.slots[slot].holder().isAnchored() {
		s.anchors--
		t.regrant(&s.slots[slot], bare|shared)
	}
}

// liftAnchors has each shard's next sweep free its keys.
func (t *table) liftAnchors() {
	for i := range t.shards {
		t.shards[i].liftsAnchors = true
	}
}

// adoptAnchored takes an anchored key from the disk or from another registrar, and reports whether there was room for the key.
func (t *table) adoptAnchored(key Key) bool {
	fit, _ := t.merge(key, bare|shared, 0)
	t.anchor(key, t.limit)
	return fit
}

// hasLaterRecord reports whether a later record than the one that is being loaded has already told of the key's anchor, or of its end.
func (t *table) hasLaterRecord(key Key) bool {
	s, slot, found := t.find(key)
	return found && s.slots[slot].holder()&bare != 0
}

// refreshAnchors comes before a sweep drops the old keys. A shard is swept at least once in 1.5 * roundTicks, which is less than Keep.
func (t *table) refreshAnchors(s *shard) {
	for i := 0; s.anchors > 0 && i < len(s.slots); i++ {
		switch e := &s.slots[i]; {
		case !e.holder().isAnchored():
		case s.liftsAnchors:
			s.anchors--
			t.regrant(e, bare|shared)
		case t.age(e) > roundTicks/8: // a shard under load is swept often
			t.regrant(e, e.holder())
		}
	}
	s.liftsAnchors = false
}

// regrant gives an entry to a holder as of now, on the disk too.
func (t *table) regrant(e *entry, h holder) {
	key := readKey(e.key[:])
	*e = newEntry(key, h, t.now)
	t.note(key, h, 0)
}
