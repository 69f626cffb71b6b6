package rig

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// Disk is what a node finds in its folder when it starts again.
type Disk string

// The disks. All but the first three are a controller's only.
const (
	Kept      Disk = "kept"
	Empty     Disk = "empty"
	Old       Disk = "old"       // a controller's copy from before the load began, or the folder that a registrar lost last
	Flipped   Disk = "flipped"   // one bit of the log, anywhere
	Richer    Disk = "richer"    // one bit of the latest budget in the log, which leaves it a number
	Truncated Disk = "truncated" // at any byte
	Shorter   Disk = "shorter"   // without its last line, which leaves the rest well formed
)

func (n *Node) prepare(disk Disk) {
	switch {
	case n.Role == "registrar" && disk == Empty: // moved, so that its files keep their inodes and times
		check(os.RemoveAll(n.dir() + ".old"))
		check(os.Rename(n.dir(), n.dir()+".old"))
		check(os.Mkdir(n.dir(), 0o700))
	case n.Role == "registrar" && disk == Old:
		check(os.RemoveAll(n.dir()))
		check(os.Rename(n.dir()+".old", n.dir()))
	}
	if disk == Kept || n.Role != "controller" {
		return
	}
	if disk == Empty || disk == Old {
		check(os.RemoveAll(n.dir()))
		if disk == Old {
			check(os.CopyFS(n.dir(), os.DirFS(n.dir()+".old")))
		}
		return
	}
	file, r := filepath.Join(n.dir(), "raft.db"), n.cluster.Rand
	log, _ := os.ReadFile(file)
	if len(log) == 0 { // it hasn't recovered from its last loss
		return
	}
	switch disk {
	case Flipped:
		log[r.IntN(len(log))] ^= 1 << r.IntN(8)
	case Truncated:
		log = log[:r.IntN(len(log))]
	case Shorter:
		log = log[:bytes.LastIndexByte(log[:len(log)-1], '\n')+1]
	case Richer:
		spoilBudget(log)
	}
	check(os.WriteFile(file, log, 0o600))
}

// spoilBudget flips one bit of the log, so that its latest change to the budget is still JSON, with another amount.
func spoilBudget(log []byte) {
	const key = `"budget":`
	decode := func(text []byte) []byte {
		change, _ := base64.StdEncoding.AppendDecode(nil, text) // a part of a change isn't JSON
		return change
	}
	for _, match := range slices.Backward(regexp.MustCompile(`"Data":"([^"]+)"`).FindAllSubmatch(log, -1)) {
		text := match[1]
		at := bytes.Index(decode(text), []byte(key))
		for bit := 0; at >= 0 && bit < 32; bit++ {
			place := &text[(at+len(key))*4/3+1+bit/8]
			*place ^= 1 << (bit % 8)
			if json.Valid(decode(text)) {
				return
			}
			*place ^= 1 << (bit % 8)
		}
	}
	abortf("the log has no budget to spoil")
}

// SlowSyncs makes each of a controller's syncs take that much longer. It needs strace.
func (n *Node) SlowSyncs(by time.Duration) (cure func()) {
	c := n.cluster
	c.Logf("syncs of %s take %v more", n.Name, by)
	tracer := exec.CommandContext(c.ctx, "strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(n.process.Pid),
		"-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", by.Microseconds()))
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(tracer.Start())
	c.await("strace to attach", 5*time.Second, func() bool {
		return bytes.Contains(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))), fmt.Appendf(nil, "TracerPid:\t%d\n", tracer.Process.Pid))
	})
	c.Sleep(0.2) // for its other threads
	return func() {
		check(tracer.Process.Kill())
		_ = tracer.Wait() // it was killed
	}
}

// SetAside counts the damaged logs that a controller has noticed.
func (n *Node) SetAside() int {
	return len(must(filepath.Glob(filepath.Join(n.dir(), "raft.db.damaged-*"))))
}

// Backup takes a backup. Restore puts it in a stopped controller's folder.
func (c *Cluster) Backup() (restore func(*Node)) {
	file := filepath.Join(c.dir, "backup")
	if !c.command("backup", file, "--admin", c.Leader().http) {
		abortf("no backup could be taken")
	}
	return func(n *Node) {
		if !c.command("restore", "--dir", n.dir(), file) {
			abortf("the backup could not be restored")
		}
	}
}
