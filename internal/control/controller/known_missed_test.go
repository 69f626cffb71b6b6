package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
	"larkspur/lab/known"
)

// The rig fails at a rent over the budget.
func TestKnownIssueAFlagThatWasLeftInPlaceIsFoundOutThoughEveryFolderIsLost(t *testing.T) {
	known.Issue(t, "with every folder lost and nothing listed, a second founding is just like a first")
	t.Parallel()
	r := newRigOn(t, 1, quick(10, 0), &cloud.Habits{ListLag: time.Minute}, func(r *rig) { r.givenTag, r.saysFirst = true, true })
	r.await("the first rent", 10*time.Second, func() bool { return r.billed > 0 })
	r.foundAnew()
	r.RunFor(30 * time.Second)
}

// The rig fails at a rent over the budget.
func TestKnownIssueALaunchThatLandsAfterEveryTimerStillHasItsMoney(t *testing.T) {
	known.Issue(t, "a timer frees the money of a launch whose outcome is unknown")
	t.Parallel()
	r := onEC2(t, quick(7, 100))
	backup := r.leader().Snapshot()
	held := r.holdUpALaunch()
	r.restoreWith(aDispatcher, backup)
	r.change(edits.Edit{DemandQPS: new(0.0)})
	r.RunFor(2 * testDoubt)
	r.stranger().Launch(held, node.Never, func(provider.Outcome, error) {})
	r.RunFor(time.Second)
}
