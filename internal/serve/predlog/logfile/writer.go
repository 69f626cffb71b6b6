package logfile

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/predlog"
)

const (
	// takeEvery is how often the writer looks for entries. No query wakes it.
	takeEvery = 50 * time.Millisecond
	// groupBytes of rows are held in memory, and then written as a row group.
	groupBytes = 4 << 20
	// A file holds min(largestFile, Options.MaxBytes / leastFiles) of rows.
	largestFile, leastFiles = 64 << 20, 16
	// LeastBytes is the lowest Options.MaxBytes.
	LeastBytes = 16e6
	// closeWithin is how long Close waits for the disk.
	closeWithin = 5 * time.Second
	warnEvery   = 30 * time.Second

	// droppedKey, in a file's metadata, counts the rows that its writer has dropped since the file before.
	droppedKey = "larkspur.dropped_rows"
)

var errTooLarge = errors.New("a row is larger than a file may be")

// Options configure a Writer.
type Options struct {
	Dir string
	// MaxBytes bounds the log's files in Dir, whoever wrote them. The oldest are deleted. Each other writer's open file may come on top.
	MaxBytes int64
	// Rotate is the longest that a file stays open.
	Rotate     time.Duration
	Dispatcher string
	Log        *slog.Logger
	// Through, if set, stands between the writer and each file. It lets a test make the disk slow or full.
	Through func(io.Writer) io.Writer
}

// Writer moves a log's entries to files, on a goroutine of its own.
type Writer struct {
	log       *predlog.Log
	opts      Options
	fileBytes int64
	describer describer

	open *file // nil until there is a row for it
	// noted is how many dropped rows the files so far have owned up to.
	noted  uint64
	warned time.Time

	closing, closed chan struct{}
}

// file is a draft that is being written.
type file struct {
	draft   *os.File
	parquet *parquet.GenericWriter[Row]
	began   time.Time
	rows    uint64
	// bytes is as in Row.bytes, and unflushed the part of it in the open row group.
	bytes, unflushed int64
}

// Start checks that the folder can be written, and starts to write the log there.
func Start(log *predlog.Log, o Options) (*Writer, error) {
	w := &Writer{log: log, opts: o, fileBytes: min(largestFile, o.MaxBytes/leastFiles), closing: make(chan struct{}), closed: make(chan struct{})}
	// A disk that is only full must not keep a dispatcher from serving.
	if err := w.begin(); err != nil && !isFull(err) {
		return nil, err
	}
	w.discard()
	go w.run()
	return w, nil
}

// Close writes the entries that have ended, and finishes the open file. It doesn't wait long for a disk that hangs.
func (w *Writer) Close() {
	close(w.closing)
	select {
	case <-w.closed:
	case <-time.After(closeWithin):
		w.opts.Log.Warn("the prediction log's last rows are lost, since its disk is too slow", "folder", w.opts.Dir)
	}
}

func (w *Writer) run() {
	defer close(w.closed)
	ticks := time.NewTicker(takeEvery)
	defer ticks.Stop()
	for closing := false; !closing; {
		select {
		case <-ticks.C:
		case <-w.closing:
			closing = true
		}
		w.writeEnded()
		if w.open != nil && (closing || time.Since(w.open.began) >= w.opts.Rotate) {
			w.recover(w.finish())
		}
	}
}

// writeEnded takes the entries that wait. Once the disk has failed, it drops the rest of them without trying.
func (w *Writer) writeEnded() {
	var diskError error
	entries := w.log.Take()
	for i, e := range entries {
		written := false
		if diskError == nil && w.describe(e) {
			diskError = w.write()
			w.recover(diskError)
			written = diskError == nil
		}
		if !written {
			w.log.Count(config.Logged{Failed: 1})
		}
		e.Release()
		entries[i] = nil
		runtime.Gosched() // on one core, a query may be waiting for it
	}
	if cap(w.describer.body) > groupBytes {
		w.describer = describer{}
	}
}

// describe makes an entry the describer's row, and reports whether that can be written.
func (w *Writer) describe(e *predlog.Entry) bool {
	err, row := w.describer.describe(e), &w.describer.row
	row.SampleShare, row.Dispatcher = w.log.Share(), text(w.opts.Dispatcher)
	if err == nil && row.bytes() > w.fileBytes {
		err = errTooLarge
	}
	if err != nil {
		w.warn(err)
	}
	return err == nil
}

// write adds the describer's row to the open file, or to a new one.
func (w *Writer) write() (err error) {
	bytes := w.describer.row.bytes()
	if w.open != nil && w.open.bytes+bytes > w.fileBytes {
		err = w.finish()
	}
	if err == nil && w.open == nil {
		err = w.begin()
	}
	if err != nil {
		return err
	}
	f := w.open
	_, err = f.parquet.Write([]Row{w.describer.row})
	f.bytes, f.unflushed = f.bytes+bytes, f.unflushed+bytes
	if err == nil && f.unflushed >= groupBytes {
		f.unflushed, err = 0, f.parquet.Flush()
	}
	if err == nil {
		f.rows++
	}
	return err
}

// begin makes room for a file, and opens it.
func (w *Writer) begin() error {
	const footerPart = 8 // a file's description of itself takes far less than one part in this many
	if err := prune(w.opts.Dir, w.opts.MaxBytes-w.fileBytes-w.fileBytes/footerPart); err != nil {
		return err
	}
	draft, err := createDraft(w.opts.Dir)
	if err != nil {
		return err
	}
	var out io.Writer = draft
	if w.opts.Through != nil {
		out = w.opts.Through(out)
	}
	options := []parquet.WriterOption{parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1), parquet.DefaultEncoding(&parquet.Plain)}
	for _, column := range []string{"inputs", "outputs"} { // or the footer would have the least and the greatest tensor of each page
		options = append(options, parquet.SkipPageBounds(column, "list", "element", "data"), parquet.SkipPageStatistics(column, "list", "element", "data"))
	}
	w.open = &file{draft: draft, parquet: parquet.NewGenericWriter[Row](out, options...), began: time.Now()}
	return nil
}

// finish publishes the open file.
func (w *Writer) finish() error {
	f, dropped := w.open, w.log.Dropped()
	f.parquet.SetKeyValueMetadata(droppedKey, strconv.FormatUint(dropped-w.noted, 10))
	if err := f.parquet.Close(); err != nil {
		return err
	}
	if err := publish(f.draft); err != nil {
		return err
	}
	_ = f.draft.Close() // it has been synced
	w.log.Count(config.Logged{Written: f.rows})
	w.open, w.noted = nil, dropped
	return nil
}

// recover gives up the open file if the disk has failed. A file without its end can't be read, so all its rows are lost.
func (w *Writer) recover(diskError error) {
	if diskError != nil {
		w.warn(diskError)
		w.discard()
	}
}

func (w *Writer) discard() {
	if f := w.open; f != nil {
		_, _ = os.Remove(f.draft.Name()), f.draft.Close() // if it stays, it counts as abandoned
		w.log.Count(config.Logged{Failed: f.rows})
		w.open = nil
	}
}

func (w *Writer) warn(err error) {
	if time.Since(w.warned) >= warnEvery {
		w.warned = time.Now()
		w.opts.Log.Warn("the prediction log is dropping rows", "folder", w.opts.Dir, "error", err)
	}
}
