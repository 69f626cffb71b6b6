package record

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
)

// A record is the magic line, then chunks: a kind, a 32-bit length, that many bytes, and their CRC-32.
const (
	magicName = "larkspur record "
	magic     = magicName + "1\n"

	kindRun     = 'R'
	kindDetails = 'D'
	kindQueries = 'Q'
	kindFacts   = 'F'
	kindEnd     = 'E'

	blockRows = 4096
	maxChunk  = 256 << 20
)

// Writer streams a record. After a failed write it drops the rest, and Close returns that error.
type Writer struct {
	out io.Writer
	err error
	// Each block lists its own names, so that blocks from different hosts can simply follow one another.
	rows, details         []byte
	dispatchers, versions nameList
}

// NewWriter starts a record. It writes in large pieces, so out needs no buffer.
func NewWriter(out io.Writer, run *Run) *Writer {
	w := &Writer{out: out, dispatchers: nameList{index: map[string]uint16{}}, versions: nameList{index: map[string]uint16{}}}
	_, w.err = io.WriteString(out, magic)
	w.json(kindRun, run)
	return w
}

// Add implements Sink.
func (w *Writer) Add(q *Query) {
	if len(w.rows) >= blockRows*rowBytes && q.Flags&Again == 0 {
		w.flush()
	}
	w.rows = q.append(w.rows, w.dispatchers.number(q.Dispatcher))
	w.details = q.appendDetail(w.details, w.versions.number(q.ScoredBy))
}

// Facts adds facts. It may be called any number of times.
func (w *Writer) Facts(f *Facts) {
	// A long run's versions can outgrow one chunk.
	for i := range f.Versions {
		w.json(kindFacts, &Facts{Versions: f.Versions[i : i+1]})
	}
	rest := *f
	rest.Versions = nil
	w.json(kindFacts, &rest)
}

// Merge copies in the queries of a record that another load generator wrote. It copies whole chunks, whose checksums
// it verifies, and doesn't read their rows.
func (w *Writer) Merge(part io.Reader) error {
	r, err := NewReader(part)
	if err != nil {
		return err
	}
	_, err = r.blocks(func(details, body []byte) error {
		if details != nil {
			w.chunk(kindDetails, details)
		}
		w.chunk(kindQueries, body)
		return w.err
	})
	return err
}

// Close marks the record as whole. It doesn't close the underlying writer.
func (w *Writer) Close() error {
	w.flush()
	w.chunk(kindEnd)
	if w.err != nil {
		return fmt.Errorf("writing the record: %w", w.err)
	}
	return nil
}

func (w *Writer) flush() {
	if len(w.rows) == 0 {
		return
	}
	w.chunk(kindDetails, w.versions.take(), w.details)
	w.chunk(kindQueries, w.dispatchers.take(), w.rows)
	w.rows, w.details = w.rows[:0], w.details[:0]
}

func (w *Writer) json(kind byte, v any) {
	b, err := json.Marshal(v)
	if w.err == nil {
		w.err = err
	}
	w.chunk(kind, b)
}

func (w *Writer) chunk(kind byte, parts ...[]byte) {
	size, sum := 0, uint32(0)
	for _, p := range parts {
		size, sum = size+len(p), crc32.Update(sum, crc32.IEEETable, p)
	}
	w.write(le.AppendUint32([]byte{kind}, uint32(size)))
	for _, p := range parts {
		w.write(p)
	}
	w.write(le.AppendUint32(nil, sum))
}

func (w *Writer) write(b []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(b)
	}
}
