package keyfolder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/serve/registrar"
)

// Under load, a shelf's finished files get summaries (registrar.Summarize), which are named after the first and the last of them. One is
// never synced, and gives way to the blocks on a disk that fills. After the registrar's bytes it has a sign of each of its files (8 bytes), and
// their number (4). So it never passes for a file that has changed since, or that has only the same name.
const summarySuffix = ".sum"

// batching says which files get one summary: the fewest that have leastBytes and span so long, or that have mostBytes.
type batching struct {
	leastBytes, mostBytes int64
	span                  time.Duration
}

// usualBatching gives 8 summaries at most, but for copies. Each is searched for every key, and the files that have none are read at a restart.
var usualBatching = batching{128 << 20, 4 << 30, 4 * time.Minute}

type summary struct {
	path  string
	isBad atomic.Bool // it couldn't be written or read, so its files need another
}

func (m *summary) isUsable() bool { return m != nil && !m.isBad.Load() }

// sign returns what tells a file's present contents from others, and their size.
func sign(path string) (sign uint64, size int64, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, 0, err
	}
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, info.Name(), " ", info.Size(), info.ModTime().UnixNano()) // a hash takes all
	return hash.Sum64(), info.Size(), nil
}

// listSummaries gives the files theirs, and deletes those that have no file left.
func (s *shelf) listSummaries() {
	for _, name := range namesIn(s.path, summarySuffix) {
		first, last, _ := strings.Cut(strings.TrimSuffix(name, summarySuffix), "-")
		m, isNeeded := &summary{path: filepath.Join(s.path, name)}, false
		for i := range s.files {
			if f := &s.files[i]; f.summary == nil && f.number() >= first && f.number() <= last {
				f.summary, isNeeded = m, true
			}
		}
		if !isNeeded {
			s.dropSummary(m)
		}
	}
}

func (f *file) number() string { return strings.TrimSuffix(filepath.Base(f.path), fileSuffix) }

// dropSummary may be given nil.
func (s *shelf) dropSummary(m *summary) {
	if m != nil && s.lock != nil && !m.isBad.Swap(true) {
		s.folder.later(func() error { return os.Remove(m.path) })
	}
}

// reviewSummaries comes between two files, with the bytes that the blocks may still take. It has the next summary made, if one is due.
func (s *shelf) reviewSummaries(now time.Time, spare int64) {
	f := s.folder
	if spare < leastFree {
		for _, file := range s.files {
			s.dropSummary(file.summary)
		}
	}
	if s.lock == nil || now.Sub(s.taken) < f.batching.span/2 || f.isSumming.Load() { // after a start, the registrar is reading them
		return
	}
	batch, size := f.batching.next(s.files)
	if size == 0 || spare < leastFree+size {
		return
	}
	m := &summary{path: filepath.Join(s.path, batch[0].number()+"-"+batch[len(batch)-1].number()+summarySuffix)}
	var paths []string
	for i := range slices.Backward(batch) {
		batch[i].summary, paths = m, append(paths, batch[i].path)
	}
	f.isSumming.Store(true)
	f.summing.Go(func() {
		defer f.isSumming.Store(false)
		err := f.summarize(m.path, paths)
		if err != nil || m.isBad.Load() {
			m.isBad.Store(true)
			_ = os.Remove(m.path) // what is left passes for no summary
			f.log.Debug("made no summary", "path", m.path, "error", err)
			_ = f.rest(f.batching.span) // before the next try
		}
	})
}

// next returns the newest files that are due a summary, and their size.
func (b batching) next(files []file) (batch []file, size int64) {
	var from int
	var sum int64
	for i, f := range files {
		if f.summary.isUsable() {
			from, sum = i+1, 0
			continue
		}
		sum += f.size
		isBounded := i+1 < len(files) && files[i+1].summary.isUsable()
		if sum >= b.mostBytes || (sum >= b.leastBytes && (isBounded || f.written.Sub(files[from].written) >= b.span)) {
			batch, size, from, sum = files[from:i+1], sum, i+1, 0
		}
	}
	return batch, size
}

// rest fails early if the Folder is closed.
func (f *Folder) rest(length time.Duration) error {
	select {
	case <-f.closing:
		return os.ErrClosed
	case <-time.After(length):
		return nil
	}
}

// summarize writes the summary of some files, newest first. It fails unless it has read the whole of each.
func (f *Folder) summarize(path string, paths []string) (failure error) {
	const restFactor, longestRest = 3, 50 * time.Millisecond // so it takes a quarter of a core
	var files []registrar.File
	var signs []byte
	began := time.Now() // on the last file
	for _, path := range paths {
		sign, size, err := sign(path)
		if err != nil {
			return err
		}
		signs = binary.LittleEndian.AppendUint64(signs, sign)
		files = append(files, registrar.File{Size: size, Read: func(buffer []byte) []byte {
			if failure == nil {
				failure, began = f.rest(min(restFactor*time.Since(began), longestRest)), time.Now()
			}
			if failure != nil {
				return nil
			}
			buffer, failure = readWhole(path, buffer)
			return buffer
		}})
	}
	data := registrar.Summarize(files, rand.Uint64())
	if failure != nil {
		return failure
	}
	_ = os.Remove(path) // another process may still be writing it
	return trickle(path, data, binary.LittleEndian.AppendUint32(signs, uint32(len(paths))))
}

// trickle writes a new file a little at a time, so that the blocks' syncs never wait behind much of it.
func trickle(path string, parts ...[]byte) error {
	const pieceBytes = 1 << 20
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	for _, part := range parts {
		for piece := range slices.Chunk(part, pieceBytes) {
			if _, err := out.Write(piece); err != nil {
				return errors.Join(err, out.Close())
			}
			_ = unix.SyncFileRange(int(out.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER) // it only paces
		}
	}
	return out.Close()
}

// read implements registrar.Summary.Read, for one that those files name.
func (m *summary) read(paths []string) []byte {
	b, err := os.ReadFile(m.path)
	if data, signs := splitSummary(b); err == nil && registrar.IsSummary(data) && areSigned(paths, signs) {
		return data
	}
	m.isBad.Store(true)
	_ = os.Remove(m.path) // or else the next run finds it bad too
	return nil
}

func splitSummary(b []byte) (data, signs []byte) {
	if end := int64(len(b)) - 4; end >= 0 {
		if from := end - 8*int64(binary.LittleEndian.Uint32(b[end:])); from >= 0 {
			return b[:from], b[from:end]
		}
	}
	return nil, nil
}

// areSigned reports whether each of the files has its sign among those, or has expired.
func areSigned(paths []string, signs []byte) bool {
	signed := map[uint64]bool{}
	for b := range slices.Chunk(signs, 8) {
		signed[binary.LittleEndian.Uint64(b)] = true
	}
	return !slices.ContainsFunc(paths, func(path string) bool {
		sign, _, err := sign(path)
		return !os.IsNotExist(err) && (err != nil || !signed[sign])
	})
}

// listFiles returns the shelf's files for the registrar, newest first.
func (s *shelf) listFiles() (files []registrar.File) {
	offered, paths := map[*summary]*registrar.Summary{}, map[*summary][]string{}
	for _, f := range slices.Backward(s.files) {
		if m := f.summary; m.isUsable() {
			paths[m] = append(paths[m], f.path)
			offered[m] = cmp.Or(offered[m], &registrar.Summary{Read: func() []byte { return m.read(paths[m]) }})
		}
		read := func(buffer []byte) []byte { return s.folder.read(f.path, buffer) }
		files = append(files, registrar.File{Size: f.size, Read: read, Summary: offered[f.summary]})
	}
	return files
}
