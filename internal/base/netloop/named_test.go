package netloop_test

import (
	"strings"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// Every loop here calls itself a-ROLE, and no node of that name is connected.
func TestACertificateThatNamesANodeIsGoodForThatNodeOnly(t *testing.T) {
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	startWith := func(role node.Role, name string) testLoop {
		own, err := auth.IssueNode(dir, node.Peer{Role: role, Name: name})
		if err != nil {
			t.Fatal(err)
		}
		if err := auth.Renew(dir); err != nil { // which must keep the name
			t.Fatal(err)
		}
		creds, err := auth.Load(own, role)
		if err != nil {
			t.Fatal(err)
		}
		return start(t, role, netloop.Options{Credentials: creds})
	}
	for _, c := range []struct{ worker, dispatcher, refusal string }{
		{"a-worker", "a-dispatcher", ""},
		{"another", "a-dispatcher", `good only for the node "another", and not for "a-worker"`},
		{"a-worker", "another", `good only for the node "another", and not for "a-dispatcher"`},
	} {
		addr := startWith(node.Dispatcher, c.dispatcher).listen(t, newProbe())
		_, p := startWith(node.Worker, c.worker).dial(addr)
		select {
		case <-p.opened:
			if c.refusal != "" {
				t.Errorf("with the certificates of %s and %s, it connected", c.worker, c.dispatcher)
			}
		case err := <-p.closed:
			if c.refusal == "" || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("with the certificates of %s and %s: %v", c.worker, c.dispatcher, err)
			}
		}
	}
}
