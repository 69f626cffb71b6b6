// Package keyfolder is a registrar's disk. It never holds up its caller for long, and drops what the disk can't take.
//
// Each owner has a folder for each cluster that it has served, such as registrar@17.ids. That has numbered files of blocks, each of
// which is only ever appended to, by the run that made it. It also has the files "identity", "outlets" and "failed", which belong to the one
// process that has locked the folder. Beside those folders an owner has a keepsake for each cluster, which is replaced whole. Under load the
// files of blocks have summaries too (summaries.go).
package keyfolder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/durable"
	"larkspur/internal/serve/registrar"
)

const (
	// promptWithin is how long a write is waited for. One that only has to reach the kernel takes microseconds.
	promptWithin = 2 * time.Millisecond
	// closeWithin is how long the last writes and their sync are waited for.
	closeWithin = 5 * time.Second
	// No more than maxJobs, of maxQueued bytes in all, wait for a slow disk.
	maxJobs, maxQueued = 1 << 15, 16 << 20

	shelfSuffix, identityFile = ".ids", "identity"
	// birthFile has the birth of the identity's file, which no copy of that shares.
	birthFile = "birth"
)

// Folder implements registrar.Disk. Its methods are for one goroutine.
type Folder struct {
	dir, owner string
	keep       time.Duration
	log        *slog.Logger
	patience   time.Duration     // promptWithin, but for tests
	batching   batching          // usualBatching, but for tests
	shelves    map[string]*shelf // by name
	shelf      *shelf            // in use

	keepsakes map[string]*keepsake // by path
	keepsake  *keepsake            // the last to be kept, or nil

	// One goroutine does the jobs, in order, and another the chores, which no write waits for.
	jobs   chan func()
	chores chan func() error
	closed chan struct{}
	warnAt atomic.Int64 // in seconds since 1970

	// A third goroutine is told by marks that the mark of markDue has changed.
	marks   chan struct{}
	markDue atomic.Pointer[shelf]

	// A fourth makes a summary now and then, until closing.
	summing   sync.WaitGroup
	isSumming atomic.Bool
	closing   chan struct{}
}

// Open reads the identities that an owner has in a folder. Blocks are kept for at least keep. If dir is empty it uses the default folder, and if
// that can't be had, it keeps nothing. Any other is for one process at a time.
func Open(dir, owner string, keep time.Duration, log *slog.Logger) (*Folder, error) {
	owner = url.QueryEscape(strings.ReplaceAll(owner, ":", "_"))
	var held *os.File
	if dir == "" {
		usual, err := usualDir()
		if err != nil {
			log.Warn("this registrar has no folder, so it will lose its IDs and its identity as it stops: give it --dir", "error", err)
		}
		dir = usual
	} else {
		var err error
		held, err = occupy(dir, owner)
		if err != nil {
			return nil, err
		}
	}
	f := &Folder{
		dir: dir, owner: owner, keep: keep, log: log, patience: promptWithin, batching: usualBatching,
		shelves: map[string]*shelf{}, keepsakes: map[string]*keepsake{},
		jobs: make(chan func(), maxJobs), chores: make(chan func() error, maxJobs), closed: make(chan struct{}),
		marks: make(chan struct{}, 1), closing: make(chan struct{}),
	}
	for _, name := range namesIn(dir, shelfSuffix) {
		if strings.HasPrefix(name, f.owner+"@") {
			f.shelves[name] = f.recall(name)
		}
	}
	f.recallKeepsakes()
	go f.keepMarks()
	go func() {
		for job := range f.jobs {
			job()
		}
		for _, s := range f.shelves {
			s.release()
		}
		close(f.chores)
	}()
	go func() {
		for chore := range f.chores {
			if err := chore(); !os.IsNotExist(err) {
				f.warn(err)
			}
		}
		f.summing.Wait()
		_ = held.Close() // it may be nil
		close(f.closed)
	}()
	return f, nil
}

// occupy makes a folder, and takes the owner's lock in it, unless none can be had there, as on a full disk. It waits for as long as a
// process that is stopping may have that.
func occupy(dir, owner string) (*os.File, error) {
	if err := cmp.Or(durable.MkdirAll(dir), unix.Access(dir, unix.W_OK)); err != nil {
		return nil, fmt.Errorf("%s can't be written: %w", dir, err)
	}
	path := filepath.Join(dir, owner+".lock")
	_ = os.Mkdir(path, 0o700)
	held, err := lockWithin(path, closeWithin+time.Second)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("another registrar that is running has %s: give each a folder of its own", dir)
	}
	return held, nil
}

// usualDir makes the default folder. Anyone can write beside it, so it must be this user's own.
func usualDir() (string, error) {
	dir := filepath.Join(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), fmt.Sprint("larkspur-", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return "", err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || int(stat.Uid) != os.Getuid() || !info.IsDir() || info.Mode().Perm()&0o022 != 0 {
		return "", fmt.Errorf("%s is not this user's alone", dir)
	}
	return dir, nil
}

// namesIn lists, in order, what can be listed of the names that end so.
func namesIn(dir, suffix string) (names []string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasSuffix(e.Name(), suffix) {
			names = append(names, e.Name())
		}
	}
	return names
}

// Use implements registrar.Disk.
func (f *Folder) Use(cluster uint64) (identity []byte, list func() []registrar.File) {
	ending := fmt.Sprint("@", cluster, shelfSuffix)
	name, left := f.owner+ending, f.shelf
	if f.shelves[name] == nil {
		f.shelves[name] = f.newShelf(name)
	}
	s, listed := f.shelves[name], make(chan []registrar.File, 1)
	f.shelf = s
	isQueued := f.do(func() {
		if left != nil {
			left.endFile()
			f.warn(left.writeMark())
		}
		f.warn(s.take())
		listed <- s.listFiles()
		f.later(func() error { return f.tidy(ending) })
	})
	if !isQueued {
		close(listed)
	}
	return s.recalled, func() []registrar.File { return <-listed }
}

// read returns a file of blocks, in that buffer unless the disk fails.
func (f *Folder) read(path string, buffer []byte) []byte {
	if data, err := readWhole(path, buffer); err == nil {
		return data
	}
	data, err := durable.ReadFile(path)
	if !os.IsNotExist(err) { // or else it has expired meanwhile
		f.warn(err)
	}
	return data
}

func readWhole(path string, buffer []byte) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b := bytes.NewBuffer(buffer[:0])
	if info, err := file.Stat(); err == nil && int64(cap(buffer)) < info.Size()+bytes.MinRead {
		b.Grow(int(info.Size() + info.Size()/16 + bytes.MinRead))
	}
	_, err = b.ReadFrom(file)
	return b.Bytes(), err
}

// KeepIdentity implements registrar.Disk.
func (f *Folder) KeepIdentity(identity []byte) {
	s := f.shelf
	s.recalled, s.isCopy = identity, false
	f.do(func() {
		s.identity, s.isSaved = identity, false
		f.warn(s.saveIdentity())
	})
}

// IsCopy implements registrar.Disk.
func (f *Folder) IsCopy() bool { return f.shelf.isCopy }

// FailedUntil implements registrar.Disk.
func (f *Folder) FailedUntil() time.Duration { return f.shelf.failedUntil }

// do queues a job, and reports whether it could.
func (f *Folder) do(job func()) bool {
	if f.dir == "" {
		return false
	}
	select {
	case f.jobs <- job:
		return true
	default:
		return false
	}
}

// later queues a chore, and reports whether it could. If the disk is stuck, the kernel syncs in its own time, and the next run deletes.
func (f *Folder) later(chore func() error) bool {
	select {
	case f.chores <- chore:
		return true
	default:
		return false
	}
}

// Close syncs what has been appended, unless the disk is too slow. The mark then stays set.
func (f *Folder) Close() {
	close(f.closing)
	close(f.jobs)
	select {
	case <-f.closed:
	case <-time.After(max(closeWithin, f.patience)):
	}
}

// warn logs an error, once in a while.
func (f *Folder) warn(err error) {
	if err == nil {
		return
	}
	if now := time.Now().Unix(); now >= f.warnAt.Load() {
		f.warnAt.Store(now + 60)
		f.log.Warn("this registrar's disk is failing, so a restart of a majority may lose IDs", "error", err)
	}
}
