package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/lifetime"
)

// The outlets' trails (outlets.go) must outlast this registrar's process, so they go to its disk, and to each registrar that copies it.
//
// On the disk they are marks among the table's changes. A mark has the label markLabel, which no key has.
// In place of a holder it has its kind, and in place of a key an outlet's ID and a number.

const markLabel = 1<<16 - 1

// The kinds of marks.
const (
	// markGrants says that so many changes before it are keys in the outlet's trail.
	markGrants holder = iota + 2
	// markSettled says that the outlet's grants are settled up to a time: the low 32 bits of the wall clock, in milliseconds.
	markSettled
	// markState follows the markData that have an outletState, and the boot of the host that wrote it. The boot is 0 at an orderly stop.
	markState
	// markData has 12 bytes in place of a key.
	markData
	// markBlock has the length of a block's proof in place of an ID, and its high. See blocks.go.
	markBlock
	// markLags has a block's lag and followsLag, in 48 bits of milliseconds each.
	markLags
)

const (
	stateBytes = lifetime.SlotBytes + 8
	stateMarks = (stateBytes + 8) / keyBytes
	// A kindTrail starts with an outlet's ID (8 bytes), its state, the age of its settled time (8) and the age of the keys that follow (8).
	trailHeader = 8 + stateBytes + 16
)

func (s outletState) appendState(b []byte) []byte {
	return append(le.AppendUint32(s.slot.Append(b), s.sender), flag(s.isProxy), flag(s.ended), flag(s.absent), flag(s.inDoubt))
}

func readOutletState(b []byte) outletState {
	rest := b[lifetime.SlotBytes:]
	return outletState{lifetime.ReadSlot(b), le.Uint32(rest), rest[4] != 0, rest[5] != 0, rest[6] != 0, rest[7] != 0}
}

// noteGrants marks the table's changes from that length on as keys in the outlet's trail.
func (ol *outlets) noteGrants(o *outlet, from int) {
	t := ol.server.keys
	if changes := (len(t.changes) - from) / changeBytes; changes > 0 {
		t.note(Key{o.id, uint32(changes)}, markGrants, markLabel)
	}
}

// noteSettled comes after some of the outlet's trail has been dropped.
func (ol *outlets) noteSettled(o *outlet, settled time.Duration) {
	env := ol.server.env
	until := env.WallClock() - max(env.Now()-settled, 0)
	ol.server.keys.note(Key{o.id, uint32(until.Milliseconds())}, markSettled, markLabel)
}

func (ol *outlets) noteIfDue(o *outlet, now time.Duration) {
	if now >= o.noteAt && !o.absent {
		ol.note(o)
	}
}

// note gives the disk an outlet's state.
func (ol *outlets) note(o *outlet) { ol.noteUnder(o, ol.server.opts.Boot) }

func (ol *outlets) noteUnder(o *outlet, boot uint64) {
	t := ol.server.keys
	for b := range slices.Chunk(le.AppendUint64(o.appendState(nil), boot), keyBytes) {
		t.note(readKey(b), markData, markLabel)
	}
	t.note(Key{Hash: o.id}, markState, markLabel)
	o.noteAt, ol.listChanged = ol.server.env.Now()+renoteEvery, true
}

// noteOrderlyStop tells the next run that the disk lacks no grant.
func (ol *outlets) noteOrderlyStop() {
	ol.isStopped = true
	for _, o := range ol.all {
		ol.noteUnder(o, 0)
	}
}

// storedOutlet is what the disk has of one outlet. The disk is read backwards, so the first mark of a kind to be met is the latest.
type storedOutlet struct {
	outletState
	hasState bool
	settled  time.Duration // on the folder's clock
	keys     []Key
	distinct int // as of the last compact
}

func (a *archive) storedOutlet(id uint64) *storedOutlet {
	if a.outlets[id] == nil {
		a.outlets[id] = &storedOutlet{settled: longAgo}
	}
	return a.outlets[id]
}

// restoreMark takes a mark, and the changes before it in that block.
func (a *archive) restoreMark(mark Key, kind holder, before []byte, k *block) {
	if kind < markGrants || kind > markState {
		return
	}
	o, stamp := a.storedOutlet(mark.Hash), k.stamp
	last := func(changes int) []byte { return before[max(0, len(before)-changes*changeBytes):] }
	switch {
	case kind == markSettled:
		wallClock := uint32((stamp + k.lag).Milliseconds()) // or 1 less, since the lag is rounded
		age := max(time.Duration(wallClock+1-mark.Rest)-1, 0) * time.Millisecond
		o.settled = max(o.settled, stamp-age)
	case kind == markGrants && !o.ended && stamp > o.settled:
		for b := range slices.Chunk(last(int(mark.Rest)), changeBytes) {
			if le.Uint16(b[keyBytes+numberBytes:]) != markLabel {
				o.add(readKey(b))
			}
		}
	case kind == markState && !o.hasState && len(before) >= stateMarks*changeBytes:
		var data []byte
		for b := range slices.Chunk(last(stateMarks), changeBytes) {
			data = append(data, b[:keyBytes]...)
		}
		o.outletState, o.hasState = readOutletState(data), true
		boot := le.Uint64(data[stateBytes:])
		o.inDoubt = o.inDoubt || (boot != 0 && boot != a.server.opts.Boot && !o.absent)
	}
}

// resumeTrails takes over what the disk had of the outlets, once all of it has been read.
func (a *archive) resumeTrails() {
	s := a.server
	a.restoreList()
	a.isLacking, s.outlets.listChanged = a.isLacking || a.isStillMarked(), true
	for _, id := range slices.Sorted(maps.Keys(a.outlets)) {
		stored := a.outlets[id]
		o := s.outlets.merge(id, stored.outletState)
		if o.settled < s.started {
			stored.compact()
			s.outlets.inherit(o, slices.Clone(stored.keys), s.started)
		}
		if stored.hasState && !stored.absent {
			a.trusted = append(a.trusted, o)
		}
	}
	a.outlets, a.isEmpty = nil, a.clock.end == 0 && len(s.outlets.earlierList) == 0
	s.reviewTenure() // before a block hides what the disk lacked
	a.reviewTrust()
}

// merge takes an outlet's state from the disk or from a copy.
func (ol *outlets) merge(id uint64, from outletState) *outlet {
	isNew := ol.byID[id] == nil
	o := ol.get(id)
	if isNew {
		o.absent = from.absent
	}
	if o.slot == (lifetime.Slot{}) {
		o.slot = from.slot
	}
	o.sender, o.isProxy = cmp.Or(o.sender, from.sender), o.isProxy || from.isProxy
	if from.ended {
		ol.end(o)
	}
	if from.inDoubt {
		ol.doubt(o)
	}
	return o
}

// inherit adds keys to a trail that an earlier run or another registrar granted, no later than at last. The disk gets them too.
func (ol *outlets) inherit(o *outlet, keys []Key, last time.Duration) {
	if len(keys) == 0 || o.ended || last <= o.settled {
		return
	}
	o.trail, o.absent = append(o.trail, &stretch{of: o, began: last, last: last, keys: keys, foreign: true}), false
	t := ol.server.keys
	noted := len(t.changes)
	for _, key := range keys {
		t.refresh(key)
	}
	ol.noteGrants(o, noted)
}

// trailCopy is how far a copy of the trails has come, at its source.
type trailCopy struct {
	// unsent has a stretch with no keys for each outlet, followed by those of its trail. next is the place in the first one.
	unsent []*stretch
	next   int
}

// beginTrailCopy lists what a registrar must be sent that began to copy at that time. It has been sent the later grants itself.
func (ol *outlets) beginTrailCopy(began time.Duration) (c trailCopy) {
	for _, o := range ol.all {
		c.unsent = append(c.unsent, &stretch{of: o})
		for _, st := range o.trail {
			if st.began <= began {
				c.unsent = append(c.unsent, st)
			}
		}
	}
	return c
}

// sendTrails sends about as much as a piece has, and reports whether that was the last.
func (n *session) sendTrails() (done bool) {
	c, now := &n.trails, n.server.env.Now()
	for left := pieceKeys; len(c.unsent) > 0 && left > 0; {
		st := c.unsent[0]
		var keys []Key
		if !st.isSettled {
			keys = st.keys[c.next:min(c.next+left, len(st.keys))]
		}
		b := st.of.appendState(le.AppendUint64(n.conn.Reserve(kindTrail, trailHeader+keyBytes*len(keys), 0)[:0], st.of.id))
		b = le.AppendUint64(le.AppendUint64(b, uint64(now-st.of.settled)), uint64(now-st.last))
		for _, key := range keys {
			b = le.AppendUint32(le.AppendUint64(b, key.Hash), key.Rest)
		}
		c.next, left = c.next+len(keys), left-len(keys)-trailHeader/keyBytes
		if st.isSettled || c.next == len(st.keys) {
			c.unsent, c.next = c.unsent[1:], 0
		}
	}
	return len(c.unsent) == 0
}

// hearTrail takes a kindTrail, which was asked for at that time, and reports whether it was well formed. The frame was written between then
// and now, so each of its times is read in the way that keeps more.
func (s *source) hearTrail(b []byte, asked, now time.Duration) bool {
	if len(b) < trailHeader || (len(b)-trailHeader)%keyBytes != 0 {
		return false
	}
	ol, state := &s.job.recovery.server.outlets, readOutletState(b[8:])
	o := ol.merge(le.Uint64(b), state)
	s.inDoubt = s.inDoubt || (state.inDoubt && o.inDoubt)
	ol.settle(o, asked-min(max(readTime(b[8+stateBytes:]), 0), -longAgo))
	var keys []Key
	for k := range slices.Chunk(b[trailHeader:], keyBytes) {
		keys = append(keys, readKey(k))
	}
	if len(keys) > 0 {
		ol.inherit(o, ol.unknownOf(o, keys), now-min(max(readTime(b[16+stateBytes:]), 0), Keep))
	}
	return true
}

// unknownOf returns those of the keys that aren't yet in the outlet's inherited trail. Each peer sends much the same ones, and so does the
// disk, so a trail would otherwise triple with each restart.
func (ol *outlets) unknownOf(o *outlet, keys []Key) []Key {
	if o.inherited == nil {
		o.inherited = map[Key]bool{}
		for _, st := range o.trail {
			for _, key := range st.keys {
				o.inherited[key] = true
			}
		}
	}
	return slices.DeleteFunc(keys, func(key Key) bool {
		isKnown := o.inherited[key]
		o.inherited[key] = true
		return isKnown
	})
}
