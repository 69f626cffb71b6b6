package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/host"
)

type hostCmd struct {
	Bench     string      `required:"" placeholder:"ADDR" help:"Run what this 'plain-stack bench --listen' places here."`
	Name      string      `help:"This host's name, unique among the bench's. Default: what it advertises."`
	Advertise string      `placeholder:"HOST" help:"The name by which other hosts reach this one. Default: its host name, or loopback if the bench is there."`
	Cores     int         `placeholder:"N" help:"The cores to offer. Default: all."`
	Roles     []node.Role `enum:"controller,registrar,cloud,dispatcher,client,worker" help:"As for 'larkspur host'. Balancers are dispatchers, and servers are workers."`
	Zone      string      `placeholder:"NAME" help:"As for 'larkspur host'."`
	agentFlags
}

func (c *hostCmd) Run(ctx context.Context) error {
	opts, err := c.agentOptions()
	benchHost, _, addrErr := net.SplitHostPort(c.Bench)
	hostname, nameErr := os.Hostname()
	folder := cmp.Or(c.Credentials, auth.DefaultDir())
	credentials, loadErr := auth.Load(folder, node.Host)
	if err := cmp.Or(err, addrErr, nameErr, loadErr); err != nil {
		return err
	}
	self := node.Peer{Role: node.Host, Name: cmp.Or(c.Name, c.Advertise, hostname)}
	if host.IsLoopback(benchHost) {
		hostname = "127.0.0.1"
	}
	scratch, err := os.MkdirTemp("", "plain-stack-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	loop, err := netloop.New(netloop.Options{Self: self, Credentials: credentials, Log: slog.Default()})
	if err != nil {
		return err
	}
	defer loop.Close()
	opts.Bench, opts.Advertise, opts.Dir = c.Bench, cmp.Or(c.Advertise, hostname), filepath.Join(cmp.Or(c.Dir, scratch), filepath.Base(self.Name))
	opts.Profile = host.Profile{Cores: cmp.Or(c.Cores, runtime.GOMAXPROCS(0)), Roles: c.Roles, Zone: host.Zone(c.Zone)}
	opts.Env = append(opts.Env, "LARKSPUR_CREDENTIALS="+folder)
	var ended error
	opts.Ended = func(err error) {
		ended = err
		loop.Stop()
	}
	agent := host.NewAgent(loop, opts)
	defer context.AfterFunc(ctx, func() { loop.Post(func() { agent.Stop(loop.Stop) }) })()
	loopErr := loop.Run(context.WithoutCancel(ctx))
	return errors.Join(loopErr, ended)
}
