package flow

import (
	"slices"
	"time"

	"larkspur/internal/serve/match"
)

// entry is the part of a query that hasn't been sent.
type entry struct {
	match.Part
	work     int           // what its products count for: see querytime.go
	deadline time.Duration // the query's, repeated here to save a cache miss
	allowed  time.Duration // the time that the query has on arrival, if nothing holds it up
	queued   time.Duration
	// trimmable says that it is the end of a list that may be cut, and that no batch has had these products.
	trimmable bool
}

func newEntry(p match.Part, queued time.Duration) entry {
	q := p.Query
	return entry{Part: p, work: p.Count, deadline: q.Deadline, allowed: q.Deadline - q.Arrived - q.Way - q.Slack, queued: queued}
}

// queue holds entries in order of deadline. A change moves the entries on its shorter side: most are at the front, and
// during a garbage collection a few hundred moves of a long queue held the dispatcher up for over 10 ms.
type queue struct {
	entries  []entry
	backing  []entry // holds entries, with room before and after them
	products int     // the work of all the entries
	scale    workScale
}

// place returns where an entry with that deadline belongs, and how many products are ahead of it there.
func (q *queue) place(deadline time.Duration) (index, ahead int) {
	n := len(q.entries)
	if n > 0 && deadline < q.entries[n/2].deadline { // an urgent query mustn't have to walk past a long backlog
		for ; q.entries[index].deadline <= deadline; index++ {
			ahead += q.entries[index].work
		}
		return index, ahead
	}
	for index, ahead = n, q.products; index > 0 && q.entries[index-1].deadline > deadline; index-- {
		ahead -= q.entries[index-1].work
	}
	return index, ahead
}

func (q *queue) insert(index int, e entry) {
	n := len(q.entries)
	inFront := index < n/2
	frontFull, backFull := cap(q.entries) == cap(q.backing), n == cap(q.entries)
	blocked := backFull
	if inFront {
		blocked = frontFull
	}
	if blocked {
		q.recentre()
	}
	e.work = q.scale.of(e.Count)
	q.products += e.work
	if !inFront {
		q.entries = slices.Insert(q.entries, index, e)
		return
	}
	start := cap(q.backing) - cap(q.entries)
	q.entries = q.backing[start-1 : start+n]
	copy(q.entries, q.entries[1:index+1])
	q.entries[index] = e
}

// resize adds products to an entry, or takes some off.
func (q *queue) resize(index, products int) {
	e := &q.entries[index]
	e.Count += products
	work := q.scale.of(e.Count)
	q.products, e.work = q.products+work-e.work, work
}

// recentre leaves room on each side for at least as many entries as there are.
func (q *queue) recentre() {
	const leastRoom = 64
	n, old := len(q.entries), q.entries
	if size := 3*n + 2*leastRoom; cap(q.backing) < size {
		q.backing = make([]entry, 2*size)
	}
	start := (len(q.backing) - n) / 2
	q.entries = q.backing[start : start+n]
	copy(q.entries, old)
	clear(old) // they were at an end, so the two don't overlap
}

// remove takes out the entries from one index up to another.
func (q *queue) remove(from, to int) {
	if from >= len(q.entries)-to {
		q.entries = slices.Delete(q.entries, from, to)
		return
	}
	copy(q.entries[to-from:], q.entries[:from])
	clear(q.entries[:to-from])
	q.entries = q.entries[to-from:]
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

// count returns how much work waits from an index on, up to a limit.
func (q *queue) count(index, limit int) (products int) {
	for i := index; i < len(q.entries) && products < limit; i++ {
		if e := &q.entries[i]; !e.Query.Ended {
			products += e.work
		}
	}
	return min(products, limit)
}

// take appends up to size products to parts, starting at an index, and counts them. It drops ended queries on the way.
func (q *queue) take(parts []match.Part, index, size int, out match.Sink) (_ []match.Part, taken int) {
	end := index
	for ; end < len(q.entries) && taken < size; end++ {
		e := &q.entries[end]
		if e.Query.Ended {
			q.products -= e.work
			out.Drop(e.Part)
			continue
		}
		n := min(size-taken, e.Count)
		parts = append(parts, match.Part{Query: e.Query, From: e.From, Count: n})
		taken += n
		if n < e.Count {
			e.From += n
			q.resize(end, -n)
			break
		}
		q.products -= e.work
	}
	q.remove(index, end)
	return parts, taken
}

// drop gives up on one entry.
func (q *queue) drop(index int, out match.Sink) {
	part := q.entries[index].Part
	q.products -= q.entries[index].work
	q.remove(index, index+1)
	out.Drop(part)
}

// dropBefore gives up on the entries at the front that have ended, or whose deadline is earlier than that.
func (q *queue) dropBefore(deadline time.Duration, out match.Sink) {
	n := 0
	for ; n < len(q.entries) && (q.entries[n].deadline < deadline || q.entries[n].Query.Ended); n++ {
		q.products -= q.entries[n].work
		q.entries[n].giveUp(out)
	}
	q.remove(0, n)
}
