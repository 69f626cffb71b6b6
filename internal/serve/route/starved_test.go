package route

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/known"
)

// The client gives up at 1.8 deadlines, which at 25 ms leaves 5 ms for a stall of its own host.
func TestKnownIssueAShortStallOfAClientMakesItsOwnOutcomeLate(t *testing.T) {
	known.Issue(t, "a client that stalls for 10 ms ends a 25 ms query after two deadlines, if its dispatcher is late too")
	r := newRig(Options{}, 1)
	r.stubs[0].tellsWon, r.stubs[0].attempts = true, 0
	h := r.send(Query{Deadline: 25 * ms})
	r.RunFor(43 * ms)
	r.client.Pause()
	r.RunFor(10 * ms)
	r.client.Resume()
	r.expect(t, h, wire.DeadlineExceeded, true)
}

// A dispatcher that is starved of CPU, or is busy with a dead one's machines, is that late with a few queries.
func TestKnownIssueOneLateReplyEndsNoOtherQueryOnItsConnection(t *testing.T) {
	known.Issue(t, "only a closed connection keeps the late reply from arriving")
	r := newRig(Options{}, 1)
	delay := 2 * deadline
	r.stubs[0].tellsWon, r.stubs[0].delay = true, func() time.Duration { return delay }
	r.send(Query{})
	r.RunFor(wire.GiveUpAfter(deadline) - deadline/4)
	delay = deadline / 2
	r.expect(t, r.send(Query{}), wire.Predicted, false)
}
