package keyfolder

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open returns a Folder for which no stall of the host makes a write slow.
func open(t *testing.T, dir, owner string) *Folder {
	t.Helper()
	f, err := Open(dir, owner, time.Hour, slog.New(slog.DiscardHandler))
	check(t, err)
	f.patience = time.Minute
	return f
}

// expect uses a cluster, and checks its identity and then its files.
func expect(t *testing.T, f *Folder, cluster uint64, want ...string) {
	t.Helper()
	identity, older := f.Use(cluster)
	got := []string{string(identity)}
	for file, ok := older(); ok; file, ok = older() {
		got = append(got, string(file))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

// run is one process that writes a block for cluster 1, having found what it wants.
func run(t *testing.T, dir, block string, want ...string) {
	t.Helper()
	f := open(t, dir, "a")
	defer f.Close()
	expect(t, f, 1, want...)
	f.KeepIdentity([]byte("me"))
	f.Append([]byte(block))
}

func TestEachOwnerAndClusterGetsItsOwnFilesBackNewestFirst(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	for _, dir := range []string{t.TempDir(), ""} {
		run(t, dir, "one", "")
		run(t, dir, "two", "me", "one")
		a, b := open(t, dir, "a"), open(t, dir, "../b")
		expect(t, b, 1, "")
		expect(t, a, 2, "")
		expect(t, a, 1, "me", "two", "one")
		a.Close()
		b.Close()
	}
}

func TestABlockIsInTheKernelWhenAppendReturns(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir, "a")
	defer f.Close()
	expect(t, f, 1, "")
	f.Append([]byte("one"))
	if got, err := os.ReadFile(filepath.Join(dir, "a@1.ids", "000000000000.keys")); string(got) != "one" {
		t.Errorf("the file has %q: %v", got, err)
	}
}

func TestOnlyOneProcessHasAnIdentity(t *testing.T) {
	dir := t.TempDir()
	run(t, dir, "one", "")
	first := open(t, dir, "a")
	defer first.Close()
	expect(t, first, 1, "me", "one")
	second := open(t, dir, "a")
	defer second.Close()
	expect(t, second, 1, "")
}

func TestAStuckDiskCostsNoTimeAndBoundedMemory(t *testing.T) {
	f, stuck := open(t, t.TempDir(), "a"), make(chan struct{})
	expect(t, f, 1, "")
	f.isSlow.Store(true)
	f.do(func() { <-stuck })
	block := make([]byte, 1<<20)
	for range 100 {
		f.Append(block)
	}
	if queued := f.queued.Load(); queued > maxQueued+1<<20 {
		t.Errorf("%d bytes wait", queued)
	}
	close(stuck)
	f.Close()
}

func TestTheNextRunLearnsWhenAnAppendFailed(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	f := open(t, dir, "a")
	expect(t, f, 1, "")
	check(t, os.Mkdir(filepath.Join(dir, "a@1.ids", "000000000000.keys"), 0o700))
	f.Append([]byte("one"))
	f.Close()
	f = open(t, dir, "a")
	defer f.Close()
	f.Use(1)
	if got := time.Unix(0, int64(f.FailedUntil())); got.Before(began.Add(-time.Minute)) {
		t.Errorf("it failed at %v", got)
	}
}

func TestOldFilesAndAbandonedClustersAreDeleted(t *testing.T) {
	dir, long := t.TempDir(), time.Now().Add(-2*abandonedAfter)
	run(t, dir, "one", "")
	shelf := filepath.Join(dir, "a@1.ids")
	first := filepath.Join(shelf, "000000000000.keys")
	check(t, os.Chtimes(first, long, long))
	run(t, dir, "two", "me", "one")
	run(t, dir, "three", "me", "two")
	for cluster, stays := range []bool{true, false} {
		check(t, os.Chtimes(shelf, long, long))
		f := open(t, dir, "b")
		expect(t, f, uint64(1+cluster), "")
		f.Close()
		if _, err := os.Stat(shelf); (err == nil) != stays {
			t.Errorf("once cluster %d is used: %v", 1+cluster, err)
		}
	}
}

func TestAFolderThatCannotBeMadeIsAnErrorUnlessItIsTheDefault(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(file, nil, 0o600))
	if _, err := Open(filepath.Join(file, "ids"), "a", time.Hour, nil); err == nil {
		t.Error("it was opened")
	}
	t.Setenv("TMPDIR", file)
	run(t, "", "one", "")
	run(t, "", "two", "")
}
