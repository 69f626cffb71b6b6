package host

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/lab/scenario"
)

func TestAnAgentStartsOnlyItsOwnRolesInItsOwnFolder(t *testing.T) {
	a := &Agent{opts: Options{Profile: Profile{Roles: []node.Role{node.Registrar, "sh"}}}, shift: newShift(t.TempDir())}
	start := func(role node.Role, name string, addrs ...string) *Start {
		return &Start{Node: node.Peer{Role: role, Name: name}, Addrs: addrs, Cluster: &Cluster{}}
	}
	for why, s := range map[string]*Start{
		"not a role":         start("sh", "sh-1"),
		"not one of its own": start(node.Cloud, "cloud-1", "127.0.0.1:1"),
		"a path for a name":  start(node.Registrar, "../registrar-1", "127.0.0.1:1"),
		"no address":         start(node.Registrar, "registrar-1"),
		"not rented":         start(node.Worker, "small-1"),
	} {
		if err := a.start(s); err == nil || len(a.running) > 0 {
			t.Errorf("%s: started", why)
		}
	}
}

func TestARoleComesBackOnTheDiskThatWasAskedFor(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for disk, want := range map[scenario.Disk]string{scenario.DiskKept: "new", scenario.DiskOld: "old", scenario.DiskEmpty: ""} {
		folder := t.TempDir()
		h, err := homeOf(folder, "controller-1")
		must(err)
		file := filepath.Join(h.disk(), "state")
		must(h.prepare(scenario.DiskKept, nil))
		must(os.WriteFile(file, []byte("old"), 0o600))
		must(copyDisks(folder))
		must(os.WriteFile(file, []byte("new"), 0o600))
		must(h.prepare(disk, nil))
		if got, _ := os.ReadFile(file); string(got) != want {
			t.Errorf("a disk that is %s holds %q", disk, got)
		}
	}
}

func TestANewRunDeletesOnlyOldRuns(t *testing.T) {
	dir := t.TempDir()
	other := filepath.Join(dir, "larkspur-run-notes")
	if err := os.Mkdir(other, 0o700); err != nil {
		t.Fatal(err)
	}
	open := func(run uint64) *os.File {
		folder, err := openRunFolder(dir, run)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = folder.Close() })
		return folder
	}
	ended, going := open(1), open(2)
	_ = ended.Close()
	for path, want := range map[string]bool{other: true, ended.Name(): false, going.Name(): true, open(3).Name(): true} {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestAPortIsClaimedOnce(t *testing.T) {
	var r PortRange
	if err := r.UnmarshalText([]byte("10000-16383")); err != nil {
		t.Fatal(err)
	}
	port, lock, err := findPort(r, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = lock.Close() }()
	if _, _, err := findPort(PortRange{port, port}, "127.0.0.1"); err == nil {
		t.Error("it was claimed twice")
	}
	for _, bad := range []string{"", "7", "9-8", "0-5", "1-70000", "1-2x"} {
		if r.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q passed for a range", bad)
		}
	}
}

func TestAPortThatABenchHoldsIsNotClaimed(t *testing.T) {
	port, lock, err := findPort(PortRange{20000, 20999}, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	HoldPort(t.Context(), "127.0.0.1:"+strconv.Itoa(port))
	_ = lock.Close() // its agent dies
	if _, _, err := findPort(PortRange{port, port}, "127.0.0.1"); err == nil {
		t.Error("another agent got the port")
	}
}
