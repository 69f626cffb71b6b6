// Package oldkeys keeps a registrar's older keys in 8 bytes each, as fingerprints of 72 bits.
//
// A fingerprint is the same at every registrar, so it can be copied. Its place is not: that is its hash times a secret odd number, so no
// caller can choose keys that crowd one part. The top 16 bits of the place name a part, which is a sorted array with no gaps. An entry has the
// other 56 bits of the fingerprint, and the epoch of the key's last grant.
//
// See journal/smaller-registrars.md.
package oldkeys

import (
	"math/bits"
	"slices"

	"larkspur/internal/base/node/prefetch"
)

const (
	// PartBits of a key's place name its part.
	PartBits = 16
	// Parts is how many a Set has.
	Parts = 1 << PartBits
	// Grain is the length of an epoch, in the caller's ticks. Epochs wrap after 256, which can only make a key seem younger.
	Grain = 64
	// LongestAge is the greatest that a key may be given, or be kept for.
	LongestAge = 250 * Grain

	epochBits, epochMask = 8, 1<<8 - 1
	// A part's unsorted end is merged into the rest once it has two parts in tailDivisor of the entries, and leastTail more. A full part
	// grows by one.
	tailDivisor, leastTail = 64, 32
)

// Print is a key's fingerprint.
type Print struct {
	Hash uint64
	Rest uint8
}

// Set is a set of fingerprints, each with an age that is rounded down by less than Grain. Its methods take the present tick.
type Set struct {
	multiplier, inverse uint64
	parts               []part // nil until it has had a key
	scratch             sorter
}

type part struct {
	entries []uint64
	sorted  int32 // so many come first, in order, and each fingerprint once
	// oldest is the earliest tick in which one of their epochs ends, or earlier. It spares most calls of Expire a pass.
	oldest uint32
}

// New returns an empty set. The multiplier must be odd.
func New(multiplier uint64) *Set {
	inverse := multiplier
	for range 5 { // each step doubles the bits that are right
		inverse *= 2 - multiplier*inverse
	}
	return &Set{multiplier: multiplier, inverse: inverse}
}

// Share returns a Set with the same keys, which another goroutine may use at the same time for other parts. The set must have had a key.
func (s *Set) Share() *Set { return &Set{multiplier: s.multiplier, inverse: s.inverse, parts: s.parts} }

// locate returns a fingerprint's part, and its entry there without an epoch.
func (s *Set) locate(p Print) (index int, entry uint64) {
	place := p.Hash * s.multiplier
	return int(place >> (64 - PartBits)), place<<PartBits | uint64(p.Rest)<<epochBits
}

func epochOf(age int, now uint32) uint64 { return uint64(now-uint32(age)) / Grain & epochMask }

// ageOf returns the ticks since the end of an entry's epoch, which are negative within it.
func ageOf(entry uint64, now uint32) int {
	return int((uint64(now/Grain)-entry)&epochMask)*Grain + int(now%Grain) - (Grain - 1)
}

// Len counts the entries in a range of parts. A key that was added again since its part was last settled counts twice.
func (s *Set) Len(from, to int) (n int) {
	for _, p := range s.span(from, to) {
		n += len(p.entries)
	}
	return n
}

// Bytes returns the memory that the entries take.
func (s *Set) Bytes() (n int) {
	for _, p := range s.parts {
		n += 8 * cap(p.entries)
	}
	return n
}

func (s *Set) span(from, to int) []part {
	if s.parts == nil {
		return nil
	}
	return s.parts[from:to]
}

// Warm fetches what the searches for some keys will need, so that their cache misses overlap. guesses is scratch space, and as long as hashes.
func (s *Set) Warm(hashes []uint64, guesses []int) {
	if s.parts == nil {
		return
	}
	for _, h := range hashes {
		prefetch.Value(&s.parts[h*s.multiplier>>(64-PartBits)])
	}
	for step := range 3 { // as in search
		for i, h := range hashes {
			index, entry := s.locate(Print{Hash: h})
			p := &s.parts[index]
			switch {
			case p.sorted == 0:
				continue
			case step == 0:
				guesses[i] = scale(entry, int(p.sorted))
			default:
				guesses[i] = improve(p.entries[:p.sorted], entry, guesses[i])
			}
			prefetch.Value(&p.entries[guesses[i]])
		}
	}
}

func scale(entry uint64, n int) int {
	i, _ := bits.Mul64(entry, uint64(n))
	return int(i)
}

// improve moves a guess at an entry's index by as many entries as should lie between. They are spread evenly, so an error of n becomes one of
// about the root of n.
func improve(entries []uint64, entry uint64, guess int) int {
	between := (int64(entry>>32) - int64(entries[guess]>>32)) * int64(len(entries)) >> 32
	return min(max(guess+int(between), 0), len(entries)-1)
}

// search returns the index of the first of the sorted entries that is no less than entry.
func search(entries []uint64, entry uint64) int {
	const usualError = 16
	if len(entries) == 0 {
		return 0
	}
	i := improve(entries, entry, improve(entries, entry, scale(entry, len(entries))))
	for range usualError {
		switch {
		case i < len(entries) && entries[i] < entry:
			i++
		case i > 0 && entries[i-1] >= entry:
			i--
		default:
			return i
		}
	}
	i, _ = slices.BinarySearch(entries, entry)
	return i
}

// Age returns a key's age, and whether the set has it.
func (s *Set) Age(key Print, now uint32) (age int, found bool) {
	if s.parts == nil {
		return 0, false
	}
	index, entry := s.locate(key)
	p := &s.parts[index]
	age, found = p.settledAge(entry, now)
	for _, e := range p.entries[p.sorted:] {
		if e&^epochMask == entry {
			age, found = min(age, ageOf(e, now)), true
		}
	}
	return max(age, 0), found
}

// SettledAge is Age without the keys that were added since their part was last settled. While many are added, it spares a long scan.
func (s *Set) SettledAge(key Print, now uint32) (age int, found bool) {
	if s.parts == nil {
		return 0, false
	}
	index, entry := s.locate(key)
	return s.parts[index].settledAge(entry, now)
}

func (p *part) settledAge(entry uint64, now uint32) (age int, found bool) {
	if i := search(p.entries[:p.sorted], entry); i < int(p.sorted) && p.entries[i]&^epochMask == entry {
		return max(ageOf(p.entries[i], now), 0), true
	}
	return LongestAge, false
}

// Add adds a key of that age. If the set has it already, the younger stays. It is found at once, but more slowly until its part is settled.
func (s *Set) Add(key Print, age int, now uint32) {
	if s.parts == nil {
		s.parts = make([]part, Parts)
	}
	index, entry := s.locate(key)
	p := &s.parts[index]
	p.add(entry|epochOf(age, now), now-uint32(age))
	if len(p.entries)-int(p.sorted) > leastTail+2*len(p.entries)/tailDivisor {
		s.scratch.settle(p, now)
	}
}

func (p *part) add(entry uint64, tick uint32) {
	if len(p.entries) == 0 || int32(tick-p.oldest) < 0 {
		p.oldest = tick
	}
	if len(p.entries) == cap(p.entries) {
		p.resize(len(p.entries) + 1 + len(p.entries)/tailDivisor)
	}
	p.entries = append(p.entries, entry)
}

// resize gives a part room for so many entries, and for as many more as the allocator rounds that up by.
func (p *part) resize(room int) {
	p.entries = append(slices.Grow([]uint64(nil), room), p.entries...)
}

// trim frees the memory that a part no longer needs. It leaves a page, since every move leaves a hole that the next part may not fit.
func (p *part) trim() {
	const page = 1024 // entries
	if n := len(p.entries); cap(p.entries) > n+min(n/4, page+n/tailDivisor*3)+leastTail || n == 0 {
		p.resize(n)
	}
}

// Settle sorts a range of parts, and fits their memory to them.
func (s *Set) Settle(from, to int, now uint32) {
	parts := s.span(from, to)
	for i := range parts {
		s.scratch.settle(&parts[i], now)
		parts[i].trim()
	}
}

// Expire drops the keys that are older than so many ticks from a range of parts, and reports whether there were any.
func (s *Set) Expire(from, to, ticks int, now uint32) (dropped bool) {
	parts := s.span(from, to)
	for i := range parts {
		p := &parts[i]
		if len(p.entries) == 0 || int(int32(now-p.oldest)) <= ticks {
			continue
		}
		// Those of so many epochs before the present one stay.
		epochs := uint8((ticks + Grain - 1 - int(now%Grain)) / Grain)
		dropped = s.scratch.merge(p, epochs, now) || dropped
		p.oldest = now - now%Grain - uint32(epochs)*Grain + Grain - 1
	}
	return dropped
}

// Each visits the keys in a range of parts that are no older than so many ticks.
func (s *Set) Each(from, to, ticks int, now uint32, visit func(key Print, age int)) {
	for i, p := range s.span(from, to) {
		for _, e := range p.entries {
			if age := ageOf(e, now); age <= ticks {
				place := uint64(from+i)<<(64-PartBits) | e>>PartBits
				visit(Print{place * s.inverse, uint8(e >> epochBits)}, max(age, 0))
			}
		}
	}
}
