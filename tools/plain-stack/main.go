// Command plain-stack is the control for `larkspur bench`: it offers the same load to a stack of ordinary parts, on the same hosts.
// What the control misses there is the hosts' doing, and not larkspur's.
//
//	larkspur's own load generators ──gRPC──► HAProxy, by round robin ──gRPC──► servers with a fixed service time
//
// The servers have no limit on their capacity, and every score is checked. It needs haproxy, and larkspur in its own folder:
//
//	go build -o bin/ ./cmd/larkspur ./tools/plain-stack
//	bin/plain-stack bench peak --scale 0.05 --duration 25s --from 5s
//
// On separate hosts, `plain-stack bench --listen` and `plain-stack host` are started as larkspur's commands of those names are.
// Its commands `certs` and `loadgen` are larkspur's own. See docs/plain-stack.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"

	"larkspur/lab/host"
)

// An agent has the kernel kill its children when it dies. A child keeps that through exec only on its first thread.
func init() { runtime.LockOSThread() }

type commands struct {
	Bench benchCmd `cmd:"" help:"Offer a scenario's load to a plain stack. Exits 1 if a score is wrong, or the run is invalid."`
	Host  hostCmd  `cmd:"" help:"Lend this host to a 'plain-stack bench --listen'."`

	// An agent starts these.
	Server   serverCmd   `cmd:"" hidden:""`
	Balancer balancerCmd `cmd:"" hidden:""`
}

func main() {
	parser := kong.Must(new(commands), kong.Name("plain-stack"))
	if len(os.Args) > 1 && (os.Args[1] == "loadgen" || os.Args[1] == "certs") {
		parser.FatalIfErrorf(becomeLarkspur())
	}
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command.BindTo(ctx, (*context.Context)(nil))
	err = command.Run()
	stop()
	parser.FatalIfErrorf(err)
}

// becomeLarkspur runs the same command line as larkspur's, so that the control's callers are the very program that a bench runs.
func becomeLarkspur() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	larkspur := filepath.Join(filepath.Dir(self), "larkspur")
	return fmt.Errorf("larkspur must be in plain-stack's folder, as %s: %w", larkspur, syscall.Exec(larkspur, os.Args, os.Environ()))
}

// agentFlags are the flags of both commands that run an agent.
type agentFlags struct {
	Credentials string         `type:"path" env:"LARKSPUR_CREDENTIALS" placeholder:"DIR" help:"The folder made by 'larkspur certs'. On one host, the default is new credentials."`
	Dir         string         `type:"path" placeholder:"DIR" help:"Keep each process's log here, until the next run. Default: a temporary folder."`
	Ports       host.PortRange `default:"10000-16383" placeholder:"FIRST-LAST" help:"The ports that servers and balancers may listen on."`
}

// agentOptions has a build of its own, so that a bench refuses the other program's agents.
func (f *agentFlags) agentOptions() (host.Options, error) {
	binary, err := os.Executable()
	build := "plain-stack"
	if info, ok := debug.ReadBuildInfo(); ok {
		build += " " + info.Main.Version
	}
	return host.Options{Binary: binary, Env: os.Environ(), Build: build, Ports: f.Ports}, err
}
