package hostgate

import "time"

// trend tells a loop that is falling behind from one that is catching up, by the lengths of its turns.
//
// A turn brings what has arrived during the last. Its queries are older after a long one, so they need shorter batches, and cost more.
// A loop that is just past its limit therefore runs away within ten turns, well before a burst's worth of debt has built up.
type trend struct {
	last   time.Duration
	rises  int // in a row, among long turns
	behind bool
}

// follow takes a turn's length. One of up to short is no sign of a backlog, and one of over tooLong may be the third sign.
func (t *trend) follow(took, short, tooLong time.Duration) {
	switch {
	case took <= short:
		t.rises, t.behind = 0, false
	case took > t.last && t.last > short:
		t.rises++
		t.behind = t.behind || (t.rises >= 2 && took > tooLong)
	default:
		t.rises = 0
	}
	t.last = took
}
