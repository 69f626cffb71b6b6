package pipeline

import (
	"time"

	"larkspur/internal/base/wire"
)

// Each call has its stage's share of the deadline, which is what its model's machines are rented for. Whatever it can't have of that,
// because the answer has a way back or an earlier stage was late, is given to it as a way back of its own. So a model sees the same
// deadline in every call, and the time that earlier stages took never counts as time that the call has waited.
//
// For example, 60 ms are shared 0.4 to 0.6, and the way back takes 5. The first call has 24 ms less 2. If it takes 23, the second
// has 36 less 4.

// end is when the answer must leave this dispatcher.
func (q *run) end() time.Duration { return q.asked.By(q.asked.Deadline) - q.from.Back.Margin }

func (q *run) stageTime() time.Duration {
	return max(q.Time(q.stage, q.asked.Deadline), wire.MinDeadline)
}

// firstTime returns the first call's deadline, which runs from the query's Due. The cell itself allows for the connection.
func (q *run) firstTime() (time.Duration, wire.WayBack) {
	back := q.asked.Back
	return q.stageTime(), wire.WayBack{Usual: q.Time(0, back.Usual), Margin: q.Time(0, back.Margin)}
}

// firstGrace is how long the first call is waited for past its deadline. Unless a fallback could use the later stages' time, that is all of it.
func (q *run) firstGrace() time.Duration {
	if q.Fallback != "" && q.Fallback != q.calledModel() {
		return 0
	}
	return q.asked.Deadline - q.stageTime()
}

// laterTime returns the deadline of a call that starts now. If no time is left, the margin is as long.
func (q *run) laterTime(now time.Duration) (time.Duration, wire.WayBack) {
	deadline, by := q.stageTime(), q.end()
	if !q.isFallback {
		for later := q.stage + 1; later < len(q.Stages); later++ {
			by -= q.Time(later, q.end()-q.asked.Due)
		}
	}
	safety := q.asked.Back.Margin - q.asked.Back.Usual + q.from.Back.Margin - q.from.Back.Usual
	lacking := now + deadline - by
	return deadline, wire.WayBack{Usual: lacking - safety, Margin: lacking}.Within(deadline)
}

// waitsUntil is when a later call is given up. Where an earlier stage can answer, that is in time for its answer. Otherwise scores that
// are barely late are still used, as in a cell.
func (q *run) waitsUntil() time.Duration {
	if q.standIn() >= 0 {
		return q.end()
	}
	return q.end() + q.asked.Deadline/8
}
