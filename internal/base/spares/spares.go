// Package spares keeps one goroutine's records for reuse, so that steady load leaves no garbage.
package spares

import "larkspur/internal/base/node/prefetch"

// most is about as many as a full dispatcher frees at once. More go to the collector, so that memory returns after a burst.
const most = 8 << 10

// List is the records that aren't in use. Unlike a sync.Pool, it knows which comes next, and has that fetched from memory. The zero
// List is empty.
type List[T any] struct{ records []*T }

// Get returns a zero record.
func (l *List[T]) Get() (record *T) {
	last := len(l.records) - 1
	if last < 0 {
		return new(T)
	}
	if last > 0 {
		prefetch.Value(l.records[last-1])
	}
	record, l.records[last], l.records = l.records[last], nil, l.records[:last]
	return record
}

// Put clears a record that nothing refers to any more, and keeps it.
func (l *List[T]) Put(record *T) {
	var zero T
	*record = zero
	if len(l.records) < most {
		l.records = append(l.records, record)
	}
}
