package keyfolder

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"larkspur/internal/base/durable"
	"larkspur/internal/serve/registrar"
)

// A registrar's votes don't wait for a disk that is full or slow. So a shelf has a mark, which tells the next run when the blocks last lacked
// something. It is set while any block is overdue, and stays set for one that is lost. Nothing else erases it: the registrar works out when a
// loss no longer matters.
//
// The mark is overwritten in place, which needs no free space, and by a goroutine of its own, so it waits behind no block. A disk that
// has stalled takes no mark either, so it is first put in the host's memory (see echo.go).

const (
	markFile = "failed"
	// A mark that is set is brought up to date once in markEvery.
	markEvery = 250 * time.Millisecond
	// After a write that has taken laggingWrite, the mark stays set until a quicker one. Setting it again would take as long.
	laggingWrite = 20 * time.Millisecond
)

// mark is what a shelf's file says, or is about to.
type mark struct {
	wanted atomic.Int64 // a wall clock, or 0
	// isUnwritten says that it should be set, and that writing it has failed.
	isUnwritten atomic.Bool

	mu      sync.Mutex // held while the file is written
	isOwn   bool       // the shelf is locked
	written int64      // -1 if that is unknown
}

func readMark(shelf string) int64 {
	return max(readMarkAt(filepath.Join(shelf, markFile)), readEcho(shelf))
}

func readMarkAt(path string) int64 {
	if b, _ := os.ReadFile(path); len(b) == 8 {
		return int64(binary.LittleEndian.Uint64(b))
	}
	return 0
}

// reviewMark has the mark follow the backlog, whose lock must be held.
func (s *shelf) reviewMark() {
	b, had := &s.backlog, s.mark.wanted.Load()
	wanted := cmp.Or(b.behind, b.lost)
	if wanted == had || (wanted > had && wanted-had < int64(markEvery)) {
		return
	}
	s.mark.wanted.Store(wanted)
	echo(s.path, wanted)
	s.folder.markDue.Store(s)
	select {
	case s.folder.marks <- struct{}{}:
	default:
	}
}

var _ registrar.FallibleDisk = (*Folder)(nil)

// LosesUnseen reports whether blocks are lost or overdue, and the mark has failed to say so.
func (f *Folder) LosesUnseen() bool { return f.shelf != nil && f.shelf.mark.isUnwritten.Load() }

// keepMarks writes marks until the folder is closed.
func (f *Folder) keepMarks() {
	for {
		select {
		case <-f.marks:
			f.warn(f.markDue.Load().writeMark())
		case <-f.closed:
			return
		}
	}
}

// ownMark makes the mark's file while there is room for it, once the shelf has been locked.
func (s *shelf) ownMark() error {
	s.mark.mu.Lock()
	s.mark.isOwn, s.mark.written = true, -1
	s.mark.mu.Unlock()
	return s.writeMark()
}

// disownMark comes before the shelf is unlocked. No block is overdue then.
func (s *shelf) disownMark() {
	s.backlog.mu.Lock()
	s.backlog.behind = 0
	s.mark.wanted.Store(s.backlog.lost)
	s.backlog.mu.Unlock()
	if err := s.syncMark(); err == nil || os.IsNotExist(err) {
		echo(s.path, 0)
	} else {
		s.folder.warn(err)
	}
	s.mark.mu.Lock()
	s.mark.isOwn = false
	s.mark.mu.Unlock()
}

// writeMark may be called from any goroutine.
func (s *shelf) writeMark() (err error) {
	m := &s.mark
	m.mu.Lock()
	defer m.mu.Unlock()
	wanted := m.wanted.Load()
	if !m.isOwn || wanted == m.written {
		return nil
	}
	// A folder that has been deleted has no identity to vouch with.
	defer func() { m.isUnwritten.Store(wanted != 0 && err != nil && !os.IsNotExist(err)) }()
	m.written = -1
	f, err := os.OpenFile(filepath.Join(s.path, markFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(binary.Write(f, binary.LittleEndian, wanted), f.Close()); err != nil {
		return err
	}
	m.written = wanted
	return nil
}

// syncMark is for the jobs. A mark that is soon cleared needs no sync, since after a loss of power no folder counts as whole.
func (s *shelf) syncMark() error {
	defer s.sync(filepath.Join(s.path, markFile))
	return s.writeMark()
}

// syncBlocks has a file of blocks synced soon. The kernel may drop what it has failed to sync.
func (s *shelf) syncBlocks(path string) {
	s.folder.later(func() error {
		err := durable.Sync(path)
		if err != nil && !os.IsNotExist(err) {
			s.noteLoss()
		}
		return err
	})
}
