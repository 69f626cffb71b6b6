package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"larkspur/internal/base/durable"
)

// A file is named for when it was begun, so names sort by age. Several dispatchers may share a folder.
const (
	namePrefix, nameSuffix = "predictions-", ".parquet"
	nameTime               = "20060102T150405.000Z"
)

// ownName matches the only files that a writer ever deletes.
var ownName = regexp.MustCompile(`^(predictions-\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{16}\.parquet|\.predictions-\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{16}\.parquet\.part)$`)

// createDraft starts a private file under its hidden name. It is locked for as long as it is open.
func createDraft(dir string) (*os.File, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	name := fmt.Sprintf(".%s%s-%016x%s.part", namePrefix, time.Now().UTC().Format(nameTime), rand.Uint64(), nameSuffix)
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_ = durable.Lock(f) // where there are no locks, no draft counts as abandoned
	}
	return f, err
}

// publish gives a whole draft its visible name.
func publish(f *os.File) error {
	if err := f.Sync(); err != nil {
		return err
	}
	dir, name := filepath.Split(f.Name())
	if err := os.Rename(f.Name(), filepath.Join(dir, strings.TrimSuffix(name[1:], ".part"))); err != nil {
		return err
	}
	_ = durable.Sync(dir) // without it, a power loss may take the whole file
	return nil
}

// isAbandoned reports whether a file is the draft of a writer that has died. One that is new and empty may be about to be locked.
func isAbandoned(dir string, info fs.FileInfo) bool {
	if info.Name()[0] != '.' || (info.Size() == 0 && time.Since(info.ModTime()) < time.Minute) {
		return false
	}
	f, err := os.OpenFile(filepath.Join(dir, info.Name()), os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	return durable.Lock(f) == nil
}

// prune deletes abandoned drafts, and then the oldest files until the log's take no more than that many bytes.
func prune(dir string, most int64) error {
	listed, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	slices.SortFunc(listed, func(a, b fs.DirEntry) int { // the newest first
		return cmp.Compare(strings.TrimPrefix(b.Name(), "."), strings.TrimPrefix(a.Name(), "."))
	})
	var total int64
	for _, file := range listed {
		if !file.Type().IsRegular() || !ownName.MatchString(file.Name()) {
			continue
		}
		info, err := file.Info()
		if err != nil { // it has been moved or deleted meanwhile
			continue
		}
		abandoned := isAbandoned(dir, info)
		if !abandoned {
			total += info.Size()
		}
		if !abandoned && total <= most {
			continue
		}
		if err := os.Remove(filepath.Join(dir, file.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// isFull reports whether an error says that the disk, or its user's quota, has no room.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
