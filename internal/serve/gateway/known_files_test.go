package gateway

import (
	"syscall"
	"testing"

	"larkspur/lab/known"
)

// An idle connection makes way only once a listener is full. This test isn't parallel, since it lowers the process's limit.
func TestKnownIssueAGatewayHasFewerPlacesThanItMayOpenFiles(t *testing.T) {
	known.Issue(t, "the bounds on connections follow only the limit on memory")
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	low := syscall.Rlimit{Cur: min(4096, usual.Cur), Max: usual.Max}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &low); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }() // the hard limit allows it
	g, err := Listen(Options{HTTP: "127.0.0.1:0", GRPC: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	if places := g.rest.limit + g.grpc.limit; places >= int(low.Cur) {
		t.Errorf("it has places for %d connections, and may open %d files", places, low.Cur)
	}
}
