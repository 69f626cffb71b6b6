package worker

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/virtual"
)

// opaque is a backend that, like a real server, can't tell when a job will end.
type opaque struct{}

func (opaque) Slots() int       { return 2 }
func (opaque) Check(*Job) error { return nil }
func (opaque) Start(*Job)       {}

type counter struct {
	node.Conn
	frames int
}

func (c *counter) Reserve(_ byte, size int, _ time.Duration) []byte {
	c.frames++
	return make([]byte, size)
}

func TestAResultIsHeldNoLongerThanAllowedForAJobOfUnknownLength(t *testing.T) {
	world := virtual.NewWorld(1)
	env, out := world.Start(node.Peer{Role: node.Worker, Name: "m"}), &counter{}
	q, from := &New(env, Options{Backend: opaque{}}).queue, &link{conn: out, state: attached}
	first := &Job{FlushDelay: 2 * time.Millisecond, Done: q.finish, from: from, startBy: node.Never, arrived: env.Now()}
	second := *first
	q.add(first)
	q.add(&second)
	world.RunFor(10 * time.Millisecond)
	first.Finish(env.Now(), nil)
	world.RunFor(first.FlushDelay - 1)
	if out.frames != 0 {
		t.Fatal("the result didn't wait")
	}
	world.RunFor(time.Microsecond)
	if out.frames != 1 || first.result.FlushWait != first.FlushDelay || first.result.End != wire.Scored {
		t.Fatalf("%d results, the first %+v", out.frames, first.result)
	}
	second.Finish(env.Now(), nil)
	if out.frames != 2 {
		t.Fatal("the last result waited for nothing")
	}
}

func (opaque) Model() wire.Model { return wire.Model{} }
