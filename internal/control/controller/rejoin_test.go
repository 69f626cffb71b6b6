package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

func TestARemovedDispatcherThatStillRunsJoinsAgain(t *testing.T) {
	r := ready(t, settings(100, 3000))
	listed := func() int { return len(r.leader().Config().Membership.Dispatchers) }
	r.change(edits.Edit{RemoveDispatcher: "d0"})
	r.await("a well one's return", time.Second, func() bool { return listed() == 3 })

	frozen := r.dispatchers[1]
	frozen.node.Pause()
	r.RunFor(2 * time.Second)
	r.change(edits.Edit{RemoveDispatcher: "d1"})
	r.RunFor(10 * time.Second)
	r.expect(listed() == 2, "it came back while it was frozen")
	frozen.node.Resume()
	r.await("its return", 5*time.Second, func() bool { return listed() == 3 && len(frozen.snapshot.Membership.Dispatchers) == 3 })
}
