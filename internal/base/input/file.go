// Package input reads the YAML and CSV files that people write, with errors that give the file, the line and the cause.
package input

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"larkspur"
)

const (
	// MaxBytes is the size of the largest file.
	MaxBytes = 4 << 20
	// maxTotalBytes bounds a file together with those that it names, each as often as it is read.
	maxTotalBytes = 4 * MaxBytes
	// openBytes is the least that reading a file counts for, since opening it takes as long as parsing that much.
	openBytes = 128
)

// File is a file on disk, or one that is built into the binary.
type File struct {
	path    string
	builtin bool
	content []byte // if it came some other way
	remote  bool   // it came from another host, so it may name only built-in files
	limit   int    // bytes, if fewer than MaxBytes
	total   *int   // bytes read so far from this file, the one that named it, and all that those name
}

// AtMost returns the file with a lower limit on its size, in MiB.
func (f File) AtMost(mebibytes int) File {
	f.limit = mebibytes << 20
	return f
}

func (f File) maxBytes() int { return cmp.Or(f.limit, MaxBytes) }

// Bytes returns a file whose content is in hand. The name is for messages.
func Bytes(name string, content []byte) File {
	return File{path: name, content: append([]byte{}, content...), total: new(int)}
}

// Remote is Bytes for a file that another host sent. It can't make this one read its own disk.
func Remote(name string, content []byte) File {
	f := Bytes(name, content)
	f.remote = true
	return f
}

// Find returns the file at path, which is relative to the folder of f. The zero File stands for the working folder.
// If no file is there, and path is the bare name of one in the built-in folder, it returns that one.
func (f File) Find(path, folder string) (File, error) {
	found := File{path: path}
	if !filepath.IsAbs(path) {
		found = File{path: filepath.Join(filepath.Dir(f.path), path), builtin: f.builtin}
	}
	found.total = cmp.Or(f.total, new(int))
	found.remote = f.remote
	info, err := found.stat()
	switch {
	case err == nil && !info.IsDir():
		return found, nil
	case err == nil:
		err = errors.New("it is a folder")
	default:
		err = errors.Unwrap(err)
	}
	if folder == "" || strings.Contains(path, "/") {
		return found, fmt.Errorf("can't read %s: %w", found, err)
	}
	builtin := File{path: folder + "/" + path + ".yaml", builtin: true, total: found.total}
	if _, missing := builtin.stat(); missing == nil {
		return builtin, nil
	}
	return found, fmt.Errorf("can't read %s: %w; the built-in %s are %s", found, err, folder, strings.Join(Builtins(folder), ", "))
}

// Builtins lists the bare names of the YAML files in a built-in folder.
func Builtins(folder string) []string {
	paths, _ := fs.Glob(larkspur.Builtin, folder+"/*.yaml") // only a malformed pattern fails
	for i, p := range paths {
		paths[i] = strings.TrimSuffix(filepath.Base(p), ".yaml")
	}
	return paths
}

// String names the file in messages.
func (f File) String() string {
	if f.builtin {
		return "built-in " + f.path
	}
	return f.path
}

func (f File) stat() (fs.FileInfo, error) {
	if f.builtin {
		return fs.Stat(larkspur.Builtin, f.path)
	}
	if f.remote {
		return nil, &fs.PathError{Err: errors.New("a file that is sent to the controllers can't name another: write its content in place")}
	}
	return os.Stat(f.path)
}

func (f File) open() (io.ReadCloser, error) {
	if f.content != nil {
		return io.NopCloser(bytes.NewReader(f.content)), nil
	}
	if f.builtin {
		return larkspur.Builtin.Open(f.path)
	}
	return os.Open(f.path)
}

// Text returns the file's content. It is UTF-8 unless a byte-order mark says otherwise.
func (f File) Text() (string, error) {
	r, err := f.open()
	if err != nil {
		return "", err
	}
	defer func() { _ = r.Close() }()
	limit := f.maxBytes()
	b, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder())), int64(limit)+1))
	if err != nil {
		return "", fmt.Errorf("%s: %w", f, err)
	}
	if len(b) > limit {
		return "", fmt.Errorf("%s: the file is larger than %d MiB", f, limit>>20)
	}
	*f.total += max(len(b), openBytes)
	if *f.total > maxTotalBytes {
		return "", fmt.Errorf("%s: a file and those that it names may have %d MiB in all, counted each time that they are named", f, maxTotalBytes>>20)
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(b)), nil
}
