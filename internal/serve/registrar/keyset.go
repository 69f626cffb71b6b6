package registrar

import (
	"math/bits"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node/prefetch"
)

const (
	// tickLength is the grain of expiry. A key is held for more than Keep, and at most a tick more.
	tickLength = 250 * time.Millisecond
	keepTicks  = uint32(Keep / tickLength)

	chunkGrants = 1 << 14
	// longestChain is the mean length of a chain in a full set.
	longestChain = 8
)

// keySet is a set of keys that expire: a log of grants, chained by hash from newest to oldest.
//
// Grants expire in the order of the log, so nothing is ever swept or moved, and memory grows only as fast as keys come.
// That matters because every registrar sees the same keys, and whatever stalled one would stall them all.
type keySet struct {
	multiplier   uint64 // odd and random: clients choose their keys, and could otherwise choose one chain
	limit        uint32
	chains       []chain
	chunks       []*chunk // a ring, whose length is a power of two
	spare        []*chunk
	oldest, next uint32      // places in the log
	ticks        []tickStart // of the grants that are held, oldest first
	cursors      []uint32    // scratch space for warm
}

// chain is the grants whose keys hash to one slot.
type chain struct {
	// newest is the place of the first grant. Places wrap, so one that is left over from long ago may lead into another
	// chain. That does no harm, since keys are compared whole.
	newest uint32
	// filter is a Bloom filter: it has the filterBits of every key in the chain. Nearly all keys are new, and each step along
	// a chain is a cache miss, so without it a key's cost would grow with the load. The bits of keys that have expired
	// stay until a search walks the whole chain.
	filter filter
}

// filter is a set of 96 bits. Each key stands for six of them.
type filter struct{ a, b, c uint32 }

type chunk struct {
	spaces  *[chunkGrants]config.Space // nil until one isn't 0. It is first, so that the collector scans no more
	entries [chunkGrants]entry
}

type entry struct {
	key    uint64
	holder holder
	older  uint32 // the place of the next in its chain; an expired one ends it
}

type tickStart struct{ tick, place uint32 }

func newKeySet(maxKeys int, random uint64) *keySet {
	k := &keySet{multiplier: random | 1, limit: uint32(min(maxKeys, MaxKeys)), oldest: 1, next: 1}
	k.chains = make([]chain, k.limit/longestChain+1)
	k.chunks = make([]*chunk, 1<<bits.Len32(k.limit/chunkGrants+1))
	return k
}

func (k *keySet) chainOf(key uint64) *chain {
	i, _ := bits.Mul64(key*k.multiplier, uint64(len(k.chains)))
	return &k.chains[i]
}

// filterBits picks a key's bits, by the 30 bits of its hash that lie below those that pick its chain.
func (k *keySet) filterBits(key uint64) filter {
	h := uint32(key * k.multiplier >> 7)
	return filter{1<<(h&31) | 1<<(h>>5&31), 1<<(h>>10&31) | 1<<(h>>15&31), 1<<(h>>20&31) | 1<<(h>>25&31)}
}

func (f filter) with(g filter) filter { return filter{f.a | g.a, f.b | g.b, f.c | g.c} }
func (f filter) has(g filter) bool    { return g.a&^f.a|g.b&^f.b|g.c&^f.c == 0 }

func (k *keySet) chunkAt(place uint32) **chunk {
	return &k.chunks[int(place/chunkGrants)&(len(k.chunks)-1)]
}

func (k *keySet) at(place uint32) *entry { return &(*k.chunkAt(place)).entries[place%chunkGrants] }

func (k *keySet) spaceAt(place uint32) config.Space {
	if spaces := (*k.chunkAt(place)).spaces; spaces != nil {
		return spaces[place%chunkGrants]
	}
	return 0
}

func (c *chunk) put(i uint32, e entry, space config.Space) {
	c.entries[i] = e
	if c.spaces == nil && space != 0 {
		c.spaces = new([chunkGrants]config.Space)
	}
	if c.spaces != nil {
		c.spaces[i] = space
	}
}

// heldBefore reports whether a place is held, and older than another.
func (k *keySet) heldBefore(place, other uint32) bool { return place-k.oldest < other-k.oldest }

// find returns the link that leads to the key's grant, or nil.
func (k *keySet) find(key Key) *uint32 {
	c := k.chainOf(key.Hash)
	if !c.filter.has(k.filterBits(key.Hash)) {
		return nil
	}
	var exact filter
	for link, from := &c.newest, k.next; k.heldBefore(*link, from); {
		e := k.at(*link)
		if e.key == key.Hash && key.Space.Meets(k.spaceAt(*link)) {
			return link
		}
		exact = exact.with(k.filterBits(e.key))
		link, from = &e.older, *link
	}
	c.filter = exact
	return nil
}

// warm walks the chains of many keys in step, so that their cache misses overlap. Each record of stride bytes starts with a key.
func (k *keySet) warm(records []byte, stride int) {
	for rest := records; len(rest) >= stride; rest = rest[stride:] {
		prefetch.Value(k.chainOf(le.Uint64(rest)))
	}
	places := k.cursors[:0]
	for rest := records; len(rest) >= stride; rest = rest[stride:] {
		if key := le.Uint64(rest); k.chainOf(key).filter.has(k.filterBits(key)) {
			places = append(places, k.chainOf(key).newest)
		}
	}
	k.cursors = places
	for range longestChain {
		n := 0
		for _, place := range places {
			if k.heldBefore(place, k.next) {
				places[n] = k.at(place).older
				n++
			}
		}
		places = places[:n]
	}
}

// grantAt returns the grant that was made at a place which is held, and whether that attempt still has the key.
func (k *keySet) grantAt(place uint32) (key Key, h holder, held bool) {
	key, h = Key{Hash: k.at(place).key, Space: k.spaceAt(place)}, k.at(place).holder
	link := k.find(key)
	return key, h, link != nil && h.sameQuery(k.at(*link).holder)
}

// add grants the key unless it is held for another attempt, which it then returns. Ticks never go back.
func (k *keySet) add(key uint64, h holder, tick uint32) (v vote, rival holder) {
	return k.grant(Key{Hash: key}, h, tick, false)
}

// grant is add. With renew, a grant to either attempt of the same query is made again, as of this tick.
func (k *keySet) grant(key Key, h holder, tick uint32, renew bool) (v vote, rival holder) {
	if n := len(k.ticks); n == 0 || k.ticks[n-1].tick != tick {
		k.begin(tick)
	}
	link := k.find(key)
	switch {
	case renew && link != nil && h.sameQuery(k.at(*link).holder):
		if k.next-k.oldest == k.limit {
			return passed, 0
		}
		h, *link = h&^attemptMask|k.at(*link).holder, k.at(*link).older
	case link != nil && !renew && k.at(*link).holder.sharesWith(h):
		// Its place stands: the first grant came after this attempt was sent, which is when its Window began.
		k.at(*link).holder |= byClient | shared
		return granted, 0
	case link != nil:
		return held, k.at(*link).holder & attemptMask
	case k.next-k.oldest == k.limit:
		return passed, 0
	}
	if c := k.chunkAt(k.next); *c == nil {
		*c = k.newChunk()
	}
	c := k.chainOf(key.Hash)
	if !k.heldBefore(c.newest, k.next) {
		*c = chain{newest: k.oldest - 1} // a leftover could be this grant's own place, and keep it in its chain once given back
	}
	(*k.chunkAt(k.next)).put(k.next%chunkGrants, entry{key.Hash, h, c.newest}, key.Space)
	*c = chain{k.next, c.filter.with(k.filterBits(key.Hash))}
	k.next++
	return granted, 0
}

func (k *keySet) newChunk() (c *chunk) {
	if last := len(k.spare) - 1; last >= 0 {
		c, k.spare = k.spare[last], k.spare[:last]
		return c
	}
	return new(chunk)
}

// begin starts a tick, and lets go of the grants that have expired.
func (k *keySet) begin(tick uint32) {
	k.ticks = append(k.ticks, tickStart{tick, k.next})
	for tick-k.ticks[0].tick > keepTicks {
		k.ticks = k.ticks[1:]
	}
	oldest := k.ticks[0].place
	for place := k.oldest; place/chunkGrants != oldest/chunkGrants; place += chunkGrants {
		c := k.chunkAt(place)
		k.spare, *c = append(k.spare, *c), nil
	}
	k.oldest = oldest
}

// giveBack frees the key if it is still held by the grant made in that tick, and by that alone. The tick matters:
// a reserver that was paused may give back a key that has since expired and been granted to another.
func (k *keySet) giveBack(key Key, tick uint32) {
	if link := k.find(key); link != nil && k.tickOf(*link) == tick && k.at(*link).holder&shared == 0 {
		*link = k.at(*link).older
	}
}

func (k *keySet) tickOf(place uint32) uint32 {
	i := len(k.ticks) - 1
	for k.heldBefore(place, k.ticks[i].place) {
		i--
	}
	return k.ticks[i].tick
}
