package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/consensus/fixture"
	"larkspur/internal/control/store"
	"larkspur/lab/long"
)

// See internal/control/consensus/fixture/testdata.
const format1Backup, format2Backup = "testdata/format1.backup", "testdata/format2.backup"

// held returns the state that a folder's log leads to, with its version.
func held(dir string) (state map[string]any, v store.Version) {
	disk := must(consensus.OpenDisk(dir))
	defer func() { must(0, disk.Close()) }()
	snapshot, v, err := store.Replay(new(must(disk.Load())))
	must(0, err)
	must(0, json.Unmarshal(snapshot, &state))
	return state, v
}

func TestABackupOfFormat1RestoresWhole(t *testing.T) {
	restoresWhole(t, format1Backup, "entries-0.db", 11)
}

func TestABackupOfFormat2RestoresWhole(t *testing.T) {
	restoresWhole(t, format2Backup, "format2-entries-0.db", 13)
	path := filepath.Join(t.TempDir(), "backup")
	must(0, new(must(readBackup(format2Backup))).Write(path))
	if !bytes.Equal(must(os.ReadFile(path)), must(os.ReadFile(format2Backup))) {
		t.Error("the backup is written with other bytes than it was read from")
	}
}

// restoresWhole compares a backup with the log of the same run.
func restoresWhole(t *testing.T, backup, log string, version uint64) {
	fromBackup, fromLog, now := t.TempDir(), t.TempDir(), time.Now()
	must(0, os.WriteFile(filepath.Join(fromLog, "raft.db"), fixture.Read(t, log), 0o600))
	for _, opts := range []RestoreOptions{{File: backup, Dir: fromBackup, Now: now}, {Dir: fromLog, Now: now}} {
		if r := must(Restore(opts)); r.From != version || r.Members != 3 {
			t.Errorf("%+v gave %+v", opts, r)
		}
	}
	state, v := held(fromBackup)
	if same, _ := held(fromLog); !reflect.DeepEqual(state, same) || v.Budget != 17*catalog.Dollar {
		t.Errorf("the backup gave\n%v\nand the log of the same run\n%v", state, same)
	}
	var old map[string]any
	must(0, json.Unmarshal(must(readBackup(backup)).State, &old))
	var opened map[string]any // a restore leaves the pool to the cloud's listings
	snapshot, _, err := store.Replay(new(consensus.Found(1, 1, must(readBackup(backup)).State)))
	must(0, errors.Join(err, json.Unmarshal(snapshot, &opened)))
	settings := func(state map[string]any) any { return state["config"].(map[string]any)["settings"] }
	var patch struct{ Types catalog.Changes } // where today's format keeps the catalog's types
	var types any
	must(0, json.Unmarshal(must(json.Marshal(state["patch"])), &patch))
	must(0, json.Unmarshal(must(json.Marshal(patch.Types.Apply(nil))), &types))
	settings(state).(map[string]any)["catalog"].(map[string]any)["types"] = types
	delete(settings(state).(map[string]any), "served") // which a restore adds to an open model
	if !reflect.DeepEqual(settings(state), settings(old)) || !reflect.DeepEqual(opened["machines"], old["machines"]) {
		t.Errorf("the backup holds\n%v\nand the restored state is\n%v", old, state)
	}
}

func TestNoFlipOrCutChangesWhatABackupRestores(t *testing.T) {
	t.Parallel()
	old, path := must(readBackup(format1Backup)), filepath.Join(t.TempDir(), "backup")
	must(0, new(newBackup(old.Members, old.Version, old.State)).Write(path))
	for _, path := range []string{path, format1Backup} {
		file, whole := must(os.ReadFile(path)), must(readBackup(path))
		try := func(damaged []byte) {
			b, err := parseBackup(damaged)
			if whole.Format == 1 {
				b.Members = whole.Members // which that format's checksum leaves out
			}
			if err == nil && !reflect.DeepEqual(b, whole) {
				t.Errorf("this passed for the backup: %s", damaged)
			}
		}
		for at := range file {
			try(file[:at])
			for bit := range 8 {
				if at < 200 || bit == at%8 { // the rest is all the state
					flipped := slices.Clone(file)
					flipped[at] ^= 1 << bit
					try(flipped)
				}
			}
		}
	}
}

func TestARestoreSetsADamagedLogAside(t *testing.T) {
	dir, damaged := t.TempDir(), fixture.Read(t, "entries-0.db")[:9000]
	must(0, os.WriteFile(filepath.Join(dir, "raft.db"), damaged, 0o600))
	_, err := Restore(RestoreOptions{Dir: dir, Now: time.Now()})
	wantError(t, err, "damaged")
	r := must(Restore(RestoreOptions{File: format1Backup, Dir: dir, Now: time.Now()}))
	if _, v := held(dir); v.Number != r.Version || !bytes.Equal(must(os.ReadFile(r.SetAside)), damaged) {
		t.Errorf("got %+v and %+v", r, v)
	}
}

func TestOldDisksHaltTheControllersAndARestoreIsTheWayOn(t *testing.T) {
	long.Test(t)
	c := startCluster(t)
	var old [3][]byte
	path := func(i int) string { return filepath.Join(c.dirs[i], "raft.db") }
	for i := range old {
		old[i] = must(os.ReadFile(path(i)))
	}
	must(c.client().SetBudget(t.Context(), 2))
	c.awaitMachines(2)
	for i, stop := range c.stops {
		stop()
		must(0, os.WriteFile(path(i), old[i], 0o600))
	}
	for i := range old {
		c.start(i, false)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		_, err := c.command().SetBudget(t.Context(), 3)
		if err == nil || time.Now().After(deadline) {
			t.Fatalf("a change gave %v", err)
		}
		if strings.Contains(err.Error(), "saved versions were lost") && strings.Contains(err.Error(), "larkspur restore") {
			break
		}
	}
	c.restore("")
	c.awaitMachines(2) // the halt's evidence holds the cut
}
