package keyfolder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync/atomic"

	"larkspur/internal/base/durable"
)

// A shelf's list of gateways and proxies must be kept on a full disk too. So its file is made with room to spare, and is overwritten in
// place. It has the list's length (4 bytes), its checksum (4) and the list.
const (
	outletsFile   = "outlets"
	outletsHeader = 8
	outletsRoom   = 256 << 10 // for 5,400 of them
)

// outletList is a shelf's. Only the Folder's caller uses latest.
type outletList struct {
	latest    numberedList
	unsaved   atomic.Pointer[numberedList]
	isDue     atomic.Bool // a job will write it
	isSyncDue atomic.Bool
	// written and synced are the numbers of the last lists to have come so far.
	written, synced atomic.Int64
}

type numberedList struct {
	data   []byte
	number int64
}

// readOutlets returns an empty one if the file is missing, and one of a single byte if it is damaged.
func readOutlets(shelf string) (list numberedList) {
	b, _ := os.ReadFile(filepath.Join(shelf, outletsFile))
	if len(b) < outletsHeader {
		return list
	}
	size, sum, rest := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:]), b[outletsHeader:]
	if int(size) > len(rest) || crc32.ChecksumIEEE(rest[:size]) != sum {
		return numberedList{data: []byte{0}}
	}
	return numberedList{data: rest[:size]}
}

// Outlets implements registrar.Disk.
func (f *Folder) Outlets() []byte { return f.shelf.outlets.latest.data }

// UnsyncedOutlets implements registrar.FallibleDisk.
func (f *Folder) UnsyncedOutlets() int {
	if f.dir == "" || f.shelf == nil {
		return 0
	}
	return int(f.shelf.outlets.latest.number - f.shelf.outlets.synced.Load())
}

// KeepOutlets implements registrar.Disk. A slow disk skips the lists that a later one overtakes.
func (f *Folder) KeepOutlets(list []byte) {
	s := f.shelf
	s.outlets.latest = numberedList{list, s.outlets.latest.number + 1}
	s.outlets.unsaved.Store(new(s.outlets.latest))
	if !s.outlets.isDue.Swap(true) && !f.do(func() { s.outlets.isDue.Store(false); f.warn(s.saveOutlets()) }) {
		s.outlets.isDue.Store(false)
	}
}

// saveOutlets writes the latest list and has it synced, unless that has been done.
func (s *shelf) saveOutlets() error {
	l := &s.outlets
	list, path := l.unsaved.Load(), filepath.Join(s.path, outletsFile)
	if list == nil {
		return nil
	}
	if s.lock == nil {
		if _, err := os.Stat(s.path); s.isShared || os.IsNotExist(err) { // so no later run will vouch with it
			l.synced.Store(list.number)
		}
		return nil
	}
	if err := writeOutlets(path, list.data); err != nil {
		return err
	}
	l.unsaved.CompareAndSwap(list, nil)
	l.written.Store(list.number)
	syncs := func() error {
		l.isSyncDue.Store(false)
		written := l.written.Load()
		err := cmp.Or(durable.Sync(path), durable.Sync(s.path))
		if err == nil {
			l.synced.Store(written)
		}
		return err
	}
	if !l.isSyncDue.Swap(true) && !s.folder.later(syncs) {
		l.isSyncDue.Store(false)
	}
	return nil
}

// writeOutlets makes room first, so that a list which doesn't fit leaves the last one whole.
func writeOutlets(path string, list []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	b := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(list))), crc32.ChecksumIEEE(list))
	b = append(b, list...)
	info, err := f.Stat()
	if room := int64(max(outletsRoom, len(b))); err == nil && info.Size() < room {
		added, failure := f.WriteAt(make([]byte, room-info.Size()), info.Size())
		if info.Size()+int64(added) < int64(len(b)) {
			err = failure
		}
	}
	if err == nil {
		_, err = f.Write(b)
	}
	return errors.Join(err, f.Close())
}
