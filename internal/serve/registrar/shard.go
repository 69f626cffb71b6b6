package registrar

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"larkspur/internal/base/node/prefetch"
)

// A shard keeps its entries side by side, in the order in which they came, and finds them by a hash table of pointers with linear probing.
// A pointer has enough of the hash that a new key reads no entry. So it costs about two cache misses. See journal/a-cheaper-id.md.

// A shard is swept when its pointers are fullLoad full. It keeps its size if that leaves them from leastLoad to mostLoad full.
const leastLoad, mostLoad, fullLoad = 0.5, 0.62, 0.8

type shard struct {
	// Those before swept are read for every key.
	slots    []entry
	pointers []pointer // more than there can be slots
	room     int       // how many slots may be used before a sweep
	left     int       // were used after its last sweep
	old      int       // keys that it has in the old set
	// swept is the tick of its last sweep.
	swept   uint32
	index   uint16
	isDue   bool
	anchors int // of its keys
	oldLeft int // as old, after its last sweep
}

// pointer is 0, or one more than a slot's number under some bits of its key's spot.
type pointer uint32

// slotMask is over twice what a shard can have.
const slotMask pointer = 2*largeShard - 1

// spot is a key's hash within its shard.
type spot uint64

func (at spot) tag() pointer { return pointer(at) &^ slotMask }

// first returns the pointer at which the search for a key starts.
func (s *shard) first(at spot) int {
	i, _ := bits.Mul64(uint64(at), uint64(len(s.pointers)))
	return int(i)
}

// warm fetches what a new key will need.
func (s *shard) warm(at spot) {
	const usualSearch = 8 // pointers
	i := s.first(at)
	prefetch.Slice(s.pointers[i:min(i+usualSearch, len(s.pointers))])
	prefetch.Slice(s.slots[len(s.slots):min(len(s.slots)+1, cap(s.slots))])
}

// search returns the key's slot, or -1.
func (s *shard) search(at spot, key Key) int {
	pointers := s.pointers
	for i := s.first(at); i < len(pointers) && pointers[i] != 0; i = after(pointers, i) {
		if slot := pointers[i] ^ at.tag(); slot <= slotMask && readKey(s.slots[slot-1].key[:]) == key {
			return int(slot - 1)
		}
	}
	return -1
}

// point adds the pointer to a slot.
func (s *shard) point(at spot, slot int) {
	pointers, i := s.pointers, s.first(at)
	for pointers[i] != 0 {
		i = after(pointers, i)
	}
	pointers[i] = at.tag() | pointer(slot+1)
}

func after(pointers []pointer, i int) int {
	if i+1 == len(pointers) {
		return 0
	}
	return i + 1
}

// resize fits the shard to its entries, and leaves it no pointers. A new size is drawn at random, or all shards would fill and be swept at once.
// A small shard that is filling fast leaps, or the first seconds of a flood would be spent on sweeps.
func (s *shard) resize(random *rand.Rand, isFillingFast bool) {
	const spareSlots, leapsUpTo = 6, 512
	if load := fullLoad * float64(len(s.slots)) / float64(cap(s.slots)-spareSlots); load >= leastLoad && load <= mostLoad {
		clear(s.pointers)
		return
	}
	load := leastLoad + random.Float64()*(mostLoad-leastLoad)
	if isFillingFast && len(s.slots) < leapsUpTo {
		load = fullLoad / (2 + 2*random.Float64())
	}
	s.slots = append(slices.Grow([]entry(nil), int(fullLoad*float64(len(s.slots))/load)+spareSlots), s.slots...) // the allocator rounds sizes up
	s.pointers = slices.Grow([]pointer(nil), int(float64(cap(s.slots))/fullLoad)+1)
	s.pointers = s.pointers[:cap(s.pointers)]
}
