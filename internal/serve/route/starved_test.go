package route

import (
	"testing"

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
