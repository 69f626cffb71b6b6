package members_test

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/known"
)

// As TestARestoreRecordsNoSecondStartOfACopiedFolder, until the restore is confirmed.
func TestKnownIssueAConfirmedRestoreLetsNoCopyOfAStoppedFolderVote(t *testing.T) {
	known.Issue(t, "the restored leader has forgotten the original's start, and records the copy's")
	c := newClusterWith(t, 1, 3, 2, newFolders(3))
	c.RunFor(5 * time.Second)
	c.kill("r1")
	putBack := c.copyDisks(firstControllers...)
	c.kill("r0")
	c.registrars["r0"].Ended()
	copied := c.folders["r0"].(*folder).copy()
	c.start("r0")
	c.RunFor(2 * registrar.LookBack)
	c.expect("d1", 7, won)

	c.kill("c0", "c1", "c2", "d0", "d1", "r0", "r2") // as the other side sees it
	putBack()
	c.restore("c0", 3)
	c.folders["r0"] = copied
	c.start("r0", "r1", "c0", "c1", "c2", "d0")
	c.RunFor(time.Minute)
	c.must(c.send(edits.Edit{ConfirmRestore: true}))
	c.RunFor(registrar.LookBack)
	c.expect("d0", 7, unknown, duplicate)
}
