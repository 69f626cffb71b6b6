package pack

import (
	"slices"
	"time"

	"larkspur/internal/serve/match"
)

// entry is the part of a query that hasn't been sent.
type entry struct {
	match.Part
	deadline time.Duration
	queued   time.Duration
}

// queue holds entries in order of deadline.
type queue struct {
	entries  []entry
	products int
}

// place returns where an entry with that deadline belongs, and how many products are ahead of it there.
func (q *queue) place(deadline time.Duration) (index, ahead int) {
	index, ahead = len(q.entries), q.products
	for index > 0 && q.entries[index-1].deadline > deadline {
		index--
		ahead -= q.entries[index].Count
	}
	return index, ahead
}

func (q *queue) insert(index int, now time.Duration, p match.Part) {
	q.entries = slices.Insert(q.entries, index, entry{p, p.Query.Deadline, now})
	q.products += p.Count
}

// first returns the index of the first entry whose deadline is no earlier than that.
func (q *queue) first(deadline time.Duration) int {
	lo, hi := 0, len(q.entries)
	for lo < hi {
		if mid := (lo + hi) / 2; q.entries[mid].deadline < deadline {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// take appends up to size products to parts, starting at an index. It drops ended queries on the way.
func (q *queue) take(parts []match.Part, index, size int, o *Options, out match.Sink) []match.Part {
	end := index
	for ; end < len(q.entries) && size > 0; end++ {
		e := &q.entries[end]
		if e.Query.Ended {
			q.products -= e.Count
			out.Drop(e.Part)
			continue
		}
		if len(parts) > 0 && o.needsOwnBatch(e.Count, size) {
			break
		}
		n := min(size, e.Count)
		parts = append(parts, match.Part{Query: e.Query, From: e.From, Count: n})
		size, q.products = size-n, q.products-n
		if n < e.Count {
			e.From, e.Count = e.From+n, e.Count-n
			break
		}
	}
	q.entries = slices.Delete(q.entries, index, end)
	return parts
}

// needsOwnBatch reports whether count products can't join a batch that has room for so many more.
func (o *Options) needsOwnBatch(count, room int) bool {
	return o.NoMerge || (o.NoSplit && count > room)
}

// dropBefore gives up on the entries at the front that have ended, or whose deadline is earlier than that.
func (q *queue) dropBefore(deadline time.Duration, out match.Sink) {
	n := 0
	for ; n < len(q.entries) && (q.entries[n].deadline < deadline || q.entries[n].Query.Ended); n++ {
		q.products -= q.entries[n].Count
		out.Drop(q.entries[n].Part)
	}
	if n > 0 {
		q.entries = slices.Delete(q.entries, 0, n)
	}
}
