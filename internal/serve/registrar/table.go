package registrar

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/serve/registrar/oldkeys"
)

const (
	// tickLength is the grain of a key's age.
	tickLength  = 250 * time.Millisecond
	keepTicks   = int(Keep / tickLength)
	memoryTicks = int(LongestMemory / tickLength)
	// exactFor is the least time for which a key stays exact after its last grant. It outlasts every query's deadline. See sweep.go.
	exactFor   = 65 * time.Second
	exactTicks = int(exactFor / tickLength)

	// A shard has room for from smallShard to about largeShard keys, as near as can be to a table of usualShards.
	smallShard, largeShard, usualShards = 1 << 12, 1 << 18, 1 << 12
	// fullSweepTicks spaces the sweeps of a shard that is at its limit, once they free next to nothing.
	fullSweepTicks = 8
	// A shard fills fast if that takes no more than fastFillTicks.
	fastFillTicks = 2
	// Every shard is swept once in roundTicks at least, so that an idle table shrinks too.
	roundTicks = 4096
	// Keys that are older than exactFor stay exact only up to idleKeys in all, which take about 200 MB, and up to an idleDivisor of the table.
	idleKeys, idleDivisor = 6 << 20, 8
	// warmKeys are fetched at a time. More would push the first out of the cache.
	warmKeys = 64
)

// table is a set of keys. Nothing frees one until Keep after its last grant, but the loser that gives it back. With little load it
// is kept for up to LongestMemory.
//
// It is many small hash tables (shard.go). One that fills is swept, which drops its old keys and fits its size to the
// rest. So memory follows the load, and no step is long. Every registrar sees the same keys, and what stalled one would stall all.
type table struct {
	random     *rand.Rand
	multiplier uint64  // random: clients choose their IDs, and could otherwise choose one shard
	shards     []shard // a power of two
	old        *oldkeys.Set
	unread     []filter // of the files that are being read; see preview.go
	births     births
	limit      int    // each shard's part of the capacity
	idleLimit  int    // each shard's part of idleKeys
	now        uint32 // the tick
	// due has the shards that wait for the sweepers.
	due      []*shard
	sweepers []*table
	// These are scratch space.
	entries []entry
	ages    []int
	hashes  [warmKeys]uint64
	guesses [warmKeys]int
	// No key whose last grant was in the tick completeFrom, or later, has been dropped for want of room.
	completeFrom int64
	thinUntil    uint32 // a tick; see thin.go
	// changes has what the disk has yet to be given, in order, if the table notesChanges.
	changes      []byte
	notesChanges bool
	anchors      int // in all shards
}

// entry is a key. Its fields are bytes, so that it takes 18 and has no padding.
type entry struct {
	key [keyBytes]byte
	by  [numberBytes]byte // its holder
	// granted is the tick of its last grant: 15 bits of it under the bit inUse, or for a timed key 14 under the bit timedKey. It wraps after
	// 136 or 68 minutes, by when a sweep has dropped the key.
	granted uint16
}

const inUse = 1 << 15

func (e *entry) set(key Key, h holder, k kind, tick uint32) {
	key.put(e.key[:])
	le.PutUint32(e.by[:], uint32(h))
	e.granted = uint16(tick) | inUse
	if k == timedKey {
		e.granted = uint16(tick)&^inUse | uint16(timedKey)
	}
}

func (e *entry) holder() holder { return holder(le.Uint32(e.by[:])) }

func (e *entry) kind() kind { return kind(^e.granted>>1) & timedKey }

func newTable(maxKeys int, random *rand.Rand) *table {
	wanted := min(max(min(maxKeys/smallShard, usualShards), maxKeys/largeShard, 1), oldkeys.Parts)
	shards, multiplier := 1<<(bits.Len(uint(wanted))-1), random.Uint64()|1
	limit := maxKeys / shards
	t := &table{
		random: random, multiplier: multiplier, shards: make([]shard, shards), old: oldkeys.New(multiplier), births: births{unknown: noUnknown},
		limit: limit, idleLimit: min(limit/idleDivisor, idleKeys/shards), completeFrom: -int64(memoryTicks),
	}
	for i := range t.shards {
		t.shards[i].index = uint16(i)
	}
	return t
}

// advance starts a later tick, and sweeps the shards whose turn it is.
func (t *table) advance(tick uint32) {
	t.births.advance(t.now, tick)
	t.now = tick
	for i := int(tick % roundTicks); i < len(t.shards); i += roundTicks {
		if s := &t.shards[i]; len(s.slots)+s.old > 0 && tick-s.swept >= roundTicks/2 {
			t.sweep(s)
		}
	}
}

// retains returns for how long the table has lately kept its keys.
func (t *table) retains() time.Duration {
	return min(time.Duration(int64(t.now)-t.completeFrom)*tickLength, LongestMemory)
}

// home returns a key's shard, and the bits that place it there.
func (t *table) home(hash uint64) (*shard, spot) {
	high, place := bits.Mul64(hash, t.multiplier)
	index, rest := bits.Mul64(place, uint64(len(t.shards))) // as the old set chooses its parts
	return &t.shards[index], spot(rest ^ high)
}

// each visits a frame's keys. Each record of stride bytes starts with one.
func (t *table) each(records []byte, stride int, visit func(i int, key Key, rest []byte)) {
	for i := range len(records) / stride {
		rest := records[i*stride:]
		if i%warmKeys == 0 {
			t.sweepDue()
			t.warm(rest[:min(len(rest), warmKeys*stride)], stride)
		}
		visit(i, readKey(rest), rest[keyBytes:stride])
	}
}

// warm fetches the slots of many keys, so that their cache misses overlap.
func (t *table) warm(records []byte, stride int) {
	hashes := t.hashes[:len(records)/stride]
	for i := range hashes {
		hashes[i] = le.Uint64(records[i*stride:])
		s, _ := t.home(hashes[i])
		prefetch.Between(s, &s.swept)
	}
	for _, hash := range hashes {
		t.warmSlot(hash)
	}
	t.old.Warm(hashes, t.guesses[:])
	for i := range t.unread {
		t.unread[i].warm(hashes)
	}
}

func (t *table) warmSlot(hash uint64) {
	s, at := t.home(hash)
	s.warm(at)
}

// age returns how many ticks ago a key was last granted.
func (t *table) age(e *entry) int {
	return int((uint16(t.now) - e.granted) &^ (inUse | uint16(e.kind())))
}

// find returns the key's slot. If it isn't found, that is a slot which it may take, or -1 if the shard has no room.
func (t *table) find(key Key) (s *shard, slot int, found bool) {
	s, at := t.home(key.Hash)
	if slot := s.search(at, key); slot >= 0 {
		e := &s.slots[slot]
		return s, slot, e.holder() != givenBack && t.age(e) <= memoryTicks
	}
	if len(s.slots) >= s.room {
		return s, -1, false
	}
	return s, len(s.slots), false
}

// put fills a slot that find has returned for the key.
func (t *table) put(s *shard, slot int, key Key, h holder, k kind, tick uint32) {
	if slot == len(s.slots) {
		_, at := t.home(key.Hash)
		s.slots = s.slots[:slot+1]
		s.point(at, slot)
	}
	s.slots[slot].set(key, h, k, tick)
}

// place is find, but makes room if it can.
func (t *table) place(key Key) (s *shard, slot int, found bool) {
	s, slot, found = t.find(key)
	if slot < 0 && (s.room < t.exactLimit(s) || len(s.slots)-s.left > s.left/32 || t.now-s.swept >= fullSweepTicks) {
		t.sweep(s)
		return t.find(key)
	}
	return s, slot, found
}

// grant gives the key to a holder, unless another attempt has it, which it then returns. A new key is granted only if admit agrees.
// A grant that is made again needs no room, so a full table renews as well as any. A renewal's sender has won, so whatever
// the old set or the floor may stand for is its own.
func (t *table) grant(key Key, h holder, born birth, admit func() bool) (v vote, rival holder) {
	s, slot, found := t.place(key)
	var old holder
	if found {
		old = s.slots[slot].holder()
		if !old.admits(h) {
			return held, old & (attemptMask | bare)
		}
	}
	// A grant that has yet to be renewed may be a loser's, from before the winner's key was loaded or copied.
	isWinners := (h|old)&renewed != 0
	switch {
	case !isWinners && t.isOld(s, key):
		return used, 0
	case !isWinners && born != 0 && born <= t.births.dropped:
		return untimely, 0
	case !isWinners && t.mayBeUnread(key):
		return passed, 0
	case !found && (slot < 0 || !admit()):
		return full, 0
	}
	k := plainKey
	if born != 0 || (found && h&renewed != 0) {
		k = timedKey
		t.births.note(born, 0, t.now)
	}
	if found {
		if old&bare == 0 || old.isAnchored() {
			h = old | h&(byClient|renewed)
		}
		h, k = h|shared, k&s.slots[slot].kind() // it stays timed only if both are
	}
	t.put(s, slot, key, h, k, t.now)
	t.note(key, h, k.at(0))
	t.noteFilling(s)
	if !isWinners && born != 0 && born <= t.births.floor() {
		return unvouched, 0
	}
	return granted, 0
}

// giveBack frees the key if it is still held by the grant made in that tick, and by that alone, and reports whether it has. The tick
// matters: a reserver that was paused may give back a key that has since expired and been granted to another.
func (t *table) giveBack(key Key, tick uint32) bool {
	s, slot, found := t.find(key)
	if !found || t.now-tick != uint32(t.age(&s.slots[slot])) || s.slots[slot].holder()&shared != 0 {
		return false
	}
	s.slots[slot].set(key, givenBack, plainKey, tick)
	t.note(key, givenBack, 0)
	return true
}

func (t *table) note(key Key, h holder, l label) {
	if t.notesChanges {
		t.changes = appendChange(t.changes, key, h, l)
	}
}

// adopt takes a key of that age from another registrar, and reports whether there was room.
func (t *table) adopt(key Key, k kind, age int) bool {
	fit, isNews := t.merge(key, bare|shared, k, age)
	if isNews {
		t.note(key, bare|shared, k.at(age))
	}
	return fit
}

// merge takes a key that was granted earlier. Another's grant that it meets becomes bare, since that may be a loser's, who would give
// it back. One that has been renewed is the winner's, and stays. It is news unless the table had it at about that age, or younger.
// If a plain key and a timed one meet, the plain one stays.
func (t *table) merge(key Key, h holder, k kind, age int) (fit, isNews bool) {
	s, slot, found := t.place(key)
	if slot < 0 {
		return false, false
	}
	if found && s.slots[slot].holder().isAnchored() {
		return true, false
	}
	isNews = !found
	if found {
		e := &s.slots[slot]
		k &= e.kind()
		isNews, age = age < t.age(e)-settledTicks || k != e.kind(), min(age, t.age(e))
		if met := e.holder(); met&renewed != 0 || (met^h)&(attemptMask|bare) == 0 {
			h = met | shared
		} else {
			h = bare | shared
		}
	}
	t.put(s, slot, key, h, k, t.now-uint32(age))
	return true, isNews
}

// within returns a shard's keys that are no older than so many ticks. They are valid until the table's next call.
func (t *table) within(s *shard, ticks int) []entry {
	t.entries = slices.Grow(t.entries[:0], len(s.slots))
	for i := range s.slots {
		if e := &s.slots[i]; t.age(e) <= ticks && e.holder() != givenBack {
			t.entries = append(t.entries, *e)
		}
	}
	return t.entries
}
