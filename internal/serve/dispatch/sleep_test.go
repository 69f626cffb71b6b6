package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

func TestServiceResumesAfterAHostIsSuspended(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"a", "client", "r0", "mid-0"} {
		for _, length := range []time.Duration{30 * ms, 250 * ms, 3 * time.Second, 20 * time.Second} {
			r := newRig(t, few)
			r.nodes[victim].Pause()
			r.world.RunFor(length)
			r.nodes[victim].Wake(length)
			r.world.RunFor(5 * time.Second)
			for i := range 50 {
				r.send(time.Duration(i)*20*ms, fmt.Sprint("q", i), 20, deadline, []string{"a", "b"}[i%2])
			}
			r.world.RunFor(2 * time.Second)
			for i, s := range r.sent {
				if s.result == nil || s.result.Outcome != wire.Predicted || s.took > deadline {
					t.Errorf("%s suspended for %v: query %d ended as %+v after %v", victim, length, i, s.result, s.took)
					break
				}
			}
		}
	}
}

// The repeat is sent as its dispatcher's host is suspended. It arrives when that wakes, or later, as TCP tries again.
func TestARepeatThatWaitedForASuspendedDispatcherGetsNoResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, length := range []time.Duration{9 * time.Second, untilForgotten} {
		repeatForASuspendedDispatcher(t, length)
	}
}

func repeatForASuspendedDispatcher(t *testing.T, length time.Duration) {
	for _, later := range []time.Duration{0, 500 * ms, 2 * time.Second} {
		r, table := newRig(t, few), outcomes{}
		x, y := r.sender("x", table), r.sender("y", table)
		y.send(0, "same", time.Minute, "b")
		r.world.RunFor(time.Second)
		r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Client}})
		r.nodes["a"].Pause()
		x.post("same", time.Minute, "a", nil)
		r.world.RunFor(ms)
		x.Pause() // or it would hang up
		r.world.RunFor(length)
		r.nodes["a"].Wake(length)
		r.world.RunFor(later)
		r.nodes["a"].Heal(1)
		r.world.RunFor(time.Second)
		x.Resume()
		r.world.RunFor(time.Second)
		t.Run(fmt.Sprint(length, " and ", later), func(t *testing.T) { expectNoSecondResponse(t, table["same"], length) })
	}
}

// The repeat is written only once the client has noticed its sleep, and its frames look prompt again.
func TestARepeatThatOutlastsItsClientsSleepGetsNoResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, length := range []time.Duration{5 * time.Second, time.Minute, untilForgotten} { // after which its connections have been closed
		r, table := newRig(t, few), outcomes{}
		x := r.sender("x", table)
		x.send(0, "same", time.Minute, "a")
		r.world.RunFor(4 * time.Second)
		called := x.Now()
		x.Pause()
		r.world.RunFor(length)
		x.Wake(length)
		r.world.RunFor(200 * ms)
		x.post("same", time.Minute, "a", func(q *route.Query) { q.Due = called })
		r.world.RunFor(time.Second)
		t.Run(length.String(), func(t *testing.T) { expectNoSecondResponse(t, table["same"], length) })
	}
}

// No clock can show the client that it slept: one dispatcher is frozen, and the other's has started again.
func TestARepeatWhoseDispatcherRestartedWhileItsClientSleptGetsNoResponse(t *testing.T) {
	const length = 9 * time.Second
	r, table := newRig(t, few), outcomes{}
	x := r.sender("x", table)
	x.send(0, "same", time.Minute, "a")
	r.world.RunFor(4 * time.Second)
	called := x.Now()
	x.Pause()
	r.world.RunFor(length - time.Second)
	r.nodes["a"].Pause()
	r.lose("b", "kill")()
	r.world.RunFor(time.Second)
	x.Wake(length)
	r.world.RunFor(500 * ms)
	x.post("same", time.Minute, "", func(q *route.Query) { q.Due = called })
	x.post("new", time.Minute, "", nil)
	r.world.RunFor(5 * time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Unavailable)
	expectKinds(t, table["new"], wire.Predicted)
}

func TestTwoSleepsOfOneLengthDoNotHideEachOther(t *testing.T) {
	const length = 9 * time.Second
	r, table := newRig(t, few), outcomes{}
	x, b := r.sender("x", table), r.nodes["b"]
	x.send(0, "same", time.Minute, "a")
	r.world.RunFor(time.Second)
	b.Pause()
	r.world.At(r.world.Now()+length, func() { b.Wake(length) })
	r.world.RunFor(3 * time.Second)
	called := x.Now()
	x.Pause()
	r.world.RunFor(length)
	r.nodes["a"].Pause()
	x.Wake(length)
	r.world.RunFor(500 * ms)
	x.post("same", time.Minute, "", func(q *route.Query) { q.Due = called })
	r.world.RunFor(5 * time.Second)
	expectKinds(t, table["same"], wire.Predicted, wire.Unavailable)
}
