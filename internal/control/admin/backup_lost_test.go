package admin

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larkspur/internal/control/store"
)

func TestABackupFromOldDisksReplacesNoLaterOne(t *testing.T) {
	after := func(snapshot []byte, epoch, skip uint64) []byte {
		s, err := store.Open(snapshot)
		if err != nil {
			t.Fatal(err)
		}
		d := store.NewDraft(&s.Config)
		d.Change.Lineage, d.Change.Skip = store.Lineage{Cluster: "shop", Epoch: epoch}, skip
		d.Note("a change")
		if err := s.SaveDraft(d); err != nil {
			t.Fatal(err)
		}
		return s.Snapshot()
	}
	path := filepath.Join(t.TempDir(), "backup")
	write := func(snapshot []byte) error {
		s, _ := store.Open(snapshot)
		return new(newBackup(3, s.Version.Number, snapshot)).Write(path)
	}
	first := after(store.NewState().Snapshot(), 1, 0)
	for _, snapshot := range [][]byte{first, first, after(first, 1, 0)} {
		if err := write(snapshot); err != nil {
			t.Fatal(err)
		}
	}
	if err := write(after(first, 2, store.SkippedVersions)); err == nil || !strings.Contains(err.Error(), "holds version 2") {
		t.Errorf("the old disks' backup gave %v", err)
	}
	restored, err := store.Restore(first, first, time.Unix(1000, 0))
	if err == nil {
		err = write(restored.Snapshot)
	}
	if err != nil {
		t.Errorf("after a restore: %v", err)
	}
}
