package controller

import (
	"testing"
	"time"

	"larkspur/lab/cloud"
	"larkspur/lab/known"
)

func TestKnownIssueAClusterThatIsFoundedAnewCountsMachinesThatNoListingShowsYet(t *testing.T) {
	known.Issue(t, "it looks just like a first start, which doesn't wait for the listings")
	r := newRigOn(t, 1, settings(40, 0), &cloud.Habits{ListLag: time.Hour})
	r.await("the first pool", 10*time.Second, r.steady)
	r.foundAnew()
	r.RunFor(time.Minute) // the rig fails at a rent over the budget
}
