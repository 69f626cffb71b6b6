package keyfolder

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFolderTellsOfAnEarlierClustersKeepsake(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir, "a")
	f.KeepKeepsake("first", []byte("1"))
	f.Close()
	f = open(t, dir, "a")
	defer f.Close()
	if f.HasOtherKeepsakes("first") || !f.HasOtherKeepsakes("second") {
		t.Error("it takes one cluster for the other")
	}
}

func TestAKeepsakeCountsAsUnsyncedUntilItIsOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := open(t, t.TempDir(), "a")
		defer f.Close()
		path := f.keepsakePath("x")
		check(t, os.Mkdir(path, 0o700))
		f.KeepKeepsake("x", []byte("1"))
		f.KeepKeepsake("x", []byte("2"))
		synctest.Wait()
		if got := f.UnsyncedKeepsakes("x"); got != 2 {
			t.Errorf("%d count as unsynced, though none can be written", got)
		}
		check(t, os.Remove(path))
		time.Sleep(syncEvery)
		f.UnsyncedKeepsakes("x") // which tries again
		synctest.Wait()
		if got, err := os.ReadFile(path); string(got) != "2" || f.UnsyncedKeepsakes("x") != 0 {
			t.Errorf("the file has %q, and %d count as unsynced: %v", got, f.UnsyncedKeepsakes("x"), err)
		}
	})
}
