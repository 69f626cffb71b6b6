package gateway

import (
	"cmp"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/route"
)

// A caller that gives its queries no IDs can match their answers only by their order, as Triton's image clients do. So on a
// stream, such a query is answered after all that came before it. It passes only those whose deadlines are over a tenth longer
// than its own, behind which it could be late.

// streamPlace is a job's place among its stream's queries whose answers have yet to be written.
type streamPlace struct {
	before, after *Job
	ended         bool          // its answer waits for some of those before it
	deadline      time.Duration // 0 until it has been decoded
}

// streamDeadlines describes a stream's queries since it last had none open. The stream's own deadline plays no part: it would
// make like deadlines differ as it nears, and no answer can wait past it.
type streamDeadlines struct {
	shortest, longest, latest time.Duration
	waiting                   int // answers
}

// differ reports whether any query may pass another.
func (d streamDeadlines) differ() bool { return d.longest > longestWait(d.shortest) }

func longestWait(deadline time.Duration) time.Duration { return deadline + deadline/10 }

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

// noteDeadline follows the decoding of a query.
func (s *streamCall) noteDeadline(j *Job) {
	d, deadline := &s.deadlines, j.request.asked
	j.place.deadline, d.latest = deadline, deadline
	d.shortest, d.longest = min(cmp.Or(d.shortest, deadline), deadline), max(d.longest, deadline)
	if j.place.after != nil {
		s.writeFrom(s.firstToPass())
	}
}

// firstToPass returns the first answer that waits, and has no query before it that is sure to be answered within its wait.
func (s *streamCall) firstToPass() *Job {
	if s.deadlines.waiting == 0 || !s.deadlines.differ() {
		return nil
	}
	const stepWork = 10 * time.Nanosecond
	j, work := s.last, stepWork
	for ; j.place.before != nil; j = j.place.before {
		work += stepWork
	}
	s.conn.spend(work)
	for soonest := node.Never; j != nil; j = j.place.after {
		switch {
		case soonest <= longestWait(j.place.deadline):
		case j.place.ended:
			return j
		default:
			soonest = j.place.deadline
		}
	}
	return nil
}

// dequeue takes a query out, if it is still in. It returns the query whose answer had waited only for this one, if any.
func (s *streamCall) dequeue(j *Job) (due *Job) {
	s.stopWaiting(j)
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
	return s.firstToPass()
}

func (s *streamCall) answer(j *Job) {
	if j.place.before != nil && j.anonymous() {
		j.place.ended, j.place.deadline = true, cmp.Or(j.place.deadline, s.deadlines.latest) // one that has failed has none
		s.countWaiting(j, 1)
		j = s.firstToPass()
	}
	s.writeFrom(j)
}

func (s *streamCall) stopWaiting(j *Job) {
	if j.place.ended {
		j.place.ended = false
		s.countWaiting(j, -1)
	}
}

// countWaiting counts a refusal as it will once it is written, since it has no meter.
func (s *streamCall) countWaiting(j *Job, more int) {
	s.deadlines.waiting += more
	if j.request.failure != nil {
		s.refusals += more
		s.resize(int64(more) * failureBytes)
	}
}

// writeFrom writes the answer of a job, which may be nil, and of those that waited for it. A large answer is encoded elsewhere,
// so it keeps its place until it has left.
func (s *streamCall) writeFrom(j *Job) {
	for j != nil {
		s.stopWaiting(j)
		j = s.write(j)
		if j == nil {
			j = s.firstToPass()
		}
	}
}

// anonymous reports whether the job's answer will have no ID that its caller knows.
func (j *Job) anonymous() bool {
	if f := j.request.failure; f != nil {
		return f.id == "" || new(route.Identify(f.id)).Returned()
	}
	return j.Query.Generated
}
