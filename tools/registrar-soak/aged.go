package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// With --aged the registrars begin with folders that have each sender's first IDs, as if those had won. The folders are in the format of
// release 0.6.0, which every later one must read, and share their files.

const blockEvery, fileBytes, changeBytes = time.Millisecond, 4 << 20, 18

// writeFolders writes them for a cluster. They end at the time of its founding.
func (r *rig) writeFolders(founded uint64) error {
	shelf := func(i int) string { return filepath.Join(r.folder(i), fmt.Sprintf("registrar@%d.ids", founded)) }
	for i := range r.Registrars {
		if err := os.MkdirAll(shelf(i), 0o700); err != nil {
			return err
		}
	}
	perFile := max(time.Duration(float64(time.Second)*fileBytes/changeBytes/float64(r.Rate)).Truncate(blockEvery), blockEvery)
	var writing errgroup.Group
	buffers := make(chan []byte, runtime.GOMAXPROCS(0))
	for range cap(buffers) {
		buffers <- nil
	}
	for from := time.Duration(0); from < r.Aged; from += perFile {
		b := (<-buffers)[:0]
		writing.Go(func() error {
			defer func() { buffers <- b }()
			name, to := fmt.Sprintf("%012d.keys", from/perFile), min(from+perFile, r.Aged)
			for at := from; at < to; at += blockEvery {
				b = r.appendBlock(b, at)
			}
			path, written := filepath.Join(shelf(0), name), time.Unix(0, int64(r.firstDue+to))
			err := errors.Join(os.WriteFile(path, b, 0o600), os.Chtimes(path, written, written))
			for i := 1; i < r.Registrars; i++ {
				err = errors.Join(err, os.Link(path, filepath.Join(shelf(i), name)))
			}
			return err
		})
	}
	return writing.Wait()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendBlock adds the block of the IDs that are due from that time on.
func (r *rig) appendBlock(b []byte, from time.Duration) []byte {
	const holder = 2
	le, start, follows := binary.LittleEndian, len(b), r.firstDue+from
	if from == 0 {
		follows = 0
	}
	b = le.AppendUint64(append(b, "lks1"...), 0) // the CRC and the length
	for _, t := range []time.Duration{r.firstDue + from + blockEvery, follows, 24 * time.Hour} {
		b = le.AppendUint64(b, uint64(t))
	}
	b = append(b, 1)
	header := len(b)
	for _, salt := range r.salts {
		for n, end := r.dueBy(from), r.dueBy(from+blockEvery); n < end; n++ {
			key := keyOf(salt, n)
			b = le.AppendUint16(le.AppendUint32(le.AppendUint32(le.AppendUint64(b, key.Hash), key.Rest), holder), 0)
		}
	}
	le.PutUint32(b[start+8:], uint32(len(b)-header))
	le.PutUint32(b[start+4:], crc32.Checksum(b[start+8:], castagnoli))
	return b
}
