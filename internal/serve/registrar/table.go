package registrar

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/node/prefetch"
)

const (
	// tickLength is the grain of expiry. A key is kept for more than Keep, and at most a tick more.
	tickLength = 250 * time.Millisecond
	keepTicks  = uint32(Keep / tickLength)
	longestPin = uint32(LongestSilence / tickLength)

	// A table has up to 2^shardBits shards, and fewer if they would have room for under 2^shardBits keys each.
	shardBits = 12
	// A shard is swept when it is fullLoad full. It keeps its size if that leaves it from leastLoad to mostLoad full.
	leastLoad, mostLoad, fullLoad = 0.5, 0.62, 0.8
	// fullSweepTicks spaces the sweeps of a shard that is at its limit.
	fullSweepTicks = 8
)

// table is a set of keys, each with an end of its own. Nothing frees a key before that, but the loser that gives it back.
//
// It is many small hash tables with linear probing. One that fills is swept, which drops its expired keys and fits its size to the
// rest. So memory follows the load, and no step is long. Every registrar sees the same keys, and what stalled one would stall all.
type table struct {
	random     *rand.Rand
	multiplier uint64 // random: clients choose their keys, and could otherwise choose one shard
	shards     []shard
	limit      int      // of each shard's keys
	now        uint32   // the tick
	records    []record // scratch space

	idleKeys     int    // a shard keeps expired keys up to this many keys in all; see expired.go
	completeFrom uint32 // no key that ended in this tick or later has been dropped
}

type shard struct {
	slots      []entry
	spaces     []uint32 // beside the slots; nil while all are 0
	used, room int      // slots, and how many may be before a sweep
	// swept is the tick of its last sweep.
	swept uint32
}

// entry is a key. Its ticks wrap after four hours, by when a sweep has dropped it.
type entry struct {
	hash    uint64
	holder  holder
	granted uint16 // the tick of its last grant
	life    uint16 // how many ticks it is kept after that; 0 in an empty slot
}

// record is an entry with its space, outside a shard.
type record struct {
	entry
	space uint32
}

func newTable(maxKeys int, random *rand.Rand) *table {
	shards := min(max(maxKeys>>shardBits, 1), 1<<shardBits)
	limit := maxKeys / shards
	return &table{random: random, multiplier: random.Uint64() | 1, shards: make([]shard, shards), limit: limit, idleKeys: min(limit/4, idleShardKeys)}
}

// advance starts a later tick, and sweeps one shard in turn, so that an idle table shrinks too.
func (t *table) advance(tick uint32) {
	t.now = tick
	if s := &t.shards[int(tick)%len(t.shards)]; s.used > 0 {
		t.sweep(s)
	}
}

// home returns a key's shard, and the slot at which the search for it starts.
func (t *table) home(hash uint64) (*shard, int) {
	high, low := bits.Mul64(hash, t.multiplier)
	index, rest := bits.Mul64(high^low, uint64(len(t.shards)))
	s := &t.shards[index]
	slot, _ := bits.Mul64(rest, uint64(len(s.slots)))
	return s, int(slot)
}

// warm fetches the slots of many keys, so that their cache misses overlap. Each record of stride bytes starts with a key.
func (t *table) warm(records []byte, stride int) {
	const usualSearch = 8 // slots
	for ; len(records) >= stride; records = records[stride:] {
		s, i := t.home(le.Uint64(records))
		prefetch.Slice(s.slots[i:min(i+usualSearch, len(s.slots))])
	}
}

// left returns for how many more ticks a key is kept. It is negative once the key has expired.
func (t *table) left(e *entry) int { return int(e.life) - int(uint16(t.now)-e.granted) }

// find returns the key's slot. If it isn't found, that is a slot which it may take, or -1 if the shard has no room.
func (t *table) find(key Key) (s *shard, slot int, found bool) {
	s, i := t.home(key.Hash)
	slot = -1
	for len(s.slots) > 0 && s.slots[i].life != 0 {
		switch e := &s.slots[i]; {
		case e.hash != key.Hash:
		case e.holder == givenBack:
			slot = i
		case t.left(e) >= 0 && key.Rest == s.spaceAt(i):
			return s, i, true
		}
		i = s.after(i)
	}
	if slot < 0 && s.used < s.room {
		slot = i
	}
	return s, slot, false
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

// grant gives the key to a holder for that many ticks, unless another attempt has it, which it then returns. A grant that is made
// again needs no room, so a full table renews and pins as well as any.
func (t *table) grant(key Key, h holder, life uint32) (v vote, rival holder) {
	s, slot, found := t.place(key)
	if slot < 0 {
		return passed, 0
	}
	if !found {
		s.put(slot, record{entry{key.Hash, h, uint16(t.now), uint16(life)}, key.Rest})
		return granted, 0
	}
	e := &s.slots[slot]
	if !e.holder.admits(h) {
		return held, e.holder & (attemptMask | bare)
	}
	if e.holder&bare == 0 {
		h = e.holder | h&byClient
	}
	*e = entry{key.Hash, h | shared, uint16(t.now), uint16(max(t.left(e), int(life)))}
	return granted, 0
}

// giveBack frees the key if it is still held by the grant made in that tick, and by that alone. The tick matters:
// a reserver that was paused may give back a key that has since expired and been granted to another.
func (t *table) giveBack(key Key, tick uint32) {
	if s, slot, found := t.find(key); found && s.slots[slot].granted == uint16(tick) && s.slots[slot].holder&shared == 0 {
		s.slots[slot].granted -= s.slots[slot].life + 1
		s.slots[slot].holder = givenBack
	}
}

// adopt takes a key from another registrar, and reports whether there was room. A grant that it meets becomes bare. That may be
// a loser's, who would give it back.
func (t *table) adopt(key Key, left uint16) bool {
	s, slot, found := t.place(key)
	if slot < 0 {
		return false
	}
	r := record{entry{key.Hash, bare | shared, uint16(t.now), max(left, 1)}, key.Rest}
	if found {
		r.life = max(r.life, uint16(t.left(&s.slots[slot])))
		r.space = min(r.space, s.spaceAt(slot)) // they are equal, or one is 0
	}
	s.put(slot, r)
	return true
}

// live returns a shard's keys that have not expired. They are valid until the table's next call.
func (t *table) live(s *shard) []record {
	t.records = slices.Grow(t.records[:0], s.used+1)
	records, n := t.records[:s.used+1], 0
	for i := range s.slots { // it has no branch that depends on a key, since none could be predicted
		e := &s.slots[i]
		records[n] = record{*e, s.spaceAt(i)}
		n += int(flag(e.life != 0) & flag(t.left(e) >= 0))
	}
	return records[:n]
}

// sweep drops the expired keys that a shard has no room for. A new size is drawn at random, or all shards would fill and be swept at once.
func (t *table) sweep(s *shard) {
	const spareSlots = 8
	records := t.withExpired(s, t.live(s))
	if load := float64(len(records)) / float64(len(s.slots)-spareSlots); load >= leastLoad && load <= mostLoad {
		clear(s.slots)
	} else {
		load = leastLoad + t.random.Float64()*(mostLoad-leastLoad)
		s.slots, s.spaces = make([]entry, int(float64(len(records))/load)+spareSlots), nil
	}
	s.used, s.room, s.swept = 0, min(int(fullLoad*float64(len(s.slots))), t.limit), t.now
	for _, r := range records {
		_, i := t.home(r.hash)
		for s.slots[i].life != 0 {
			i = s.after(i)
		}
		s.put(i, r)
	}
}

func (s *shard) after(slot int) int {
	if slot+1 == len(s.slots) {
		return 0
	}
	return slot + 1
}

func (s *shard) spaceAt(slot int) uint32 {
	if s.spaces == nil {
		return 0
	}
	return s.spaces[slot]
}

func (s *shard) put(slot int, r record) {
	if s.slots[slot].life == 0 {
		s.used++
	}
	s.slots[slot] = r.entry
	if s.spaces == nil && r.space != 0 {
		s.spaces = make([]uint32, len(s.slots))
	}
	if s.spaces != nil {
		s.spaces[slot] = r.space
	}
}
