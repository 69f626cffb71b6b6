package oldkeys

import (
	"slices"
	"sync"
	"sync/atomic"

	"larkspur/internal/base/node/prefetch"
)

// A Loader's parts come in groups, each of which one goroutine fills at a time.
const groupBits, groups = 7, 1 << 7

// Loader gathers many keys for a Set, on all cores, while that is in use.
type Loader struct {
	set *Set
	// expected is how many entries a part will probably get, and most is how many it may have.
	expected, most int
	oldest         uint32 // as in a part, for all of them
	overflowed     atomic.Bool
}

// NewLoader returns a Loader that sizes its parts for the expected number of keys, and takes about the most.
func (s *Set) NewLoader(expected, most int) *Loader {
	const unevenness = 64 // entries. It matters only to a small set, whose parts are mostly empty
	return &Loader{set: New(s.multiplier), expected: min(expected, most) / Parts, most: most/Parts + unevenness}
}

// Batch is one goroutine's keys for a Loader. It can be used again once they have been taken.
type Batch struct {
	set    *Set
	groups [groups][]placed
	oldest uint32
	isUsed bool
}

type placed struct {
	entry uint64
	part  uint16
}

// NewBatch returns an empty Batch.
func (l *Loader) NewBatch() *Batch { return &Batch{set: l.set} }

// Add adds a key of that age.
func (b *Batch) Add(key Print, age int, now uint32) {
	index, entry := b.set.locate(key)
	g := &b.groups[index>>(PartBits-groupBits)]
	*g = append(*g, placed{entry | epochOf(age, now), uint16(index)})
	if tick := now - uint32(age); !b.isUsed || int32(tick-b.oldest) < 0 {
		b.oldest, b.isUsed = tick, true
	}
}

// Take moves the batches' keys to the Loader, on so many goroutines.
func (l *Loader) Take(batches []*Batch, now uint32, goroutines int) {
	if !slices.ContainsFunc(batches, func(b *Batch) bool { return b.isUsed }) {
		return
	}
	if l.set.parts == nil {
		l.set.parts, l.oldest = make([]part, Parts), now
	}
	eachGroup(goroutines, func(group int, scratch *sorter) {
		arriving := 1 // for each part
		for _, b := range batches {
			arriving += len(b.groups[group]) * groups / Parts
		}
		parts := l.set.parts[group*Parts/groups:][:Parts/groups]
		for _, p := range parts {
			prefetch.Slice(p.entries[len(p.entries):min(len(p.entries)+arriving, cap(p.entries))])
		}
		for _, b := range batches {
			for _, k := range b.groups[group] {
				if p := &parts[k.part%(Parts/groups)]; len(p.entries) < cap(p.entries) || l.makeRoom(p, scratch, now) {
					p.entries = append(p.entries, k.entry)
				}
			}
			b.groups[group] = b.groups[group][:0]
		}
	})
	for _, b := range batches {
		if b.isUsed && int32(b.oldest-l.oldest) < 0 {
			l.oldest = b.oldest
		}
		b.isUsed = false
	}
}

// makeRoom reports whether it could. A part leaps to its expected size, but not at once, since the keys may be far fewer.
func (l *Loader) makeRoom(p *part, scratch *sorter, now uint32) bool {
	const leap = 16
	n := len(p.entries)
	if n >= l.most {
		scratch.settle(p, now)
		if len(p.entries) > l.most-l.most/tailDivisor {
			l.overflowed.Store(true)
		}
		return len(p.entries) < cap(p.entries)
	}
	room := l.expected
	for room > leap*(n+1) {
		room /= leap
	}
	p.resize(max(room, n+1+n/tailDivisor))
	return true
}

// Finish sorts the keys, on so many goroutines, and reports whether there was room for all.
func (l *Loader) Finish(now uint32, goroutines int) (fit bool) {
	if l.set.parts != nil {
		eachGroup(goroutines, func(group int, scratch *sorter) {
			parts := l.set.parts[group*Parts/groups:][:Parts/groups]
			for i := range parts {
				scratch.settle(&parts[i], now)
				parts[i].trim()
				parts[i].oldest = l.oldest
			}
		})
	}
	return !l.overflowed.Load()
}

func eachGroup(goroutines int, work func(group int, scratch *sorter)) {
	var next atomic.Int32
	var running sync.WaitGroup
	for range goroutines {
		running.Go(func() {
			var scratch sorter
			for group := next.Add(1) - 1; group < groups; group = next.Add(1) - 1 {
				work(int(group), &scratch)
			}
		})
	}
	running.Wait()
}

// IsEmpty reports whether the Loader has had no key.
func (l *Loader) IsEmpty() bool { return l.set.parts == nil }

// Absorb moves a range of a finished Loader's parts to the set. It returns how many entries it had to move in memory.
func (s *Set) Absorb(l *Loader, from, to int, now uint32) (moved int) {
	for i, loaded := range l.set.span(from, to) {
		if s.parts == nil {
			s.parts = make([]part, Parts)
		}
		p := &s.parts[from+i]
		for _, e := range p.entries {
			loaded.add(e, p.oldest)
		}
		moved += len(loaded.entries) * min(len(p.entries), 1)
		*p, l.set.parts[from+i] = loaded, part{}
		s.scratch.settle(p, now)
	}
	return moved
}
