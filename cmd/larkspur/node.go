package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"syscall"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/health"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/bench"
	"larkspur/lab/cut"
	"larkspur/lab/host"
	"larkspur/lab/inject"
)

// credentialsFlag names the folder that `larkspur certs` made.
type credentialsFlag struct {
	Credentials string `env:"LARKSPUR_CREDENTIALS" placeholder:"DIR" help:"The folder made by 'larkspur certs'. Default: ~/.config/larkspur/credentials."`
}

func (f *credentialsFlag) load(role node.Role) (*auth.Credentials, error) {
	return auth.Load(cmp.Or(f.Credentials, auth.DefaultDir()), role)
}

// nodeFlags are the flags that every role's command embeds.
type nodeFlags struct {
	credentialsFlag
	healthFlag
	Name string `help:"This node's name, unique in its role. Default: the one in its certificate, or else the host's name and the process ID; for a dispatcher with a fixed port, the host's name and its address."`
	// AlwaysTLS makes callers on loopback show a token too. It is off because TLS costs about 18% more CPU. Turn it on
	// behind a local proxy or tunnel, whose callers would otherwise count as local. See journal/event-loop.md.
	AlwaysTLS   bool          `env:"LARKSPUR_ALWAYS_TLS" help:"Encrypt traffic between nodes on loopback too."`
	LogLevel    slog.Level    `env:"LARKSPUR_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	StopTimeout time.Duration `default:"3m" help:"The longest that a graceful stop may take. The default covers twice the longest deadline."`
	CPUProfile  string        `env:"LARKSPUR_CPU_PROFILE" placeholder:"DIR" help:"Write a CPU profile into this folder on exit."`
	ControlPipe bool          `hidden:"" help:"Obey JSON lines on standard input, and exit when it closes."`
	Counters    string        `hidden:"" placeholder:"FILE" help:"Count the event loops' work in this file, which a bench's agent reads."`

	usualName string           // a role's own default for Name
	need      memory.Need      // set by a role whose bounds follow its memory limit
	counters  *host.Counters   // nil without Counters
	faults    *inject.Injector // nil without ControlPipe
}

// running is what a started role gives to nodeFlags.run. Every field is optional.
type running struct {
	// Addrs is printed as one JSON line on standard output.
	Addrs any
	// Stop begins a graceful stop, on the loop, at SIGTERM or Ctrl-C. The loop ends when it calls done.
	Stop func(done func())
	// Control takes, on the loop, each line of the control pipe that is neither a cut.Command nor noise.
	Control func(line []byte)
	// Health says when the role is ready. Without an Obstacle, that is from its start.
	Health health.Role
}

// run builds a role on a new loop, and runs it until it has stopped. A role may also end itself with loop.Stop.
// Pace is netloop.Options.Pace.
func (f *nodeFlags) run(ctx context.Context, role node.Role, pace time.Duration, start func(loop *netloop.Loop) (running, error)) error {
	if err := memory.KeepTo(f.need); err != nil {
		return err
	}
	creds, err := f.load(role)
	if err != nil {
		return err
	}
	f.Name, err = creds.NodeName(f.Name)
	if err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	hostname, _ := os.Hostname() // the process ID alone will do
	f.Name = cmp.Or(f.Name, f.usualName, fmt.Sprintf("%s-%d", hostname, os.Getpid()))
	if f.Counters != "" {
		f.counters, err = host.OpenCounters(f.Counters)
		if err != nil {
			return err
		}
	}
	log := slog.New(slog.NewTextHandler(roleLog, &slog.HandlerOptions{Level: f.LogLevel})).With("role", role, "node", f.Name)
	creds.LogReloads(log)
	loop, err := netloop.New(netloop.Options{
		Self: node.Peer{Role: role, Name: f.Name}, Credentials: creds, AlwaysTLS: f.AlwaysTLS, Log: log, Pace: pace,
		NewMeter: f.counters.Meters(role),
	})
	if err != nil {
		return err
	}
	defer loop.Close()
	if f.ControlPipe {
		f.faults = inject.Into(loop)
	}
	if f.CPUProfile != "" {
		stop, err := profileCPU(filepath.Join(f.CPUProfile, fmt.Sprintf("%s-%d.pprof", role, os.Getpid())))
		if err != nil {
			return err
		}
		defer stop()
	}
	defer f.closeProbes()
	if err := f.openProbes(loop); err != nil {
		return err
	}
	r, err := start(loop)
	if err != nil {
		return err
	}
	f.followRole(loop, r.Health)
	if r.Addrs != nil {
		if err := json.NewEncoder(roleOut).Encode(r.Addrs); err != nil {
			return err
		}
	}
	if f.ControlPipe {
		var halted sync.WaitGroup
		defer halted.Wait()
		go obeyParent(loop, f.faults, r.Control, &halted)
	}
	defer context.AfterFunc(ctx, func() { loop.Post(func() { f.stop(loop, r) }) })()
	err = loop.Run(context.WithoutCancel(ctx))
	log.Debug("stopped", "loop", loop.Stats())
	return err
}

func (f *nodeFlags) stop(loop *netloop.Loop, r running) {
	f.monitor.Stopping()
	if r.Stop == nil {
		loop.Stop()
		return
	}
	loop.NewTimer(func() {
		loop.Log().Warn("the graceful stop took too long", "limit", f.StopTimeout)
		loop.Stop()
	}).Set(loop.Now() + f.StopTimeout)
	r.Stop(loop.Stop)
}

// obeyParent reads the control pipe. Its end means that the parent is gone, even by SIGKILL, so the loop stops.
// A host.HaltOrder stops the loop too, and holds halted until the pipe's end.
func obeyParent(loop *netloop.Loop, faults *inject.Injector, control func(line []byte), halted *sync.WaitGroup) {
	defer loop.Stop()
	// A blocking read would take a thread, and a host may run thousands of these processes.
	_ = syscall.SetNonblock(syscall.Stdin, true)
	pipe := bufio.NewReader(os.NewFile(uintptr(syscall.Stdin), "control pipe"))
	for {
		line, err := pipe.ReadBytes('\n')
		var command struct {
			cut.Command
			host.HaltOrder
		}
		switch {
		case errors.Is(err, io.EOF):
			return
		case err != nil:
			loop.Log().Error("cannot read the control pipe", "error", err)
			return
		case json.Unmarshal(line, &command) == nil && command.Cut != nil:
			faults.Cut(*command.Cut)
		case command.Heal != nil:
			faults.Heal(*command.Heal)
		case command.Halt:
			halted.Go(func() { _, _ = io.Copy(io.Discard, pipe) })
			return
		case host.ObeyNoise(loop, faults, line):
		case bench.ObeyMeter(loop, faults, line, roleOut):
		case control != nil:
			loop.Post(func() { control(line) })
		}
	}
}

func profileCPU(path string) (stop func(), err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("CPU profile: %w", err)
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close()
	}, pprof.StartCPUProfile(file)
}
