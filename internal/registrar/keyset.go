package registrar

import (
	"math/bits"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tickLength is the grain of expiry. A key is held for more than Keep, and at most a tick more.
	tickLength = 250 * time.Millisecond
	keepTicks  = uint32(Keep / tickLength)

	// A key's top 8 bits choose its shard, which leaves 8 bits of its entry for a stamp. Shards also keep each rebuild
	// short: all registrars see the same keys, so they would all stall on one big table at the same moment.
	shardCount = 256
	stampBits  = 8
	stampMask  = 1<<stampBits - 1
	givenBack  = 1 // a stamp that is always too old, yet doesn't end a probe as an empty entry would
	// firstStamp is the stamp of a grant in the tick of a shard's rebuild.
	firstStamp = givenBack + 1 + keepTicks
)

// keySet is a set of keys that expire. It does no work while idle.
type keySet struct {
	multiplier uint64 // odd and random: clients choose their keys, and could otherwise choose one probe chain
	shardLimit int
	shards     [shardCount]shard
	arena      []slot
	live       []slot // scratch space for rebuilds
	warmed     uint64 // keeps the loads in warm from being optimised away
}

// slot is an entry and its holder, side by side so that one cache miss fetches both. A struct would be padded to 16 bytes.
type slot [slotBytes]byte

const slotBytes = 12

func (s *slot) entry() uint64  { return le.Uint64(s[:]) }
func (s *slot) holder() holder { return holder(le.Uint32(s[8:])) }

func (s *slot) set(entry uint64, h holder) {
	le.PutUint64(s[:], entry)
	le.PutUint32(s[8:], uint32(h))
}

// shard is a linear-probing table. Expired entries stay until it runs out of room and is rebuilt.
type shard struct {
	index   int
	entries []slot
	room    int    // entries that may be added before the next rebuild
	built   uint32 // the tick of the last rebuild
}

func newKeySet(maxKeys int, random uint64) *keySet {
	k := &keySet{multiplier: random | 1, shardLimit: max(1, maxKeys/shardCount)}
	for i := range k.shards {
		k.shards[i].index = i
	}
	return k
}

func (k *keySet) locate(key uint64) (s *shard, entry uint64) {
	h := key * k.multiplier
	return &k.shards[h>>(64-stampBits)], h << stampBits
}

// warm loads the cache lines of a batch of encoded claims, so that their misses overlap.
func (k *keySet) warm(claims []byte) {
	var sum uint64
	for ; len(claims) >= claimBytes; claims = claims[claimBytes:] {
		if s, entry := k.locate(le.Uint64(claims)); len(s.entries) > 0 {
			sum += s.entries[s.home(entry)].entry()
		}
	}
	k.warmed = sum
}

// add grants the key unless it is held for another copy. Ticks never go back.
func (k *keySet) add(key uint64, h holder, tick uint32) vote {
	s, entry := k.locate(key)
	// A full shard is rebuilt once a tick at most, since nothing more can have expired.
	if age := tick - s.built; s.entries == nil || age > stampMask-firstStamp || (s.room == 0 && age > 0) || s.cramped(k.shardLimit) {
		k.rebuild(s, tick)
	}
	stamp := uint64(tick - s.built + firstStamp)
	at := s.find(entry)
	switch {
	case at.entry()&stampMask+uint64(keepTicks) >= stamp:
		if !at.holder().sharesWith(h) {
			return held
		}
		// The stamp stands: the first grant came after this copy was sent, which is when its Window began.
		at.set(at.entry(), h|byClient|shared)
		return granted
	case at.entry() != 0:
	case s.room == 0:
		return passed
	default:
		s.room--
	}
	at.set(entry|stamp, h)
	return granted
}

// giveBack frees the key if it is still held by the grant made in that tick, and by that alone. The tick matters:
// a claimer that was paused may give back a key that has since expired and been granted to another.
func (k *keySet) giveBack(key uint64, tick uint32) {
	s, entry := k.locate(key)
	if s.entries == nil {
		return
	}
	if at := s.find(entry); at.entry() != 0 && uint32(at.entry()&stampMask) == tick-s.built+firstStamp && at.holder()&shared == 0 {
		at.set(entry|givenBack, 0)
	}
}

// cramped reports whether the shard is out of room, but allowed to grow.
func (s *shard) cramped(limit int) bool { return s.room == 0 && len(s.entries) < tableSize(limit) }

func (s *shard) home(entry uint64) int {
	i, _ := bits.Mul64(entry&^stampMask, uint64(len(s.entries)))
	return int(i)
}

// find returns the key's entry, or the empty one where it belongs.
func (s *shard) find(entry uint64) *slot {
	for i := s.home(entry); ; i++ {
		if i == len(s.entries) {
			i = 0
		}
		if at := &s.entries[i]; at.entry() == 0 || at.entry()^entry <= stampMask {
			return at
		}
	}
}

// tableSize is the size of a table that is half full with that many keys.
func tableSize(keys int) int { return 2*keys + 2 }

// rebuild drops what has expired, and leaves room for about as many keys again as are live.
func (k *keySet) rebuild(s *shard, tick uint32) {
	age := uint64(min(tick-s.built, stampMask))
	if len(k.live) < len(s.entries) {
		k.live = make([]slot, len(s.entries))
	}
	n := 0
	for i := range s.entries {
		e := &s.entries[i]
		k.live[n].set(e.entry()-age, e.holder())
		if e.entry()&stampMask > age+givenBack {
			n++
		}
	}
	s.entries = k.region(s.index, tableSize(min(2*n+16, k.shardLimit)))
	clear(s.entries)
	for i := range k.live[:n] {
		e := &k.live[i]
		s.find(e.entry()).set(e.entry(), e.holder())
	}
	s.built, s.room = tick, len(s.entries)/2-1-n
	// Shards get different amounts of room, or they would all come up for a rebuild in the same few milliseconds.
	if len(s.entries) < tableSize(k.shardLimit) {
		s.room -= s.room * s.index / (4 * shardCount)
	}
}

// region returns a shard's part of the arena, with room for at least size entries. If that takes a new arena, the
// other shards move to it as they are rebuilt.
func (k *keySet) region(index, size int) []slot {
	each := len(k.arena) / shardCount
	if size > each || size < each/8 {
		each = min(size+size/3+64, tableSize(k.shardLimit))
		k.arena = make([]slot, each*shardCount)
		// On a virtual machine, most of a lookup's time goes on address translation. This is only advice, and may fail.
		_ = unix.Madvise(unsafe.Slice(&k.arena[0][0], slotBytes*len(k.arena)), unix.MADV_HUGEPAGE)
	}
	return k.arena[index*each : (index+1)*each]
}
