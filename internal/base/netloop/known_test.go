package netloop_test

import (
	"testing"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/known"
)

func TestKnownIssueANodeCannotTakeAnothersName(t *testing.T) {
	known.Issue(t, "a certificate proves a role, and not a name")
	creds := authority(t)
	addr := start(t, node.Dispatcher, netloop.Options{Credentials: creds(node.Dispatcher)}).listen(t, newProbe())
	_, first := start(t, node.Worker, netloop.Options{Credentials: creds(node.Worker)}).dial(addr)
	next(t, first.opened)
	_, second := start(t, node.Worker, netloop.Options{Credentials: creds(node.Worker)}).dial(addr)
	select {
	case <-second.opened:
		t.Error("another worker was let in under the name of one that is connected")
	case <-second.closed:
	}
}
