package registrar

// An anchored key doesn't expire: each sweep of its shard makes it young again. Anchors follow from the outlets' trails (anchoring.go), so
// the disk and the copies carry those, and an anchored key goes there like any other.

const (
	// anchored is a combination of flags that no grant has. With byClient, the grant's attempt stays beside it, and that
	// attempt's client may still rest on it. Without, it is as a bare key.
	anchored = bare | shared | renewed
	// One part in anchorDivisor of a shard's room is set aside for anchors. That is half of what the quota of new keys leaves unused.
	// Keys are anchored beyond that too, at the cost of room for new ones. See outlets.reviewShares.
	anchorDivisor = 32
)

func (h holder) isAnchored() bool { return h&anchored == anchored }

// capacity is the keys that the table has memory for, at BytesPerKey.
func (t *table) capacity() int { return t.limit * len(t.shards) }

// isCrowded reports whether the anchors take more than is set aside for them.
func (t *table) isCrowded() bool { return t.anchors > t.capacity()/anchorDivisor }

// anchor anchors a key, if the table has it in either tier. The disk gets the key even if it was anchored already.
func (t *table) anchor(key Key) {
	s, slot, found := t.find(key)
	if !found && t.isOld(s, key) {
		t.refresh(key)
		s, slot, found = t.find(key)
	}
	if !found {
		return
	}
	h := s.slots[slot].holder()
	if !h.isAnchored() {
		s.anchors++
		t.anchors++
		h |= anchored | byClient*holder(flag(h&bare == 0))
	}
	t.regrant(&s.slots[slot], h)
}

// refresh makes a key young again, on the disk too. It adds the key if the table lacks it.
func (t *table) refresh(key Key) {
	s, slot, found := t.find(key)
	if found {
		t.regrant(&s.slots[slot], s.slots[slot].holder()|shared)
		return
	}
	if fit, _ := t.merge(key, bare|shared, plainKey, 0); !fit {
		t.addOld(s, key, 0)
	}
	t.note(key, bare|shared, 0)
}

// free lets a key expire, as if it had just been granted.
func (t *table) free(key Key) {
	if s, slot, found := t.find(key); found && s.slots[slot].holder().isAnchored() {
		s.anchors--
		t.anchors--
		t.regrant(&s.slots[slot], bare|shared)
	}
}

// refreshAnchors comes before a sweep drops the old keys. A shard is swept at least once in 1.5 * roundTicks, which is less than Keep.
func (t *table) refreshAnchors(s *shard) {
	for i := 0; s.anchors > 0 && i < len(s.slots); i++ {
		if e := &s.slots[i]; e.holder().isAnchored() && t.age(e) > roundTicks/8 { // a shard under load is swept often
			t.regrant(e, e.holder())
		}
	}
}

// regrant gives an entry to a holder as a plain key of now, on the disk too.
func (t *table) regrant(e *entry, h holder) {
	key := readKey(e.key[:])
	e.set(key, h, plainKey, t.now)
	t.note(key, h, 0)
}
