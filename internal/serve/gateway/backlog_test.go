package gateway

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/serve/route"
)

const usualDeadline = 60 * time.Millisecond

func TestAQueryLeavesTheBacklogHoweverItEnds(t *testing.T) {
	w, n, f := beforeARefuser(t, nil, func(State) {})
	b, owner := &f.backlog, new(tenant)
	for i := range 3000 {
		q, _ := route.Pack(fmt.Sprint(i/2), 1, make([]uint64, 250), nil, usualDeadline) // every ID comes twice
		j := newJob(q, &conn{})
		j.tenant = owner
		if i%7 == 0 {
			j.arrived = j.sentAfter.Add(time.Hour) // it is too old
		}
		if i%5 == 0 {
			j.Shed = causeYielded
		}
		b.join(j.Job, usualDeadline)
		n.Post(func() { f.start(j.Job, 0) })
	}
	w.RunFor(time.Second)
	if b.work.Load() != 0 {
		t.Errorf("%v is left", time.Duration(b.work.Load()))
	}
}
