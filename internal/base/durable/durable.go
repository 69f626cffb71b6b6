// Package durable keeps an append-only file in which any damage shows, a cut at any length included.
//
// The file is a header and then the content. The header is one line of JSON, of a fixed width, with the content's format,
// length and CRC-32, and a CRC-32 of its own. An append syncs the new bytes, and then rewrites and syncs the header. So
// bytes past the length are from an append that never returned, and a file that is shorter has lost something. A log
// whose records each carry a checksum can't tell those two apart.
package durable

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The errors that callers tell apart.
var (
	ErrDamaged = errors.New("damaged")
	ErrInUse   = errors.New("in use")
)

// header describes the content. It lies within the first sector, which a disk writes whole or not at all.
type header struct {
	format int
	length int64
	sum    uint32
}

const headerFields = `{"format":%3d,"length":%19d,"crc32":%10d,`

var headerSize = int64(len(header{}.encode()))

func (h header) encode() []byte {
	line := fmt.Appendf(nil, headerFields, h.format, h.length, h.sum)
	return fmt.Appendf(line, `"header_crc32":%10d}`+"\n", crc32.ChecksumIEEE(line))
}

func (h header) plus(more []byte) header {
	return header{h.format, h.length + int64(len(more)), crc32.Update(h.sum, crc32.IEEETable, more)}
}

// Content checks the bytes of a file, and returns its content. The error wraps ErrDamaged, unless the file is whole and
// of another format.
func Content(file []byte, format int) ([]byte, error) {
	var h header
	_, err := fmt.Fscanf(bytes.NewReader(file), `{"format":%d,"length":%d,"crc32":%d,`, &h.format, &h.length, &h.sum)
	content, intact := bytes.CutPrefix(file, h.encode())
	switch {
	case err != nil || !intact || h.length < 0:
		return nil, fmt.Errorf("%w: it doesn't begin with a header of format %d", ErrDamaged, format)
	case h.format != format:
		return nil, fmt.Errorf("it has format %d, and this version of larkspur reads up to format %d", h.format, format)
	case h.length > int64(len(content)):
		return nil, fmt.Errorf("%w: its last %d bytes are missing", ErrDamaged, h.length-int64(len(content)))
	case crc32.ChecksumIEEE(content[:h.length]) != h.sum:
		return nil, fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	return content[:h.length], nil
}

// File writes one such file. Its first write must be Replace.
type File struct {
	path   string
	format int
	dir    *os.File // locked, because Replace swaps the file for another
	f      *os.File // open for writing from the first Replace on
	header header

	old       []byte // see KeepOld
	oldFormat int
}

// Open locks a folder, which it creates if need be, for writing the named file in a format. It reads nothing.
func Open(dir, name string, format int) (*File, error) {
	err := MkdirAll(dir)
	if err == nil {
		err = Sync(filepath.Dir(filepath.Clean(dir))) // someone else may have just made the folder
	}
	if err != nil {
		return nil, err
	}
	f := &File{path: filepath.Join(dir, name), format: format}
	f.dir, err = lock(dir)
	if err != nil {
		return nil, err
	}
	// Programs that write format 1 lock the file itself, and one may still be running during an upgrade.
	if old, err := lock(f.path); errors.Is(err, ErrInUse) {
		return nil, errors.Join(err, f.Close())
	} else if err == nil {
		f.f = old
	}
	return f, nil
}

func lock(path string) (*os.File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := Lock(f); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Path is where the file is.
func (f *File) Path() string { return f.path }

// Close releases the file and the folder.
func (f *File) Close() error { return errors.Join(f.swap(nil), f.dir.Close()) }

func (f *File) swap(next *os.File) (err error) {
	if f.f != nil {
		err = f.f.Close()
	}
	f.f = next
	return err
}

// KeepOld says that the file holds these bytes of an older format. The next Replace first saves them beside it, with
// ".format" and that number added to the name, so that an operator can go back to the release that wrote them.
func (f *File) KeepOld(format int, file []byte) { f.oldFormat, f.old = format, file }

// Replace makes the file hold just this content. After a crash it holds that, or what it held before.
func (f *File) Replace(content []byte) error {
	next, err := f.draft(".new", content)
	if err != nil {
		return err
	}
	return f.Adopt(next, nil)
}

// Draft is a synced file that can take the place of a File's.
type Draft struct {
	f      *os.File
	header header
}

// Draft does the slow part of a Replace ahead of time. It may run beside the other methods, but a File has one draft at a time.
func (f *File) Draft(content []byte) (*Draft, error) { return f.draft(".draft", content) }

func (f *File) draft(suffix string, content []byte) (*Draft, error) {
	file, err := os.OpenFile(f.path+suffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	d := &Draft{file, header{format: f.format}.plus(content)}
	if err := writeAt(file, append(d.header.encode(), content...), 0); err != nil {
		return nil, errors.Join(err, d.Discard())
	}
	return d, nil
}

// Discard removes a draft.
func (d *Draft) Discard() error { return errors.Join(d.f.Close(), os.Remove(d.f.Name())) }

// Adopt is Replace, for a draft's content followed by some more.
func (f *File) Adopt(d *Draft, more []byte) (err error) {
	if f.old != nil {
		if err := WriteFile(fmt.Sprint(f.path, ".format", f.oldFormat), f.old); err != nil {
			return fmt.Errorf("keeping the file of format %d: %w", f.oldFormat, errors.Join(err, d.Discard()))
		}
		f.old = nil
	}
	next := File{f: d.f, header: d.header}
	if len(more) > 0 {
		err = next.Append(more)
	}
	if err == nil {
		err = os.Rename(d.f.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, d.Discard())
	}
	f.header = next.header
	return errors.Join(f.swap(d.f), f.dir.Sync())
}

// Append adds to the content. After a crash or an error, all of it is there or none.
func (f *File) Append(more []byte) error { return f.AppendIf(more, func() error { return nil }) }

// AppendIf is Append, unless confirm fails. That is asked just before the new bytes count, and again once they do, since
// the write that makes them count may stall too. They are then taken back.
func (f *File) AppendIf(more []byte, confirm func() error) error {
	if err := writeAt(f.f, more, headerSize+f.header.length); err != nil {
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	h := f.header.plus(more)
	err := writeAt(f.f, h.encode(), 0)
	if err == nil {
		err = confirm()
	}
	if err != nil {
		return errors.Join(err, writeAt(f.f, f.header.encode(), 0))
	}
	f.header = h
	return nil
}

func writeAt(f *os.File, data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.Sync()
}

const asideSuffix = ".damaged-"

// SetAside renames the file, to a name that nothing has, and returns that path.
func (f *File) SetAside() (string, error) {
	f.old = nil
	for n := 1; ; n++ {
		aside := fmt.Sprint(f.path, asideSuffix, n)
		if _, err := os.Lstat(aside); errors.Is(err, fs.ErrNotExist) {
			return aside, errors.Join(os.Rename(f.path, aside), f.swap(nil), f.dir.Sync())
		} else if err != nil {
			return "", err
		}
	}
}

// WasSetAside reports whether the folder still holds a file that SetAside has renamed.
func (f *File) WasSetAside() (bool, error) {
	entries, err := os.ReadDir(f.dir.Name())
	prefix := filepath.Base(f.path) + asideSuffix
	return slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), prefix) }), err
}
