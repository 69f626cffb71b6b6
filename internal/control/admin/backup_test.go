package admin

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larkspur/lab/long"
)

// restore kills every controller, wipes all folders but the first, and starts them again after a restore.
func (c *cluster) restore(file string) Restored {
	for i, stop := range c.stops {
		stop()
		if i > 0 {
			c.dirs[i] = c.t.TempDir()
		}
	}
	r := must(Restore(RestoreOptions{File: file, Dir: c.dirs[0], Force: true, Confirm: true, Now: time.Now()})) // it has no registrars
	for i := range c.dirs {
		c.start(i, false)
	}
	return r
}

func TestRestoreOnlyMovesVersionsUp(t *testing.T) {
	long.Test(t)
	c := startCluster(t)
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup")
	backup := must(c.client().Backup(ctx))
	must(0, backup.Write(file))

	// Twice from one backup, and then from a survivor. Each time the cluster must get past the earlier term and the
	// dispatcher's version, or the pool would never be ready.
	for _, step := range []struct {
		file     string
		machines int
	}{{file, 2}, {file, 2}, {"", 2}} {
		must(c.client().SetBudget(ctx, 2))
		c.awaitMachines(2)
		before, pool := must(c.client().Status(ctx)), must(c.client().Machines(ctx))
		r := c.restore(step.file)
		c.awaitMachines(step.machines)
		if after := must(c.client().Status(ctx)); r.Version <= before.Version || after.Version < r.Version {
			t.Errorf("version %d was restored as %d, and is now %d", before.Version, r.Version, after.Version)
		}
		if kept := must(c.client().Machines(ctx)); step.file == "" && !slices.Equal(kept, pool) {
			t.Errorf("the pool was %v, and is now %v", pool, kept)
		}
	}
}

func TestABackupWaitsForTheRollCall(t *testing.T) {
	c := startCluster(t)
	before := must(c.client().Backup(t.Context())).Version
	for _, stop := range c.stops {
		stop()
	}
	for i := range c.dirs {
		c.start(i, false)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if b, err := c.command().Backup(t.Context()); err == nil && b.Version > before+1000 {
			return
		} else if err == nil || time.Now().After(deadline) {
			t.Fatalf("the backup has version %d, which the dispatchers haven't vouched for: %v", b.Version, err)
		}
	}
}

func TestRestoreRefusals(t *testing.T) {
	c := startCluster(t)
	folder := t.TempDir()
	good := filepath.Join(folder, "good")
	backup := must(c.client().Backup(t.Context()))
	must(0, backup.Write(good))
	must(c.client().SetBudget(t.Context(), 2))
	variant := func(name, from, to string) string {
		path := filepath.Join(folder, name)
		must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(good)), []byte(from), []byte(to), 1), 0o600))
		return path
	}
	leader := c.leader()
	c.stops[leader]()
	dir, now := c.dirs[leader], time.Now()
	for want, opts := range map[string]RestoreOptions{
		"in use":           {File: good, Dir: c.dirs[(leader+1)%3], Now: now},
		"or pass --force":  {File: good, Dir: dir, Now: now},
		"isn't a backup":   {File: variant("cut", "}", ""), Dir: dir, Now: now},
		"has format 3":     {File: variant("newer", `"format":2`, `"format":3`), Dir: dir, Now: now},
		"checksum":         {File: variant("damaged", `"state":"e`, `"state":"f`), Dir: dir, Now: now},
		"no saved version": {Dir: t.TempDir(), Now: now},
	} {
		_, err := Restore(opts)
		wantError(t, err, want)
	}
	r := must(Restore(RestoreOptions{Dir: dir, Now: now}))
	if r.From <= backup.Version {
		t.Errorf("the refusals cost the folder its version: %+v", r)
	}
	if behind := must(Restore(RestoreOptions{Dir: dir, Now: time.UnixMilli(1)})); behind.Version <= r.Version {
		t.Errorf("on a clock that is behind, version %d followed %d", behind.Version, r.Version)
	}
}
