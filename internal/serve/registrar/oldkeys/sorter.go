package oldkeys

import (
	"math/bits"
	"slices"
)

// sorter has the scratch space for settling parts.
type sorter struct {
	entries, merged []uint64
	ends            []int32
}

// settle merges a part's unsorted end into the rest.
func (s *sorter) settle(p *part, now uint32) {
	if int(p.sorted) < len(p.entries) {
		s.merge(p, epochMask, now)
	}
}

// merge settles a part and keeps only the entries of the last so many epochs before the present one. It reports whether it has dropped any.
// It makes one pass, since a part is in no cache.
func (s *sorter) merge(p *part, epochs uint8, now uint32) (dropped bool) {
	s.merged = slices.Grow(s.merged[:0], len(p.entries))
	merged, rest, added := s.merged[:len(p.entries)], p.entries[:p.sorted], s.sort(p.entries[p.sorted:])
	present, n, repeats := uint8(now/Grain), 0, 0
	for i := 0; i < len(added); i++ {
		e := added[i]
		for ; i+1 < len(added) && added[i+1]^e <= epochMask; i, repeats = i+1, repeats+1 {
			e = younger(added[i+1], e, now)
		}
		if len(rest) > 0 {
			passed, kept := keepBelow(merged[n:], rest, e&^epochMask, present, epochs)
			rest, n = rest[passed:], n+kept
		}
		if len(rest) > 0 && rest[0]^e <= epochMask {
			e, rest, repeats = younger(rest[0], e, now), rest[1:], repeats+1
		}
		if present-uint8(e) <= epochs {
			merged[n] = e
			n++
		}
	}
	for _, e := range rest {
		if present-uint8(e) <= epochs {
			merged[n] = e
			n++
		}
	}
	dropped = n+repeats < len(p.entries)
	p.entries, p.sorted = append(p.entries[:0], merged[:n]...), int32(n)
	return dropped
}

// keepBelow passes the sorted entries that are below a limit, and copies those that merge keeps.
//
//go:noinline
func keepBelow(to, from []uint64, limit uint64, present, epochs uint8) (passed, kept int) {
	for passed, e := range from {
		if e >= limit {
			return passed, kept
		}
		to[kept] = e
		if present-uint8(e) <= epochs {
			kept++
		}
	}
	return len(from), kept
}

func younger(a, b uint64, now uint32) uint64 {
	if ageOf(a, now) <= ageOf(b, now) {
		return a
	}
	return b
}

// sort returns the entries in order, in the scratch space. They are spread evenly, so one pass by their top bits leaves few out of order.
func (s *sorter) sort(entries []uint64) []uint64 {
	const crowded = 32
	if len(entries) == 0 {
		return nil
	}
	width := bits.Len(uint(len(entries)))
	s.entries, s.ends = slices.Grow(s.entries[:0], len(entries)), slices.Grow(s.ends[:0], 1<<width)
	sorted, ends, shift := s.entries[:len(entries)], s.ends[:1<<width], (64-width)&63
	clear(ends)
	for _, e := range entries {
		ends[e>>shift]++
	}
	var sum, most int32
	for i, n := range ends {
		ends[i], sum, most = sum, sum+n, max(most, n)
	}
	for _, e := range entries {
		sorted[ends[e>>shift]] = e
		ends[e>>shift]++
	}
	if most > crowded {
		slices.Sort(sorted)
		return sorted
	}
	for i, e := range sorted {
		for ; i > 0 && sorted[i-1] > e; i-- {
			sorted[i] = sorted[i-1]
		}
		sorted[i] = e
	}
	return sorted
}
