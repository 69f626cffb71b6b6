package keyfolder

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/durable"
)

const (
	// A file ends once it has fileBytes, or is fileAge old. So little is read at once, and little is kept past its time.
	fileBytes, fileAge = 4 << 20, time.Minute
	fileSuffix         = ".keys"
	// syncEvery bounds what a loss of power takes. It is also how often a failing disk is tried again.
	syncEvery = time.Second
	// leastFree is left on the disk, since a controller may share it.
	leastFree = 64 << 20
	// What was kept for another cluster is deleted once it has been unused for abandonedAfter.
	abandonedAfter = 2 * time.Hour
)

// shelf is one owner's folder for one cluster. Only the Folder's caller uses recalled, isCopy and failedUntil, and only its jobs use the
// fields after outlets.
type shelf struct {
	folder      *Folder
	path        string
	recalled    []byte // the identity
	isCopy      bool
	failedUntil time.Duration
	backlog     backlog
	mark        mark
	outlets     outletList

	lock     *os.File  // nil unless it has been taken
	taken    time.Time // when the files were listed
	isShared bool      // a namesake has had the lock
	identity []byte
	isSaved  bool     // the identity
	files    []file   // oldest first
	next     uint64   // the next file's number
	open     *os.File // the last of the files, or nil
	opened   time.Time
	synced   time.Time
	failedAt time.Time
}

type file struct {
	path    string
	written time.Time
	size    int64
	summary *summary // or nil
}

func (f *Folder) newShelf(name string) *shelf {
	return &shelf{folder: f, path: filepath.Join(f.dir, name)}
}

// recall reads a shelf's identity, unless the process that has it still runs. It keeps no lock, since the shelf may be that of a
// namesake in another cluster.
func (f *Folder) recall(name string) *shelf {
	s := f.newShelf(name)
	if held, err := lock(s.path, unix.LOCK_SH); err == nil {
		s.recalled, _ = os.ReadFile(filepath.Join(s.path, identityFile)) // without it, the registrar is a new one
		s.identity, s.isSaved = s.recalled, true
		born, _ := os.ReadFile(filepath.Join(s.path, birthFile))
		s.isCopy = s.recalled != nil && string(born) != birth(filepath.Join(s.path, identityFile))
		s.backlog.lost = readMark(s.path)
		s.failedUntil = time.Duration(s.backlog.lost)
		s.mark.wanted.Store(s.backlog.lost)
		s.outlets.latest = readOutlets(s.path)
		_ = held.Close()
	}
	return s
}

func lock(path string, how int) (*os.File, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), how|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another process: %w", path, err), dir.Close())
	}
	return dir, nil
}

func lockWithin(path string, patience time.Duration) (*os.File, error) {
	const tryEvery = 50 * time.Millisecond
	for ; ; patience -= tryEvery {
		if held, err := lock(path, unix.LOCK_EX); patience <= 0 || !errors.Is(err, unix.EWOULDBLOCK) {
			return held, err
		}
		time.Sleep(tryEvery)
	}
}

// birth returns what tells a file from its copies, and outlasts a write, a new name, a new owner and a new mount.
func birth(path string) string {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &x) == nil && x.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprint(x.Ino, x.Btime.Sec, x.Btime.Nsec)
	}
	var plain unix.Stat_t
	_ = unix.Stat(path, &plain) // 0 matches no file
	return fmt.Sprint(plain.Ino)
}

// take makes the shelf if need be, locks it and lists its files, unless it has already. If a namesake has the lock, it is no error: both
// then keep their blocks here, since another's keys can only show duplicates.
func (s *shelf) take() (err error) {
	if s.lock != nil {
		return nil
	}
	if err := os.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	patience := 200 * time.Millisecond // a namesake may only be recalling it
	if s.isShared {
		patience = 0
	}
	s.lock, err = lockWithin(s.path, patience)
	if err != nil && !errors.Is(err, unix.EWOULDBLOCK) {
		return err
	}
	if err != nil && !s.isShared {
		s.isShared = true
		s.folder.log.Warn("another registrar has this one's folder, so this one will lose its identity as it stops: give it --dir", "path", s.path)
	}
	if s.lock != nil {
		s.folder.warn(s.ownMark())
	}
	s.files = nil
	for _, name := range namesIn(s.path, fileSuffix) {
		path := filepath.Join(s.path, name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 63)
		if info, statErr := os.Stat(path); err == nil && statErr == nil {
			s.files, s.next = append(s.files, file{path: path, written: info.ModTime(), size: info.Size()}), number+1
		}
	}
	// The time since the last write doesn't count towards a file's age, since the registrar has yet to read which of its keys must not
	// expire. Nor does more than fileAge between two files, which is an outage or a step of the clock. From here on the age goes by the monotonic clock.
	s.taken = time.Now()
	var later time.Time
	written := s.taken
	for i, f := range slices.Backward(s.files) {
		if i+1 < len(s.files) {
			written = written.Add(-min(max(later.Sub(f.written), 0), fileAge))
		} else {
			s.backlog.noteWritten(f.written.Add(stampGrain))
		}
		s.files[i].written, later = written, f.written
	}
	s.listSummaries()
	return nil
}

func (s *shelf) release() {
	s.endFile()
	if s.lock != nil {
		s.disownMark()
		_ = s.lock.Close()
		s.lock = nil
	}
}

// saveIdentity writes in place, which needs no free space. One that a crash tears is lost, which is safe.
func (s *shelf) saveIdentity() error {
	if s.identity == nil || s.isSaved || s.lock == nil {
		return nil
	}
	path := filepath.Join(s.path, identityFile)
	if err := overwrite(path, s.identity); err != nil {
		return err
	}
	born := filepath.Join(s.path, birthFile)
	if was, _ := os.ReadFile(born); string(was) != birth(path) {
		if err := os.WriteFile(born, []byte(birth(path)), 0o600); err != nil {
			return err
		}
	}
	s.isSaved = true
	s.sync(path, born, s.path, s.folder.dir)
	return nil
}

// overwrite is like os.WriteFile, but the file is never empty meanwhile, as a loss of power could leave it.
func overwrite(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err == nil {
		err = f.Truncate(int64(len(data)))
	}
	return errors.Join(err, f.Close())
}

func (s *shelf) append(blocks []byte) (err error) {
	now := time.Now()
	if s.open != nil && (s.files[len(s.files)-1].size >= fileBytes || now.Sub(s.opened) >= fileAge) {
		s.endFile()
	}
	if now.Sub(s.failedAt) < syncEvery {
		s.noteLoss()
		return nil
	}
	if s.open == nil {
		err = s.beginFile(now)
	}
	if err == nil {
		_, err = s.open.Write(blocks)
	}
	if err != nil {
		s.endFile()
		s.failedAt = now
		s.noteLoss()
		return errors.Join(err, s.syncMark())
	}
	if s.mark.isUnwritten.Load() {
		s.folder.warn(s.syncMark())
	}
	s.backlog.noteWritten(now)
	last := &s.files[len(s.files)-1]
	last.size, last.written = last.size+int64(len(blocks)), now
	if now.Sub(s.synced) >= syncEvery {
		s.synced = now
		s.syncBlocks(s.open.Name())
	}
	return nil
}

// beginFile also deletes the files whose time is up.
func (s *shelf) beginFile(now time.Time) (err error) {
	if _, err := os.Stat(s.path); os.IsNotExist(err) { // someone has cleared the folder
		s.release()
		s.isSaved = false
	}
	if err := s.take(); err != nil {
		return err
	}
	for ; len(s.files) > 0 && now.Sub(s.files[0].written) > s.folder.keep+fileAge; s.files = s.files[1:] {
		expired := s.files[0].path
		s.folder.later(func() error { return os.Remove(expired) })
		if len(s.files) == 1 || s.files[1].summary != s.files[0].summary {
			s.dropSummary(s.files[0].summary)
		}
	}
	if err := s.saveIdentity(); err != nil {
		return err
	}
	s.folder.warn(s.saveOutlets())
	spare := spareBytes(s.path)
	s.reviewSummaries(now, spare)
	if spare < 0 {
		return fmt.Errorf("%s: %w", s.path, unix.ENOSPC)
	}
	for err = os.ErrExist; os.IsExist(err); s.next++ { // a namesake may have taken the number
		s.open, err = os.OpenFile(filepath.Join(s.path, fmt.Sprintf("%012d%s", s.next, fileSuffix)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return err
	}
	s.files, s.opened = append(s.files, file{path: s.open.Name(), written: now}), now
	s.sync(s.path)
	return nil
}

// spareBytes returns how many more a folder's disk may be given.
func spareBytes(path string) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(path, &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64
	}
	block := uint64(disk.Bsize)
	return int64(disk.Bavail*block) - int64(min(leastFree, disk.Blocks/100*block))
}

func (s *shelf) endFile() {
	if s.open != nil {
		s.syncBlocks(s.open.Name())
		s.folder.warn(s.open.Close())
		s.open = nil
	}
}

// sync has those paths synced soon.
func (s *shelf) sync(paths ...string) {
	for _, path := range paths {
		s.folder.later(func() error { return durable.Sync(path) })
	}
}

// tidy deletes the abandoned shelves of every cluster but the one whose names end so.
func (f *Folder) tidy(ending string) (failure error) {
	for _, name := range namesIn(f.dir, shelfSuffix) {
		path := filepath.Join(f.dir, name)
		if info, err := os.Lstat(path); err != nil || !info.IsDir() || strings.HasSuffix(name, ending) || time.Since(info.ModTime()) < abandonedAfter {
			continue
		}
		if held, err := lock(path, unix.LOCK_EX); err == nil {
			for _, own := range slices.Concat(namesIn(path, fileSuffix), namesIn(path, summarySuffix), []string{identityFile, markFile, birthFile, outletsFile}) {
				_ = os.Remove(filepath.Join(path, own)) // if any is left, the next step fails
			}
			failure = cmp.Or(failure, os.Remove(path), held.Close())
		}
	}
	return failure
}
