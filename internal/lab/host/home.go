package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"larkspur/internal/lab/scenario"
)

// home is one role's own folder.
type home string

var plainName = regexp.MustCompile(`^[a-z]+-[0-9]+$`)

func homeOf(folder, name string) (home, error) {
	if !plainName.MatchString(name) {
		return "", fmt.Errorf("%q is not a role's name, such as controller-1", name)
	}
	return home(filepath.Join(folder, name)), nil
}

func (h home) disk() string     { return filepath.Join(string(h), "disk") }
func (h home) oldDisk() string  { return filepath.Join(string(h), "disk-at-0") }
func (h home) log() string      { return filepath.Join(string(h), "log") }
func (h home) rows() string     { return filepath.Join(string(h), "rows") }
func (h home) scenario() string { return filepath.Join(string(h), "scenario.json") }

// prepare sets the folder up for a start.
func (h home) prepare(disk scenario.Disk, s *scenario.Scenario) error {
	if disk == scenario.DiskEmpty || disk == scenario.DiskOld {
		if err := os.RemoveAll(h.disk()); err != nil {
			return err
		}
	}
	if disk == scenario.DiskOld {
		if err := os.CopyFS(h.disk(), os.DirFS(h.oldDisk())); err != nil {
			return err
		}
	}
	text, err := json.Marshal(s)
	return errors.Join(err, os.MkdirAll(h.disk(), 0o700), os.WriteFile(h.scenario(), text, 0o600))
}

// copyDisks copies every role's disk. It is for the quiet just before time 0, when no version is being saved.
func copyDisks(folder string) error {
	disks, err := fs.Glob(os.DirFS(folder), "*/disk")
	for _, disk := range disks {
		h := home(filepath.Join(folder, filepath.Dir(disk)))
		err = errors.Join(err, os.CopyFS(h.oldDisk(), os.DirFS(h.disk())))
	}
	return err
}
