package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"larkspur/internal/base/config"

	"larkspur/internal/base/durable"
)

// Target says how to reach a cluster.
type Target struct {
	Controllers []string            `json:"controllers"` // their operator addresses
	Credentials string              `json:"credentials"` // a folder
	Dispatchers []config.Dispatcher `json:"dispatchers,omitempty"`
}

// published is the file that a running `up` keeps locked. The lock goes with the process, even on SIGKILL.
type published struct {
	Format int `json:"format"`
	Target
}

const publishedFormat = 1

func publishedDir() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "larkspur", "clusters"), err
}

// Publish lets this user's commands find a cluster without flags, until remove is called or the process ends.
func Publish(t Target) (remove func(), err error) {
	dir, err := publishedDir()
	if err != nil {
		return nil, err
	}
	t.Credentials, err = filepath.Abs(t.Credentials)
	if err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	// It gets its final name only once it is locked and complete.
	path := f.Name() + ".json"
	remove = func() { _, _ = os.Remove(path), f.Close() } // a file left behind is unlocked, and so ignored
	err = errors.Join(
		syscall.Flock(int(f.Fd()), syscall.LOCK_EX),
		json.NewEncoder(f).Encode(published{publishedFormat, t}),
		os.Rename(f.Name(), path),
	)
	if err != nil {
		remove()
		return nil, err
	}
	return remove, nil
}

// Discover finds a published cluster: the one with a controller at the first of addrs, or without addrs the only one.
// Addresses that belong to no published cluster are returned as they are, without credentials.
func Discover(addrs []string) (Target, error) {
	running := runningClusters()
	if len(addrs) > 0 {
		var t Target
		if i := slices.IndexFunc(running, func(t Target) bool { return slices.Contains(t.Controllers, addrs[0]) }); i >= 0 {
			t = running[i]
		}
		t.Controllers = addrs
		return t, nil
	}
	switch len(running) {
	case 0:
		return Target{}, errors.New("no `larkspur up` is running: start one, or name the controllers with --admin")
	case 1:
		return running[0], nil
	}
	var choices []string
	for _, t := range running {
		choices = append(choices, "--admin "+strings.Join(t.Controllers, ","))
	}
	return Target{}, fmt.Errorf("%d clusters are running; choose one with %s", len(running), strings.Join(choices, " or "))
}

func runningClusters() []Target {
	dir, err := publishedDir()
	if err != nil {
		return nil
	}
	entries, _ := os.ReadDir(dir) // there is no folder until the first Publish
	var running []Target
	for _, e := range entries {
		if filepath.Ext(e.Name()) != ".json" {
			continue
		}
		if t, ok := readPublished(filepath.Join(dir, e.Name())); ok {
			running = append(running, t)
		}
	}
	return running
}

// readPublished returns the file's target if its owner is running. Otherwise it removes the file.
func readPublished(path string) (Target, bool) {
	f, err := os.Open(path)
	if err != nil {
		return Target{}, false
	}
	defer func() { _ = f.Close() }()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		_ = os.Remove(path)
		return Target{}, false
	}
	var p published
	err = json.NewDecoder(f).Decode(&p)
	return p.Target, err == nil && p.Format == publishedFormat
}
