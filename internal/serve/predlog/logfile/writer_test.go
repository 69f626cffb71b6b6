package logfile_test

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
	"larkspur/internal/serve/predlog/logfile"
)

const abandonedDraft = ".predictions-19990101T000000.000Z-0123456789abcdef.parquet.part"

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := cmp.Or(errs...); err != nil {
		t.Fatal(err)
	}
}

func start(t testing.TB, share float64, o logfile.Options) (*predlog.Log, *logfile.Writer) {
	log, err := predlog.New(share)
	must(t, err)
	o.MaxBytes, o.Rotate, o.Log = cmp.Or(o.MaxBytes, 1e9), cmp.Or(o.Rotate, time.Minute), slog.New(slog.DiscardHandler)
	w, err := logfile.Start(log, o)
	must(t, err)
	return log, w
}

func readRows(t testing.TB, dir string) (all []logfile.Row) {
	files, _ := filepath.Glob(filepath.Join(dir, "[^.]*.parquet"))
	for _, name := range files {
		rows, err := parquet.ReadFile[logfile.Row](name)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
		all = append(all, rows...)
	}
	return all
}

// disk stands between a writer and its files.
type disk struct {
	hung        chan struct{} // if set, writes wait until it is closed
	full        atomic.Bool
	beforeWrite func()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func (d *disk) through(file io.Writer) io.Writer {
	return writerFunc(func(b []byte) (int, error) {
		if d.hung != nil {
			<-d.hung
		}
		if d.beforeWrite != nil {
			d.beforeWrite()
		}
		if d.full.Load() {
			n, _ := file.Write(b[:len(b)/2])
			return n, syscall.ENOSPC
		}
		return file.Write(b)
	})
}

// query has random bytes, which no compression shrinks.
type query struct {
	rows  wire.Rows
	reply wire.Reply
}

func newQuery(products, features int) *query {
	noise := func(n int) []byte {
		b := make([]byte, n)
		_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b) // it never fails
		return b
	}
	return &query{
		wire.Rows{Count: products, Format: wire.Format{IDBytes: 8, Features: uint16(features)}, IDs: noise(8 * products), Features: noise(4 * products * features)},
		wire.Reply{Model: wire.Model{Name: "ranker", Version: "1"}, Body: noise(4 * products)},
	}
}

func (q *query) log(log *predlog.Log, id string) {
	e := log.Open(predlog.Query{ID: id, Digest: wire.DigestOf(id), Arrived: time.Now(), Deadline: deadline}, &q.rows)
	e.Respond(time.Millisecond, &q.reply)
	e.Close()
}

func idsOf(rows []logfile.Row) []string {
	return slices.Sorted(slices.Values(listOf(len(rows), func(i int) string { return rows[i].ID })))
}

func TestFilesArePrivateAndAppearOnceTheyAreDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "new")
		log, w := start(t, 1, logfile.Options{Dir: dir})
		newQuery(3, 1).log(log, "a")
		time.Sleep(59 * time.Second)
		if rows, counts := readRows(t, dir), log.TakeCounts(); len(rows) > 0 || counts.Written > 0 {
			t.Errorf("an open file shows %d rows, and %+v are counted", len(rows), counts)
		}
		time.Sleep(5 * time.Minute)
		newQuery(3, 1).log(log, "b\xff")
		w.Close()
		if ids := idsOf(readRows(t, dir)); !slices.Equal(ids, []string{"a", "b\uFFFD"}) {
			t.Errorf("the log has %q", ids)
		}
		var modes []fs.FileMode
		must(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			modes = append(modes, info.Mode().Perm())
			return err
		}))
		if !slices.Equal(modes, []fs.FileMode{0o700, 0o600, 0o600}) {
			t.Errorf("the folder and its files have the modes %v", modes)
		}
	})
}

func TestScoresKeepTheirBits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, scores := t.TempDir(), []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 0, 0.1, math.SmallestNonzeroFloat64}
		log, w := start(t, 1, logfile.Options{Dir: dir})
		q := newQuery(len(scores), 0)
		q.reply.Model.Scores, q.reply.Body = wire.FP64, nil
		for _, score := range scores {
			q.reply.Body = wire.FP64.Append(q.reply.Body, score)
		}
		q.log(log, "a")
		w.Close()
		if got := readRows(t, dir)[0].Scores; !slices.EqualFunc(got, scores, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Errorf("the scores are %v", got)
		}
	})
}

// A process that is killed leaves the folder as it was before one of its writes.
func TestAtEveryWriteTheVisibleFilesAreWholeAndWithinTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, whole, q := t.TempDir(), map[string]bool{}, newQuery(100, 100)
		others := []string{"notes.txt", "predictions-by-hand.parquet.bak", "predictions-19990101T000000.000Z-0123456789abcdef.parquet.keep"}
		for _, name := range append(others, abandonedDraft) {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte("PAR1"), 0o600))
		}
		look := func() {
			files, _ := os.ReadDir(dir)
			var bytes int64
			for _, file := range files {
				info, _ := file.Info()
				bytes += info.Size()
				if name := file.Name(); filepath.Ext(name) == ".parquet" && !whole[name] {
					rows, err := parquet.ReadFile[logfile.Row](filepath.Join(dir, name))
					whole[name] = true
					if err != nil || len(rows) == 0 || !slices.Equal(rows[len(rows)-1].Inputs[0].Data, q.rows.Features) {
						t.Errorf("%s has %d rows: %v", name, len(rows), err)
					}
				}
			}
			if bytes > logfile.LeastBytes {
				t.Errorf("the folder has %d bytes", bytes)
			}
		}
		log, w := start(t, 1, logfile.Options{Dir: dir, MaxBytes: logfile.LeastBytes, Through: (&disk{beforeWrite: look}).through})
		const queries = 600 // 25 MB
		for i := range queries {
			q.log(log, fmt.Sprintf("%03d", i))
			time.Sleep(10 * time.Millisecond)
		}
		w.Close()
		look()
		ids := idsOf(readRows(t, dir))
		if counts := log.TakeCounts(); counts != (config.Logged{Written: queries}) || len(ids) < 300 || ids[0] != fmt.Sprintf("%03d", queries-len(ids)) {
			t.Errorf("%+v are counted, and the log should have the latest rows, and has %d from %s on", counts, len(ids), ids[0])
		}
		for _, name := range append(others, abandonedDraft) {
			if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) == (name == abandonedDraft) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestAWriterLeavesAnothersOpenFileAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		log, first := start(t, 1, logfile.Options{Dir: dir})
		newQuery(1000, 2000).log(log, "a") // enough to be written at once
		time.Sleep(time.Second)
		_, second := start(t, 1, logfile.Options{Dir: dir})
		second.Close()
		first.Close()
		if counts := log.TakeCounts(); counts != (config.Logged{Written: 1}) || len(readRows(t, dir)) != 1 {
			t.Errorf("%+v are counted", counts)
		}
	})
}

func TestAFullDiskDropsRowsAndCountsThemUntilItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, d := t.TempDir(), new(disk)
		log, w := start(t, 1, logfile.Options{Dir: dir, Rotate: time.Second, Through: d.through})
		for phase, features := range []int{1, 1, 500, 1} {
			d.full.Store(phase == 1 || phase == 2)
			for range 10 {
				newQuery(1000, features).log(log, fmt.Sprint(phase))
			}
			time.Sleep(2 * time.Second)
		}
		w.Close()
		dropped, err := logfile.ReadArrivals(dir, func(logfile.Arrival) {})
		files, _ := os.ReadDir(dir)
		ids, counts := idsOf(readRows(t, dir)), log.TakeCounts()
		if counts != (config.Logged{Written: 20, Failed: 20}) || len(ids) != 20 || !slices.Equal(slices.Compact(ids), []string{"0", "3"}) {
			t.Errorf("%+v are counted, and the log has %q", counts, ids)
		}
		if err != nil || dropped != 20 || len(files) != 2 || log.Held() != 0 {
			t.Errorf("%d files tell of %d dropped rows, and %d bytes are held: %v", len(files), dropped, log.Held(), err)
		}
	})
}

func TestARowThatFitsNoFileIsDroppedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		log, w := start(t, 1, logfile.Options{Dir: dir, MaxBytes: logfile.LeastBytes})
		for i, features := range []int{1, 500, 1} {
			newQuery(1000, features).log(log, fmt.Sprint(i))
		}
		w.Close()
		if ids, counts := idsOf(readRows(t, dir)), log.TakeCounts(); !slices.Equal(ids, []string{"0", "2"}) || counts.Failed != 1 {
			t.Errorf("%+v are counted, and the log has %q", counts, ids)
		}
	})
}

func TestAFolderThatIsDeletedIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "log")
		log, w := start(t, 1, logfile.Options{Dir: dir})
		newQuery(1, 0).log(log, "a")
		time.Sleep(time.Second)
		must(t, os.RemoveAll(dir))
		time.Sleep(time.Minute)
		newQuery(1, 0).log(log, "b")
		w.Close()
		if ids, counts := idsOf(readRows(t, dir)), log.TakeCounts(); !slices.Equal(ids, []string{"b"}) || counts != (config.Logged{Written: 1, Failed: 1}) {
			t.Errorf("%+v are counted, and the log has %q", counts, ids)
		}
	})
}

func TestADiskThatHangsDoesNotHoldUpAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{hung: make(chan struct{})}
		log, w := start(t, 1, logfile.Options{Dir: t.TempDir(), Through: d.through})
		newQuery(1, 0).log(log, "a")
		began := time.Now()
		w.Close()
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
		close(d.hung)
		synctest.Wait()
	})
}

func TestAFolderThatCantBeMadeStopsTheStart(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	log, err := predlog.New(1)
	must(t, err, os.WriteFile(file, nil, 0o600))
	if _, err := logfile.Start(log, logfile.Options{Dir: file, MaxBytes: logfile.LeastBytes}); err == nil {
		t.Error("it started")
	}
}

// BenchmarkRow has the cost of a row to its query, and to the writer with its files.
func BenchmarkRow(b *testing.B) {
	for _, features := range []int{0, 32} {
		q := newQuery(244, features)
		b.Run(fmt.Sprint(features, "-features/query"), func(b *testing.B) {
			log, _ := predlog.New(1)
			for b.Loop() {
				q.log(log, "a")
				log.Take()[0].Release()
			}
		})
		b.Run(fmt.Sprint(features, "-features/all"), func(b *testing.B) {
			log, w := start(b, 1, logfile.Options{Dir: b.TempDir()})
			b.ReportAllocs()
			before := cpuTime()
			for range b.N {
				for log.Held() > predlog.MaxHeldBytes/4 {
					time.Sleep(10 * time.Millisecond)
				}
				q.log(log, "a")
			}
			w.Close()
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return usage.Utime.Nano() + usage.Stime.Nano()
}
