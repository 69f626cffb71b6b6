// Package rig runs a real cluster from the binary, loads it through every interface, and notes what it sees.
package rig

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"larkspur/test/audit/judge"
)

// Node is one role's process, across its restarts. Only a case's own goroutine may act on it.
type Node struct {
	Role, Name string
	cluster    *Cluster
	args       []string
	addr       string
	http, grpc string // a controller's operator API is its http

	process *os.Process
	pipe    io.Writer
	exited  chan struct{}
	meant   atomic.Bool // the audit is ending it
	down    func()      // ends the fault that keeps it from running
	ready   atomic.Bool
	term    atomic.Uint64 // in which it leads, or 0
	healthy atomic.Bool   // as a balancer's probe sees a dispatcher
}

func (n *Node) dir() string { return filepath.Join(n.cluster.dir, n.Name) }

func (n *Node) start(extra ...string) {
	c := n.cluster
	log := must(os.OpenFile(n.dir()+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	defer log.Close()
	args := append([]string{n.Role, "--name", n.Name, "--credentials", c.credentials()}, n.args...)
	if n.Role != "worker" { // one of the operator's own, which the lab doesn't control
		args = append(args, "--control-pipe")
	}
	cmd := exec.Command(c.binary, append(args, extra...)...)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4", "LARKSPUR_SIMULATE=true")
	pipe, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	check(cmd.Start())
	exited := make(chan struct{})
	n.process, n.pipe, n.exited = cmd.Process, pipe, exited
	n.meant.Store(false)
	if n.Role == "dispatcher" {
		go c.watchWaits(cmd.Process.Pid, exited)
	}
	go func() {
		defer close(exited)
		lines := bufio.NewScanner(out)
		for lines.Buffer(nil, 1<<24); lines.Scan(); {
			n.hear(lines.Bytes())
		}
		if err := cmd.Wait(); !n.meant.Load() {
			c.Complain("crash", "%s ended unasked: %v", n.Name, err)
		}
		n.ready.Store(false)
		n.term.Store(0)
	}()
}

func (n *Node) hear(text []byte) {
	var line struct {
		Ready, Voting bool
		Leader        *bool
		Term, Version uint64
		Hash          string
		Saved         *judge.Version
	}
	c := n.cluster
	if err := json.Unmarshal(text, &line); err != nil {
		c.Complain("output", "%s printed %q", n.Name, text)
		return
	}
	if line.Ready || line.Voting || n.Role == "cloud" {
		n.ready.Store(true)
	}
	if line.Leader != nil && *line.Leader {
		n.term.Store(line.Term)
	} else if line.Leader != nil {
		n.term.Store(0)
	}
	c.note(func(e *judge.Evidence) {
		if v := line.Saved; v != nil {
			v.At, v.Node = c.now(), n.Name
			e.Versions, e.Saved = append(e.Versions, *v), append(e.Saved, v.Sighting)
		} else if line.Voting {
			e.Voting = append(e.Voting, judge.Sighting{At: c.now(), Node: n.Name})
		} else if line.Hash != "" {
			e.Used = append(e.Used, judge.Sighting{At: c.now(), Node: n.Name, Version: line.Version, Hash: line.Hash})
		}
	})
}

func (n *Node) order(line any) { check(json.NewEncoder(n.pipe).Encode(line)) }

func (n *Node) end(signal syscall.Signal) {
	n.meant.Store(true)
	_ = n.process.Signal(signal) // a crash has been noted already
	<-n.exited
}

func (n *Node) fault(kind string) (end func()) {
	return n.cluster.fault(judge.Fault{Kind: kind, Role: n.Role, Nodes: []string{n.Name}})
}

// Kill sends SIGKILL. A host's workers die with it.
func (n *Node) Kill() {
	if n.Role == "host" {
		var names []string
		for _, w := range n.workers() {
			names = append(names, w.name)
		}
		n.cluster.fault(judge.Fault{Kind: "kill", Role: "worker", Nodes: names})
	}
	n.down = n.fault("kill")
	n.end(syscall.SIGKILL)
}

// Stop sends SIGTERM, and waits for the end.
func (n *Node) Stop() {
	n.down = n.fault("restart")
	n.end(syscall.SIGTERM)
}

// Start brings back a node that was killed or stopped.
func (n *Node) Start(disk Disk) {
	n.cluster.Logf("start %s, disk %s", n.Name, disk)
	n.prepare(disk)
	n.start()
	n.down()
	n.down = nil
}

// AwaitReady waits until a dispatcher serves, or a controller or registrar votes.
func (n *Node) AwaitReady() { n.cluster.await(n.Name+" to be ready", 20*time.Second, n.ready.Load) }

// Restart is a graceful restart, as docs/operating.md describes an upgrade.
func (n *Node) Restart() {
	n.Stop()
	n.Start(Kept)
	n.AwaitReady()
}

// Pause sends SIGSTOP.
func (n *Node) Pause() (resume func()) {
	end := n.fault("pause")
	check(n.process.Signal(syscall.SIGSTOP))
	return func() {
		check(n.process.Signal(syscall.SIGCONT))
		end()
	}
}

// Stutter stops and continues the node for some seconds, as a starved host would. It counts as one slowdown,
// so it excuses 10 s in all, and no late answer. Each stop is a played stall.
func (n *Node) Stutter(seconds float64, stopped, running time.Duration) {
	defer n.fault("slow")()
	c, stall := n.cluster, judge.Stall{Node: n.Name}
	c.stutter(func(s syscall.Signal) {
		check(n.process.Signal(s))
		if s == syscall.SIGSTOP {
			stall.At = c.now()
			return
		}
		stall.Until = c.now()
		c.note(func(e *judge.Evidence) { e.Stalls = append(e.Stalls, stall) })
	}, seconds, stopped, running)
}

func (c *Cluster) stutter(send func(syscall.Signal), seconds float64, stopped, running time.Duration) {
	for start := c.now(); (c.now() - start).Seconds() < seconds; c.Sleep(running.Seconds()) {
		send(syscall.SIGSTOP)
		time.Sleep(stopped)
		send(syscall.SIGCONT)
	}
}

// Cut silently parts the node from those roles, or from all. Stock clients and operators still reach it.
func (n *Node) Cut(from ...string) (heal func()) {
	return n.cut(map[string]any{"roles": from}, "", from...)
}

// CutClient parts a dispatcher from one Go client.
func (n *Node) CutClient(name string) (heal func()) {
	return n.cut(map[string]any{"peers": []map[string]string{{"role": "client", "name": name}}}, name, "client")
}

func (n *Node) cut(rule map[string]any, client string, from ...string) (heal func()) {
	end := n.cluster.fault(judge.Fault{Kind: "partition", Role: n.Role, Nodes: []string{n.Name}, From: from, Client: client})
	n.cluster.cuts++
	id := n.cluster.cuts
	rule["id"] = id
	n.order(map[string]any{"cut": rule})
	return func() {
		n.order(map[string]int{"heal": id})
		end()
	}
}

// abort carries what ends a case early up to Run, which reports it.
type abort struct{ error }

func check(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func abortf(format string, args ...any) { check(fmt.Errorf(format, args...)) }
