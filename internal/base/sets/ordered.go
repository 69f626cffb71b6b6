package sets

// Ordered is a set that is visited in the order in which its members were added. A Go map is visited in a random order, which would
// make a simulation unrepeatable. The zero value is empty.
type Ordered[T comparable] struct {
	entries     map[T]*entry[T]
	first, last *entry[T]
}

type entry[T comparable] struct {
	value          T
	previous, next *entry[T]
	removed        bool
}

// Len returns the number of members.
func (s *Ordered[T]) Len() int { return len(s.entries) }

// Has reports whether v is a member.
func (s *Ordered[T]) Has(v T) bool { return s.entries[v] != nil }

// Add makes v the last member, unless it is one already.
func (s *Ordered[T]) Add(v T) {
	if s.Has(v) {
		return
	}
	if s.entries == nil {
		s.entries = map[T]*entry[T]{}
	}
	e := &entry[T]{value: v, previous: s.last}
	if s.last == nil {
		s.first = e
	} else {
		s.last.next = e
	}
	s.entries[v], s.last = e, e
}

// Remove does nothing if v isn't a member.
func (s *Ordered[T]) Remove(v T) {
	e := s.entries[v]
	if e == nil {
		return
	}
	delete(s.entries, v)
	e.removed = true // it keeps its next, for a visit that has stopped on it
	if e.previous == nil {
		s.first = e.next
	} else {
		e.previous.next = e.next
	}
	if e.next == nil {
		s.last = e.previous
	} else {
		e.next.previous = e.previous
	}
}

// All yields the members. As with a map, one that is removed meanwhile is skipped, and one that is added may or may not be.
func (s *Ordered[T]) All(yield func(T) bool) {
	for e := s.first; e != nil; e = e.next {
		if !e.removed && !yield(e.value) {
			return
		}
	}
}
