package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Sync puts a file's content, or the names in a folder, on the disk.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MkdirAll creates a private folder and its missing parents. A new folder's name is stored in its parent, so each of
// those is synced. Otherwise a power loss could take the folder, with every synced file in it.
func MkdirAll(dir string) error { return mkdirAll(dir, Sync) }

func mkdirAll(dir string, sync func(string) error) error {
	var missing []string
	for path := filepath.Clean(dir); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, path)
	}
	err := os.MkdirAll(dir, 0o700)
	for _, path := range missing {
		if err == nil {
			err = sync(filepath.Dir(path))
		}
	}
	return err
}

// WriteFile replaces a private file. After a crash or an error it holds the new data, or what it held before.
func WriteFile(path string, data []byte) error {
	path, err := replaceable(path)
	if err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	err = errors.Join(writeAt(f, data, 0), f.Close())
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return Sync(filepath.Dir(path))
}

// replaceable follows symbolic links to the file that path stands for, which needn't exist yet. Renaming onto a link, a
// pipe or a device would replace it, and leave the data where nobody looks.
func replaceable(path string) (string, error) {
	const mostLinks = 40
	for range mostLinks {
		info, err := os.Lstat(path)
		switch {
		case err != nil || info.Mode().IsRegular():
			return path, nil // writing it will name any fault
		case info.Mode()&os.ModeSymlink == 0:
			return "", fmt.Errorf("%s is not a regular file", path)
		}
		target, err := os.Readlink(path)
		if err != nil {
			return "", err
		}
		if !filepath.IsAbs(target) {
			dir, _ := filepath.Split(path)
			target = dir + target // not cleaned, since ".." may follow a link
		}
		dir, name := filepath.Split(target)
		dir, err = filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
	}
	return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

// A read that fails with an I/O error is tried readTries times, readPause apart. That outlasts a hiccup of a network
// disk. A longer outage is left to whatever restarts the process.
const (
	readTries = 5
	readPause = 200 * time.Millisecond
)

// ReadFile is os.ReadFile that outlasts a short I/O error. Its error never wraps ErrDamaged: a file that can't be read
// now may be whole, and the last copy.
func ReadFile(path string) ([]byte, error) { return readFile(path, os.ReadFile) }

func readFile(path string, read func(string) ([]byte, error)) ([]byte, error) {
	for try := 1; ; try++ {
		data, err := read(path)
		if !errors.Is(err, syscall.EIO) {
			return data, err
		}
		if try == readTries {
			return nil, fmt.Errorf("%w. The file is left as it is: start again once the disk works, or move the file away if it is lost", err)
		}
		time.Sleep(readPause)
	}
}
