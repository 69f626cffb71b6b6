package registrar

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/node/prefetch"
)

const (
	// tickLength is the grain of a key's age.
	tickLength  = 250 * time.Millisecond
	keepTicks   = int(Keep / tickLength)
	memoryTicks = int(LongestMemory / tickLength)

	// A shard has room for from smallShard to largeShard keys, as near as can be to a table of usualShards.
	smallShard, largeShard, usualShards = 1 << 12, 1 << 15, 1 << 12
	// A shard is swept when it is fullLoad full. It keeps its size if that leaves it from leastLoad to mostLoad full.
	leastLoad, mostLoad, fullLoad = 0.5, 0.62, 0.8
	// fullSweepTicks spaces the sweeps of a shard that is at its limit.
	fullSweepTicks = 8
	// Every shard is swept once in roundTicks at least, so that an idle table shrinks too.
	roundTicks = 4096
	// A table keeps keys that are older than Keep only up to idleKeys in all, which take about 200 MB.
	idleKeys = 6 << 20
	// warmKeys are fetched at a time. More would push the first out of the cache.
	warmKeys = 64
)

// table is a set of keys. Nothing frees one until Keep after its last grant, but the loser that gives it back. With little load it
// is kept for up to LongestMemory.
//
// It is many small hash tables with linear probing. One that fills is swept, which drops its old keys and fits its size to the
// rest. So memory follows the load, and no step is long. Every registrar sees the same keys, and what stalled one would stall all.
type table struct {
	random     *rand.Rand
	multiplier uint64 // random: clients choose their IDs, and could otherwise choose one shard
	shards     []shard
	limit      int     // of each shard's keys
	idleLimit  int     // each shard's part of idleKeys
	now        uint32  // the tick
	entries    []entry // scratch space
	// No key whose last grant was in the tick completeFrom, or later, has been dropped for want of room.
	completeFrom int64
	// changes has what the disk has yet to be given, in order, if the table notesChanges.
	changes      []byte
	notesChanges bool
	anchors      int // in all shards
}

type shard struct {
	slots      []entry
	used, room int // slots, and how many may be before a sweep
	// swept is the tick of its last sweep.
	swept   uint32
	anchors int // of its keys
}

// entry is a key. Its fields are bytes, so that it takes 18 and has no padding.
type entry struct {
	key [keyBytes]byte
	by  [numberBytes]byte // its holder
	// granted is the tick of its last grant, with the bit inUse. It wraps after 136 minutes, by when a sweep has dropped the key.
	granted uint16
}

const inUse = 1 << 15

func newEntry(key Key, h holder, tick uint32) (e entry) {
	key.put(e.key[:])
	le.PutUint32(e.by[:], uint32(h))
	e.granted = uint16(tick) | inUse
	return e
}

func (e *entry) holder() holder { return holder(le.Uint32(e.by[:])) }

func newTable(maxKeys int, random *rand.Rand) *table {
	shards := max(min(maxKeys/smallShard, usualShards), maxKeys/largeShard, 1)
	limit := maxKeys / shards
	return &table{
		random: random, multiplier: random.Uint64() | 1, shards: make([]shard, shards),
		limit: limit, idleLimit: min(limit/4, idleKeys/shards), completeFrom: -int64(memoryTicks),
	}
}

// advance starts a later tick, and sweeps the shards whose turn it is.
func (t *table) advance(tick uint32) {
	t.now = tick
	for i := int(tick % roundTicks); i < len(t.shards); i += roundTicks {
		if s := &t.shards[i]; s.used > 0 && tick-s.swept >= roundTicks/2 {
			t.sweep(s)
		}
	}
}

// retains returns for how long the table has lately kept its keys.
func (t *table) retains() time.Duration {
	return min(time.Duration(int64(t.now)-t.completeFrom)*tickLength, LongestMemory)
}

// home returns a key's shard, and the slot at which the search for it starts.
func (t *table) home(hash uint64) (*shard, int) {
	high, low := bits.Mul64(hash, t.multiplier)
	index, rest := bits.Mul64(high^low, uint64(len(t.shards)))
	s := &t.shards[index]
	slot, _ := bits.Mul64(rest, uint64(len(s.slots)))
	return s, int(slot)
}

// each visits a frame's keys. Each record of stride bytes starts with one.
func (t *table) each(records []byte, stride int, visit func(i int, key Key, rest []byte)) {
	for i := range len(records) / stride {
		rest := records[i*stride:]
		if i%warmKeys == 0 {
			t.warm(rest[:min(len(rest), warmKeys*stride)], stride)
		}
		visit(i, readKey(rest), rest[keyBytes:stride])
	}
}

// warm fetches the slots of many keys, so that their cache misses overlap.
func (t *table) warm(records []byte, stride int) {
	const usualSearch = 8 // slots
	for ; len(records) >= stride; records = records[stride:] {
		s, i := t.home(le.Uint64(records))
		prefetch.Slice(s.slots[i:min(i+usualSearch, len(s.slots))])
	}
}

// age returns how many ticks ago a key was last granted.
func (t *table) age(e *entry) int { return int((uint16(t.now) - e.granted) &^ inUse) }

// find returns the key's slot. If it isn't found, that is a slot which it may take, or -1 if the shard has no room.
func (t *table) find(key Key) (s *shard, slot int, found bool) {
	s, i := t.home(key.Hash)
	for ; len(s.slots) > 0 && s.slots[i].granted != 0; i = s.after(i) {
		if e := &s.slots[i]; readKey(e.key[:]) == key {
			return s, i, e.holder() != givenBack && t.age(e) <= memoryTicks
		}
	}
	if s.used >= s.room {
		return s, -1, false
	}
	return s, i, false
}

// place is find, but makes room if it can.
func (t *table) place(key Key) (s *shard, slot int, found bool) {
	s, slot, found = t.find(key)
	if slot < 0 && (s.room < t.limit || t.now-s.swept >= fullSweepTicks) {
		t.sweep(s)
		return t.find(key)
	}
	return s, slot, found
}

// grant gives the key to a holder, unless another attempt has it, which it then returns. A new key is granted only if admit agrees.
// A grant that is made again needs no room, so a full table renews as well as any.
func (t *table) grant(key Key, h holder, admit func() bool) (v vote, rival holder) {
	s, slot, found := t.place(key)
	if !found {
		if slot < 0 || !admit() {
			return full, 0
		}
		s.put(slot, newEntry(key, h, t.now))
		t.note(key, h, 0)
		return granted, 0
	}
	old := s.slots[slot].holder()
	if !old.admits(h) {
		return held, old & (attemptMask | bare)
	}
	if old&bare == 0 || old.isAnchored() {
		h = old | h&(byClient|renewed)
	}
	s.slots[slot] = newEntry(key, h|shared, t.now)
	t.note(key, h|shared, 0)
	return granted, 0
}

// giveBack frees the key if it is still held by the grant made in that tick, and by that alone, and reports whether it has. The tick
// matters: a reserver that was paused may give back a key that has since expired and been granted to another.
func (t *table) giveBack(key Key, tick uint32) bool {
	s, slot, found := t.find(key)
	if !found || t.now-tick != uint32(t.age(&s.slots[slot])) || s.slots[slot].holder()&shared != 0 {
		return false
	}
	s.slots[slot] = newEntry(key, givenBack, tick)
	t.note(key, givenBack, 0)
	return true
}

func (t *table) note(key Key, h holder, age int) {
	if t.notesChanges {
		b := le.AppendUint32(le.AppendUint64(t.changes, key.Hash), key.Rest)
		t.changes = le.AppendUint16(le.AppendUint32(b, uint32(h)), uint16(age))
	}
}

// adopt takes a key of that age from another registrar, and reports whether there was room.
func (t *table) adopt(key Key, age int) bool {
	fit, isNews := t.merge(key, bare|shared, age)
	if isNews {
		t.note(key, bare|shared, age)
	}
	return fit
}

// merge takes a key that was granted earlier. Another's grant that it meets becomes bare, since that may be a loser's, who would give
// it back. One that has been renewed is the winner's, and stays. It is news unless the table had it at about that age, or younger.
func (t *table) merge(key Key, h holder, age int) (fit, isNews bool) {
	s, slot, found := t.place(key)
	if slot < 0 {
		return false, false
	}
	if found && s.slots[slot].holder().isAnchored() {
		return true, false
	}
	isNews = !found
	if e := &s.slots[slot]; found {
		isNews, age = age < t.age(e)-settledTicks, min(age, t.age(e))
		if met := e.holder(); met&renewed != 0 || (met^h)&(attemptMask|bare) == 0 {
			h = met | shared
		} else {
			h = bare | shared
		}
	}
	s.put(slot, newEntry(key, h, t.now-uint32(age)))
	return true, isNews
}

// within returns a shard's keys that are no older than so many ticks. They are valid until the table's next call.
func (t *table) within(s *shard, ticks int) []entry {
	t.entries = slices.Grow(t.entries[:0], s.used+1)
	entries, n := t.entries[:s.used+1], 0
	for i := range s.slots { // it has no branch that depends on a key, since none could be predicted
		e := &s.slots[i]
		entries[n] = *e
		n += int(flag(e.granted != 0) & flag(t.age(e) <= ticks) & flag(e.holder() != givenBack))
	}
	return entries[:n]
}

// kept returns the keys that outlast a sweep: all within Keep, and the latest of the older ones as far as there is room.
func (t *table) kept(s *shard) []entry {
	if needed := t.within(s, keepTicks); len(needed) == s.used {
		return needed
	} else if len(needed) >= t.idleLimit {
		t.completeFrom = int64(t.now) - int64(keepTicks)
		return needed
	}
	all := t.within(s, memoryTicks)
	if len(all) <= t.idleLimit {
		return all
	}
	slices.SortFunc(all, func(a, b entry) int { return t.age(&a) - t.age(&b) })
	t.completeFrom = max(t.completeFrom, int64(t.now)-int64(t.age(&all[t.idleLimit]))+1)
	return all[:t.idleLimit]
}

// sweep drops a shard's old keys. A new size is drawn at random, or all shards would fill and be swept at once.
func (t *table) sweep(s *shard) {
	const spareSlots = 8
	t.refreshAnchors(s)
	entries := t.kept(s)
	if load := float64(len(entries)) / float64(len(s.slots)-spareSlots); load >= leastLoad && load <= mostLoad {
		clear(s.slots)
	} else {
		load = leastLoad + t.random.Float64()*(mostLoad-leastLoad)
		s.slots = slices.Grow([]entry(nil), int(float64(len(entries))/load)+spareSlots)
		s.slots = s.slots[:cap(s.slots)] // the allocator rounds sizes up
	}
	s.used, s.room, s.swept = len(entries), min(int(fullLoad*float64(len(s.slots))), t.limit), t.now
	for k := range entries {
		_, i := t.home(le.Uint64(entries[k].key[:]))
		for s.slots[i].granted != 0 {
			i = s.after(i)
		}
		s.slots[i] = entries[k]
	}
}

func (s *shard) after(slot int) int {
	if slot+1 == len(s.slots) {
		return 0
	}
	return slot + 1
}

func (s *shard) put(slot int, e entry) {
	if s.slots[slot].granted == 0 {
		s.used++
	}
	s.slots[slot] = e
}
