package keyfolder

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// nextRunFindsAFailure reports what a run would find that started on the files as they are now.
func nextRunFindsAFailure(t *testing.T, dir string) bool {
	t.Helper()
	synctest.Wait()
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	f := open(t, copied, "a")
	defer f.Close()
	f.Use(1)
	return f.FailedUntil() != 0
}

// stuckFolder returns one whose disk has taken a block, and takes no more until resume is called.
func stuckFolder(t *testing.T, dir string) (f *Folder, resume func()) {
	f, stuck := open(t, dir, "a"), make(chan struct{})
	expect(t, f, 1, "")
	f.KeepIdentity([]byte("me"))
	f.Append([]byte("one"))
	f.do(func() { <-stuck })
	return f, func() { close(stuck) }
}

func TestAFailedWriteStaysOnRecordThroughOrderlyStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f, resume := stuckFolder(t, dir)
		resume()
		f.do(func() { _ = f.shelf.open.Close() })
		f.Append([]byte("lost"))
		f.KeepIdentity([]byte("me"))
		f.Close()
		if !nextRunFindsAFailure(t, dir) {
			t.Error("the stop has erased it")
		}
		run(t, dir, "two", "me", "one")
		if !nextRunFindsAFailure(t, dir) {
			t.Error("the next run has erased it")
		}
	})
}

func TestAnOverdueWriteIsOnRecordUntilItIsDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f, resume := stuckFolder(t, dir)
		defer f.Close()
		if nextRunFindsAFailure(t, dir) {
			t.Error("a sound disk is marked")
		}
		f.Append([]byte("two"))
		if !nextRunFindsAFailure(t, dir) {
			t.Error("a kill would lose the block unnoticed")
		}
		resume()
		if nextRunFindsAFailure(t, dir) {
			t.Error("it is still marked once the disk has caught up")
		}
	})
}

func TestAStopThatLeavesABacklogIsOnRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f, resume := stuckFolder(t, dir)
		f.Append([]byte("two"))
		f.Close()
		if !nextRunFindsAFailure(t, dir) {
			t.Error("it is lost unnoticed")
		}
		resume()
		<-f.closed
	})
}

func TestABlockThatFindsNoRoomInTheBacklogStaysOnRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f, resume := stuckFolder(t, dir)
		f.Append(make([]byte, maxQueued+1))
		f.Append([]byte("lost"))
		resume()
		time.Sleep(time.Minute)
		f.Append([]byte("later"))
		f.Close()
		if !nextRunFindsAFailure(t, dir) {
			t.Error("it is lost unnoticed")
		}
	})
}

func TestASlowDiskGetsItsWholeBacklogInOneJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, want := t.TempDir(), ""
		f, resume := stuckFolder(t, dir)
		for range 20 {
			f.Append([]byte("more"))
			want += "more"
		}
		if len(f.jobs) != 1 {
			t.Errorf("%d jobs wait", len(f.jobs))
		}
		resume()
		f.Close()
		run(t, dir, "last", "me", want, "one")
	})
}

func TestAFolderSaysForHowLongItCannotRecordALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		f, resume := stuckFolder(t, dir)
		defer f.Close()
		resume()
		path := filepath.Join(f.shelf.path, markFile)
		check(t, os.Remove(path))
		check(t, os.Mkdir(path, 0o700))
		f.do(func() { _ = f.shelf.open.Close() })
		f.Append([]byte("lost"))
		synctest.Wait()
		if !f.LosesUnseen() {
			t.Error("it doesn't say so")
		}
		check(t, os.Remove(path))
		time.Sleep(syncEvery)
		f.Append([]byte("two"))
		if !nextRunFindsAFailure(t, dir) || f.LosesUnseen() {
			t.Error("the loss isn't recorded once the disk is mended")
		}
	})
}

func TestAClockThatIsSetBackHidesNoLoss(t *testing.T) {
	dir, ahead := t.TempDir(), time.Now().Add(time.Hour)
	run(t, dir, "one", "")
	check(t, os.Chtimes(filepath.Join(dir, "a@1.ids", "000000000000.keys"), ahead, ahead))
	f := open(t, dir, "a")
	expect(t, f, 1, "me", "one")
	f.shelf.noteLoss()
	f.Close()
	f = open(t, dir, "a")
	defer f.Close()
	f.Use(1)
	if failed := time.Unix(0, int64(f.FailedUntil())); !failed.After(ahead) {
		t.Errorf("it failed at %v, and its last block is of %v", failed, ahead)
	}
}
