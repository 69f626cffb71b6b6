package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/health"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/host"
)

func init() {
	register("host", groupRole, "Lend this host to the simulated cloud, or to a bench.", &hostCmd{})
}

type portsFlag struct {
	Ports host.PortRange `default:"10000-16383" placeholder:"FIRST-LAST" help:"The ports that roles may listen on. Default: 10000-16383."`
}

// agentOptions returns the options that every agent has.
func (f *portsFlag) agentOptions() (host.Options, error) {
	binary, err := os.Executable()
	return host.Options{Binary: binary, Env: os.Environ(), Build: version(), Ports: f.Ports}, err
}

type hostCmd struct {
	Cloud     string      `xor:"for" placeholder:"ADDR" help:"Run the workers that this cloud places here."`
	Pack      int         `placeholder:"N" help:"With --cloud: run up to N machines in each worker process."`
	Bench     string      `xor:"for" placeholder:"ADDR" help:"Run the roles and workers that this 'bench --listen' or 'up --listen' places here."`
	Cores     int         `placeholder:"N" help:"The cores to offer. Default: all."`
	Roles     []node.Role `enum:"controller,registrar,cloud,dispatcher,client,worker" help:"With --bench: run only these, of ${enum}. Load generators are clients."`
	Zone      string      `placeholder:"NAME" help:"Run only the nodes and machines of this zone of the catalog. Default: those of any."`
	Advertise string      `placeholder:"HOST" help:"With --bench: the name by which other hosts reach this one. Default: its host name, or loopback if the bench is there."`
	Dir       string      `type:"path" placeholder:"DIR" help:"With --bench: where roles keep their disks and logs. Default: in the user's cache folder."`
	Stay      bool        `help:"With --bench: wait for the next run when one ends."`
	portsFlag
	nodeFlags
}

func (c *hostCmd) Run(ctx context.Context) error {
	opts, err := c.options()
	if err != nil {
		return err
	}
	var ended error
	err = c.run(ctx, node.Host, 0, func(loop *netloop.Loop) (running, error) {
		opts.Ended = func(err error) {
			if !c.Stay {
				ended = err
				loop.Stop()
			} else if err != nil {
				loop.Log().Warn("waiting for the next run", "because", err)
			}
		}
		agent := host.NewAgent(loop, opts)
		obstacle := func() string { return unless(agent.Connected(), "it isn't connected to "+cmp.Or(c.Cloud, c.Bench)) }
		return running{Stop: agent.Stop, Health: health.Role{Obstacle: obstacle}}, nil
	})
	return errors.Join(err, ended)
}

func (c *hostCmd) options() (host.Options, error) {
	opts, err := c.agentOptions()
	hostname, nameErr := os.Hostname()
	if err := errors.Join(err, nameErr); err != nil {
		return opts, err
	}
	if c.Cores < 0 || c.Pack < 0 {
		return opts, errors.New("--cores and --pack can't be negative")
	}
	if err := catalog.CheckZone(c.Zone); c.Zone != "" && err != nil {
		return opts, fmt.Errorf("--zone: %w", err)
	}
	// The name must outlast a restart, for a host to get its roles and their disks back.
	c.Name = cmp.Or(c.Name, c.Advertise, hostname)
	opts.Profile = host.Profile{Cores: cmp.Or(c.Cores, runtime.GOMAXPROCS(0)), Roles: c.Roles, Zone: host.Zone(c.Zone)}
	opts.Env = append(opts.Env, "LARKSPUR_CREDENTIALS="+cmp.Or(c.Credentials, auth.DefaultDir()), fmt.Sprint("LARKSPUR_ALWAYS_TLS=", c.AlwaysTLS))
	if c.Cloud != "" {
		opts.Carry = &host.Carry{Cloud: c.Cloud, Cores: float64(opts.Cores), Pack: c.Pack}
		return opts, nil
	}
	benchHost, _, err := net.SplitHostPort(c.Bench)
	if err != nil {
		return opts, errors.New("a host needs --cloud or --bench, with an address such as 10.0.0.1:7000")
	}
	if host.IsLoopback(benchHost) {
		hostname = "127.0.0.1"
	}
	if c.Dir == "" {
		c.Dir, err = os.UserCacheDir()
		if err != nil {
			return opts, fmt.Errorf("--dir is needed: %w", err)
		}
		c.Dir = filepath.Join(c.Dir, "larkspur", "hosts")
	}
	if !filepath.IsLocal(c.Name) {
		return opts, fmt.Errorf("the name %q can't be a folder's", c.Name)
	}
	opts.Bench, opts.Advertise, opts.Dir = c.Bench, cmp.Or(c.Advertise, hostname), filepath.Join(c.Dir, c.Name)
	return opts, nil
}
