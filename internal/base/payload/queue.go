package payload

// chunkSize is the size of the buffers that a Queue copies small writes into. Many writes share one.
const chunkSize = 1 << smallBits

// Queue is a stream of bytes that wait to be sent. Some are written into its own buffers, and others are only referred to.
// An empty queue holds no buffer. The zero Queue is ready for use.
type Queue struct {
	// The stream is pieces[first:], and then open[from:to]. Later writes go into the rest of open.
	pieces   []Ref
	first    int
	open     Ref
	from, to int
	size     int
	shared   bool
}

// Len returns the number of bytes that wait.
func (q *Queue) Len() int { return q.size }

// HasShared reports whether Add has been called since the queue was last empty.
func (q *Queue) HasShared() bool { return q.shared }

// Extend adds n bytes, and returns them for the caller to fill.
func (q *Queue) Extend(n int) []byte {
	if n > q.open.Len()-q.to {
		q.endRun()
		q.open.Release()
		q.open, q.from, q.to = New(max(n, chunkSize)), 0, 0
	}
	q.to += n
	q.size += n
	return q.open.bytes[q.to-n : q.to : q.to]
}

// Add appends the bytes of r, and takes the reference over.
func (q *Queue) Add(r Ref) {
	if r.Len() > 0 {
		q.endRun()
		q.pieces, q.shared = append(q.pieces, r), true
		q.size += r.Len()
	}
}

// endRun makes a piece of the bytes that wait in the open buffer.
func (q *Queue) endRun() {
	if q.to > q.from {
		q.pieces = append(q.pieces, q.open.Share(q.open.bytes[q.from:q.to]))
		q.from = q.to
	}
}

// Pieces yields the bytes in order. Each reference is only lent, and none is empty.
func (q *Queue) Pieces(yield func(Ref) bool) {
	for _, r := range q.pieces[q.first:] {
		if !yield(r) {
			return
		}
	}
	if q.to > q.from {
		run := q.open
		run.bytes = run.bytes[q.from:q.to]
		yield(run)
	}
}

// Discard removes the first n bytes.
func (q *Queue) Discard(n int) {
	q.size -= n
	for n > 0 && q.first < len(q.pieces) {
		r := &q.pieces[q.first]
		taken := min(n, r.Len())
		r.bytes, n = r.bytes[taken:], n-taken
		if r.Len() == 0 {
			r.Release()
			q.first++
		}
	}
	q.from += n
	if q.first > len(q.pieces)/2 {
		left := copy(q.pieces, q.pieces[q.first:])
		clear(q.pieces[left:])
		q.pieces, q.first = q.pieces[:left], 0
	}
	if q.size == 0 {
		q.open.Release()
		q.from, q.to, q.shared = 0, 0, false
	}
}

// MoveTo appends all bytes to another queue, and leaves this one empty. A short piece is copied, so that it doesn't keep a
// whole buffer alive while the other queue waits.
func (q *Queue) MoveTo(other *Queue) {
	for r := range q.Pieces {
		if r.Len() < chunkSize/2 {
			copy(other.Extend(r.Len()), r.bytes)
		} else {
			other.Add(r.Share(r.bytes))
		}
	}
	q.Clear()
}

// Clear removes all bytes.
func (q *Queue) Clear() { q.Discard(q.size) }
