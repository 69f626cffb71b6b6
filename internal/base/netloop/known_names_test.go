package netloop_test

import (
	"testing"

	"larkspur/lab/known"
)

// The second worker has only the role's certificate. So has a restart, for now: a fix must give that something of its own.
func TestKnownIssueANodeCannotTakeTheNameOfOneThatIsDown(t *testing.T) {
	known.Issue(t, "a certificate proves only a role, and a name is held only while its node is connected")
	first, _, addr, namesake := connectedWorker(t)
	first.Stop()
	<-first.Done()
	_, second := namesake().dial(addr)
	select {
	case <-second.opened:
		t.Error("another worker was let in under the name of one that is down")
	case <-second.closed:
	}
}
