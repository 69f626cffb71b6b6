package cloud

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/known"
	"larkspur/lab/virtual"
)

// stalling is a Store whose last write, the one after the confirmation, takes 5 s.
type stalling struct {
	Memory
	now time.Duration
}

func (s *stalling) Append(entries []Entry, confirm func() error) error {
	return s.Memory.Append(entries, func() error {
		err := confirm()
		s.now += 5 * time.Second
		return err
	})
}

func TestKnownIssueALaunchThatStallsInItsLastWriteRentsNothing(t *testing.T) {
	known.Issue(t, "nothing checks the expiry once the write of the ledger's header has begun")
	store, l := new(stalling), &lab{T: t, world: virtual.NewWorld(1)}
	c, err := New(l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"}), Options{
		Listen: "cloud", Store: store, Launcher: l, Clock: func() time.Duration { return store.now },
		Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5}}},
	})
	orFatal(t, err)
	_, err = c.launch(&provider.Call{Request: l.request("late"), Expires: store.now + 2*time.Second}, false)
	if len(c.live) > 0 {
		t.Errorf("a machine is billed from 3 s after its launch expired: %v", err)
	}
}
