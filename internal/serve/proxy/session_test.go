package proxy

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// After a loss of power, the registrars wait to hear of each session. One that ended while they were down would never be heard of.
func TestAnIdleSessionIsKeptUntilTheRegistrarsCanHearOfItsEnd(t *testing.T) {
	w := virtual.NewWorld(1)
	b := New(w.Start(node.Peer{Role: node.Dispatcher, Name: "proxy"}), []string{"dispatcher:1"}, "")
	for _, token := range []string{"known", "never connected"} {
		b.others[token] = b.newSession(token, b.seeds)
		b.others[token].settled = true
	}
	b.others["known"].isKnown = true
	w.RunFor(idleSession + time.Minute)
	if len(b.others) != 1 || b.others["known"] == nil {
		t.Errorf("the sessions are %v", b.others)
	}
}
