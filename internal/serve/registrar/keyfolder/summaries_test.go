package keyfolder

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

// summarizedShelf returns a folder with five files, of which the first two and the next two share a summary, and its shelf's path.
func summarizedShelf(t *testing.T) (dir, shelf string) {
	dir = t.TempDir()
	for i := range 5 {
		runSumming(t, dir, fmt.Sprint("block", i))
	}
	return dir, filepath.Join(dir, "a@1.ids")
}

// runSumming is one process that writes a block, and makes a summary if one is due. It returns, newest first, whether each file had one.
func runSumming(t *testing.T, dir, block string) (summarized []bool) {
	f := open(t, dir, "a")
	defer f.Close()
	f.batching = batching{leastBytes: 2 * int64(len(block)), mostBytes: 1 << 20}
	_, list := f.Use(1)
	read := map[*registrar.Summary]bool{nil: false}
	for _, file := range list() {
		if _, had := read[file.Summary]; !had {
			read[file.Summary] = registrar.IsSummary(file.Summary.Read())
		}
		summarized = append(summarized, read[file.Summary])
	}
	f.Append([]byte(block))
	f.summing.Wait()
	return summarized
}

func TestASummaryPassesOnlyForTheFilesThatItWasMadeFrom(t *testing.T) {
	const summary, file = "000000000000-000000000001.sum", "000000000001.keys"
	rewrite := func(name string, change func([]byte) []byte) func(string) error {
		return func(shelf string) error {
			b, _ := os.ReadFile(filepath.Join(shelf, name))
			return os.WriteFile(filepath.Join(shelf, name), change(b), 0o600)
		}
	}
	upsets := map[string]func(shelf string) error{
		"a file has grown": rewrite(file, func(b []byte) []byte { return append(b, 1) }),
		"a file is another": func(shelf string) error {
			return os.Chtimes(filepath.Join(shelf, file), time.Time{}, time.Now().Add(time.Second))
		},
		"it is damaged": rewrite(summary, func(b []byte) []byte { b[0]++; return b }),
		"it is gone":    func(shelf string) error { return os.Remove(filepath.Join(shelf, summary)) },
		"it is another's": func(shelf string) error {
			b, _ := os.ReadFile(filepath.Join(shelf, "000000000002-000000000003.sum"))
			return os.WriteFile(filepath.Join(shelf, summary), b, 0o600)
		},
	}
	for _, left := range []int{0, 3, 64, 88, 100, 107} {
		upsets[fmt.Sprint("a crash left ", left, " bytes of it")] = rewrite(summary, func(b []byte) []byte { return b[:left] })
	}
	for name, upset := range upsets {
		t.Run(name, func(t *testing.T) {
			dir, shelf := summarizedShelf(t)
			check(t, upset(shelf))
			if got, want := runSumming(t, dir, "block5"), []bool{false, true, true, false, false}; !slices.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
			if got, want := runSumming(t, dir, "block6"), []bool{false, false, true, true, true, true}; !slices.Equal(got, want) {
				t.Errorf("in the next run, got %v, want %v", got, want)
			}
		})
	}
}

func TestASummaryLastsAsLongAsAnyOfItsFilesAndGivesWayToTheBlocks(t *testing.T) {
	dir, path := summarizedShelf(t)
	for _, expired := range []int{0, 1, 2} {
		check(t, os.Remove(filepath.Join(path, fmt.Sprintf("%012d.keys", expired))))
	}
	if got, want := runSumming(t, dir, "a longer block"), []bool{false, true}; !slices.Equal(got, want) || len(namesIn(path, summarySuffix)) != 1 {
		t.Errorf("got %v, want %v, with %v", got, want, namesIn(path, summarySuffix))
	}
	f := open(t, dir, "a")
	f.batching = batching{1, 1, 0}
	f.Use(1)
	f.do(func() { f.shelf.reviewSummaries(time.Now(), leastFree-1) })
	f.Close()
	if left := namesIn(path, summarySuffix); len(left) > 0 {
		t.Errorf("a disk that is nearly full has %v", left)
	}
}

func TestFilesAreSummarizedInFewBatches(t *testing.T) {
	for name, c := range map[string]struct {
		files     int
		every     time.Duration
		summaries int
	}{"light load": {30, time.Minute, 0}, "the peak": {2400, 770 * time.Millisecond, 7}, "a copy": {2400, 10 * time.Millisecond, 2}} {
		var files []file
		made := 0
		for i := range c.files {
			files = append(files, file{size: fileBytes, written: time.Time{}.Add(time.Duration(i) * c.every)})
			batch, _ := usualBatching.next(files)
			for k := range batch {
				batch[k].summary = new(summary)
			}
			made += min(len(batch), 1)
		}
		if made != c.summaries {
			t.Errorf("%s makes %d", name, made)
		}
	}
}
