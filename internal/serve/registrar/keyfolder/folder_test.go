package keyfolder

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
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
	identity, list := f.Use(cluster)
	got := []string{string(identity)}
	for _, file := range list() {
		got = append(got, string(file.Read([]byte("stale"))))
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
	t.Setenv("TMPDIR", t.TempDir())
	const dir = ""
	run(t, dir, "one", "")
	first := open(t, dir, "a")
	defer first.Close()
	expect(t, first, 1, "me", "one")
	second := open(t, dir, "a")
	defer second.Close()
	expect(t, second, 1, "", "one")
}

func TestAStuckDiskCostsNoTimeAndBoundedMemory(t *testing.T) {
	f, stuck := open(t, t.TempDir(), "a"), make(chan struct{})
	expect(t, f, 1, "")
	f.shelf.backlog.isSlow = true
	f.do(func() { <-stuck })
	block := make([]byte, 1<<20)
	for range 100 {
		f.Append(block)
	}
	if queued := len(f.shelf.backlog.waiting); queued > maxQueued+1<<20 {
		t.Errorf("%d bytes wait", queued)
	}
	close(stuck)
	f.Close()
}

func TestTheNextRunLearnsWhenAnAppendFailed(t *testing.T) {
	dir, began := t.TempDir(), time.Now()
	f := open(t, dir, "a")
	expect(t, f, 1, "")
	f.Append([]byte("one"))
	f.do(func() { _ = f.shelf.open.Close() })
	f.Append([]byte("two"))
	f.Close()
	f = open(t, dir, "a")
	defer f.Close()
	f.Use(1)
	if got := time.Unix(0, int64(f.FailedUntil())); got.Before(began.Add(-time.Minute)) {
		t.Errorf("it failed at %v", got)
	}
}

func TestTheListOfOutletsIsOverwrittenInPlaceAndChecked(t *testing.T) {
	dir := t.TempDir()
	path, was := filepath.Join(dir, "a@1"+shelfSuffix, outletsFile), ""
	for _, list := range []string{"a long list", "short", "damaged", ""} {
		f := open(t, dir, "a")
		f.Use(1)
		if got := string(f.Outlets()); got != was {
			t.Fatalf("the list is %q, want %q", got, was)
		}
		f.KeepOutlets([]byte(list))
		f.Close()
		file, err := os.ReadFile(path)
		if err != nil || len(file) != outletsRoom {
			t.Fatalf("the file has %d bytes: %v", len(file), err)
		}
		was = list
		if list == "damaged" {
			file[outletsHeader], was = 0, "\x00" // which no list is
			check(t, os.WriteFile(path, file, 0o600))
		}
	}
}

func TestOldFilesAndAbandonedClustersAreDeleted(t *testing.T) {
	dir, long := t.TempDir(), time.Now().Add(-2*abandonedAfter)
	shelf := filepath.Join(dir, "a@1.ids")
	run(t, dir, "0", "")
	want := []string{"me"}
	for i := range int(time.Hour/fileAge) + 3 { // each seems hours after the last, as with an outage or a step of the clock
		path, written := filepath.Join(shelf, fmt.Sprintf("%012d.keys", i)), long.Add(time.Duration(i-100)*5*time.Hour)
		check(t, errors.Join(os.WriteFile(path, fmt.Append(nil, i), 0o600), os.Chtimes(path, written, written)))
		want = slices.Insert(want, 1, fmt.Sprint(i))
	}
	run(t, dir, "next", want...)
	run(t, dir, "last", slices.Insert(want[:len(want)-2], 1, "next")...) // only the time in which a registrar can have run has counted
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

func TestANamesakeInTheDefaultFolderKeepsItsBlocksToo(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	first := open(t, "", "a")
	expect(t, first, 1, "")
	run(t, "", "the second's", "")
	first.Append([]byte("the first's"))
	first.Close()
	run(t, "", "more", "", "the first's", "the second's")
}

func TestASecondProcessIsRefusedAGivenFolderUnlessTheFirstIsStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		run(t, dir, "one", "")
		first := open(t, dir, "a")
		expect(t, first, 1, "me", "one")
		if second, err := Open(dir, "a", time.Hour, nil); err == nil {
			second.Close()
			t.Error("it was opened")
		} else if !strings.Contains(err.Error(), "another registrar") {
			t.Error(err)
		}
		time.AfterFunc(closeWithin, first.Close)
		run(t, dir, "two", "me", "one")
	})
}

func TestACopyOfAFolderIsKnownForOneUntilItHasItsOwnIdentity(t *testing.T) {
	dir, copied, renamed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	isCopy := func(dir string) bool {
		f := open(t, dir, "a")
		defer f.Close()
		f.Use(1)
		return f.IsCopy()
	}
	run(t, dir, "one", "")
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	check(t, os.Rename(dir, renamed))
	if !isCopy(copied) || isCopy(renamed) {
		t.Fatalf("the copy is one: %v; the original is one: %v", isCopy(copied), isCopy(renamed))
	}
	run(t, copied, "two", "me", "one")
	if isCopy(copied) {
		t.Error("it is a copy for good")
	}
}

func TestEachClustersLatestKeepsakeOutlastsTheProcess(t *testing.T) {
	dir := t.TempDir()
	f := open(t, dir, "a")
	f.KeepKeepsake("../x", []byte("1"))
	f.KeepKeepsake("../x", []byte("2"))
	f.KeepKeepsake("y", []byte("3"))
	f.Close()
	f = open(t, dir, "a")
	defer f.Close()
	if got := slices.Concat(f.Keepsake("../x"), f.Keepsake("y"), f.Keepsake("z")); string(got) != "23" {
		t.Errorf("got %q", got)
	}
}

func TestAKeepsakeThatCouldNotBeSavedIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := open(t, t.TempDir(), "a")
		expect(t, f, 1, "")
		path := f.keepsakePath("x")
		check(t, os.Mkdir(path, 0o700))
		f.KeepKeepsake("x", []byte("1"))
		time.Sleep(syncEvery)
		check(t, os.Remove(path))
		f.Append([]byte("one"))
		f.Close()
		if got, err := os.ReadFile(path); string(got) != "1" {
			t.Errorf("the file has %q: %v", got, err)
		}
	})
}
