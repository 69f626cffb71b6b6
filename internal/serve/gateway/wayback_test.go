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
