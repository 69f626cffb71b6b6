package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

func TestAWarnedMachineStartsNoWholeQueryThatWouldOutlastIt(t *testing.T) {
	const size, within, notice, machines = 10_000, 10 * time.Second, 3 * time.Second, 4
	for _, firstAfter := range []time.Duration{0, 2 * time.Second} { // the warning comes in between
		r := newListwise(t, policy.Default, 0, onTime)
		kind := &r.snapshot.Catalog.Types[0]
		kind.Curve[1].Time, r.snapshot.Workload.Classes[0].Deadline = 111*ms, within
		r.publish()
		lasts, ends := kind.Curve.Time(size), r.world.Now()+3*time.Second+notice
		for seat := range machines {
			env := r.start(node.Worker, fmt.Sprint("cpu-", seat))
			backend := listwise{machine.NewBackend(env, *kind, 1), r, env, kind.Curve, func(uint64) time.Duration {
				if seat > 0 && r.world.Now()+lasts > ends {
					t.Errorf("a query of %v began %v before the end", lasts, ends-r.world.Now())
				}
				return 0
			}}
			if w := worker.New(env, worker.Options{Type: kind.Name, Seat: seat, Membership: r.snapshot.Membership, Backend: backend}); seat > 0 {
				env.NewTimer(func() { w.Warn(notice) }).Set(env.Now() + 3*time.Second)
			}
		}
		r.world.RunFor(2 * time.Second)
		for at := firstAfter; at < time.Second+notice; at += 400 * ms {
			r.send(at, fmt.Sprint("q", at), size, within, "")
		}
		r.world.RunFor(2 * within)
		for i, s := range r.sent {
			if s.result.Outcome != wire.Predicted {
				t.Errorf("query %d ended as %v", i, s.result.Outcome)
			}
		}
	}
}

func TestALargeQueryLongAgoRetiresNoWarnedMachineEarly(t *testing.T) {
	const within, notice = time.Minute, 2 * time.Minute
	r := newListwise(t, policy.Default, 0, onTime)
	kind := &r.snapshot.Catalog.Types[0]
	kind.Curve[1].Time, r.snapshot.Workload.Classes[0].Deadline = 1111*ms, within
	r.publish()
	env := r.start(node.Worker, "cpu-0")
	backend := listwise{machine.NewBackend(env, *kind, 1), r, env, kind.Curve, onTime}
	w := worker.New(env, worker.Options{Type: kind.Name, Membership: r.snapshot.Membership, Backend: backend})
	env.NewTimer(func() { w.Warn(notice) }).Set(env.Now() + 22*time.Second)
	r.world.RunFor(2 * time.Second)
	r.send(0, "large", 10_000, within, "")
	r.send(20*time.Second+notice-10*time.Second, "small", 10, within, "")
	r.world.RunFor(2 * notice)
	for i, s := range r.sent {
		if s.result.Outcome != wire.Predicted {
			t.Errorf("query %d ended as %v", i, s.result.Outcome)
		}
	}
}
