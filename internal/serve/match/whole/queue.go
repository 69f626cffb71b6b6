package whole

import (
	"slices"
	"sort"
	"time"

	"larkspur/internal/serve/match"
)

// queue holds parts in order of deadline. A change near the front moves only the parts before it, since a backlog of long
// deadlines may wait behind them.
type queue struct {
	list     []match.Part
	head     int // the room at the front of the list
	products int
}

func (q *queue) parts() []match.Part { return q.list[q.head:] }

// place returns how many parts have a deadline no later than that.
func (q *queue) place(deadline time.Duration) int {
	parts := q.parts()
	return sort.Search(len(parts), func(i int) bool { return parts[i].Query.Deadline > deadline })
}

func (q *queue) insert(index int, p match.Part) {
	q.products += p.Count
	if q.head == 0 || 2*index >= len(q.parts()) {
		q.list = slices.Insert(q.list, q.head+index, p)
		return
	}
	q.head--
	parts := q.parts()
	copy(parts, parts[1:index+1])
	parts[index] = p
}

func (q *queue) remove(index int) {
	parts := q.parts()
	q.products -= parts[index].Count
	copy(parts[1:], parts[:index])
	q.head++
	if q.head > len(q.parts()) {
		q.list, q.head = slices.Delete(q.list, 0, q.head), 0
	}
}
