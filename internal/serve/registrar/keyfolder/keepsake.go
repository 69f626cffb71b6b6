package keyfolder

import (
	"cmp"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"larkspur/internal/base/durable"
	"larkspur/internal/base/sets"
)

const keepsakeSuffix = ".keepsake"

// keepsake is one cluster's. It is never deleted, since it is small, and a restore may come at any time. Only the Folder's caller uses
// latest, kept and tried.
type keepsake struct {
	path    string
	latest  []byte
	unsaved atomic.Pointer[numbered]
	// kept counts those that this run has been given, and synced is the number of the last that is on the disk.
	kept   int64
	synced atomic.Int64
	isDue  atomic.Bool // a chore will save it
	tried  time.Time
}

type numbered struct {
	data   []byte
	number int64
}

func (f *Folder) keepsakePath(cluster string) string {
	return filepath.Join(f.dir, f.owner+"@"+url.QueryEscape(cluster)+keepsakeSuffix)
}

// recallKeepsakes reads the owner's.
func (f *Folder) recallKeepsakes() {
	for _, name := range namesIn(f.dir, keepsakeSuffix) {
		if path := filepath.Join(f.dir, name); strings.HasPrefix(name, f.owner+"@") {
			data, err := durable.ReadFile(path)
			f.warn(err)
			f.keepsakes[path] = &keepsake{path: path, latest: data}
		}
	}
}

// Keepsake implements registrar.Disk.
func (f *Folder) Keepsake(cluster string) []byte {
	return cmp.Or(f.keepsakes[f.keepsakePath(cluster)], new(keepsake)).latest
}

// HasOtherKeepsakes implements registrar.RealKeepsakes.
func (f *Folder) HasOtherKeepsakes(cluster string) bool {
	return len(f.keepsakes) > sets.OneIf(f.keepsakes[f.keepsakePath(cluster)] != nil)
}

// KeepKeepsake implements registrar.Disk.
func (f *Folder) KeepKeepsake(cluster string, data []byte) {
	path := f.keepsakePath(cluster)
	k := cmp.Or(f.keepsakes[path], &keepsake{path: path})
	f.keepsakes[path], f.keepsake, k.latest = k, k, data
	k.kept++
	k.unsaved.Store(&numbered{data, k.kept})
	f.saveKeepsake(0)
}

// UnsyncedKeepsakes implements registrar.RealKeepsakes. It also tries again after a failure, for a registrar that is sent no IDs.
func (f *Folder) UnsyncedKeepsakes(cluster string) int {
	k := f.keepsakes[f.keepsakePath(cluster)]
	if k == nil || f.dir == "" {
		return 0
	}
	f.saveKeepsake(syncEvery)
	return int(k.kept - k.synced.Load())
}

// saveKeepsake has the latest one written and synced, unless it has been, or that was tried within so long. A slow disk skips those
// that a later one overtakes.
func (f *Folder) saveKeepsake(triedWithin time.Duration) {
	k := f.keepsake
	if k == nil || f.dir == "" || k.unsaved.Load() == nil || time.Since(k.tried) < triedWithin || k.isDue.Swap(true) {
		return
	}
	k.tried = time.Now()
	isQueued := f.later(func() error {
		k.isDue.Store(false)
		next := k.unsaved.Load()
		if next == nil {
			return nil
		}
		err := durable.WriteFile(k.path, next.data)
		if err == nil {
			k.unsaved.CompareAndSwap(next, nil)
			k.synced.Store(next.number)
		}
		return err
	})
	if !isQueued {
		k.isDue.Store(false)
	}
}
