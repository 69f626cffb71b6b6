package worker

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/virtual"
)

func TestAVacatedSlotTakesTheNextJobWhileTheFirstCanStillFail(t *testing.T) {
	for end, verdict := range map[wire.BatchEnd]error{wire.Scored: nil, wire.Unsent: Fail(wire.Unsent, errors.New("changed"))} {
		world := virtual.NewWorld(1)
		env, out := world.Start(node.Peer{Role: node.Worker, Name: "m"}), &counter{}
		q, from := &New(env, Options{Backend: opaque{}}).queue, &link{conn: out, state: attached}
		jobs := make([]Job, 4) // for two slots
		for i := range jobs {
			jobs[i] = Job{Done: q.finish, vacate: q.vacate, from: from, startBy: node.Never}
			q.add(&jobs[i])
		}
		jobs[0].version = 7
		world.RunFor(10 * time.Millisecond)
		vacated := env.Now()
		jobs[0].Vacate()
		if !slices.Contains(q.running, &jobs[2]) || out.frames != 0 || !q.holds(7) {
			t.Fatalf("%d jobs wait, %d are answered, and the first one's version is held: %v", len(q.waiting), out.frames, q.holds(7))
		}
		world.RunFor(time.Millisecond)
		jobs[0].Finish(env.Now(), verdict)
		if r := jobs[0].result; out.frames != 1 || r.End != end || r.Finished != vacated || len(q.waiting) != 1 || q.holds(7) {
			t.Errorf("%d jobs wait, and %d are answered, the first with %+v", len(q.waiting), out.frames, r)
		}
	}
}
