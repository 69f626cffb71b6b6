package calm

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestGapsAreCountedOnceHoweverTheyOverlap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all gaps
		var isLost [200]bool
		at := func(n int) time.Time { return time.Unix(0, int64(n)) }
		for range rapid.IntRange(0, 12).Draw(t, "gaps") {
			from, length := rapid.IntRange(0, 80).Draw(t, "from"), rapid.IntRange(1, 20).Draw(t, "length")
			all = all.with(gap{at(from), at(from + length)})
			for i := range length {
				isLost[from+i] = true
			}
		}
		length, most := rapid.IntRange(1, 100).Draw(t, "stretch"), time.Duration(0)
		for from := range 100 {
			var want time.Duration
			for _, lost := range isLost[from : from+length] {
				if lost {
					want++
				}
			}
			if got := all.within(at(from), at(from+length)).total(); got != want {
				t.Fatalf("from %d, %v was lost, and not %v", from, want, got)
			}
			most = max(most, want)
		}
		if got := all.worst(time.Duration(length)); got != most {
			t.Fatalf("the worst stretch lost %v, and not %v", most, got)
		}
	})
}

func TestAStallSetsAsideOnlyTheChecksWhoseSlackItTook(t *testing.T) {
	path := filepath.Join(t.TempDir(), "not-judged")
	t.Setenv(NotJudgedEnv, path)
	span := Begin()
	// To the witness, being stopped is the same as a host that stands still.
	_ = witness().process.Signal(syscall.SIGSTOP)
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(witness().process.Pid, &status, syscall.WUNTRACED, nil); err != nil {
		t.Error(err)
	}
	time.Sleep(300 * time.Millisecond)
	_ = witness().process.Signal(syscall.SIGCONT)
	span = span.End()
	if span.Judges(t, "tight", 250*time.Millisecond) || !span.Judges(t, "loose", span.Length()+1) ||
		!span.JudgesEach(t, "each", 100*time.Millisecond, 101*time.Millisecond) {
		t.Errorf("%v of %v was lost", span.Lost(), span.Length())
	}
	if text, _ := os.ReadFile(path); !strings.HasPrefix(string(text), t.Name()+"\ttight\tstalls took ") || strings.Count(string(text), "\n") != 1 {
		t.Errorf("the file has %q", text)
	}
}

func TestVirtualTimeIsAlwaysJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		span := Begin()
		time.Sleep(time.Hour)
		if !span.WithAftermath().Judges(t, "anything", 0) {
			t.Error("it was set aside")
		}
	})
}
