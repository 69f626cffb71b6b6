package logfile_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkspur/internal/serve/predlog/logfile"
)

var usualRow = logfile.Row{Time: 1e15, Model: "ranker", DeadlineUS: 60_000, Size: 7, SampleShare: 0.25}

func fileOf[T any](t testing.TB, rows ...T) []byte {
	var file bytes.Buffer
	must(t, parquet.Write(&file, rows))
	return file.Bytes()
}

func readFile(t testing.TB, content []byte) (all []logfile.Arrival, err error) {
	path := filepath.Join(t.TempDir(), "log.parquet")
	must(t, os.WriteFile(path, content, 0o600))
	_, err = logfile.ReadArrivals(path, func(a logfile.Arrival) { all = append(all, a) })
	return all, err
}

// rewritten has only the columns that are needed, with other types, as another tool may leave them.
type rewritten[Time, Size any] struct {
	Size       Size    `parquet:"size"`
	Time       Time    `parquet:"time"`
	Model      *string `parquet:"model"`
	DeadlineUS int32   `parquet:"deadline_us"`
	Share      float32 `parquet:"sample_share"`
}

func TestAFileThatAnotherToolHasRewrittenReadsTheSame(t *testing.T) {
	want := logfile.Arrival{Time: time.UnixMicro(usualRow.Time), Model: "ranker", Deadline: 60 * time.Millisecond, Size: 7, Queries: 4}
	for _, file := range [][]byte{fileOf(t, usualRow), fileOf(t, rewritten[time.Time, *int64]{new(int64(7)), want.Time, new("ranker"), 60_000, 0.25})} {
		if got, err := readFile(t, file); err != nil || len(got) != 1 || got[0] != want {
			t.Errorf("it has %+v: %v", got, err)
		}
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	changed := func(change func(*logfile.Row)) []byte {
		row := usualRow
		change(&row)
		return fileOf(t, usualRow, row)
	}
	whole, now := fileOf(t, usualRow), time.Now()
	for cause, file := range map[string][]byte{
		"it is no Parquet file":                    []byte("products,weight\n20,1\n"),
		"is cut short":                             whole[:len(whole)-10],
		"no Parquet":                               nil,
		"it has no column time":                    fileOf(t, struct{ Price int }{3}),
		"column size must hold integers":           fileOf(t, rewritten[time.Time, string]{"7", now, nil, 60_000, 1}),
		"its column size must hold integers, and":  fileOf(t, rewritten[time.Time, []int32]{[]int32{7}, now, nil, 60_000, 1}),
		"its column time must hold timestamps":     fileOf(t, rewritten[int64, int32]{7, 1e9, nil, 60_000, 1}),
		"row 1: size is null":                      fileOf(t, rewritten[time.Time, *int32]{nil, now, nil, 60_000, 1}),
		"row 2: size is 10001":                     changed(func(r *logfile.Row) { r.Size = 10_001 }),
		"row 2: deadline_us is 60, and a deadline": changed(func(r *logfile.Row) { r.DeadlineUS = 60 }),
		"row 2: sample_share is 0":                 changed(func(r *logfile.Row) { r.SampleShare = 0 }),
		"row 2: its time is":                       changed(func(r *logfile.Row) { r.Time *= 1000 }),
	} {
		if _, err := readFile(t, file); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "log.parquet: ") {
			t.Errorf("the error should name the file and say %q, and is %v", cause, err)
		}
	}
}

func TestAPathIsAFileAFolderOrAPattern(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"a1.parquet", "a2.parquet", "pod/b.parquet", "notes.txt", abandonedDraft, "_temporary/c.parquet", "empty/_SUCCESS"} {
		path := filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, fileOf(t, usualRow), 0o600))
	}
	for path, want := range map[string]int{"": 3, "a1.parquet": 1, "a*": 2, "*.parquet*": 2, "pod": 1, "empty": 0, "missing": 0, "z*": 0} {
		rows := 0
		if _, err := logfile.ReadArrivals(filepath.Join(dir, path), func(logfile.Arrival) { rows++ }); rows != want || (err != nil) != (want == 0) {
			t.Errorf("%q has %d rows, and should have %d: %v", path, rows, want, err)
		}
	}
}

// Each page has a checksum. A change elsewhere must be harmless, or an error, and never a panic.
func TestAChangedByteGivesNoWrongRow(t *testing.T) {
	type needed = rewritten[time.Time, int32]
	whole := fileOf(t, needed{7, time.UnixMicro(usualRow.Time), new("ranker"), 60_000, 0.25})
	want, _ := readFile(t, whole)
	path := filepath.Join(t.TempDir(), "log.parquet")
	for i := range whole {
		file, got := bytes.Clone(whole), want[0]
		file[i] ^= 0x10
		must(t, os.WriteFile(path, file, 0o600))
		if _, err := logfile.ReadArrivals(path, func(a logfile.Arrival) { got = a }); err == nil && got != want[0] {
			t.Errorf("with byte %d of %d changed, it has %+v", i, len(whole), got)
		}
	}
}
