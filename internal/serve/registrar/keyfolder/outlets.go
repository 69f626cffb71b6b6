package keyfolder

import (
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
	latest    []byte
	unsaved   atomic.Pointer[[]byte]
	isDue     atomic.Bool // a job will write it
	isSyncDue atomic.Bool
}

// readOutlets returns nil if the file is missing or damaged.
func readOutlets(shelf string) []byte {
	b, _ := os.ReadFile(filepath.Join(shelf, outletsFile))
	if len(b) < outletsHeader {
		return nil
	}
	size, sum, rest := binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:]), b[outletsHeader:]
	if int(size) > len(rest) || crc32.ChecksumIEEE(rest[:size]) != sum {
		return nil
	}
	return rest[:size]
}

// Outlets implements registrar.Disk.
func (f *Folder) Outlets() []byte { return f.shelf.outlets.latest }

// KeepOutlets implements registrar.Disk. A slow disk skips the lists that a later one overtakes.
func (f *Folder) KeepOutlets(list []byte) {
	s := f.shelf
	s.outlets.latest = list
	s.outlets.unsaved.Store(&list)
	if !s.outlets.isDue.Swap(true) && !f.do(func() { s.outlets.isDue.Store(false); f.warn(s.saveOutlets()) }) {
		s.outlets.isDue.Store(false)
	}
}

// saveOutlets writes the latest list and has it synced, unless that has been done.
func (s *shelf) saveOutlets() error {
	list := s.outlets.unsaved.Load()
	if list == nil || s.lock == nil {
		return nil
	}
	f, err := os.OpenFile(filepath.Join(s.path, outletsFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	b := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(*list))), crc32.ChecksumIEEE(*list))
	b = append(b, *list...)
	if info, err := f.Stat(); err == nil && info.Size() < outletsRoom {
		b = append(b, make([]byte, max(outletsRoom-len(b), 0))...)
		defer s.sync(s.path)
	}
	_, err = f.Write(b)
	if err == nil {
		s.outlets.unsaved.CompareAndSwap(list, nil)
	}
	syncs := func() error {
		s.outlets.isSyncDue.Store(false)
		return durable.Sync(f.Name())
	}
	if !s.outlets.isSyncDue.Swap(true) && !s.folder.later(syncs) {
		s.outlets.isSyncDue.Store(false)
	}
	return errors.Join(err, f.Close())
}
