package cloud

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/virtual"
)

func TestALaunchThatTheDiskHoldsUpPastItsExpiryRentsNothing(t *testing.T) {
	dir := t.TempDir()
	store, err := OpenFile(dir)
	orFatal(t, err)
	defer store.Close()
	// The clock moves on by a second for each byte that the disk takes.
	clock := func() time.Duration {
		info, err := os.Stat(filepath.Join(dir, ledgerFile))
		orFatal(t, err)
		return time.Duration(info.Size()) * time.Second
	}
	l := &lab{T: t, world: virtual.NewWorld(1)}
	c, err := New(l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"}), Options{
		Listen: "cloud", Store: store, Launcher: l, Clock: clock, Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5}}},
	})
	orFatal(t, err)
	_, err = c.launch(&provider.Call{Request: l.request("late"), Expires: clock() + 2*time.Second}, false)
	l.equal(err, ErrExpired)
	_, err = c.launch(&provider.Call{Request: l.request("b")}, false)
	orFatal(t, err)
	entries, err := ReadLedger(dir)
	orFatal(t, err)
	l.equal([]any{len(entries), entries[1].Name}, []any{2, "b"})
}

// countedStore counts the appends that are begun.
type countedStore struct {
	Memory
	begun int
}

func (s *countedStore) Append(entries []Entry, confirm func() error) error {
	s.begun++
	return s.Memory.Append(entries, confirm)
}

// Whoever reads the file's lines would see the rent until it was taken out again.
func TestALaunchThatHasExpiredIsNeverWritten(t *testing.T) {
	l, store := &lab{T: t, world: virtual.NewWorld(1)}, &countedStore{}
	c, err := New(l.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"}), Options{
		Listen: "cloud", Store: store, Launcher: l, Clock: func() time.Duration { return time.Minute },
		Catalog: catalog.Catalog{Types: []catalog.Type{{Name: "box", Price: 5}}},
	})
	orFatal(t, err)
	before := store.begun
	_, err = c.launch(&provider.Call{Request: l.request("late"), Expires: time.Second}, false)
	l.equal([]any{err, store.begun}, []any{ErrExpired, before})
}
