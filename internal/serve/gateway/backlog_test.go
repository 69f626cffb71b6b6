package gateway

import (
	"fmt"
	"math"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

const usualDeadline = 60 * time.Millisecond

// fill lets a tenant's queries in until one is refused, and returns their work.
func fill(b *backlog, t *tenant, deadline time.Duration) (work time.Duration) {
	for !b.refuses(t) {
		j := &Job{Query: route.Query{Deadline: deadline, Rows: wire.Rows{Count: 250}}}
		b.join(j, usualDeadline)
		work += workOf(&j.Query.Rows)
	}
	return work.Truncate(time.Millisecond)
}

func TestTheBacklogTakesABurstAndKeepsAStandingQueueShort(t *testing.T) {
	heavy, light := new(tenant), new(tenant)
	light.shedBias.Store(math.Float64bits(-1))
	for _, c := range []struct {
		name           string
		refused        []int64 // of 100, at each review
		tenant         *tenant
		deadline, want time.Duration
	}{
		{"a burst", []int64{0}, heavy, usualDeadline, 15 * time.Millisecond},
		{"two stalls", []int64{90, 40, 0, 90}, heavy, usualDeadline, 15 * time.Millisecond},
		{"a flood, with a gap", []int64{60, 60, 60, 0}, heavy, usualDeadline, 4 * time.Millisecond},
		{"a flood that has ended", []int64{60, 60, 60, 0, 0, 0, 0, 0, 0, 0}, heavy, usualDeadline, 15 * time.Millisecond},
		{"a tenant within its share, in a flood", []int64{60, 60, 60}, light, usualDeadline, 20 * time.Millisecond},
		{"patient queries", []int64{0}, heavy, 10 * usualDeadline, 150 * time.Millisecond},
	} {
		var b backlog
		for _, n := range c.refused {
			b.refused.Store(n)
			b.review(usualDeadline, 100)
		}
		if fill(&b, c.tenant, c.deadline) != c.want {
			t.Errorf("%s: the room isn't %v", c.name, c.want)
		}
	}
}

func TestAQueryLeavesTheBacklogHoweverItEnds(t *testing.T) {
	w, n, f := beforeARefuser(t, nil, func(State) {})
	b := &f.shedder.backlog
	for i := range 3000 {
		q, _ := route.Pack(fmt.Sprint(i/2), 1, make([]uint64, 250), nil, usualDeadline) // every ID comes twice
		j := newJob(q, &conn{})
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
