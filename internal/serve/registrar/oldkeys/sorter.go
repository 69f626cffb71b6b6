package oldkeys

import (
	"math/bits"
	"slices"
)

// sorter has the scratch space for settling parts.
type sorter struct {
	entries []uint64
	ends    []int32
	places  []int
}

// settle merges a part's unsorted end into the rest, in place.
func (s *sorter) settle(p *part, now uint32) {
	if int(p.sorted) == len(p.entries) {
		return
	}
	added, all, n := s.sort(p.entries[p.sorted:]), p.entries, 0
	for _, e := range added {
		if n > 0 && added[n-1]^e <= epochMask {
			added[n-1] = younger(added[n-1], e, now)
		} else {
			added[n] = e
			n++
		}
	}
	s.places = s.places[:0]
	for _, e := range added[:n] {
		s.places = append(s.places, search(all[:p.sorted], e|epochMask))
	}
	// From the greatest down, each goes after the entries that are less. Those from end on are in place, and those before rest are untouched.
	rest, end := int(p.sorted), len(all)
	for i := n - 1; i >= 0; i-- {
		e, place := added[i], s.places[i]
		if place < rest && all[place] == e|epochMask {
			place++
		}
		end -= copy(all[end-(rest-place):end], all[place:rest])
		rest = place
		if rest > 0 && all[rest-1]^e <= epochMask {
			rest--
			e = younger(all[rest], e, now)
		}
		end--
		all[end] = e
	}
	if end > rest { // some were repeats
		p.entries = slices.Delete(all, rest, end)
	}
	p.sorted = int32(len(p.entries))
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
