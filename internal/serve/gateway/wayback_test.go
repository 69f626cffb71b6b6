package gateway

import (
	"testing"
	"time"

	"larkspur/internal/serve/route"
)

func TestACallersRoundTripShortensTheDeadlineAndAddsNoAge(t *testing.T) {
	const deadline, age, roundTrip = 60 * time.Millisecond, time.Millisecond, 8 * time.Millisecond
	w, n, f := beforeARefuser(t, nil, func(State) {})
	q, _ := route.Pack("id", 1, []uint64{1}, nil, deadline)
	j := newJob(q, &conn{})
	j.trip.median = roundTrip
	n.Post(func() { f.start(j.Job, age) })
	w.RunFor(deadline)
	if got := j.started - j.Query.Due; got != age {
		t.Errorf("it had waited for %v, and counted as %v old", age, got)
	}
	if left := j.Query.By(deadline) - j.started; left > deadline-age-roundTrip {
		t.Errorf("its cell had %v, which leaves no time for the round trip", left)
	}
}

func TestTheWayBackFollowsALongPathButNotAQueue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		trip
		want time.Duration
	}{
		"near":           {trip{baseline: ms, median: ms}, 4 * ms},
		"near, queueing": {trip{baseline: ms, median: 20 * ms}, 15 * ms},
		"far":            {trip{baseline: 20 * ms, median: 20 * ms}, 23 * ms},
		"far, queueing":  {trip{baseline: 20 * ms, median: 26 * ms}, 23 * ms},
		"too far":        {trip{baseline: 50 * ms, median: 50 * ms}, 30 * ms},
	} {
		if got := c.wayBack(3*ms, 60*ms).Margin; got != c.want {
			t.Errorf("%s: a margin of %v, want %v", name, got, c.want)
		}
	}
}
