package keyfolder

import (
	"cmp"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"larkspur/internal/base/durable"
)

const keepsakeSuffix = ".keepsake"

// keepsake is one cluster's. It is never deleted, since it is small, and a restore may come at any time. Only the Folder's caller uses
// latest and tried.
type keepsake struct {
	path    string
	latest  []byte
	unsaved atomic.Pointer[[]byte]
	isDue   atomic.Bool // a chore will save it
	tried   time.Time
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

// KeepKeepsake implements registrar.Disk.
func (f *Folder) KeepKeepsake(cluster string, data []byte) {
	path := f.keepsakePath(cluster)
	k := cmp.Or(f.keepsakes[path], &keepsake{path: path})
	f.keepsakes[path], f.keepsake, k.latest = k, k, data
	k.unsaved.Store(&data)
	f.saveKeepsake(0)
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
		data := k.unsaved.Load()
		if data == nil {
			return nil
		}
		err := durable.WriteFile(k.path, *data)
		if err == nil {
			k.unsaved.CompareAndSwap(data, nil)
		}
		return err
	})
	if !isQueued {
		k.isDue.Store(false)
	}
}
