package gateway

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/serve/route"
)

// A caller that gives its queries no IDs can match their answers only by their order, as Triton's image clients do. So on a
// stream, such a query is answered after all that came before it. That holds only while the open queries have like deadlines, since a
// query with a short one would otherwise pass two of its own behind a query with a long one.

// streamPlace is a job's place among its stream's queries whose answers have yet to be written.
type streamPlace struct {
	before, after *Job
	ended         bool // its answer waits for those before it
}

// streamDeadlines describes a stream's queries since it last had none open. The stream's own deadline plays no part: it would
// make like deadlines differ as it nears, and no answer can wait past it.
type streamDeadlines struct {
	shortest, longest time.Duration
}

// differ allows a tenth.
func (d streamDeadlines) differ() bool { return d.longest > d.shortest+d.shortest/10 }

// enqueue puts a query last.
func (s *streamCall) enqueue(j *Job) {
	j.place = streamPlace{before: s.last}
	if s.last != nil {
		s.last.place.after = j
	} else {
		s.deadlines = streamDeadlines{}
	}
	s.last = j
}

// noteDeadline takes the deadline of a query that has been decoded. If it differs, the answers that wait are written.
func (s *streamCall) noteDeadline(deadline time.Duration) {
	was := s.deadlines
	s.deadlines = streamDeadlines{min(cmp.Or(was.shortest, deadline), deadline), max(was.longest, deadline)}
	if was.differ() || !s.deadlines.differ() {
		return
	}
	var queue []*Job
	for j := s.last; j != nil; j = j.place.before {
		queue = append(queue, j)
	}
	for _, j := range slices.Backward(queue) {
		if j.place.ended {
			s.writeFrom(j)
		}
	}
}

// dequeue takes a query out, if it is still in. It returns the query whose answer had waited only for this one, if any.
func (s *streamCall) dequeue(j *Job) (due *Job) {
	before, after := j.place.before, j.place.after
	j.place = streamPlace{}
	if s.last == j {
		s.last = before
	}
	if before != nil {
		before.place.after = after
	}
	if after != nil {
		after.place.before = before
	}
	if before == nil && after != nil && after.place.ended {
		return after
	}
	return nil
}

func (s *streamCall) answer(j *Job) {
	if j.place.before != nil && !s.deadlines.differ() && j.anonymous() {
		j.place.ended = true
		return
	}
	s.writeFrom(j)
}

// writeFrom writes the answer of a job, which may be nil, and of those that waited for it. A large answer is encoded elsewhere,
// so it keeps its place until it has left.
func (s *streamCall) writeFrom(j *Job) {
	for j != nil {
		j.place.ended = false
		j = s.write(j)
	}
}

// anonymous reports whether the job's answer will have no ID that its caller knows.
func (j *Job) anonymous() bool {
	if f := j.request.failure; f != nil {
		return f.kind == invalid && (f.id == "" || new(route.Identify(f.id)).Returned())
	}
	return j.Query.Generated
}
