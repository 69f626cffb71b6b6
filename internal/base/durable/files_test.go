package durable

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestTheParentOfEveryNewFolderIsSynced(t *testing.T) {
	root := t.TempDir()
	var synced []string
	for range 2 { // the second call creates nothing
		check(t, mkdirAll(root+"/a/b/c/", func(dir string) error {
			synced = append(synced, dir)
			return Sync(dir)
		}))
	}
	if want := []string{root + "/a/b", root + "/a", root}; !slices.Equal(synced, want) {
		t.Errorf("synced %q, want %q", synced, want)
	}
}

func TestAPassingReadErrorIsOutlasted(t *testing.T) {
	path, failures := filepath.Join(t.TempDir(), "file"), 2
	check(t, WriteFile(path, []byte("whole")))
	data, err := readFile(path, func(path string) ([]byte, error) {
		failures--
		if failures >= 0 {
			return nil, &os.PathError{Op: "read", Path: path, Err: syscall.EIO}
		}
		return os.ReadFile(path)
	})
	if string(data) != "whole" || err != nil {
		t.Errorf("got %q, %v", data, err)
	}
}
