package keyfolder

import (
	"os"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

func TestABlockIsOnRecordThoughTheDiskTakesNeitherItNorTheMark(t *testing.T) {
	if unix.Access(echoDir, unix.W_OK) != nil {
		t.Skip("this host has no shared memory")
	}
	synctest.Test(t, func(t *testing.T) {
		f, resume := stuckFolder(t, t.TempDir())
		path := f.shelf.path
		synctest.Wait()
		f.shelf.mark.isOwn = false // so nothing writes it
		f.Append([]byte("two"))
		if readMark(path) == 0 {
			t.Error("a kill would lose it unnoticed")
		}
		resume()
		f.Close()
		if _, err := os.Stat(echoPath(path)); readMark(path) != 0 || !os.IsNotExist(err) {
			t.Errorf("the record outlasts the stall: %v", err)
		}
	})
}

func TestAListOfOutletsIsUnsyncedUntilTheDiskHasSyncedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, resume := stuckFolder(t, t.TempDir())
		defer f.Close()
		syncs := make(chan struct{})
		f.later(func() error { <-syncs; return nil })
		f.KeepOutlets([]byte("one"))
		f.KeepOutlets([]byte("two"))
		for step, next := range []func(){resume, func() { close(syncs) }} {
			if n := f.UnsyncedOutlets(); n != 2 {
				t.Errorf("before step %d, %d lists are unsynced", step, n)
			}
			next()
			synctest.Wait()
		}
		if n, list := f.UnsyncedOutlets(), readOutlets(f.shelf.path); n != 0 || string(list.data) != "two" {
			t.Errorf("%d lists are unsynced, and the file has %q", n, list.data)
		}
	})
}
