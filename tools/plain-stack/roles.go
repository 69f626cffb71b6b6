package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/burst"
	"larkspur/internal/base/wire"
	"larkspur/lab/scenario"
	"larkspur/tools/internal/bare"
	"larkspur/tools/internal/haproxy"
)

// openCalls is about the most that a server or a connection has open at once: 30 ms of 68,000 queries a second.
const openCalls = 2048

// serverThreads leaves the kernel one of the four cores that a server is given. With a thread for each of its host's cores, a server
// spent half as much again on waking them, and the stack had 55% in time in place of 93% (journal/beside-the-control.md).
const serverThreads = 3

// roleFlags are what an agent gives to a server or a balancer.
type roleFlags struct {
	Listen      string `required:""`
	Dir         string `required:""`
	Credentials string `env:"LARKSPUR_CREDENTIALS"`
	// An agent gives these to every process.
	ControlPipe    bool
	Name, Counters string
}

// listen opens the role's port. Off loopback it also returns a PEM file, since larkspur has TLS there too.
func (f *roleFlags) listen(ctx context.Context) (l *net.TCPListener, pem string, err error) {
	listener, err := burst.ListenConfig().Listen(ctx, "tcp", f.Listen)
	if err != nil {
		return nil, "", err
	}
	if !auth.IsLoopback(listener.Addr()) {
		pem = filepath.Join(f.Dir, "server.pem")
		err = bare.WritePEM(pem, f.Credentials)
	}
	return listener.(*net.TCPListener), pem, err
}

// sayReady tells the bench that calls may come. They wait in the listener's backlog until the role serves.
func sayReady() { fmt.Println(`{"ready":true}`) }

type serverCmd struct {
	roleFlags
	ServiceTime  time.Duration
	ScenarioJSON string `name:"scenario-json" required:""`
}

func (c *serverCmd) Run(ctx context.Context) error {
	runtime.GOMAXPROCS(min(serverThreads, runtime.GOMAXPROCS(0)))
	var s scenario.Scenario
	text, err := os.ReadFile(c.ScenarioJSON)
	if err := cmp.Or(err, json.Unmarshal(text, &s)); err != nil {
		return err
	}
	m := &bare.Model{Features: s.Catalog.Features, Delay: c.ServiceTime, Versions: map[string]wire.Model{}}
	for i := 1; i < s.ModelCount(); i++ { // the first is the default model
		id := s.ModelID(i)
		m.Versions[id.Model] = wire.Model{Name: id.Model, Version: id.Version}
	}
	l, pem, err := c.listen(ctx)
	if err != nil {
		return err
	}
	sayReady()
	ended := make(chan error, 2)
	go func() { ended <- m.Serve(l, pem, openCalls) }()
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin) // the agent closes it when the run is over
		ended <- err
	}()
	return <-ended
}

type balancerCmd struct {
	roleFlags
	Servers []string `required:""`
	Threads int
}

// Run becomes HAProxy, so that the agent measures that, and hands it the listener.
func (c *balancerCmd) Run(ctx context.Context) error {
	program, err := findHAProxy()
	if err != nil {
		return err
	}
	l, pem, err := c.listen(ctx)
	if err != nil {
		return err
	}
	socket, err := l.File()
	if err != nil {
		return err
	}
	inherited, err := syscall.Dup(int(socket.Fd())) // unlike Go's own descriptors, this one outlasts exec
	config := haproxy.Config{Threads: c.Threads, MaxConns: 1000, Streams: openCalls, Bind: fmt.Sprint("fd@", inherited), PEM: pem, Servers: c.Servers}
	path := filepath.Join(c.Dir, "haproxy.cfg")
	if err := cmp.Or(err, os.WriteFile(path, config.Text(), 0o600)); err != nil {
		return err
	}
	sayReady()
	return syscall.Exec(program, []string{"haproxy", "-db", "-f", path}, append(os.Environ(), haproxy.KeepHeap))
}

func findHAProxy() (string, error) {
	for _, name := range []string{"haproxy", "/usr/sbin/haproxy"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errors.New("plain-stack needs haproxy: apt-get install haproxy")
}
