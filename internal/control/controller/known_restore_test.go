package controller

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueARestoreKeepsAVersionThatItsBackupLacksWhileTheCloudIsDown(t *testing.T) {
	known.Issue(t, "only a listing makes the leader list that version again, and dispatchers drop the machines of one that isn't listed")
	r := onEC2(t, quick(100, 1500))
	r.change(canaryOf("ranker/2", 0, 0))
	r.RunFor(time.Minute)
	backup := r.leader().Snapshot()
	r.change(canaryOf("ranker/3", 0, 0))
	r.RunFor(time.Minute)
	r.list = func() error { return errServer } // the trigger
	r.restoreAll(backup)
	r.expect(r.model("ranker").Version("3") != nil, "the only version that has machines isn't listed")
}
